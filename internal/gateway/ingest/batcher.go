// Package ingest takes the pages of a gateway's requests to the stores, within bounded
// memory.
//
// The pages of all requests share batches, and so messages, log entries and fsyncs. But
// each page has its own outcome, and no batch waits for another, so a slow or failed shard
// delays only its own pages.
package ingest

import (
	"container/list"
	"context"
	"errors"
	"sync"
	"time"

	"golang.org/x/sync/semaphore"

	"github.com/cutwater/cutwater/client"
	"github.com/cutwater/cutwater/crawl"
	"github.com/cutwater/cutwater/internal/api"
	"github.com/cutwater/cutwater/internal/protocol/pacing"
	"github.com/cutwater/cutwater/linkindex"
)

// retryDelay separates the attempts of a page that a store has refused.
const retryDelay = 100 * time.Millisecond

// Config has the dependencies of a Batcher.
type Config struct {
	Limits
	// IsBulk is that of the client.WriteOptions of all pages.
	IsBulk bool
	// SubmitPages is linkindex.Index.SubmitPagesWithOptions.
	SubmitPages func(context.Context, client.WriteOptions, []linkindex.Version, func([]linkindex.PageResult))
	// FindShardID takes the result of linkindex.Version.GetRow. It must not block.
	FindShardID func(row string) uint64
	// GetRankingLag is linkindex.Index.GetRankingQueueLag.
	GetRankingLag func() time.Duration
	// GetSchedule returns the cluster's present schedule.
	GetSchedule func() pacing.Schedule
	// GetTimeoutExtension, if not nil, returns what a delayed coordinator or an election on slow
	// disks adds to WriteTimeout, which at most triples.
	GetTimeoutExtension func() time.Duration
	// Expansion admits pages with very many links. Each batcher needs its own, or the
	// pages that stores refuse to one delay those of the other.
	Expansion *ExpansionWindow
}

// Batcher groups the pages of submissions into batches. It is safe for concurrent use.
type Batcher struct {
	ctx       context.Context
	config    Config
	capacity  *semaphore.Weighted
	admission *admission
	// expansionSlots bounds the calls of Submission.RunWithExpansionSlot in progress.
	expansionSlots *semaphore.Weighted
	batches        sync.WaitGroup

	mutex sync.Mutex
	pacer pacer
	// timer is armed while unsent has pages.
	timer       *time.Timer
	unsent      []*pendingPage
	unsentBytes int64
	// Each page without an outcome is charged to one of queuedBytes and blockedBytes.
	queuedBytes, blockedBytes int64
	// lastPromptAnswer is when a shard last answered within blockedPageAge.
	lastPromptAnswer time.Time
	// runningBatches has each *batch that has been sent and has not ended, oldest first.
	runningBatches list.List
	// overloads is keyed by shard ID.
	overloads map[uint64]*shardOverload
	// counters has Committed, Unchanged and Transactions.
	counters api.IngestStatus
}

// NewBatcher returns a batcher that fails all its pages once ctx ends.
func NewBatcher(ctx context.Context, config Config) *Batcher {
	b := &Batcher{ctx: ctx, config: config, capacity: semaphore.NewWeighted(config.MaxQueuedBytes), overloads: map[uint64]*shardOverload{}}
	b.admission = newAdmission(config)
	b.expansionSlots = semaphore.NewWeighted(max(1, config.MaxQueuedBytes/crawl.MaxLinkBytesPerPage))
	b.pacer = pacer{schedule: config.GetSchedule(), lastSend: time.Now()}
	b.mutex.Lock()
	defer b.mutex.Unlock()
	b.timer = b.runAfter(0, b.sendIfDue)
	return b
}

// runAfter calls action after delay, with the mutex held.
func (b *Batcher) runAfter(delay time.Duration, action func()) *time.Timer {
	return time.AfterFunc(delay, func() {
		b.mutex.Lock()
		defer b.mutex.Unlock()
		action()
	})
}

// WaitForBatches waits for the batches in flight. Call it after the context has ended.
func (b *Batcher) WaitForBatches() {
	// Whoever takes the mutex from now on sees that the context has ended, and sends none.
	b.mutex.Lock()
	b.sendIfDue()
	b.mutex.Unlock()
	b.batches.Wait()
}

// AddToStatus adds the batcher's counters and uncommitted bytes to status.
func (b *Batcher) AddToStatus(status *api.IngestStatus) {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	status.Committed += b.counters.Committed
	status.Unchanged += b.counters.Unchanged
	status.Transactions += b.counters.Transactions
	status.QueuedBytes += b.queuedBytes + b.blockedBytes
}

// CheckAdmission returns an error with api.CodeOverloaded if a new request must be refused.
func (b *Batcher) CheckAdmission() error {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	if b.queuedBytes > b.config.AdmissionBytes {
		return newOverloadError("ingest queue holds %d bytes, limit for new requests is %d", b.queuedBytes, b.config.AdmissionBytes)
	}
	return nil
}

// addPage takes over page, for which capacity has been acquired.
func (b *Batcher) addPage(page *pendingPage) {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	b.queuedBytes += page.byteCount
	b.enqueuePage(page)
}

// The methods below require the mutex.

func (b *Batcher) enqueuePage(page *pendingPage) {
	b.unsent, b.unsentBytes = append(b.unsent, page), b.unsentBytes+page.byteCount
	if b.pacer.recordArrival(time.Now()); len(b.unsent) == 1 || b.isBatchFull() {
		b.sendIfDue()
	}
}

// isBatchFull leaves room for one batch to fill while three are in flight.
func (b *Batcher) isBatchFull() bool { return b.unsentBytes >= b.config.AdmissionBytes/4 }

// sendIfDue sends the unsent pages, or arms the timer for them.
func (b *Batcher) sendIfDue() {
	if len(b.unsent) == 0 {
		return
	}
	now, cause := time.Now(), context.Cause(b.ctx)
	sendTime, isPaced := b.pacer.getSendTime()
	isEarly := now.Before(sendTime)
	if isEarly && !b.isBatchFull() && cause == nil {
		b.timer.Reset(sendTime.Sub(now))
		return
	}
	next := &batch{batcher: b, pages: b.unsent, startTime: now, gatherTime: now.Sub(b.pacer.firstArrival)}
	b.unsent, b.unsentBytes, b.pacer.schedule = nil, 0, b.config.GetSchedule()
	if isEarly {
		// A tick limits the throughput only of full batches that are less than a tick apart.
		isPaced = now.Sub(b.pacer.lastSend) >= b.pacer.schedule.GetTick()
	}
	if b.pacer.recordSend(now, len(next.pages), isPaced); cause == nil {
		next.element = b.runningBatches.PushBack(next)
		b.batches.Go(func() { next.writePages(isPaced) })
		return
	}
	for _, page := range next.pages {
		b.finishPage(page, linkindex.PageResult{Err: cause})
	}
}

// holdForRetry reports whether page is to be sent again after err. Full disks last too long.
func (b *Batcher) holdForRetry(page *pendingPage, err error) bool {
	if !client.IsTransient(err) || errors.Is(err, client.ErrDiskFull) || time.Since(page.firstAttempt) >= b.config.RetryTimeout {
		return false
	}
	if errors.Is(err, client.ErrOverloaded) {
		b.recordOverload(page, err)
	}
	return true
}

func (b *Batcher) finishPage(page *pendingPage, result linkindex.PageResult) {
	if result.Err == nil {
		if b.counters.Committed++; !result.IsWritten {
			b.counters.Unchanged++
		}
	}
	b.releaseOverload(page)
	b.releasePage(page)
	b.config.Expansion.finishPage(page.expansion, result.Timestamp)
	page.submission.recordResult(page, result)
}

func (b *Batcher) releasePage(page *pendingPage) {
	if page.isBlocked {
		b.blockedBytes -= page.byteCount
		return
	}
	b.queuedBytes -= page.byteCount
	page.submission.releaseCapacity(page)
}
