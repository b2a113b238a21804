package store

import (
	"context"
	"errors"
	"time"

	"github.com/cutwater/cutwater/internal/routing"
	"github.com/cutwater/cutwater/internal/store/concurrency"
	"github.com/cutwater/cutwater/proto/pb"
)

// resolveLock asks a lock's primary for its outcome and, if that is final, applies
// it to all the transaction's locks in this shard.
func (l *leader) resolveLock(ctx context.Context, lock *concurrency.Lock) {
	l.mutex.Lock()
	check := l.concurrency.BuildCheck(lock, time.Now())
	l.mutex.Unlock()
	response, err := l.store.router.Decide(ctx, lock.PrimaryRow, check)
	if err == nil {
		l.store.lockBudget.recordPrimaryCheck(lock.StartTimestamp, 0)
	} else if errors.Is(err, routing.ErrUnavailable) {
		l.store.lockBudget.recordPrimaryCheck(lock.StartTimestamp, l.store.router.FindCachedShardID(lock.PrimaryRow))
	}
	switch response.GetOutcome() {
	case pb.DecideResponse_COMMITTED:
		l.store.events.record(eventRollForward, 1)
	case pb.DecideResponse_ROLLED_BACK:
	default:
		return
	}
	request, done := &pb.ResolveRequest{StartTimestamp: lock.StartTimestamp, CommitTimestamp: response.CommitTimestamp}, make(chan struct{})
	l.runOperation(call{}, concurrency.NewResolve(l.shard.Start, l.shard.End, request), func(concurrency.Step) { close(done) })
	<-done
}

// sweepLocks resolves the locks that have been held for long. The caller holds the mutex.
func (l *leader) sweepLocks(now time.Time) {
	for _, lock := range l.concurrency.TakeOldLocks(now) {
		l.store.tasks.Go(func() {
			if !acquireSlot(l.store.sweepSlots, l.ctx.Done()) {
				return
			}
			// The lock may have been released during the wait for a slot.
			if lock.FindUnreleased() == lock {
				l.resolveLock(l.ctx, lock)
			}
			<-l.store.sweepSlots
			l.mutex.Lock()
			defer l.mutex.Unlock()
			l.concurrency.FinishCheck(lock)
		})
	}
}
