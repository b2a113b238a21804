package leader

import (
	"context"
	"errors"
	"time"

	"github.com/cutwater/cutwater/internal/base/queue"
	"github.com/cutwater/cutwater/internal/network/routing"
	"github.com/cutwater/cutwater/internal/store/concurrency"
	"github.com/cutwater/cutwater/internal/store/events"
	"github.com/cutwater/cutwater/proto/pb"
)

// resolveLock asks a lock's primary for its outcome and, if that is final, applies
// it to all the transaction's locks in this shard.
func (l *Leader) resolveLock(ctx context.Context, lock *concurrency.Lock) {
	l.mutex.Lock()
	check := l.indexes.Locks.BuildCheck(lock, time.Now())
	l.mutex.Unlock()
	response, err := l.set.Router.Decide(ctx, lock.PrimaryRow, check)
	if err == nil {
		l.set.Admission.RecordPrimaryCheck(lock.StartTimestamp, 0)
	} else if errors.Is(err, routing.ErrUnavailable) {
		l.set.Admission.RecordPrimaryCheck(lock.StartTimestamp, l.set.Router.FindCachedShardID(lock.PrimaryRow))
	}
	switch response.GetOutcome() {
	case pb.DecideResponse_COMMITTED:
		l.set.Events.Record(events.RollForward, 1)
	case pb.DecideResponse_ROLLED_BACK:
	default:
		l.mutex.Lock()
		defer l.mutex.Unlock()
		l.indexes.Locks.PostponeCheck(lock, response, time.Now())
		return
	}
	request, done := &pb.ResolveRequest{StartTimestamp: lock.StartTimestamp, CommitTimestamp: response.CommitTimestamp}, make(chan struct{})
	(&execution{leader: l, operation: concurrency.NewResolve(l.Shard.Start, l.Shard.End, request), done: done}).runOperation()
	<-done
}

// sweepLocks resolves the locks that have been held for long. The caller holds the mutex.
func (l *Leader) sweepLocks(now time.Time) {
	for _, lock := range l.indexes.Locks.TakeOldLocks(now) {
		l.set.Tasks.Go(func() {
			if !queue.AcquireSlot(l.set.sweepSlots, l.Context.Done()) {
				return
			}
			// The lock may have been released during the wait for a slot.
			if lock.FindUnreleased() == lock {
				l.resolveLock(l.Context, lock)
			}
			<-l.set.sweepSlots
			l.mutex.Lock()
			defer l.mutex.Unlock()
			l.indexes.Locks.FinishCheck(lock)
		})
	}
}
