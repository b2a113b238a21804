package replica

import (
	"bytes"
	"slices"

	"github.com/cutwater/cutwater/internal/multiraft"
	"github.com/cutwater/cutwater/internal/storage/lsm"
	"github.com/cutwater/cutwater/internal/storage/mvcc"
	"github.com/cutwater/cutwater/internal/store/events"
	"github.com/cutwater/cutwater/internal/store/storage"
	"github.com/cutwater/cutwater/proto/pb"
)

// canMerge reports whether the shards are neighbors with voters on the same stores, and neither is joint.
func canMerge(left, right *pb.ShardDescriptor) bool {
	members := slices.Concat(left.Membership.Members, right.Membership.Members)
	return bytes.Equal(left.End, right.Start) && !right.IsStartPinned && !slices.ContainsFunc(members, func(member *pb.Member) bool {
		return member.IsLearner || member.IsOutgoing || left.Membership.FindNode(member.NodeId) == nil || right.Membership.FindNode(member.NodeId) == nil
	})
}

func (a *applier) canJoinMerge() bool {
	return !a.isMerging() && !IsRestoring(a.state) && a.state.PendingSplit == nil
}

func (a *applier) applyMerge(command *pb.MergeCommand, entry *multiraft.Entry) error {
	state, intent := a.state, command.Intent
	switch step := command.Step; {
	case step == pb.MergeCommand_BEGIN && a.canJoinMerge() && state.Shard.EqualVT(intent.Left) && canMerge(intent.Left, intent.Right):
		state.Merge = intent
	case step == pb.MergeCommand_COMMIT && state.Merge.EqualVT(intent):
		measureRightCheckpoint := func(*pb.Checkpoint) int { return a.measureStoredCheckpoint(intent.Right.Id) }
		return a.changeRange(measureRightCheckpoint, func() error { return a.mergeRightShard(command) })
	case step == pb.MergeCommand_ABORT && state.Merge != nil:
		state.Merge = &pb.MergeIntent{Left: state.Merge.Left, Right: state.Merge.Right, IsAborted: true}
	case step == pb.MergeCommand_FINISH_ABORT && state.Merge.GetIsAborted():
		state.Merge = nil
		a.advanceEpoch()
		return a.changeEpoch(nil)
	case step == pb.MergeCommand_FREEZE && state.Freeze.EqualVT(intent):
	case step == pb.MergeCommand_FREEZE && a.canJoinMerge() && state.Shard.EqualVT(intent.Right):
		state.Freeze = intent
		a.advanceEpoch()
		return a.changeEpoch(nil)
	case step == pb.MergeCommand_UNFREEZE:
		// If the freeze has not arrived, the new epoch makes sure that it never does.
		// A shard that is itself the target of a merge rejects it now, and has a new
		// epoch when it is done.
		if state.Freeze.GetLeft().EqualVT(intent.Left) || (!a.isMerging() && state.Shard.Id == intent.Right.Id && state.Shard.Epoch == intent.Right.Epoch) {
			state.Freeze = nil
			a.advanceEpoch()
			return a.changeEpoch(nil)
		}
	default:
		entry.Result = pb.NewFailure(pb.Failure_INVALID, "shard %d cannot take merge step %s: it has changed, is splitting, merging or restoring, or is not colocated", a.ID.Group, step)
	}
	return nil
}

// measureStoredCheckpoint returns zero if the record is absent or unreadable, which mergeRightShard handles.
func (a *applier) measureStoredCheckpoint(shardID uint64) int {
	var stored pb.Checkpoint
	if a.set.Engine.Catalog.ReadRecord(shardID, storage.RecordCheckpoint, &stored) != nil {
		return 0
	}
	return stored.SizeVT()
}

// mergeRightShard adds the rows of the frozen right replica. The caller holds
// the lifecycle lock.
func (a *applier) mergeRightShard(command *pb.MergeCommand) error {
	s, intent := a.set, command.Intent
	right := s.FindShardReplica(intent.Right)
	if right == nil || !right.GetState().Freeze.EqualVT(intent) {
		s.Logger.Warn("merge finds no frozen replica, so this disk was rolled back; rebuilding from a snapshot", "shard", a.ID.Group)
		return a.destroySelf(0, nil)
	}
	// A checkpoint may wait for disk space. The freeze was stored before the commit, unless this disk was rolled back.
	if !right.Storage.GetStoredState().Freeze.EqualVT(intent) {
		if err := right.WriteCheckpoint(); err != nil {
			return err
		}
	}
	s.stopReplica(right)
	var stored pb.Checkpoint
	if err := s.Engine.Catalog.ReadRecord(right.ID.Group, storage.RecordCheckpoint, &stored); err != nil {
		return err
	}
	a.writer.MergeCheckpoint(&stored)
	rightState, state := stored.State, a.state
	a.mergeObservers(rightState, command.UpgradesColumns)
	state.Gaps = slices.Concat(state.Gaps, rightState.Gaps)
	shard := a.advanceEpoch()
	shard.End, shard.Epoch = rightState.Shard.End, max(shard.Epoch, rightState.Shard.Epoch+1)
	state.Merge = nil
	state.Fence, state.SafePoint = max(state.Fence, rightState.Fence), max(state.SafePoint, rightState.SafePoint)
	state.MaxTimestamp = max(state.MaxTimestamp, rightState.MaxTimestamp)
	state.MaxReadLockTimestamp = max(state.MaxReadLockTimestamp, rightState.MaxReadLockTimestamp)
	state.MinViewTimestamp = max(state.MinViewTimestamp, rightState.MinViewTimestamp, command.Timestamp)
	state.ClusterVersion = max(state.ClusterVersion, rightState.ClusterVersion)
	return a.changeEpoch(func(wasLeader bool) error {
		rightRuns := s.Engine.Catalog.GetRuns(right.ID.Group)
		err := a.storeNewRange(func(runs lsm.Partitions, edit *storage.CatalogEdit) (lsm.Partitions, error) {
			edit.RemoveReplica(right.ID.Group, s.recordTombstone(right.ID.Group, allReplicas, nil))
			return runs.Join(mvcc.KeyspaceData.GetBound(rightState.Shard.Start), rightRuns), nil
		})
		if err != nil {
			return err
		}
		if wasLeader {
			s.Events.Record(events.Merge, 1)
		}
		s.indexReplica(a.Replica)
		s.Tasks.Go(func() { _ = s.Engine.CheckError(s.removeLogs(right.ID)) })
		return nil
	})
}
