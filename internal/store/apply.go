package store

import (
	"fmt"
	"maps"
	"math"
	"slices"

	"github.com/cutwater/cutwater/internal/multiraft"
	"github.com/cutwater/cutwater/internal/mvcc"
	"github.com/cutwater/cutwater/internal/queue"
	"github.com/cutwater/cutwater/proto/pb"
)

// maxDeferredLockAge is how many entries a lock may hold the log back by.
const maxDeferredLockAge = 1024

// applier applies a run of entries to a replica. Its results depend only on the
// entries and the replicated state, so all replicas stay identical.
type applier struct {
	*replica
	// state and writer hold what has not been committed to the engine yet.
	state  *pb.ShardState
	writer mvcc.Writer
	// leaderUpdates wait for the commit: a lock must not leave the leader's index
	// before its data can be read.
	leaderUpdates []func(*leader)
}

// Apply implements multiraft.StateMachine.
func (r *replica) Apply(entries []multiraft.Entry) error {
	a := &applier{replica: r}
	a.begin()
	for index := range entries {
		entry := &entries[index]
		a.state.AppliedTerm, a.state.AppliedIndex = entry.Position.Term, entry.Position.Index
		var err error
		if entry.Membership != nil {
			err = a.applyMembership(entry)
		} else if len(entry.Command) > 0 {
			err = a.applyCommand(entry)
		}
		if err != nil {
			return err
		}
	}
	return a.commit()
}

// begin copies the state shallowly: a field that changes is replaced, not modified.
func (a *applier) begin() {
	old := a.replica.state.Load()
	a.state = &pb.ShardState{
		Shard: old.Shard, AppliedTerm: old.AppliedTerm, AppliedIndex: old.AppliedIndex, ObservedColumns: old.ObservedColumns,
		Fence: old.Fence, SafePoint: old.SafePoint, MaxTimestamp: old.MaxTimestamp,
		Usage: old.Usage, Uncollected: old.Uncollected, Merge: old.Merge, Freeze: old.Freeze,
	}
	a.writer = mvcc.Writer{Batch: a.buffer.NewBatch(), Locks: a.locks, Deferred: a.deferredLocks}
}

// commit writes the batch together with the applied position, and publishes both.
func (a *applier) commit() error {
	a.foldUsage()
	a.writer.WriteDeferredLocks((max(a.state.AppliedIndex, maxDeferredLockAge) - maxDeferredLockAge) * maxChangesPerEntry)
	a.state.DeferredLockIndexes = slices.Sorted(maps.Values(a.deferredLocks))
	// Splits, merges and snapshots read a new descriptor from the engine.
	mayDelay := a.state.Shard == a.getShard()
	if err := a.buffer.Commit(a.writer.Batch, encodeShardKey(keyspaceState, a.id.Group), pb.MustMarshal(a.state), mayDelay); err != nil {
		return err
	}
	a.replica.state.Store(a.state)
	if l := a.leader.Load(); l != nil && len(a.leaderUpdates) > 0 {
		l.mutex.Lock()
		for _, update := range a.leaderUpdates {
			update(l)
		}
		l.mutex.Unlock()
	}
	a.leaderUpdates = nil
	return nil
}

func (a *applier) commitAndContinue() error {
	err := a.commit()
	a.begin()
	return err
}

func (a *applier) foldUsage() {
	a.state.Usage, a.state.Uncollected = a.state.Usage.Add(&a.writer.Written), a.state.Uncollected.Add(&a.writer.Written)
	// A tombstone also makes garbage of an older version, which may have been examined.
	a.state.Uncollected.KeyCount += a.writer.TombstoneCount
	a.writer.Written.Reset()
	a.writer.TombstoneCount = 0
}

func (a *applier) updateLeader(update func(*leader)) {
	if a.leader.Load() != nil {
		a.leaderUpdates = append(a.leaderUpdates, update)
	}
}

// isMerging reports whether the shard is either side of a merge, which fixes its
// range and its membership.
func (a *applier) isMerging() bool { return a.state.Merge != nil || a.state.Freeze != nil }

func (a *applier) applyMembership(entry *multiraft.Entry) error {
	if a.isMerging() {
		entry.Result = multiraft.ErrRejected
		return nil
	}
	if entry.Membership.FindReplica(a.id.Replica) == nil {
		return a.destroySelf(a.id.Replica, entry.Membership)
	}
	if l := a.leader.Load(); l != nil && len(entry.Membership.Members) < len(a.state.Shard.Membership.Members) {
		a.store.events.record(eventMove, 1)
	}
	a.state.Shard = a.state.Shard.CloneVT()
	a.state.Shard.Membership = entry.Membership
	a.updateLeader(func(*leader) { queue.Signal(a.store.heartbeatSignal) })
	return nil
}

func (a *applier) destroySelf(tombstone uint64, removal *pb.Membership) error {
	a.store.tasks.Go(func() { a.store.destroyReplica(a.replica, tombstone, removal, nil) })
	return multiraft.ErrStopped
}

func (a *applier) applyCommand(entry *multiraft.Entry) error {
	var command pb.Command
	if err := command.UnmarshalVTUnsafe(entry.Command); err != nil {
		return fmt.Errorf("decode entry %d: %w", entry.Position.Index, err)
	}
	// The leader evaluated the command for a range that has since changed.
	if command.Epoch != a.state.Shard.Epoch {
		entry.Result = errWrongStore
		return nil
	}
	switch effect := command.Effect.(type) {
	case *pb.Command_Locking:
		a.applyLocking(effect.Locking, entry)
	case *pb.Command_Maintenance:
		entry.Result = a.applyMaintenance(effect.Maintenance)
	case *pb.Command_Observe:
		a.state.ObservedColumns = addObservedColumn(a.state.ObservedColumns, effect.Observe.CloneVT())
	case *pb.Command_SafePoint:
		a.state.Fence, a.state.SafePoint = max(a.state.Fence, effect.SafePoint.Fence), max(a.state.SafePoint, effect.SafePoint.SafePoint)
		// Readers must learn of a safe point before any deletion that it allows.
		return a.commitAndContinue()
	case *pb.Command_Split:
		return a.applySplit(effect.Split.CloneVT(), entry)
	case *pb.Command_Merge:
		return a.applyMerge(effect.Merge.CloneVT(), entry)
	case *pb.Command_Checksum:
		if err := a.commitAndContinue(); err != nil {
			return err
		}
		if entry.IsFirstApplication {
			return a.startChecksum(effect.Checksum.ChecksumId)
		}
	default:
		return fmt.Errorf("entry %d has an effect that this release does not know", entry.Position.Index)
	}
	return nil
}

func (a *applier) applyLocking(command *pb.LockCommand, entry *multiraft.Entry) {
	proposed, isProposer := entry.Attachment.([]*heldLock)
	for index, record := range command.Locks {
		lockIndex := entry.Position.Index*maxChangesPerEntry + uint64(index)
		switch err := checkFence(a.state, record.StartTimestamp); {
		case isProposer && err != nil:
			proposed[index].refusal = err
		case isProposer:
			held := proposed[index]
			a.writer.AddDeferredLock(held.Lock, lockIndex)
			a.updateLeader(func(*leader) { held.markApplied() })
		case err == nil:
			a.writer.AddDeferredLock(mvcc.NewLock(record), lockIndex)
		}
	}
	for _, release := range command.Releases {
		a.applyRelease(release)
	}
}

func (a *applier) applyRelease(command *pb.ReleaseCommand) {
	releases := a.writer.ReleaseLocks(command, a.state.ObservedColumns)
	a.state.MaxTimestamp = max(a.state.MaxTimestamp, command.StartTimestamp, command.CommitTimestamp)
	a.updateLeader(func(l *leader) { l.finishRelease(command, releases) })
}

func (a *applier) applyMaintenance(command *pb.MaintenanceCommand) error {
	// A rollup below the safe point could outlive the deltas that follow it.
	if command.ReadTimestamp != 0 && command.ReadTimestamp < a.state.SafePoint {
		return pb.NewFailure(pb.Failure_TOO_OLD, "rollup at %d is below the safe point %d", command.ReadTimestamp, a.state.SafePoint)
	}
	for _, entry := range command.Sets {
		a.writer.Set(entry.Key, entry.Value)
	}
	for _, key := range command.Deletes {
		a.writer.Delete(key)
	}
	a.state.Usage, a.state.Uncollected = a.state.Usage.Add(command.UsageChange), a.state.Uncollected.Add(command.UncollectedChange)
	if command.Compacts {
		a.store.startCompaction(a.state.Shard)
	}
	return nil
}

func findObservedColumn(columns []*pb.ObservedColumn, observer string) *pb.ObservedColumn {
	for _, column := range columns {
		if column.Observer == observer {
			return column
		}
	}
	return nil
}

func addObservedColumn(columns []*pb.ObservedColumn, column *pb.ObservedColumn) []*pb.ObservedColumn {
	if slices.ContainsFunc(columns, column.EqualVT) {
		return columns
	}
	return append(slices.Clone(columns), column)
}

// changeEpoch commits a state with a new epoch. Commands that were evaluated
// before it fail, so a leader can rebuild its memory from the applied state alone.
// afterCommit runs while the shard has no leader here.
func (a *applier) changeEpoch(afterCommit func(wasLeader bool) error) error {
	l := a.leader.Load()
	a.StepDown()
	// Another shard may take over these locks, and cannot read this shard's log.
	a.writer.WriteDeferredLocks(math.MaxUint64)
	if err := a.commit(); err != nil {
		return err
	}
	if afterCommit != nil {
		if err := afterCommit(l != nil); err != nil {
			return err
		}
	}
	a.begin()
	if l == nil {
		return nil
	}
	return a.BecomeLeader(l.term)
}

// advanceEpoch replaces the descriptor by a copy with the next epoch.
func (a *applier) advanceEpoch() *pb.ShardDescriptor {
	a.state.Shard = a.state.Shard.CloneVT()
	a.state.Shard.Epoch++
	return a.state.Shard
}
