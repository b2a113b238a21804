package store

import (
	"cmp"
	"slices"
	"time"

	"github.com/cutwater/cutwater/proto/pb"
)

// An admitted retry has twice the time of its last attempt to lock the cell, within
// these bounds.
const (
	minAdmissionTimeout = 10 * time.Millisecond
	maxAdmissionTimeout = 100 * time.Millisecond
)

// retryQueue holds the transactions that lost a conflict on one cell. It admits one
// each time a lock on the cell is decided, so that they do not all race again and the
// cell is never idle. It only paces retries: no safety property depends on it. The
// leader's mutex guards it.
type retryQueue struct {
	// waiters is sorted by first start timestamp.
	waiters []*retryWaiter
	// admittedCount is the size of the last admission. Retries need not write the cell
	// again, so it doubles when the timer finds the cell unlocked, and after a read lock.
	admittedCount int
	timer         *time.Timer
}

func (q *retryQueue) getDoubledCount() int { return max(2*q.admittedCount, 1) }

type retryWaiter struct {
	*pb.AwaitRetryRequest
	admitted chan struct{}
}

// awaitRetry returns when the caller should run its transaction again.
func (l *leader) awaitRetry(c call, request *pb.AwaitRetryRequest) error {
	waiter := &retryWaiter{AwaitRetryRequest: request, admitted: make(chan struct{})}
	q := l.enqueueRetry(hashCell(c.Start, request.Column), waiter)
	err := l.await(c, waiter.admitted)
	if err == nil {
		return nil
	}
	l.mutex.Lock()
	defer l.mutex.Unlock()
	index := slices.Index(q.waiters, waiter)
	if index < 0 {
		return nil
	}
	// The client repeats the request, and its timestamp restores its position.
	q.waiters = slices.Delete(q.waiters, index, index+1)
	return err
}

func (l *leader) enqueueRetry(cell cellHash, waiter *retryWaiter) *retryQueue {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	q, exists := l.retryQueues[cell]
	if !exists {
		q = &retryQueue{}
		q.timer = time.AfterFunc(maxAdmissionTimeout, func() { l.handleAdmissionTimeout(cell, q) })
		l.retryQueues[cell] = q
	}
	index, _ := slices.BinarySearchFunc(q.waiters, waiter, func(first, second *retryWaiter) int {
		return cmp.Compare(first.FirstStartTimestamp, second.FirstStartTimestamp)
	})
	q.waiters = slices.Insert(q.waiters, index, waiter)
	if !exists && !l.hasUndecidedLock(cell) {
		l.admitWaiters(cell, q, 1)
	}
	return q
}

func (l *leader) handleAdmissionTimeout(cell cellHash, q *retryQueue) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	switch {
	case l.retryQueues[cell] != q || l.ctx.Err() != nil:
	case l.hasUndecidedLock(cell):
		q.timer.Reset(maxAdmissionTimeout)
	default:
		l.admitWaiters(cell, q, q.getDoubledCount())
	}
}

// The methods below require the leader's mutex.

func (l *leader) hasUndecidedLock(cell cellHash) bool {
	holder := l.locks.findHolder(lockedCells{writtenCells: []cellHash{cell}})
	return holder != nil && !holder.isDecided
}

// admitRetries is called before held is marked as decided. A retry that begins now
// starts above its commit timestamp, and gets a timestamp while the decision replicates.
func (l *leader) admitRetries(held *heldLock) {
	if held.isDecided || len(l.retryQueues) == 0 {
		return
	}
	for _, cell := range held.writtenCells {
		if q := l.retryQueues[cell]; q != nil {
			l.admitWaiters(cell, q, 1)
		}
	}
	for _, cell := range held.readCells {
		if q := l.retryQueues[cell]; q != nil {
			l.admitWaiters(cell, q, q.getDoubledCount())
		}
	}
}

// admitWaiters answers up to count waiters, or removes a queue that has none.
func (l *leader) admitWaiters(cell cellHash, q *retryQueue, count int) {
	if len(q.waiters) == 0 {
		q.timer.Stop()
		delete(l.retryQueues, cell)
		return
	}
	attemptDuration := time.Duration(q.waiters[0].AttemptMicroseconds) * time.Microsecond
	q.timer.Reset(min(max(2*attemptDuration, minAdmissionTimeout), maxAdmissionTimeout))
	q.admittedCount = min(count, len(q.waiters))
	for _, waiter := range q.waiters[:q.admittedCount] {
		close(waiter.admitted)
	}
	q.waiters = slices.Delete(q.waiters, 0, q.admittedCount)
}
