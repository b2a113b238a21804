package store

import (
	"slices"
	"time"

	"github.com/cutwater/cutwater/proto/pb"
)

func (l *leader) maintain(now time.Time, queueMemoryLimit int64) {
	state := l.replica.state.Load()
	l.mutex.Lock()
	defer l.mutex.Unlock()
	l.concurrency.ForgetOldCommits(now)
	l.sweepLocks(now)
	l.notifications.Expire(now)
	l.notifications.SetMemoryLimit(queueMemoryLimit)
	l.startSpills()
	l.startCoalescing()
	if !isRestoring(state) {
		l.startBackfill()
	}
	l.readMutex.Lock()
	defer l.readMutex.Unlock()
	l.load.update(now)
	// A rollup only makes reads faster, and so gets no space of an exhausted disk.
	if len(l.rollups) > 0 && l.stableTimestamp != 0 && l.store.checkDisks(pb.DiskStatus_EXHAUSTED) == nil {
		l.startJob(&l.isRollingUp, l.writeRollups)
	}
	if state.PendingSplit != nil {
		l.startJob(&l.isReshaping, func() { _ = l.confirmSplit() }) // The next round repeats a failed attempt.
	}
	if state.Merge != nil {
		l.startJob(&l.isReshaping, l.abortAbandonedMerge)
	}
}

func (l *leader) proposeMaintenance(command *pb.MaintenanceCommand) error {
	return l.propose(&pb.Command{Effect: &pb.Command_Maintenance{Maintenance: command}}, nil)
}

// advanceSafePoint raises the fence and the safe point. It succeeds once no lock
// below the fence remains; none can arrive afterwards.
func (l *leader) advanceSafePoint(c call, command *pb.SafePointCommand) error {
	// Proposed even if it changes nothing: that proves that the locks are current.
	if err := l.propose(&pb.Command{Effect: &pb.Command_SafePoint{SafePoint: command}}, nil); err != nil {
		return err
	}
	l.mutex.Lock()
	locks := slices.Collect(l.concurrency.ListLocks())
	l.mutex.Unlock()
	for _, lock := range locks {
		for ; lock != nil && lock.StartTimestamp < command.Fence; lock = lock.FindUnreleased() {
			if err := l.await(c, lock.Released()); err != nil {
				return err
			}
		}
	}
	return nil
}
