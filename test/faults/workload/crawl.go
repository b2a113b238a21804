package workload

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"
	"math/rand/v2"
	"os"
	"path/filepath"
	"strconv"
	"sync"
	"sync/atomic"
	"time"

	"github.com/cutwater/cutwater/client"
	"github.com/cutwater/cutwater/internal/api"
	"github.com/cutwater/cutwater/internal/network/rpc"
	"github.com/cutwater/cutwater/test/faults/history"
	"github.com/cutwater/cutwater/test/reference"
)

// The values of history.Comparison.Check that Crawl records.
const (
	CheckIngest         = "ingest"
	CheckQueryAfterWait = "query_after_wait"
	CheckVerify         = "verify"
	CheckExport         = "export"
	CheckFinalViews     = "final_views"
	CheckRestoredViews  = "restored_views"
)

const (
	ingestLoopCount = 3
	ingestInterval  = 300 * time.Millisecond
	probeInterval   = 500 * time.Millisecond
	verifyInterval  = 3 * time.Second
	exportInterval  = 4 * time.Second
	requestTimeout  = 10 * time.Second
	retryDelay      = 100 * time.Millisecond
)

// Crawl is the workload on the link index, through the gateway's HTTP API. One
// Crawl must be the only source of pages.
type Crawl struct {
	Gateway  *api.Client
	Recorder *history.Recorder
	// Directory receives the acknowledged input, and each export that is wrong.
	Directory string
	// LastRefusal has the message of the last response with status 429.
	LastRefusal atomic.Value

	batchCount        atomic.Int64
	mutex             sync.Mutex
	acknowledgedInput []byte
}

// Run ingests, queries, verifies and exports until loadContext ends. It then
// returns once every batch that it began is acknowledged, or when ctx ends.
func (c *Crawl) Run(ctx, loadContext context.Context, seed uint64) {
	var group sync.WaitGroup
	for index := range ingestLoopCount {
		random := rand.New(rand.NewPCG(seed, uint64(index)))
		group.Go(func() {
			rpc.Repeat(loadContext, ingestInterval, func() { _ = c.ingestBatch(ctx, c.retryRequest, generateBatch(random, int(c.batchCount.Add(1)))) })
		})
	}
	group.Go(func() { rpc.Repeat(loadContext, probeInterval, func() { _ = c.runProbe(ctx, c.retryRequest) }) })
	group.Go(func() {
		rpc.Repeat(loadContext, verifyInterval, func() { _ = c.tryRequest(loadContext, "verify", c.verifyViews) })
	})
	group.Go(func() {
		rpc.Repeat(loadContext, exportInterval, func() {
			_ = c.tryRequest(loadContext, "export", func(ctx context.Context) error { return c.compareExport(ctx, CheckExport, nil) })
		})
	})
	group.Wait()
}

// CheckFinalViews waits for the index, verifies it, and compares an export with
// the acknowledged input. Call it after Run has returned.
func (c *Crawl) CheckFinalViews(ctx context.Context) error {
	if err := os.WriteFile(filepath.Join(c.Directory, "acknowledged.jsonl"), c.acknowledgedInput, 0o644); err != nil {
		return err
	}
	if err := c.runProbe(ctx, c.retryRequest); err != nil {
		return err
	}
	if err := c.retryRequest(ctx, "verify", c.verifyViews); err != nil {
		return err
	}
	return c.retryRequest(ctx, "export", func(ctx context.Context) error { return c.compareExport(ctx, CheckFinalViews, c.acknowledgedInput) })
}

// VerifyRestoredViews waits for the index of a restored cluster, and verifies it. That
// finds a page whose notification the backup lacks.
func (c *Crawl) VerifyRestoredViews(ctx context.Context) error {
	if _, err := c.Gateway.Wait(ctx, client.Token{}); err != nil {
		return err
	}
	return c.recordVerification(ctx, CheckRestoredViews)
}

// requestSender is tryRequest or retryRequest.
type requestSender func(ctx context.Context, call string, request func(context.Context) error) error

// tryRequest makes one attempt, and records its failure.
func (c *Crawl) tryRequest(ctx context.Context, call string, request func(context.Context) error) error {
	ctx, cancel := context.WithTimeout(ctx, requestTimeout)
	defer cancel()
	err := request(ctx)
	if refusal, isRefusal := errors.AsType[*api.Error](err); isRefusal && refusal.Code == api.CodeOverloaded {
		c.LastRefusal.Store(refusal.Message)
	}
	if err != nil {
		c.Recorder.Record(history.Event{Failure: &history.Failure{Call: call, Error: err.Error(), IsExpected: isExpectedGatewayError(err)}})
	}
	return err
}

func isExpectedGatewayError(err error) bool {
	if refusal, isRefusal := errors.AsType[*api.Error](err); isRefusal {
		for _, row := range refusal.BlockedRows {
			if row.Quarantined {
				return false
			}
		}
		if refusal.Code == api.CodeBlocked || refusal.Code == api.CodeSnapshotTooOld || refusal.Code == api.CodeTimeout {
			return true
		}
	}
	return api.IsRetryable(err) || errors.Is(err, context.DeadlineExceeded) || errors.Is(err, context.Canceled)
}

func (c *Crawl) retryRequest(ctx context.Context, call string, request func(context.Context) error) error {
	for {
		err := c.tryRequest(ctx, call, request)
		if err == nil {
			return nil
		}
		if rpc.Sleep(ctx, retryDelay) != nil {
			return fmt.Errorf("%s: %w", call, err)
		}
	}
}

func (c *Crawl) recordComparison(check, subject, expected, actual string) {
	c.Recorder.Record(history.Event{Comparison: &history.Comparison{Check: check, Subject: subject, Expected: expected, Actual: actual}})
}

// ingestBatch records body once it is acknowledged, and never sends it after that.
func (c *Crawl) ingestBatch(ctx context.Context, sendRequest requestSender, body []byte) error {
	return sendRequest(ctx, "ingest", func(ctx context.Context) error {
		response, err := c.Gateway.Ingest(ctx, bytes.NewReader(body))
		if err != nil {
			return err
		}
		subject := fmt.Sprintf("records committed at %s (rejections: %v)", response.CommitTimestamp, response.Rejections)
		c.recordComparison(CheckIngest, subject, strconv.Itoa(bytes.Count(body, []byte("\n"))), strconv.FormatInt(response.Committed, 10))
		c.mutex.Lock()
		defer c.mutex.Unlock()
		c.acknowledgedInput = append(c.acknowledgedInput, body...)
		return nil
	})
}

// runProbe ingests links to a new target, waits, and counts them with a default query of each stage.
func (c *Crawl) runProbe(ctx context.Context, sendRequest requestSender) error {
	probeIndex := int(c.batchCount.Add(1))
	sourceCount := 1 + probeIndex%3
	target, body := generateProbe(probeIndex, sourceCount)
	if err := c.ingestBatch(ctx, sendRequest, body); err != nil {
		return err
	}
	if err := sendRequest(ctx, "wait", c.waitForIndex); err != nil {
		return err
	}
	if err := sendRequest(ctx, "features", func(ctx context.Context) error {
		response, err := c.Gateway.GetFeatures(ctx, target, false, api.ReadOptions{})
		if err == nil {
			subject := fmt.Sprintf("external inlinks of %s at snapshot %s", target, response.Token)
			// The first source is in the target's domain.
			c.recordComparison(CheckQueryAfterWait, subject, strconv.Itoa(sourceCount-1), strconv.FormatInt(response.ExternalInlinks, 10))
		}
		return err
	}); err != nil {
		return err
	}
	return sendRequest(ctx, "count", func(ctx context.Context) error {
		response, err := c.Gateway.CountInlinks(ctx, target, api.ReadOptions{})
		if err == nil {
			subject := fmt.Sprintf("count of %s at snapshot %s", target, response.Token)
			c.recordComparison(CheckQueryAfterWait, subject, strconv.Itoa(sourceCount), strconv.FormatInt(response.Count, 10))
		}
		return err
	})
}

// TryProbe is a probe that repeats no request. After an error its pages may have been
// committed without being recorded as acknowledged, so the run must end.
func (c *Crawl) TryProbe(ctx context.Context) error { return c.runProbe(ctx, c.tryRequest) }

// TryReads waits for the index and verifies it, and repeats neither request.
func (c *Crawl) TryReads(ctx context.Context) error {
	return errors.Join(c.tryRequest(ctx, "wait", c.waitForIndex), c.tryRequest(ctx, "verify", c.verifyViews))
}

func (c *Crawl) waitForIndex(ctx context.Context) error {
	_, err := c.Gateway.Wait(ctx, client.Token{})
	return err
}

func (c *Crawl) verifyViews(ctx context.Context) error { return c.recordVerification(ctx, CheckVerify) }

func (c *Crawl) recordVerification(ctx context.Context, check string) error {
	response, err := c.Gateway.Verify(ctx, api.VerifyOptions{})
	if err != nil {
		return err
	}
	differences := ""
	if !response.OK {
		differences = fmt.Sprintf("%+v", response.Differences)
	}
	c.recordComparison(check, fmt.Sprintf("differences at snapshot %s, watermark %s", response.Token, response.Processed), "", differences)
	return nil
}

// compareExport compares an export with all views of input or, if input is nil,
// with the first stage's views of the export's own pages.
func (c *Crawl) compareExport(ctx context.Context, check string, input []byte) error {
	exportDirectory, err := os.MkdirTemp(c.Directory, "export-")
	if err != nil {
		return err
	}
	differences := ""
	defer func() {
		if differences == "" {
			_ = os.RemoveAll(exportDirectory)
		}
	}()
	snapshot, err := c.Gateway.Export(ctx, api.ReadOptions{}, func(fileName string, stream *api.ExportStream) error {
		content, err := io.ReadAll(stream)
		if err != nil {
			return err
		}
		return os.WriteFile(filepath.Join(exportDirectory, fileName), content, 0o644)
	})
	var index reference.Index
	compareExport := index.CompareSettledExport
	if err == nil && input == nil {
		compareExport = index.CompareExport
		input, err = os.ReadFile(filepath.Join(exportDirectory, api.FilePages))
	}
	if err != nil {
		return err
	}
	if err := index.AddChanges(bytes.NewReader(input)); err != nil {
		return err
	}
	comparison, err := compareExport(exportDirectory)
	if err != nil {
		return err
	}
	differences = comparison.FormatDifferences()
	c.recordComparison(check, fmt.Sprintf("differences in %s at snapshot %s", filepath.Base(exportDirectory), snapshot.Token), "", differences)
	return nil
}
