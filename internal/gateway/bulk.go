package gateway

import (
	"context"
	"slices"
	"sync"
	"time"

	"github.com/cutwater/cutwater/client"
	"github.com/cutwater/cutwater/internal/gateway/api"
	"github.com/cutwater/cutwater/internal/rpc"
)

const (
	// bulkTargetDelay is the time from the admission of a bulk request until it is
	// indexed at which the window neither grows nor shrinks. journal/bulk-load.md
	// compares values.
	bulkTargetDelay = time.Second
	// bulkWaitTimeout bounds the wait for admission.
	bulkWaitTimeout = 10 * time.Second

	minBulkWindowBytes     = 1 << 20
	initialBulkWindowBytes = 4 << 20

	// The watermark costs one request per shard, so the pause after each poll is at
	// least bulkPollPauseFactor times its duration.
	minBulkPollPause    = 50 * time.Millisecond
	maxBulkPollPause    = bulkTargetDelay / 4
	bulkPollPauseFactor = 4
)

// bulkWindow bounds the bytes of the bulk requests that are admitted and not yet
// indexed. Like delay-based congestion control, it grows while requests are indexed
// sooner than bulkTargetDelay and shrinks otherwise. Bulk requests therefore fill
// the capacity that live ones leave, without building a backlog ahead of them. All
// gateways see the same watermark, so they need no coordination.
type bulkWindow struct {
	ctx context.Context
	// getProcessed returns a timestamp up to which changes are indexed.
	getProcessed   func(context.Context) (client.Timestamp, error)
	minWindowBytes int64

	mutex                  sync.Mutex
	windowBytes, usedBytes int64
	// waiting is in order of arrival.
	waiting []*bulkRequest
	// unindexed holds the committed requests. One goroutine polls while it is not empty.
	unindexed []*bulkRequest
}

// bulkRequest is one request's part of a bulkWindow.
type bulkRequest struct {
	byteCount int64
	// admitted is closed at admissionTime.
	admitted        chan struct{}
	admissionTime   time.Time
	commitTimestamp client.Timestamp
}

func newBulkWindow(ctx context.Context, getProcessed func(context.Context) (client.Timestamp, error), minWindowBytes int64) *bulkWindow {
	return &bulkWindow{ctx: ctx, getProcessed: getProcessed, minWindowBytes: minWindowBytes, windowBytes: max(minWindowBytes, initialBulkWindowBytes)}
}

// ingestBulkBody is ingestBody within the bulk window. The body stays unread, and
// the request holds no other resource, until it is admitted.
func (s *service) ingestBulkBody(ctx context.Context, incoming *request) (*api.IngestResponse, error) {
	if incoming.ContentLength < 0 || incoming.ContentLength > api.MaxBulkBodyBytes {
		discardBody(incoming)
		return nil, newInvalidRequestError("priority bulk needs a Content-Length of at most %d bytes; send requests of about 1 MiB", api.MaxBulkBodyBytes)
	}
	admitted, err := s.bulk.admitRequest(ctx, incoming.ContentLength)
	if err != nil {
		discardBody(incoming)
		return nil, err
	}
	defer s.bulk.finishRequest(admitted)
	response, err := s.ingestBody(ctx, incoming)
	if err == nil {
		admitted.commitTimestamp = response.CommitTimestamp
	}
	return response, err
}

// admitRequest waits for room in the window. The caller sets the commitTimestamp of
// the result, if it commits anything, and passes it to finishRequest.
func (w *bulkWindow) admitRequest(ctx context.Context, byteCount int64) (*bulkRequest, error) {
	next := &bulkRequest{byteCount: byteCount, admitted: make(chan struct{})}
	w.mutex.Lock()
	w.waiting = append(w.waiting, next)
	w.admitWaiting()
	w.mutex.Unlock()

	waitContext, cancel := context.WithTimeout(ctx, bulkWaitTimeout)
	defer cancel()
	select {
	case <-next.admitted:
		return next, nil
	case <-waitContext.Done():
	}
	w.mutex.Lock()
	defer w.mutex.Unlock()
	index := slices.Index(w.waiting, next)
	if index < 0 {
		return next, nil
	}
	w.waiting = slices.Delete(w.waiting, index, index+1)
	w.admitWaiting()
	if ctx.Err() != nil {
		return nil, ctx.Err()
	}
	return nil, newError(api.CodeOverloaded, "bulk request was not admitted within %s: %d bytes of earlier ones are not indexed yet", bulkWaitTimeout, w.usedBytes)
}

// admitWaiting requires w.mutex. One request is always admitted, whatever its size.
func (w *bulkWindow) admitWaiting() {
	for len(w.waiting) > 0 && (w.usedBytes == 0 || w.usedBytes+w.waiting[0].byteCount <= w.windowBytes) {
		next := w.waiting[0]
		w.waiting = w.waiting[1:]
		w.usedBytes += next.byteCount
		next.admissionTime = time.Now()
		close(next.admitted)
	}
}

func (w *bulkWindow) finishRequest(finished *bulkRequest) {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	if finished.commitTimestamp == 0 {
		w.usedBytes -= finished.byteCount
		w.admitWaiting()
		return
	}
	if w.unindexed = append(w.unindexed, finished); len(w.unindexed) == 1 {
		go w.pollWatermark()
	}
}

// pollWatermark returns once no request is unindexed.
func (w *bulkWindow) pollWatermark() {
	for pause := minBulkPollPause; rpc.Sleep(w.ctx, pause) == nil; {
		startTime := time.Now()
		// While a shard is unavailable nothing is released, which pauses bulk requests.
		if processed, err := w.getProcessed(w.ctx); err == nil && !w.releaseIndexed(processed) {
			return
		}
		pause = min(max(minBulkPollPause, bulkPollPauseFactor*time.Since(startTime)), maxBulkPollPause)
	}
}

// releaseIndexed releases the requests committed at or below processed, adapts the
// window to their delays, and reports whether any request remains unindexed.
func (w *bulkWindow) releaseIndexed(processed client.Timestamp) bool {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	w.unindexed = slices.DeleteFunc(w.unindexed, func(committed *bulkRequest) bool {
		if committed.commitTimestamp > processed {
			return false
		}
		w.usedBytes -= committed.byteCount
		// Over one window of requests, the window at most doubles or halves. It grows
		// only while it is the limit, or a later burst would find it too wide.
		gain := max(1-float64(time.Since(committed.admissionTime))/float64(bulkTargetDelay), -0.5)
		if gain < 0 || len(w.waiting) > 0 {
			w.windowBytes = max(w.windowBytes+int64(gain*float64(committed.byteCount)), w.minWindowBytes)
		}
		return true
	})
	w.admitWaiting()
	return len(w.unindexed) > 0
}
