package replica

import (
	"slices"
	"time"

	"github.com/cutwater/cutwater/internal/storage/mvcc"
	"github.com/cutwater/cutwater/internal/store/commit"
	"github.com/cutwater/cutwater/proto/pb"
)

// applyLocking applies a shared entry. proposed is the result of commit.FindProposed.
func (a *applier) applyLocking(command *pb.LockCommand, proposed *commit.Proposed) {
	a.applyLocks(command.Locks, proposed)
	for _, release := range command.Releases {
		a.applyRelease(release)
	}
	for _, maintenance := range command.Maintenance {
		// Only rollups can be rejected, and the next long sum asks for them again.
		_ = a.applyMaintenance(maintenance)
	}
	a.applyWrites(command.Writes, proposed)
}

func (a *applier) applyLocks(records []*pb.LockRecord, proposed *commit.Proposed) {
	if proposed == nil {
		for _, record := range records {
			if checkNewLock(a.state, record.StartTimestamp) == nil {
				a.writer.AddLockRecord(record)
			}
		}
		return
	}
	for _, change := range proposed.Locks {
		lock := change.Lock
		if change.Result = checkNewLock(a.state, lock.StartTimestamp); change.Result == nil {
			a.writer.Locks.Add(lock.Lock)
			a.addEffect(func(leader *Indexes) { leader.Locks.ApplyLock(lock, time.Now()) })
		}
	}
}

// applyWrites applies the conditional writes of an entry.
func (a *applier) applyWrites(commands []*pb.WriteCommand, proposed *commit.Proposed) {
	if proposed == nil {
		for _, command := range commands {
			_ = a.applyWrite(command) // Only the proposing replica reports results.
		}
		return
	}
	for _, change := range proposed.Writes {
		change.Result = a.applyWrite(change.Write.Command)
		a.addEffect(func(leader *Indexes) { leader.Locks.ApplyWrite(change.Write, change.Result != nil, time.Now()) })
	}
}

func (a *applier) applyWrite(command *pb.WriteCommand) error {
	if err := checkNewLock(a.state, command.CommitTimestamp); err != nil {
		return err
	}
	notifications := a.writer.CommitWrite(command, a.state.ObservedColumns)
	a.state.MaxTimestamp = max(a.state.MaxTimestamp, command.CommitTimestamp)
	a.addEffect(func(leader *Indexes) { leader.addCommitNotifications(notifications) })
	return nil
}

// addCommitNotifications queues and counts the notifications of committed changes.
func (i *Indexes) addCommitNotifications(notifications []mvcc.Notification) {
	i.addNotifications(notifications)
	for _, notification := range notifications {
		i.Events.RecordForObserver(pb.EventNotifiedChanges, notification.Observer, 1)
	}
}

func (a *applier) applyRelease(command *pb.ReleaseCommand) {
	// One command releases all rows that a transaction has in the shard.
	defer a.Group.SuspendStallTimer()()
	releases := a.writer.ReleaseLocks(command, a.state.ObservedColumns)
	a.state.MaxTimestamp = max(a.state.MaxTimestamp, command.StartTimestamp, command.CommitTimestamp)
	if slices.ContainsFunc(releases, func(release mvcc.Release) bool { return release.HasReadLocks }) {
		a.state.MaxReadLockTimestamp = max(a.state.MaxReadLockTimestamp, command.CommitTimestamp)
	}
	for _, release := range releases {
		a.Gaps.AddSamples(release.Deletions)
	}
	a.addEffect(func(leader *Indexes) {
		leader.Locks.ApplyRelease(command, releases, time.Now())
		for _, release := range releases {
			leader.addCommitNotifications(release.Notifications)
		}
	})
}

// checkNewLock rejects a lock below the fence, or during a restore.
func checkNewLock(state *pb.ShardState, startTimestamp uint64) error {
	if startTimestamp < state.Fence {
		return pb.NewFailure(pb.Failure_TOO_OLD, "transaction started at %d, below the garbage collection fence %d", startTimestamp, state.Fence)
	}
	return CheckNotRestoring(state)
}
