package gateway

import (
	"context"
	"errors"
	"slices"
	"sort"
	"time"

	"github.com/cutwater/cutwater/client"
)

// A transaction fails as a whole if one of its shards is unavailable or
// overloaded. Its pages then move to one isolated lane per shard, which runs one
// transaction at a time and also receives the later pages of that shard. The
// first success removes a lane, so only the lanes of failing shards remain.
//
// The functions in this file, except listRanges, require b.mutex.

const (
	// timeoutLatencyRatio is a transaction's timeout in units of the mean latency.
	timeoutLatencyRatio = 8
	// latencyWindow is the number of recent transactions that dominate the mean.
	latencyWindow = 8
)

// getTimeout returns the timeout of the next transaction of lane. The client takes
// seconds to declare a shard unavailable, and until then pages of other shards
// would wait. So the timeout follows the recent latency, except in a lane that is
// already known to fail.
func (b *batcher) getTimeout(lane *lane) time.Duration {
	if lane.failure != nil {
		return b.limits.maxTransactionTimeout
	}
	return min(max(timeoutLatencyRatio*b.meanLatency, b.limits.minTransactionTimeout), b.limits.maxTransactionTimeout)
}

// recordLatency ignores isolated lanes and the parts of a batch. Their transactions
// touch few shards, and would pull the timeout below the latency of one that touches all.
func (b *batcher) recordLatency(committed *batch, latency time.Duration) {
	if committed.lane == &b.shared && !committed.hasConflicted {
		b.meanLatency += (latency - b.meanLatency) / latencyWindow
		b.lastLatency = latency
	}
}

// recordTimeout doubles the timeout, since the cause may be a slow cluster.
func (b *batcher) recordTimeout(expired *batch) {
	if expired.lane == &b.shared {
		b.meanLatency = max(b.meanLatency, 2*expired.timeout/timeoutLatencyRatio)
	}
}

// listRanges returns the shard ranges of the page table, in order. If they cannot
// be read, all rows are treated as one range.
func (b *batcher) listRanges() []client.Range {
	ctx, cancel := context.WithTimeout(b.ctx, b.limits.maxTransactionTimeout)
	defer cancel()
	ranges, err := b.store.ListPageRanges(ctx)
	if err != nil {
		return []client.Range{{}}
	}
	return ranges
}

// countLanesThrough returns the number of isolated lanes that start at or before row.
func (b *batcher) countLanesThrough(row string) int {
	return sort.Search(len(b.isolated), func(index int) bool { return b.isolated[index].rows.Start > row })
}

func (b *batcher) findLane(row string) *lane {
	if count := b.countLanesThrough(row); count > 0 {
		if lane := b.isolated[count-1]; lane.rows.End == "" || row < lane.rows.End {
			return lane
		}
	}
	return &b.shared
}

// isolatePages queues pages again after their transaction failed with err.
func (b *batcher) isolatePages(pages []*pendingPage, ranges []client.Range, err error) {
	lanes := map[*lane]bool{}
	for _, page := range pages {
		count := sort.Search(len(ranges), func(index int) bool { return ranges[index].Start > page.version.GetRow() })
		lanes[b.ensureLane(ranges[count-1])] = true
	}
	// err is attributed to a shard only if the transaction touched no other.
	if len(lanes) == 1 {
		for lane := range lanes {
			lane.failure, lane.retryTime = err, time.Now().Add(b.limits.retryDelay)
			pages = slices.Concat(pages, lane.removeAllPages())
		}
	}
	for _, page := range slices.Concat(pages, b.shared.removeAllPages()) {
		b.enqueuePage(page)
	}
}

// ensureLane returns the isolated lane for rows, and creates it if necessary.
func (b *batcher) ensureLane(rows client.Range) *lane {
	count := b.countLanesThrough(rows.Start)
	if count == 0 || b.isolated[count-1].rows.Start != rows.Start {
		b.isolated = slices.Insert(b.isolated, count, &lane{})
		count++
	}
	lane := b.isolated[count-1]
	lane.rows = rows
	// Lanes that start inside rows date from before a merge.
	for count < len(b.isolated) && (rows.End == "" || b.isolated[count].rows.Start < rows.End) {
		b.removeLane(b.isolated[count])
	}
	return lane
}

// removeLane ends the isolation of a lane and queues its pages again.
func (b *batcher) removeLane(removed *lane) {
	b.isolated = slices.DeleteFunc(b.isolated, func(lane *lane) bool { return lane == removed })
	for _, page := range removed.removeAllPages() {
		b.enqueuePage(page)
	}
}

// holdPage reports whether page may wait in a lane that fails with failure.
//
// A page that waits for an overloaded shard keeps its share of the queue, which
// slows its request. One that waits for an unavailable shard is charged to
// blockedBytes instead, so that the pages of other shards keep the whole queue.
func (b *batcher) holdPage(page *pendingPage, failure error) bool {
	if page.firstFailure.IsZero() {
		page.firstFailure = time.Now()
	} else if time.Since(page.firstFailure) >= b.limits.retryTimeout {
		return false
	}
	if page.isBlocked || errors.Is(failure, client.ErrOverloaded) {
		return true
	}
	if b.blockedBytes+page.byteCount > b.limits.maxBlockedBytes {
		return false
	}
	b.releasePage(page)
	page.isBlocked = true
	b.blockedBytes += page.byteCount
	return true
}
