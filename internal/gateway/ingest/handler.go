package ingest

import (
	"context"
	"errors"
	"fmt"
	"io"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/semaphore"

	"github.com/cutwater/cutwater/client"
	"github.com/cutwater/cutwater/crawl"
	"github.com/cutwater/cutwater/crawl/input"
	"github.com/cutwater/cutwater/crawl/warc"
	"github.com/cutwater/cutwater/internal/api"
	"github.com/cutwater/cutwater/internal/protocol/workerclient"
	"github.com/cutwater/cutwater/linkindex"
	"github.com/cutwater/cutwater/observer"
)

// Request is a body of crawl records, in any format of package input.
type Request struct {
	// Closing Body must interrupt a read.
	Body io.ReadCloser
	// ContentLength is negative if it is unknown.
	ContentLength int64
	Overrides     input.Overrides
	// EndInput, if not nil, is called once all records have been read without an error, before Body is closed.
	EndInput func()
}

// Handler parses the bodies of one gateway's requests, and commits their pages. It is safe for concurrent use.
type Handler struct {
	index  *linkindex.Index
	limits Limits

	liveBatcher, bulkBatcher *Batcher
	// ingestSlots has Limits.MaxParsingRequests, and largeRecordSlots and batchExpansionSlots have
	// Limits.MaxLargeRecordRequests each.
	ingestSlots, largeRecordSlots, batchExpansionSlots *semaphore.Weighted
	bulkBodyBytes                                      *semaphore.Weighted
	parserSlots                                        chan struct{}
	// counters has what the batchers do not see.
	counters struct{ skipped, rejected, droppedLinks, refusedRequests atomic.Int64 }
	// blockRefreshFailureTime belongs to RefreshBlockList.
	blockRefreshFailureTime atomic.Pointer[time.Time]
}

// NewHandler returns a handler that fails all its pages once ctx ends.
func NewHandler(ctx context.Context, cluster *client.Client, index *linkindex.Index, limits Limits) *Handler {
	getProcessed := func(ctx context.Context) (client.Timestamp, error) {
		progress, err := observer.GetProgress(ctx, cluster, index.Observer())
		return progress.ProcessedExceptQuarantined, err
	}
	getRowProgress := func(ctx context.Context, row string) (client.Progress, error) {
		return observer.GetRowProgress(ctx, cluster, index.Observer(), row)
	}
	routes, pageTable := workerclient.New(cluster), index.Observer().Table
	newConfig := func() Config {
		expansion := NewExpansionWindow(ctx, getProcessed, getRowProgress)
		expansion.CountStores = cluster.CountStores
		return Config{
			Limits: limits, SubmitPages: index.SubmitPagesWithOptions, Expansion: expansion,
			GetSchedule: routes.GetSchedule, GetTimeoutExtension: cluster.GetTimeoutExtension,
			GetRankingLag: index.GetRankingQueueLag,
			FindShardID:   func(row string) uint64 { return routes.FindCachedShardID(pageTable, row) },
		}
	}
	return &Handler{
		index: index, limits: limits, parserSlots: newParserSlots(),
		liveBatcher: NewBatcher(ctx, newConfig()), bulkBatcher: newBulkBatcher(ctx, newConfig()),
		ingestSlots:         semaphore.NewWeighted(limits.MaxParsingRequests),
		largeRecordSlots:    semaphore.NewWeighted(limits.MaxLargeRecordRequests),
		batchExpansionSlots: semaphore.NewWeighted(limits.MaxLargeRecordRequests),
		bulkBodyBytes:       semaphore.NewWeighted(limits.MaxQueuedBytes),
	}
}

// WaitForBatches waits for the batches in flight. Call it after the context has ended.
func (h *Handler) WaitForBatches() {
	h.liveBatcher.WaitForBatches()
	h.bulkBatcher.WaitForBatches()
}

// GetStatus returns the counters of all requests.
func (h *Handler) GetStatus() api.IngestStatus {
	status := api.IngestStatus{
		Skipped: h.counters.skipped.Load(), Rejected: h.counters.rejected.Load(),
		DroppedLinks: h.counters.droppedLinks.Load(), RefusedRequests: h.counters.refusedRequests.Load(),
	}
	h.liveBatcher.AddToStatus(&status)
	h.bulkBatcher.AddToStatus(&status)
	return status
}

// RecordRefusal counts a request that was answered with api.CodeOverloaded.
func (h *Handler) RecordRefusal() { h.counters.refusedRequests.Add(1) }

// CommitBody returns once every valid record of request is committed, at or below the timestamp. The caller sets
// the tokens and the index ID of the response.
func (h *Handler) CommitBody(ctx context.Context, request Request) (*api.IngestResponse, client.Timestamp, error) {
	// Overload is refused before parsing, so that it costs admitted requests little.
	if err := h.liveBatcher.CheckAdmission(); err != nil {
		return nil, 0, err
	}
	return h.commitBody(ctx, request, h.liveBatcher)
}

func (h *Handler) commitBody(
	ctx context.Context, request Request, batcher *Batcher,
) (*api.IngestResponse, client.Timestamp, error) {
	submission, err := batcher.NewSubmission(ctx, request.ContentLength)
	if err != nil {
		return nil, 0, err
	}
	if !h.ingestSlots.TryAcquire(1) {
		submission.EndInput()
		limit := h.limits.MaxParsingRequests
		return nil, 0, newOverloadError("gateway is at its limit of %d concurrent ingest requests", limit)
	}
	response, err := h.submitRecords(ctx, request, submission)
	if submission.EndInput(); err != nil {
		return nil, 0, fmt.Errorf("read and queue the records of the body: %w", err)
	}
	outcome, err := submission.WaitForPages(ctx)
	if err != nil {
		return nil, 0, err
	}
	response.Committed, response.Unchanged = outcome.Committed, outcome.Unchanged
	return response, outcome.MaxTimestamp, nil
}

// pageSink takes the pages of one request. Submission documents its methods.
type pageSink interface {
	SubmitPage(context.Context, linkindex.Version) error
	RunWithExpansionSlot(ctx context.Context, submit func() error) error
	GetError() error
}

// submitRecords parses the body into submission and releases the ingest slot. It
// continues past a page on an unavailable shard, so that the other pages commit.
func (h *Handler) submitRecords(
	ctx context.Context, request Request, submission pageSink,
) (*api.IngestResponse, error) {
	defer h.ingestSlots.Release(1)
	defer request.Body.Close()

	response := &api.IngestResponse{
		SkippedByReason: map[string]int64{}, RejectedByReason: map[string]int64{}, Rejections: []api.Rejection{},
	}
	blocked := &blockedVersions{index: h.index, handleVersion: func(held heldVersion, isBlocked bool) error {
		return h.submitVersion(ctx, held, isBlocked, submission, response)
	}}
	var submitErr error
	err := h.readRecords(ctx, request, func(record input.Record) error {
		if record.Line == nil {
			submitErr = h.submitRecord(ctx, record, blocked, response)
		} else {
			submitErr = submission.RunWithExpansionSlot(ctx, func() error {
				return h.submitRecord(ctx, parseExpandedLine(record), blocked, response)
			})
		}
		return submitErr
	})
	if err == nil {
		if request.EndInput != nil {
			request.EndInput()
		}
		err = blocked.flushVersions(ctx)
		response.BlocksUnchecked = blocked.hasFailed
		return response, err
	}
	if errors.Is(err, input.ErrTemporaryFile) {
		return nil, err
	}
	if _, isClassified := errors.AsType[*api.Error](err); !isClassified && submitErr == nil && ctx.Err() == nil {
		err = newInvalidRequestError("read request body: %v", err)
	}
	return response, err
}

func (h *Handler) submitRecord(
	ctx context.Context, record input.Record, blocked *blockedVersions, response *api.IngestResponse,
) error {
	isSkipped := record.Change == nil
	switch {
	case record.Err != nil:
		h.counters.rejected.Add(1)
		reason := crawl.GetReason(record.Err)
		response.Rejected++
		response.RejectedByReason[reason]++
		if len(response.Rejections) < api.MaxReportedRejections {
			response.Rejections = append(response.Rejections, api.Rejection{
				Line: record.Position.Line, Record: record.Position.RecordNumber,
				Reason: reason, Cause: record.Err.Error(),
			})
		}
		return nil
	case isSkipped:
		h.countSkippedRecord(record.SkipReason, response)
		if record.Change = warc.NewNotModifiedRecord(record.Revisit, time.Now()); record.Change == nil {
			return nil
		}
	}
	version, err := linkindex.NewVersion(record.Change)
	if err != nil {
		return fmt.Errorf("%s: %w", record.Position, err)
	}
	if isSkipped {
		return blocked.handleVersion(heldVersion{Version: version}, false)
	}
	return blocked.addVersion(ctx, heldVersion{version, int64(record.LinkStats.CountDropped())})
}

func (h *Handler) countSkippedRecord(reason string, response *api.IngestResponse) {
	h.counters.skipped.Add(1)
	response.Skipped++
	response.SkippedByReason[reason]++
}

func (h *Handler) submitVersion(
	ctx context.Context, held heldVersion, isBlocked bool, submission pageSink, response *api.IngestResponse,
) error {
	if isBlocked {
		h.countSkippedRecord(api.SkipBlocked, response)
		return nil
	}
	if held.droppedLinkCount > 0 {
		h.counters.droppedLinks.Add(held.droppedLinkCount)
		response.DroppedLinks += held.droppedLinkCount
	}
	if err := submission.GetError(); errors.Is(err, client.ErrOverloaded) {
		return err
	}
	return submission.SubmitPage(ctx, held.Version)
}

// newLargeRecordSlot returns functions that take and return one of
// h.largeRecordSlots, which only a record over LargeRecordBytes needs.
// release may run before, during or after acquire.
func (h *Handler) newLargeRecordSlot(ctx context.Context) (acquire func(recordBytes int64) error, release func()) {
	limits := &h.limits
	ctx, cancel := context.WithCancel(ctx)
	var mutex sync.Mutex
	isHeld := false
	acquire = func(recordBytes int64) error {
		if recordBytes <= int64(limits.LargeRecordBytes) {
			return nil
		}
		mutex.Lock()
		defer mutex.Unlock()
		if isHeld {
			return ctx.Err()
		}
		waitContext, cancelWait := context.WithTimeout(ctx, limits.LargeRecordTimeout)
		defer cancelWait()
		if isHeld = h.largeRecordSlots.Acquire(waitContext, 1) == nil; isHeld || ctx.Err() != nil {
			return ctx.Err()
		}
		return newOverloadError("gateway is at its limit of %d concurrent requests that are compressed, "+
			"are not JSON Lines or have a record over %d bytes",
			limits.MaxLargeRecordRequests, limits.LargeRecordBytes)
	}
	release = func() {
		cancel()
		mutex.Lock()
		defer mutex.Unlock()
		if isHeld {
			h.largeRecordSlots.Release(1)
		}
	}
	return acquire, release
}
