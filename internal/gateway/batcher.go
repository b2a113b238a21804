package gateway

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"
	"time"

	"golang.org/x/sync/semaphore"

	"github.com/cutwater/cutwater/client"
	"github.com/cutwater/cutwater/internal/gateway/api"
	"github.com/cutwater/cutwater/linkindex"
)

// batchDelayPerPage is how long an idle lane waits for more pages, per page of
// its previous batch. A lone page is not delayed noticeably, and above one page
// per batchDelayPerPage batches grow until they span getBatchDelay.
const batchDelayPerPage = time.Millisecond

// pageStore is the part of *linkindex.Index that the batcher uses.
type pageStore interface {
	WritePages(context.Context, []linkindex.Version) (linkindex.WriteResult, error)
	TryWritePages(context.Context, []linkindex.Version) (linkindex.WriteResult, error)
	ListPageRanges(context.Context) ([]client.Range, error)
}

// batcher groups the pages of all requests into shared transactions. A page's row
// is in at most one transaction at a time, so the process never conflicts with
// itself. Pages normally share one lane; isolation.go moves those of a failing
// shard to a lane of their own.
type batcher struct {
	ctx          context.Context
	store        pageStore
	limits       ingestLimits
	countStores  func() int
	capacity     *semaphore.Weighted
	transactions sync.WaitGroup

	mutex  sync.Mutex
	shared lane
	// isolated is sorted by the start of each lane's range.
	isolated []*lane
	// batchByRow holds the rows of the running transactions.
	batchByRow                map[string]*batch
	queuedBytes, blockedBytes int64
	// meanLatency is a moving average over the transactions of the shared lane.
	meanLatency, lastLatency time.Duration
	// counters has Committed, Unchanged and Transactions.
	counters api.IngestStatus
}

// lane is a queue of pages that may share a transaction.
type lane struct {
	pages     []*pendingPage
	byteCount int64

	runningCount  int
	lastStart     time.Time
	lastPageCount int
	timer         *time.Timer
	// timerDeadline is when timer fires. It is zero if timer is not armed.
	timerDeadline time.Time

	// The fields below are used by isolated lanes only.
	rows client.Range
	// failure is the error of the last transaction that touched only rows, or nil.
	failure   error
	retryTime time.Time
}

// batch is the pages of one running transaction, or of the parts into which it is split.
type batch struct {
	lane    *lane
	pages   []*pendingPage
	timeout time.Duration
	// hasConflicted is set once a transaction has lost to another gateway's.
	hasConflicted bool
	// deferred holds pages that wait because this batch has their row.
	deferred []*pendingPage
}

// newBatcher returns a batcher that fails all its pages once ctx ends.
func newBatcher(ctx context.Context, store pageStore, countStores func() int, limits ingestLimits) *batcher {
	return &batcher{
		countStores: countStores,
		ctx:         ctx,
		store:       store,
		limits:      limits,
		capacity:    semaphore.NewWeighted(limits.maxQueuedBytes),
		batchByRow:  map[string]*batch{},
	}
}

// waitForTransactions waits for the running transactions. Call it after ctx ends.
func (b *batcher) waitForTransactions() {
	// Whoever takes the mutex from now on sees that ctx has ended and starts none.
	b.mutex.Lock()
	b.dispatchAllLanes()
	b.mutex.Unlock()
	b.transactions.Wait()
}

func (b *batcher) getStatus() api.IngestStatus {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	status := b.counters
	status.QueuedBytes = b.queuedBytes + b.blockedBytes
	return status
}

// checkAdmission returns an error with api.CodeOverloaded if a new request must
// be refused.
func (b *batcher) checkAdmission() error {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	if b.queuedBytes > b.limits.admissionBytes {
		return newError(api.CodeOverloaded, "ingest queue holds %d bytes, limit for new requests is %d", b.queuedBytes, b.limits.admissionBytes)
	}
	for _, lane := range b.isolated {
		if errors.Is(lane.failure, client.ErrOverloaded) && (len(lane.pages) > 0 || lane.runningCount > 0) {
			return newError(api.CodeOverloaded, "accepted pages are waiting for the cluster: %v", lane.failure)
		}
	}
	return nil
}

// addPage takes over page, for which capacity has been acquired.
func (b *batcher) addPage(page *pendingPage) {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	b.queuedBytes += page.byteCount
	b.dispatchLane(b.enqueuePage(page))
}

// The methods below, except runBatch and those that write pages, require b.mutex.

// enqueuePage queues page in the lane of its row, or fails it if that lane's
// failure does not let it wait. It returns the lane.
func (b *batcher) enqueuePage(page *pendingPage) *lane {
	lane := b.findLane(page.version.GetRow())
	if lane.failure != nil && !b.holdPage(page, lane.failure) {
		b.failPage(page, lane.failure)
		return lane
	}
	lane.pages = append(lane.pages, page)
	lane.byteCount += page.byteCount
	return lane
}

func (l *lane) removeAllPages() []*pendingPage {
	pages := l.pages
	l.pages, l.byteCount = nil, 0
	return pages
}

func (b *batcher) dispatchAllLanes() {
	b.dispatchLane(&b.shared)
	for _, lane := range b.isolated {
		b.dispatchLane(lane)
	}
}

// dispatchLane starts the transactions that are due, and arms the lane's timer for
// one that is due later.
func (b *batcher) dispatchLane(lane *lane) {
	if cause := context.Cause(b.ctx); cause != nil {
		for _, page := range lane.removeAllPages() {
			b.failPage(page, cause)
		}
		return
	}
	maxRunningCount := 1
	if lane == &b.shared {
		maxRunningCount = b.limits.maxTransactions
	}
	for len(lane.pages) > 0 && lane.runningCount < maxRunningCount {
		if dueTime := b.getDueTime(lane); time.Now().Before(dueTime) {
			b.armTimer(lane, dueTime)
			return
		}
		b.startBatch(lane)
	}
}

// getDueTime returns the earliest start of the lane's next transaction.
func (b *batcher) getDueTime(lane *lane) time.Time {
	switch {
	case lane != &b.shared:
		return lane.retryTime
	case len(lane.pages) >= b.limits.maxBatchPages || lane.byteCount >= b.limits.maxBatchBytes:
		return time.Time{}
	case lane.runningCount > 0:
		return lane.lastStart.Add(b.getBatchDelay())
	default:
		return lane.lastStart.Add(min(b.getBatchDelay(), time.Duration(lane.lastPageCount-1)*batchDelayPerPage))
	}
}

// getBatchDelay returns the longest wait for more pages to join a transaction. A larger
// one saves messages in each store that it touches, which matters once they are busy.
func (b *batcher) getBatchDelay() time.Duration {
	const delayLatencyRatio, delayPerStore = 2, 4 * time.Millisecond
	// The mean alone would keep the delay of a burst for seconds after its end.
	latency := min(b.meanLatency, 2*b.lastLatency)
	return min(max(min(delayLatencyRatio*latency, time.Duration(b.countStores())*delayPerStore), b.limits.minBatchDelay), b.limits.maxBatchDelay)
}

func (b *batcher) armTimer(lane *lane, deadline time.Time) {
	if lane.timerDeadline.Equal(deadline) {
		return
	}
	lane.timerDeadline = deadline
	if lane.timer != nil {
		lane.timer.Reset(time.Until(deadline))
		return
	}
	lane.timer = time.AfterFunc(time.Until(deadline), func() {
		b.mutex.Lock()
		defer b.mutex.Unlock()
		lane.timerDeadline = time.Time{}
		b.dispatchLane(lane)
	})
}

// startBatch removes pages from the front of lane and starts their transaction.
func (b *batcher) startBatch(lane *lane) {
	next := &batch{lane: lane, timeout: b.getTimeout(lane)}
	var batchBytes int64
	for len(lane.pages) > 0 && len(next.pages) < b.limits.maxBatchPages && batchBytes < b.limits.maxBatchBytes {
		page := lane.pages[0]
		lane.pages[0], lane.pages = nil, lane.pages[1:]
		lane.byteCount -= page.byteCount
		if owner := b.batchByRow[page.version.GetRow()]; owner != nil && owner != next {
			owner.deferred = append(owner.deferred, page)
			continue
		}
		b.batchByRow[page.version.GetRow()] = next
		next.pages = append(next.pages, page)
		batchBytes += page.byteCount
	}
	if len(next.pages) == 0 {
		return
	}
	lane.runningCount++
	lane.lastStart, lane.lastPageCount = time.Now(), len(next.pages)
	b.transactions.Go(func() { b.runBatch(next) })
}

func (b *batcher) runBatch(current *batch) {
	unwritten, err := b.writePages(current, current.pages, false)
	var ranges []client.Range
	if err != nil {
		ranges = b.listRanges()
	}

	b.mutex.Lock()
	defer b.mutex.Unlock()
	current.lane.runningCount--
	for _, page := range current.pages {
		delete(b.batchByRow, page.version.GetRow())
	}
	if err != nil {
		b.isolatePages(unwritten, ranges, err)
	} else if current.lane != &b.shared {
		b.removeLane(current.lane)
	}
	for _, page := range current.deferred {
		b.enqueuePage(page)
	}
	b.dispatchAllLanes()
}

// writePages gives pages their outcome, except those that it returns with the
// transient error that stopped it. It bisects a transaction that fails for any
// other cause, so that only the page at fault fails. Only contended pages, or a
// single one, repeat their transaction whole after a conflict.
func (b *batcher) writePages(current *batch, pages []*pendingPage, isContended bool) (unwritten []*pendingPage, err error) {
	versions := make([]linkindex.Version, len(pages))
	for index, page := range pages {
		versions[index] = page.version
	}
	write := b.store.TryWritePages
	if isContended || len(pages) == 1 {
		write = b.store.WritePages
	}
	startTime := time.Now()
	ctx, cancel := context.WithTimeout(b.ctx, current.timeout)
	result, err := write(ctx, versions)
	isInterrupted := ctx.Err() != nil
	cancel()
	for index, isWritten := range result.IsWritten {
		pages[index].isWritten = pages[index].isWritten || isWritten
	}
	conflict, isConflict := errors.AsType[*client.ConflictError](err)
	switch {
	case err == nil:
		b.mutex.Lock()
		defer b.mutex.Unlock()
		b.counters.Transactions++
		b.recordLatency(current, time.Since(startTime))
		for _, page := range pages {
			b.commitPage(page, result.Timestamp)
		}
		return nil, nil
	case isInterrupted:
		b.mutex.Lock()
		defer b.mutex.Unlock()
		b.recordTimeout(current)
		return pages, fmt.Errorf("%w: transaction did not finish within %s: %w", client.ErrUnavailable, current.timeout, err)
	case isConflict:
		return b.writeAfterConflict(current, pages, conflict)
	case errors.Is(err, client.ErrDiskFull):
		return b.writeDeletions(current, pages, err)
	case isTransientError(err):
		return pages, err
	case len(pages) == 1:
		b.mutex.Lock()
		defer b.mutex.Unlock()
		b.failPage(pages[0], err)
		return nil, nil
	}
	return b.writeHalves(current, pages)
}

// writeDeletions follows a refusal for full disks, which lasts too long to wait for. It fails
// the pages, except for deletions that have not been tried on their own.
func (b *batcher) writeDeletions(current *batch, pages []*pendingPage, refusal error) (unwritten []*pendingPage, err error) {
	hasOtherPages := slices.ContainsFunc(pages, func(page *pendingPage) bool { return !page.version.IsDeletion() })
	var deletions []*pendingPage
	b.mutex.Lock()
	for _, page := range pages {
		if hasOtherPages && page.version.IsDeletion() {
			deletions = append(deletions, page)
		} else {
			b.failPage(page, refusal)
		}
	}
	b.mutex.Unlock()
	if len(deletions) == 0 {
		return nil, nil
	}
	return b.writePages(current, deletions, false)
}

func (b *batcher) writeHalves(current *batch, pages []*pendingPage) (unwritten []*pendingPage, err error) {
	middle := len(pages) / 2
	if unwritten, err = b.writePages(current, pages[:middle:middle], false); err != nil {
		return append(unwritten, pages[middle:]...), err
	}
	return b.writePages(current, pages[middle:], false)
}

// writeAfterConflict writes the pages that conflict names apart from the others, and
// halves those if the batch has conflicted before. While the batches of many gateways
// overlap, a large transaction would meet another conflict on every attempt.
func (b *batcher) writeAfterConflict(current *batch, pages []*pendingPage, conflict *client.ConflictError) (unwritten []*pendingPage, err error) {
	isContended := make(map[string]bool, len(conflict.Keys))
	for _, key := range conflict.Keys {
		isContended[key.Row] = true
	}
	var contended, others []*pendingPage
	for _, page := range pages {
		if isContended[page.version.GetRow()] {
			contended = append(contended, page)
		} else {
			others = append(others, page)
		}
	}
	isRepeated := current.hasConflicted
	current.hasConflicted = true
	if isRepeated && len(others) > 1 {
		unwritten, err = b.writeHalves(current, others)
	} else if len(others) > 0 {
		unwritten, err = b.writePages(current, others, false)
	}
	if err != nil || len(contended) == 0 {
		return append(unwritten, contended...), err
	}
	return b.writePages(current, contended, true)
}

func (b *batcher) commitPage(page *pendingPage, timestamp client.Timestamp) {
	b.counters.Committed++
	if !page.isWritten {
		b.counters.Unchanged++
	}
	b.releasePage(page)
	page.finish(timestamp)
	page.submission.recordCommit(timestamp, page.isWritten)
}

func (b *batcher) failPage(page *pendingPage, err error) {
	b.releasePage(page)
	page.finish(0)
	page.submission.recordFailure(page, err)
}

func (b *batcher) releasePage(page *pendingPage) {
	if page.isBlocked {
		b.blockedBytes -= page.byteCount
		return
	}
	b.queuedBytes -= page.byteCount
	page.submission.releaseCapacity(page)
}
