package ingest

import (
	"context"
	"errors"
	"slices"
	"sync"
	"time"

	"github.com/cutwater/cutwater/client"
	"github.com/cutwater/cutwater/crawl"
	"github.com/cutwater/cutwater/internal/network/rpc"
)

const (
	// ordinaryExpandedBytes covers about 200 links. Such pages never wait for the window.
	ordinaryExpandedBytes = 32 << 10
	// minWindowBytes lets one of the largest pages commit while another is indexed.
	minWindowBytes = 2 * crawl.MaxLinkBytesPerPage
	// targetIndexingDelay is the time from the admission of a page until it is indexed at
	// which the window neither grows nor shrinks.
	targetIndexingDelay = time.Second
	// admissionTimeout bounds the wait for the window.
	admissionTimeout = 10 * time.Second

	// The watermark is asked of all stores, so the pause after each poll is at least
	// pollPauseFactor times its duration.
	minPollPause    = 50 * time.Millisecond
	maxPollPause    = targetIndexingDelay / 4
	pollPauseFactor = 4
	// While the window is mostly free, the pause is freePollPausePerStore for each store, and at least maxPollPause.
	freePollPausePerStore = 4 * time.Millisecond

	// rowPollTimeout is how long a shard may fail to answer before its pages stop counting.
	// It covers a failover.
	rowPollTimeout = 2 * time.Second
	// maxPolledRowCount bounds the requests for single rows in each targetIndexingDelay.
	maxPolledRowCount = 4096
)

// ExpansionWindow bounds the rows that pages expand to beyond an ordinary size, from their
// admission until they are indexed. The stores limit the backlog in pages, but a page of a
// few kilobytes can expand to megabytes, as those of a crawler trap do. The window grows
// while such pages are indexed within targetIndexingDelay, and shrinks otherwise.
// A page that waits for an unavailable shard does not count.
type ExpansionWindow struct {
	ctx            context.Context
	getProcessed   func(context.Context) (client.Timestamp, error)
	getRowProgress func(ctx context.Context, row string) (client.Progress, error)
	// CountStores may be set before the first page. It spaces the polls of a large cluster.
	CountStores func() int

	mutex                  sync.Mutex
	windowBytes, usedBytes int64
	// waiting is in order of arrival.
	waiting []*expandedPage
	// unindexed holds the committed pages. One goroutine polls while it is not empty.
	unindexed []*expandedPage
}

// expandedPage is one page's part of an ExpansionWindow.
type expandedPage struct {
	row       string
	byteCount int64
	// admitted is closed at admissionTime.
	admitted        chan struct{}
	admissionTime   time.Time
	commitTimestamp client.Timestamp
	// isSuspended reports that byteCount is not in usedBytes.
	isSuspended bool
	// pollTime is that of the commit, or of the last request for the progress of row.
	pollTime time.Time
	// isReleasable reports that the row is indexed or blocked, or its shard is unavailable.
	isReleasable bool
}

// NewExpansionWindow returns a window that works until ctx ends. getProcessed returns a
// timestamp up to which changes are indexed. getRowProgress is asked about the pages that
// this timestamp is late to pass.
func NewExpansionWindow(
	ctx context.Context, getProcessed func(context.Context) (client.Timestamp, error), getRowProgress func(context.Context, string) (client.Progress, error),
) *ExpansionWindow {
	return &ExpansionWindow{ctx: ctx, getProcessed: getProcessed, getRowProgress: getRowProgress, CountStores: func() int { return 0 }, windowBytes: minWindowBytes}
}

// admitPage waits for room in the window. The caller passes the result, which is nil for
// an ordinary page, to finishPage.
func (w *ExpansionWindow) admitPage(ctx context.Context, url string, expandedBytes int) (next *expandedPage, _ error) {
	if expandedBytes <= ordinaryExpandedBytes {
		return next, nil
	}
	next = &expandedPage{byteCount: int64(expandedBytes - ordinaryExpandedBytes), admitted: make(chan struct{})}
	w.mutex.Lock()
	w.waiting = append(w.waiting, next)
	w.admitWaiting()
	w.mutex.Unlock()

	waitContext, cancel := context.WithTimeout(ctx, admissionTimeout)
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
	return nil, newOverloadError("page %.200s has %d bytes of links, and earlier large pages were not indexed within %s", url, expandedBytes, admissionTimeout)
}

// admitWaiting requires w.mutex. One page is always admitted, whatever its size.
func (w *ExpansionWindow) admitWaiting() {
	for len(w.waiting) > 0 && (w.usedBytes == 0 || w.usedBytes+w.waiting[0].byteCount <= w.windowBytes) {
		next := w.waiting[0]
		w.waiting = w.waiting[1:]
		w.usedBytes += next.byteCount
		next.admissionTime = time.Now()
		close(next.admitted)
	}
}

// suspendPage stops counting a page whose shard does not answer its write, until it commits.
func (w *ExpansionWindow) suspendPage(page *expandedPage) {
	if page == nil {
		return
	}
	w.mutex.Lock()
	defer w.mutex.Unlock()
	page.isSuspended, w.usedBytes = true, w.usedBytes-page.byteCount
	w.admitWaiting()
}

// finishPage takes the timestamp at which the page is committed, or zero if it has failed.
func (w *ExpansionWindow) finishPage(finished *expandedPage, commitTimestamp client.Timestamp) {
	if finished == nil {
		return
	}
	w.mutex.Lock()
	defer w.mutex.Unlock()
	if finished.isSuspended {
		finished.isSuspended, w.usedBytes = false, w.usedBytes+finished.byteCount
	}
	finished.pollTime = time.Now()
	if finished.commitTimestamp = commitTimestamp; commitTimestamp == 0 {
		w.usedBytes -= finished.byteCount
		w.admitWaiting()
		return
	}
	if w.unindexed = append(w.unindexed, finished); len(w.unindexed) == 1 {
		go w.pollWatermark()
	}
}

// pollWatermark returns once no page is unindexed.
func (w *ExpansionWindow) pollWatermark() {
	lastPollTime, rowPollTime := time.Now().Add(-maxPollPause), time.Time{}
	for pause := minPollPause; rpc.Sleep(w.ctx, pause) == nil; {
		freePause := max(maxPollPause, time.Duration(w.CountStores())*freePollPausePerStore)
		if w.isMostlyFree() && time.Since(lastPollTime) < freePause {
			continue
		}
		// The wait for a rare poll is no delay of the pages.
		extraPause := max(min(time.Since(lastPollTime), freePause)-maxPollPause, 0)
		lastPollTime = time.Now()
		ctx, cancel := context.WithTimeout(w.ctx, targetIndexingDelay)
		processed, err := w.getProcessed(ctx)
		if cancel(); err != nil {
			processed = 0
		}
		pause = min(max(minPollPause, pollPauseFactor*time.Since(lastPollTime)), maxPollPause)
		if time.Since(rowPollTime) >= targetIndexingDelay {
			rowPollTime = time.Now()
			w.pollRows(w.selectOverduePages(processed))
		}
		if !w.releaseIndexed(processed, extraPause) {
			return
		}
	}
}

// isMostlyFree reports whether no page is likely to wait for the next poll.
func (w *ExpansionWindow) isMostlyFree() bool {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	return len(w.waiting) == 0 && w.usedBytes < w.windowBytes/4
}

// selectOverduePages returns pages above processed that were neither committed nor polled
// in the last targetIndexingDelay, those with the earliest pollTime first.
func (w *ExpansionWindow) selectOverduePages(processed client.Timestamp) []*expandedPage {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	pages := slices.DeleteFunc(slices.Clone(w.unindexed), func(page *expandedPage) bool {
		return page.commitTimestamp <= processed || time.Since(page.pollTime) < targetIndexingDelay
	})
	slices.SortFunc(pages, func(first, second *expandedPage) int { return first.pollTime.Compare(second.pollTime) })
	return pages[:min(len(pages), maxPolledRowCount)]
}

// pollRows sets isReleasable of pages by their own rows, since one unavailable shard or
// blocked row holds back the watermark of the whole table. The stores bound blocked rows.
func (w *ExpansionWindow) pollRows(pages []*expandedPage) {
	ctx, cancel := context.WithTimeout(w.ctx, rowPollTimeout)
	defer cancel()
	var requests sync.WaitGroup
	for _, page := range pages {
		requests.Go(func() {
			page.pollTime = time.Now()
			if progress, err := w.getRowProgress(ctx, page.row); err != nil {
				page.isReleasable = ctx.Err() != nil || errors.Is(err, client.ErrUnavailable)
			} else {
				page.isReleasable = progress.Processed >= page.commitTimestamp || progress.BlockedCount > 0
			}
		})
	}
	requests.Wait()
}

// releaseIndexed releases the pages committed at or below processed and the releasable ones,
// adapts the window to their delays less extraPause, and reports whether any page remains unindexed.
func (w *ExpansionWindow) releaseIndexed(processed client.Timestamp, extraPause time.Duration) bool {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	w.unindexed = slices.DeleteFunc(w.unindexed, func(committed *expandedPage) bool {
		if committed.commitTimestamp > processed && !committed.isReleasable {
			return false
		}
		w.usedBytes -= committed.byteCount
		// Over one window of pages, the window at most doubles or halves. It grows
		// only while it is the limit, or a later burst would find it too wide.
		gain := max(1-float64(max(time.Since(committed.admissionTime)-extraPause, 0))/float64(targetIndexingDelay), -0.5)
		if gain < 0 || len(w.waiting) > 0 {
			w.windowBytes = max(w.windowBytes+int64(gain*float64(committed.byteCount)), minWindowBytes)
		}
		return true
	})
	w.admitWaiting()
	return len(w.unindexed) > 0
}
