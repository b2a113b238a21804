package ingest

import (
	"cmp"
	"container/list"
	"context"
	"fmt"
	"strings"
	"sync/atomic"
	"time"

	"github.com/cutwater/cutwater/client"
	"github.com/cutwater/cutwater/internal/network/routing"
	"github.com/cutwater/cutwater/internal/network/rpc"
	"github.com/cutwater/cutwater/internal/process/singlecore"
	"github.com/cutwater/cutwater/internal/protocol/drainrate"
	"github.com/cutwater/cutwater/linkindex"
	"github.com/cutwater/cutwater/proto/pb"
)

// blockedPageAge is how long a page may occupy the queue while its shard does not answer.
// That is far above a write's latency, and below the time of a failover.
const blockedPageAge = time.Second

// minUploadBytesPerSecond extends the timeout of a batch by the transfer of its largest page.
const minUploadBytesPerSecond = 512 << 10

// Sorting, encoding and sending a batch of minBurstBytes would delay the queries of a gateway on one
// core by milliseconds. That work takes less time than burstBytesPerSecond allows.
const minBurstBytes, burstBytesPerSecond = 1 << 20, 400 << 20

// batch is the pages of one SubmitPages call. The batcher's mutex guards it.
type batch struct {
	batcher *Batcher
	// A page is replaced by nil once it is answered, so that a slow shard keeps only its
	// own pages in memory.
	pages     []*pendingPage
	startTime time.Time
	// gatherTime is how long the first page has waited for startTime.
	gatherTime time.Duration
	// element is in Batcher.runningBatches.
	element *list.Element
	// lastLateCommit is when a page of this batch or an earlier one last committed after blockedPageAge.
	lastLateCommit time.Time
	// lastUpload is when a request of the batch last waited for the bandwidth of its link, as an offset from startTime.
	lastUpload atomic.Int64
	hasCommit  bool
}

func (b *batch) writePages(isPaced bool) {
	config := &b.batcher.config
	defer func() {
		b.batcher.mutex.Lock()
		defer b.batcher.mutex.Unlock()
		b.batcher.runningBatches.Remove(b.element)
	}()
	ctx, cancel := context.WithCancelCause(b.batcher.ctx)
	defer cancel(nil)
	ctx = routing.WithUploadObserver(ctx, func() { b.lastUpload.Store(int64(time.Since(b.startTime))) })
	ctx = drainrate.WithReportHandler(ctx, func(row string, report *pb.QueueReport) {
		if config.IsBulk {
			// The stores pace bulk writes themselves, by a lower target.
			report = nil
		}
		b.batcher.admission.recordReport(config.FindShardID(row), report, b.gatherTime/2, time.Since(b.startTime))
	})
	versions := make([]linkindex.Version, len(b.pages))
	timeout, byteCount := config.WriteTimeout, int64(0)
	for index, page := range b.pages {
		versions[index], page.firstAttempt = page.version, cmp.Or(page.firstAttempt, b.startTime)
		timeout = max(timeout, config.WriteTimeout+time.Duration(page.byteCount/minUploadBytesPerSecond)*time.Second)
		byteCount += page.byteCount
	}
	if byteCount >= minBurstBytes {
		singlecore.AllowBurst(time.Duration(byteCount) * time.Second / burstBytesPerSecond)
	}
	defer time.AfterFunc(timeout, func() {
		if config.GetTimeoutExtension != nil {
			extension := min(config.GetTimeoutExtension(), 2*config.WriteTimeout).Round(time.Second)
			timeout += extension
			_ = rpc.Sleep(ctx, extension)
		}
		b.waitWhileBacklogDrains(ctx)
		cancel(fmt.Errorf("%w: no answer within %s", client.ErrUnavailable, timeout))
	}).Stop()
	defer b.batcher.runAfter(blockedPageAge, func() {
		// If no shard is prompt, the whole cluster is slow, and a full queue slows the senders.
		if !b.blockPages() && !b.batcher.lastPromptAnswer.Before(b.startTime) {
			cancel(fmt.Errorf("%w: pages that wait for such shards have reached their limit of %d bytes", client.ErrUnavailable, config.MaxBlockedBytes))
		}
	}).Stop()
	config.SubmitPages(ctx, client.WriteOptions{IsBulk: config.IsBulk, IsPaced: isPaced}, versions, func(results []linkindex.PageResult) { b.handleResults(results, context.Cause(ctx)) })
}

// waitWhileBacklogDrains postpones the timeout while the batch is being uploaded, or late pages of it
// or of earlier batches commit. Behind a slow link, the last pages of a large request would otherwise
// time out in every attempt. Later batches do not count, so the wait ends under any load.
func (b *batch) waitWhileBacklogDrains(ctx context.Context) {
	batcher := b.batcher
	for {
		batcher.mutex.Lock()
		delay := batcher.config.WriteTimeout - min(time.Since(b.lastLateCommit), time.Since(b.startTime)-time.Duration(b.lastUpload.Load()))
		batcher.mutex.Unlock()
		if delay <= 0 || rpc.Sleep(ctx, delay) != nil {
			return
		}
	}
}

// blockPages charges the unanswered pages to blockedBytes, so that the pages of other
// shards have the whole queue and expansion window.
// It returns false if they exceed MaxBlockedBytes.
func (b *batch) blockPages() bool {
	batcher := b.batcher
	for _, page := range b.pages {
		if page == nil || page.isBlocked || batcher.config.MaxBlockedBytes == 0 {
			continue
		}
		if batcher.blockedBytes+page.byteCount > batcher.config.MaxBlockedBytes {
			return false
		}
		batcher.releasePage(page)
		batcher.config.Expansion.suspendPage(page.expansion)
		page.isBlocked = true
		batcher.blockedBytes += page.byteCount
	}
	return true
}

// handleResults retries no page once the batch has ended with cause.
func (b *batch) handleResults(results []linkindex.PageResult, cause error) {
	batcher := b.batcher
	batcher.mutex.Lock()
	defer batcher.mutex.Unlock()
	now := time.Now()
	isLate := now.Sub(b.startTime) >= blockedPageAge
	hasLateCommit := false
	var refused []*pendingPage
	for _, result := range results {
		page := b.pages[result.Index]
		if b.pages[result.Index] = nil; result.Err != nil && cause == nil && batcher.holdForRetry(page, result.Err) {
			refused = append(refused, page)
			continue
		}
		if result.Err != nil && cause != nil {
			// The cause says more than the call that it has interrupted.
			if call, isInterrupted := strings.CutSuffix(result.Err.Error(), ": "+cause.Error()); isInterrupted {
				result.Err = fmt.Errorf("%w: %s", cause, call)
			}
		}
		hasLateCommit = hasLateCommit || (result.Err == nil && isLate)
		if result.Err == nil && !b.hasCommit {
			b.hasCommit = true
			batcher.counters.Transactions++
		}
		batcher.finishPage(page, result)
	}
	for element := b.element; hasLateCommit && element != nil; element = element.Next() {
		element.Value.(*batch).lastLateCommit = now
	}
	if len(refused) > 0 {
		batcher.runAfter(retryDelay, func() {
			for _, page := range refused {
				batcher.enqueuePage(page)
			}
		})
	}
	if !isLate {
		batcher.lastPromptAnswer = now
	}
	if batcher.pacer.isAwaitingAnswer && batcher.pacer.lastSend.Equal(b.startTime) {
		batcher.pacer.isAwaitingAnswer = false
		batcher.sendIfDue()
	}
}
