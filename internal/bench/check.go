package bench

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"runtime"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/cutwater/cutwater/client"
	"github.com/cutwater/cutwater/crawl/synthetic"
	"github.com/cutwater/cutwater/internal/api"
)

const metricVerifySeconds = "verify_s"

// forEachIndex calls visit concurrently for the indexes from start to end.
func forEachIndex(ctx context.Context, start, end int64, visit func(index int64)) error {
	workerCount := int64(runtime.GOMAXPROCS(0))
	var workers sync.WaitGroup
	for worker := range workerCount {
		workers.Go(func() {
			for index := start + worker; index < end && ctx.Err() == nil; index += workerCount {
				visit(index)
			}
		})
	}
	workers.Wait()
	return context.Cause(ctx)
}

func countLinkChanges(ctx context.Context, generator *synthetic.Generator, start, end int64) (int64, error) {
	var total atomic.Int64
	err := forEachIndex(ctx, start, end, func(index int64) { total.Add(int64(generator.CountLinkChanges(index))) })
	return total.Load(), err
}

// requireEmptyIndex fails if the index has a page, which checkStoredPages would
// not expect and which could turn changes into replays.
func (s *session) requireEmptyIndex(ctx context.Context) error {
	if err := s.waitForIndex(ctx); err != nil {
		return err
	}
	stream, err := s.gateway.OpenExport(ctx, api.FilePages, api.ReadOptions{})
	if err != nil {
		return fmt.Errorf("export pages: %w", err)
	}
	defer stream.Close()
	if _, err := io.ReadFull(stream, make([]byte, 1)); err == nil {
		return errors.New("the index already has pages; the benchmark needs an empty cluster")
	} else if !errors.Is(err, io.EOF) {
		return fmt.Errorf("export pages: %w", err)
	}
	return nil
}

// waitForIndex returns once default queries show every acknowledged change.
func (s *session) waitForIndex(ctx context.Context) error {
	_, err := s.waitForSnapshot(ctx)
	return err
}

// waitForSnapshot returns a timestamp at which all changes so far are indexed.
func (s *session) waitForSnapshot(ctx context.Context) (client.Timestamp, error) {
	response, _, err := retryRequest(ctx, func(ctx context.Context) (*api.WaitResponse, error) { return s.gateway.Wait(ctx, client.Token{}) })
	if err != nil {
		return 0, fmt.Errorf("wait for the index: %w", err)
	}
	return response.Token.Timestamp(), nil
}

// checkIndex runs the checks of an index that has ingested the first changeCount
// changes of stream. Every partition calls it, and in all but the first it returns
// errPartitionFinished.
func (s *session) checkIndex(ctx context.Context, stream changeStream, changeCount int64) error {
	if s.SkipsChecks {
		return s.Partition.getFinishError()
	}
	s.Logf("Verifying the views and the stored pages")
	// Each check reads the whole index, so they run at once.
	var pageCheck Check
	group, groupContext := errgroup.WithContext(ctx)
	if s.Partition.isFirst() {
		group.Go(func() error { return s.checkViews(groupContext) })
	}
	group.Go(func() (err error) {
		pageCheck, err = s.checkStoredPages(groupContext, stream, changeCount)
		return err
	})
	if err := cmp.Or(group.Wait(), s.Partition.getFinishError()); err != nil {
		return err
	}
	s.report.addCheck(pageCheck.Name, pageCheck.Passed, pageCheck.Detail)
	s.checkNoRestart(ctx)
	return nil
}

// checkViews adds the result of the gateway's verification to the report.
func (s *session) checkViews(ctx context.Context) error {
	startTime := time.Now()
	response, err := s.gateway.Verify(ctx, api.VerifyOptions{})
	if err != nil {
		return fmt.Errorf("verify: %w", err)
	}
	s.report.addMetric(metricVerifySeconds, "Verify time", time.Since(startTime).Seconds(), "s")
	detail := fmt.Sprintf("%d pages, %d links", response.RowCounts.Pages, response.RowCounts.Inlinks)
	if len(response.Differences) > 0 {
		first := response.Differences[0]
		detail = fmt.Sprintf("at least %d rows differ; %s row %q is %q, expected %q", len(response.Differences), first.View, first.Row, first.Actual, first.Expected)
	}
	s.report.addCheck("verify", response.OK, detail)
	return nil
}
