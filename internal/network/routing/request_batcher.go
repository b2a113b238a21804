package routing

import (
	"context"
	"slices"
	"time"

	"github.com/cutwater/cutwater/internal/base/queue"
	"github.com/cutwater/cutwater/internal/network/rpc"
)

// busyBatchInterval follows a batch of busyWaiterCount waiters. It limits the rounds
// of a busy process, each of which costs the coordinators about six messages.
const (
	busyWaiterCount   = 32
	busyBatchInterval = 2 * time.Millisecond
)

// requestBatcher forms the batches of a client, a relay or the oracle. A batch is
// handled only after all its waiters have arrived, so nothing is prefetched.
type requestBatcher[Waiter any] struct {
	waiters *queue.Queue[Waiter]
	// laneCount bounds the batches in flight.
	laneCount int
	// overlapDelay is how long the last batch must have been in flight before another
	// starts beside it.
	overlapDelay time.Duration
	// minInterval is the least time from the start of a batch to that of the next.
	minInterval time.Duration
}

// run returns when ctx ends. It calls handle concurrently, but not for one laneIndex.
func (b *requestBatcher[Waiter]) run(ctx context.Context, handle func(laneIndex int, waiters []Waiter)) {
	batches, finished := make([]chan []Waiter, b.laneCount), make(chan int, b.laneCount)
	var idleIndexes []int
	for laneIndex := range batches {
		batches[laneIndex], idleIndexes = make(chan []Waiter, 1), append(idleIndexes, laneIndex)
		defer close(batches[laneIndex])
		go func() {
			for waiters := range batches[laneIndex] {
				handle(laneIndex, waiters)
				finished <- laneIndex
			}
		}()
	}
	var startTime time.Time
	var interval time.Duration
	overlapTimer := time.NewTimer(0)
	for {
		select {
		case <-b.waiters.Ready():
		case <-ctx.Done():
			return
		}
		if delay := interval - time.Since(startTime); delay > 0 && rpc.Sleep(ctx, delay) != nil {
			return
		}
		for len(finished) > 0 || len(idleIndexes) == 0 {
			idleIndexes = append(idleIndexes, <-finished)
		}
		if delay := b.overlapDelay - time.Since(startTime); delay > 0 && len(idleIndexes) < b.laneCount {
			overlapTimer.Reset(delay)
			select {
			case laneIndex := <-finished:
				idleIndexes = append(idleIndexes, laneIndex)
				overlapTimer.Stop()
			case <-overlapTimer.C:
			}
		}
		if waiters := slices.Clone(b.waiters.Take()); len(waiters) > 0 {
			startTime, interval = time.Now(), b.minInterval
			if len(waiters) >= busyWaiterCount {
				interval = max(interval, busyBatchInterval)
			}
			batches[idleIndexes[len(idleIndexes)-1]] <- waiters
			idleIndexes = idleIndexes[:len(idleIndexes)-1]
		}
	}
}
