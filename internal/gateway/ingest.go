package gateway

import (
	"context"
	"errors"
	"fmt"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"github.com/cutwater/cutwater/client"
	"github.com/cutwater/cutwater/crawl"
	"github.com/cutwater/cutwater/crawl/input"
	"github.com/cutwater/cutwater/crawl/warc"
	"github.com/cutwater/cutwater/internal/api"
	"github.com/cutwater/cutwater/internal/gateway/ingest"
	"github.com/cutwater/cutwater/internal/protocol/timing"
	"github.com/cutwater/cutwater/linkindex"
)

// ingestLimits holds every bound on ingest.
type ingestLimits struct {
	ingest.Limits
	// maxParsingRequests bounds the requests whose body is being read.
	maxParsingRequests int64
	// parseParallelism bounds the goroutines that parse one body.
	parseParallelism int
	// maxLargeRecordRequests bounds the requests that are compressed, WARC or have a record
	// over largeRecordBytes. Each may buffer a few records of crawl.MaxLineBytes.
	maxLargeRecordRequests int64
	largeRecordBytes       int
	// largeRecordTimeout bounds the wait of a further such request.
	largeRecordTimeout time.Duration

	// maxReservedBytes is what ingest leaves to the requests that call reserveMemory.
	maxReservedBytes int64
}

var defaultIngestLimits = ingestLimits{
	maxParsingRequests:     128,
	parseParallelism:       4,
	maxLargeRecordRequests: 4,
	largeRecordBytes:       512 << 10,
	largeRecordTimeout:     10 * time.Second,

	maxReservedBytes: 1 << 30,

	Limits: ingest.Limits{
		AdmissionBytes:  32 << 20,
		MaxQueuedBytes:  64 << 20,
		MaxRequestBytes: 8 << 20,
		MaxBlockedBytes: 64 << 20,
		WriteTimeout:    timing.IngestWriteTimeout,
		RetryTimeout:    5 * time.Second,
	},
}

// ingestCounters counts what the batcher does not see.
type ingestCounters struct {
	skipped, rejected, droppedLinks, refusedRequests atomic.Int64
}

func (s *service) getIngestStatus() api.IngestStatus {
	var status api.IngestStatus
	if !s.isOpen() {
		return status
	}
	s.liveBatcher.AddToStatus(&status)
	s.bulkBatcher.AddToStatus(&status)
	status.Skipped = s.counters.skipped.Load()
	status.Rejected = s.counters.rejected.Load()
	status.DroppedLinks = s.counters.droppedLinks.Load()
	status.RefusedRequests = s.counters.refusedRequests.Load()
	return status
}

func (s *service) handleIngest(ctx context.Context, incoming *request) (any, error) {
	if err := incoming.checkContentEncoding("gzip", "x-gzip", "zstd"); err != nil {
		return nil, err
	}
	if strings.HasPrefix(incoming.Header.Get("Content-Type"), "multipart/") {
		return nil, newInvalidRequestError("body is a multipart form, expected the file itself, as curl --data-binary @FILE sends it")
	}
	ingestBody := s.ingestLiveBody
	switch priority := api.Priority(incoming.parameters.Get("priority")); {
	case priority == api.PriorityBulk:
		ingestBody = s.ingestBulkBody
	case priority != api.PriorityLive && incoming.parameters.Has("priority"):
		return nil, newInvalidRequestError("parameter priority is %.100q, expected live or bulk", priority)
	}
	response, err := s.ingestWithCheckpoint(ctx, incoming, true, ingestBody)
	if err != nil && classifyError(ctx, err).Code == api.CodeOverloaded {
		s.counters.refusedRequests.Add(1)
	}
	return response, err
}

func (s *service) ingestLiveBody(ctx context.Context, incoming *request) (*api.IngestResponse, error) {
	// Overload is refused before parsing, so that it costs admitted requests little.
	if err := s.liveBatcher.CheckAdmission(); err != nil {
		return nil, err
	}
	return s.ingestBody(ctx, incoming, s.liveBatcher)
}

func (s *service) ingestBody(ctx context.Context, incoming *request, batcher *ingest.Batcher) (*api.IngestResponse, error) {
	submission, err := batcher.NewSubmission(ctx, incoming.ContentLength)
	if err != nil {
		return nil, err
	}
	if !s.ingestSlots.TryAcquire(1) {
		submission.EndInput()
		return nil, newError(api.CodeOverloaded, "gateway is at its limit of %d concurrent ingest requests", s.limits.maxParsingRequests)
	}
	timeline := s.cluster.GetTimeline()
	response, err := s.submitRecords(ctx, incoming, submission)
	if submission.EndInput(); err != nil {
		return nil, fmt.Errorf("read and queue the records of the body: %w", err)
	}
	outcome, err := submission.WaitForPages(ctx)
	if err == nil && outcome.Committed > 0 {
		response.IndexID = s.index.GetCreationTimestamp()
		err = s.checkTimelineUnchanged(ctx, timeline)
	}
	if err != nil {
		return nil, err
	}
	response.CommitTimestamp, response.Committed, response.Unchanged = timeline.NewToken(outcome.MaxTimestamp), outcome.Committed, outcome.Unchanged
	return response, nil
}

// pageSink takes the pages of one request. ingest.Submission documents its methods.
type pageSink interface {
	SubmitPage(context.Context, linkindex.Version) error
	RunWithExpansionSlot(ctx context.Context, submit func() error) error
	GetError() error
}

// submitRecords parses the body into submission and releases the ingest slot. It
// continues past a page on an unavailable shard, so that the other pages commit.
func (s *service) submitRecords(ctx context.Context, incoming *request, submission pageSink) (*api.IngestResponse, error) {
	defer s.ingestSlots.Release(1)
	overrides, err := parseInputOverrides(incoming)
	if err != nil {
		return nil, err
	}
	body := newBodyReader(incoming)
	defer body.Close()

	response := &api.IngestResponse{
		SkippedByReason: map[string]int64{}, RejectedByReason: map[string]int64{}, Rejections: []api.Rejection{},
	}
	blocked := &blockedVersions{index: s.index, handleVersion: func(held heldVersion, isBlocked bool) error {
		return s.submitVersion(ctx, held, isBlocked, submission, response)
	}}
	var submitErr error
	err = s.readRecords(ctx, body, incoming.ContentLength, overrides, func(record input.Record) error {
		if record.Line == nil {
			submitErr = s.submitRecord(ctx, record, blocked, response)
		} else {
			submitErr = submission.RunWithExpansionSlot(ctx, func() error { return s.submitRecord(ctx, parseExpandedLine(record), blocked, response) })
		}
		return submitErr
	})
	if err == nil {
		if incoming.ContentLength < 0 && !body.isAtEOF() {
			// Otherwise net/http reads up to 256 KiB more before it sends the response.
			incoming.writer.Header().Set("Connection", "close")
		}
		err = blocked.flushVersions(ctx)
		response.BlocksUnchecked = blocked.hasFailed
		return response, err
	}
	if errors.Is(err, input.ErrTemporaryFile) {
		return nil, err
	}
	if _, isClassified := errors.AsType[*api.Error](err); err != nil && !isClassified && submitErr == nil && ctx.Err() == nil {
		err = newInvalidRequestError("read request body: %v", err)
	}
	return response, err
}

func (s *service) submitRecord(ctx context.Context, record input.Record, blocked *blockedVersions, response *api.IngestResponse) error {
	isSkipped := record.Change == nil
	switch {
	case record.Err != nil:
		s.counters.rejected.Add(1)
		reason := crawl.GetReason(record.Err)
		response.Rejected++
		response.RejectedByReason[reason]++
		if len(response.Rejections) < api.MaxReportedRejections {
			response.Rejections = append(response.Rejections, api.Rejection{
				Line: record.Position.Line, Record: record.Position.RecordNumber, Reason: reason, Cause: record.Err.Error(),
			})
		}
		return nil
	case isSkipped:
		s.countSkippedRecord(record.SkipReason, response)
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

func (s *service) countSkippedRecord(reason string, response *api.IngestResponse) {
	s.counters.skipped.Add(1)
	response.Skipped++
	response.SkippedByReason[reason]++
}

func (s *service) submitVersion(ctx context.Context, held heldVersion, isBlocked bool, submission pageSink, response *api.IngestResponse) error {
	if isBlocked {
		s.countSkippedRecord(api.SkipBlocked, response)
		return nil
	}
	if held.droppedLinkCount > 0 {
		s.counters.droppedLinks.Add(held.droppedLinkCount)
		response.DroppedLinks += held.droppedLinkCount
	}
	if err := submission.GetError(); errors.Is(err, client.ErrOverloaded) {
		return err
	}
	return submission.SubmitPage(ctx, held.Version)
}

// newLargeRecordSlot returns functions that take and return one of
// s.largeRecordSlots, which only a record over largeRecordBytes needs. release may run before, during or after acquire.
func (s *service) newLargeRecordSlot(ctx context.Context) (acquire func(recordBytes int64) error, release func()) {
	limits := &s.limits
	ctx, cancel := context.WithCancel(ctx)
	var mutex sync.Mutex
	isHeld := false
	acquire = func(recordBytes int64) error {
		if recordBytes <= int64(limits.largeRecordBytes) {
			return nil
		}
		mutex.Lock()
		defer mutex.Unlock()
		if isHeld {
			return ctx.Err()
		}
		waitContext, cancelWait := context.WithTimeout(ctx, limits.largeRecordTimeout)
		defer cancelWait()
		if isHeld = s.largeRecordSlots.Acquire(waitContext, 1) == nil; isHeld || ctx.Err() != nil {
			return ctx.Err()
		}
		return newError(api.CodeOverloaded,
			"gateway is at its limit of %d concurrent requests that are compressed, are not JSON Lines or have a record over %d bytes",
			limits.maxLargeRecordRequests, limits.largeRecordBytes)
	}
	release = func() {
		cancel()
		mutex.Lock()
		defer mutex.Unlock()
		if isHeld {
			s.largeRecordSlots.Release(1)
		}
	}
	return acquire, release
}
