package replica

import (
	"fmt"

	"github.com/cutwater/cutwater/internal/base/invariants"
	"github.com/cutwater/cutwater/internal/multiraft"
	"github.com/cutwater/cutwater/internal/multiraft/raftlog"
	"github.com/cutwater/cutwater/internal/storage/mvcc"
	"github.com/cutwater/cutwater/internal/store/commit"
	"github.com/cutwater/cutwater/internal/store/events"
	"github.com/cutwater/cutwater/proto/pb"
)

// applier applies a run of entries to a replica. Its results depend only on the
// entries and the replicated state, so all replicas give the same results.
type applier struct {
	*Replica
	// state has not been published yet.
	state *pb.ShardState
	// previousPosition precedes the entry that is being applied.
	previousPosition raftlog.Position
	previousChecksum uint64
	// effects wait for the publication: a lock must not leave the leader's index
	// before its data can be read.
	effects []Effect
	// hasFinishedRestore is set from the last step of a restore until the publication.
	hasFinishedRestore bool
	// checkpointCommand is not nil if the current entry starts a shared checkpoint.
	checkpointCommand *pb.MaintenanceCommand
}

// Apply implements multiraft.StateMachine.
func (r *Replica) Apply(entries []multiraft.Entry) error {
	if err := r.set.Engine.WaitForMemory(r.ID.Group, r.Group.Stopping()); err != nil {
		return err
	}
	r.applyMutex.Lock()
	defer r.applyMutex.Unlock()
	r.Storage.Tree.ExpectReads(r.IsLeader() && !IsRestoring(r.GetState()))
	r.follower.CheckLeader()
	a, previous := &applier{Replica: r}, r.GetState()
	a.copyState()
	for index := range entries {
		entry := &entries[index]
		a.previousPosition, a.previousChecksum = multiraft.GetAppliedPosition(a.state), a.state.AppliedChecksum
		setPosition(a.state, entry.Position, entry.Checksum)
		var err error
		if entry.Membership != nil {
			err = a.applyMembership(entry)
		} else if len(entry.Command) > 0 {
			err = a.applyCommand(entry)
		}
		if err != nil {
			r.isAbandoned = true
			return err
		}
		if a.checkpointCommand != nil {
			a.queueCheckpoint()
		}
	}
	a.publishState()
	if invariants.Enabled {
		checkTransition(previous, a.state, a.writer.Locks)
	}
	return nil
}

func setPosition(state *pb.ShardState, position raftlog.Position, checksum uint64) {
	state.AppliedTerm, state.AppliedIndex, state.AppliedChecksum = position.Term, position.Index, checksum
}

// copyState copies the state shallowly: a field that changes is replaced, not modified.
func (a *applier) copyState() {
	old := a.GetState()
	a.state = &pb.ShardState{
		Shard: old.Shard, AppliedTerm: old.AppliedTerm, AppliedIndex: old.AppliedIndex, ObservedColumns: old.ObservedColumns,
		Fence: old.Fence, SafePoint: old.SafePoint, MaxTimestamp: old.MaxTimestamp, MaxReadLockTimestamp: old.MaxReadLockTimestamp,
		Merge: old.Merge, Freeze: old.Freeze, Restore: old.Restore, RestoreAbortTimestamp: old.RestoreAbortTimestamp, Spills: old.Spills, Gaps: old.Gaps,
		PendingSplit: old.PendingSplit, ObserverRemovals: old.ObserverRemovals, AppliedChecksum: old.AppliedChecksum, ClusterVersion: old.ClusterVersion,
		MinViewTimestamp: old.MinViewTimestamp,
	}
}

// publishState makes the writes so far readable, together with the state.
func (a *applier) publishState() {
	a.Storage.Tree.Publish()
	if a.hasFinishedRestore {
		// The imported keys may be below the stable timestamp. A scan in the new generation
		// must see them, and one that the new state admits must find no earlier gap.
		a.Gaps.Clear()
		a.Storage.Tree.ExpectReads(a.IsLeader())
		a.hasFinishedRestore = false
	}
	a.Replica.state.Store(a.state)
	a.set.Engine.WakeScheduler()
	if l := a.leader.Load(); l != nil && len(a.effects) > 0 {
		// The effects, and other holders of the leader's mutex, may process all locks or notifications.
		defer a.Group.SuspendStallTimer()()
		l.ApplyEffects(a.effects)
	}
	a.effects = nil
}

func (a *applier) addEffect(effect Effect) {
	if a.IsLeader() {
		a.effects = append(a.effects, effect)
	}
}

// isMerging reports whether the shard is either side of a merge, which fixes its
// range and its membership.
func (a *applier) isMerging() bool { return a.state.Merge != nil || a.state.Freeze != nil }

func (a *applier) applyMembership(entry *multiraft.Entry) error {
	isRemoval := len(entry.Membership.Members) < len(a.state.Shard.Membership.Members)
	// A shard does not split or merge while it is joint, so neither delays the exit from that state.
	if a.isMerging() || ((isRemoval || entry.Membership.IsJoint()) && a.state.PendingSplit != nil) {
		entry.Result = multiraft.ErrRejected
		return nil
	}
	if entry.Membership.FindReplica(a.ID.Replica) == nil {
		return a.destroySelf(a.ID.Replica, entry.Membership)
	}
	if a.IsLeader() && isRemoval {
		a.set.Events.Record(events.Move, 1)
	}
	a.state.Shard = a.state.Shard.CloneVT()
	a.state.Shard.Membership = entry.Membership
	a.addEffect(func(*Indexes) { a.set.RequestHeartbeat() })
	return nil
}

func (a *applier) destroySelf(tombstone uint64, removal *pb.Membership) error {
	if a.set.isReplaying {
		return fmt.Errorf("%w, which removes the replica", errEndOfReplay)
	}
	a.set.Tasks.Go(func() { a.set.DestroyReplica(a.Replica, tombstone, removal, nil) })
	return multiraft.ErrStopped
}

func (a *applier) applyCommand(entry *multiraft.Entry) error {
	var command pb.Command
	if err := command.UnmarshalVTUnsafe(entry.Command); err != nil {
		return fmt.Errorf("decode entry %d: %w", entry.Position.Index, err)
	}
	// The leader evaluated the command for a range that has since changed.
	if command.Epoch != a.state.Shard.Epoch {
		entry.Result = pb.ErrWrongStore
		return nil
	}
	switch effect := command.Effect.(type) {
	case *pb.Command_Locking:
		a.applyLocking(effect.Locking, commit.FindProposed(entry))
	case *pb.Command_Maintenance:
		entry.Result = a.applyMaintenance(effect.Maintenance)
	case *pb.Command_Observe:
		a.applyObserve(effect.Observe.CloneVT())
	case *pb.Command_RemoveObserver:
		a.applyRemoveObserver(effect.RemoveObserver.CloneVT())
	case *pb.Command_Backfill:
		a.applyBackfill(effect.Backfill)
	case *pb.Command_Spill:
		a.applySpill(effect.Spill.CloneVT())
	case *pb.Command_SafePoint:
		a.state.Fence, a.state.SafePoint = max(a.state.Fence, effect.SafePoint.Fence), max(a.state.SafePoint, effect.SafePoint.SafePoint)
	case *pb.Command_Split:
		return a.applySplit(effect.Split.CloneVT(), entry)
	case *pb.Command_Merge:
		return a.applyMerge(effect.Merge.CloneVT(), entry)
	case *pb.Command_Restore:
		entry.Result = a.applyRestoreStep(effect.Restore.CloneVT())
	case *pb.Command_Import:
		return a.applyImports(&pb.ImportGroupCommand{Imports: []*pb.ImportCommand{effect.Import}}, entry)
	case *pb.Command_ImportGroup:
		return a.applyImports(effect.ImportGroup, entry)
	case *pb.Command_ClusterVersion:
		return a.applyClusterVersion(effect.ClusterVersion, entry)
	case *pb.Command_Checksum:
		a.publishState()
		a.copyState()
		if entry.IsFirstApplication {
			a.startChecksum(effect.Checksum.ChecksumId)
		}
	default:
		return fmt.Errorf("entry %d has an effect that this release does not know", entry.Position.Index)
	}
	return nil
}

func (a *applier) applyMaintenance(command *pb.MaintenanceCommand) error {
	// A rollup below the safe point could outlive the deltas that follow it.
	if command.ReadTimestamp != 0 && command.ReadTimestamp < a.state.SafePoint {
		return pb.NewFailure(pb.Failure_TOO_OLD, "rollup at %d is below the safe point %d", command.ReadTimestamp, a.state.SafePoint)
	}
	a.writer.Maintain(command)
	if len(command.Gaps) > 0 {
		a.state.Gaps = command.CloneVT().Gaps
		a.state.Gaps = mvcc.ClipGaps(a.state)
	}
	if command.ConfirmedSplitIndex == a.state.PendingSplit.GetIndex() {
		a.state.PendingSplit = nil
	}
	if command.StartsCheckpoint {
		a.checkpointCommand = command
	}
	return nil
}

// changeEpoch publishes a state with a new epoch. Commands that were evaluated
// before it fail, so a leader can rebuild its memory from the applied state alone.
// change runs while the shard has no leader here.
func (a *applier) changeEpoch(change func(wasLeader bool) error) error {
	l := a.leader.Load()
	a.StepDown()
	// Rows that leave the shard may lose their deletions with a quorum, and return in a merge.
	a.state.Gaps = mvcc.ClipGaps(a.state)
	a.publishState()
	if change != nil {
		if err := change(l != nil); err != nil {
			return err
		}
	}
	a.copyState()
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
