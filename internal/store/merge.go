package store

import (
	"bytes"
	"context"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/cutwater/cutwater/internal/lsm"
	"github.com/cutwater/cutwater/internal/multiraft"
	"github.com/cutwater/cutwater/internal/mvcc"
	"github.com/cutwater/cutwater/proto/pb"
)

// A merge is a transaction between two shards on the same stores, decided in the
// log of the left one:
//
//	left: BEGIN   right: FREEZE   every store flushes the freeze   left: COMMIT
//
// Each left replica then finds a right replica beside it with all of that shard's
// data. Any failure, or a new left leader, leads instead to
//
//	left: ABORT   right: UNFREEZE   left: FINISH_ABORT

const (
	// freezeTimeout bounds how long a merge keeps the right shard from serving.
	freezeTimeout      = 3 * time.Second
	freezePollInterval = 5 * time.Millisecond
)

func (l *leader) proposeMergeStep(step pb.MergeCommand_Step, intent *pb.MergeIntent) error {
	return l.propose(&pb.Command{Effect: &pb.Command_Merge{Merge: &pb.MergeCommand{Step: step, Intent: intent, UpgradesColumns: true}}}, nil)
}

func (l *leader) sendMergeStep(ctx context.Context, step pb.MergeCommand_Step, intent *pb.MergeIntent) error {
	_, err := l.store.router.CallRow(ctx, intent.Right.Start, &pb.Request{Body: &pb.Request_Freeze{Freeze: &pb.MergeCommand{Step: step, Intent: intent}}})
	return err
}

func (l *leader) merge(request *pb.MergeRequest) error {
	if !acquireSlot(l.reshapeSlot, l.ctx.Done()) {
		return errWrongStore
	}
	defer func() { <-l.reshapeSlot }()
	intent := &pb.MergeIntent{Left: l.replica.getShard(), Right: request.Right}
	if request.Right.GetMembership() == nil {
		return pb.NewFailure(pb.Failure_INVALID, "merge names no right shard")
	}
	if isMergedAway(intent.Right, intent.Left) {
		return nil
	}
	if err := l.confirmSplit(); err != nil {
		return err
	}
	if err := l.flushReplicas(); err != nil {
		return err
	}
	if err := l.proposeMergeStep(pb.MergeCommand_BEGIN, intent); err != nil {
		return err
	}
	if err := l.freezeRight(intent); err != nil {
		l.abortMerge(intent)
		return pb.NewFailure(pb.Failure_INVALID, "shard %d was not frozen: %v", intent.Right.Id, err)
	}
	return l.proposeMergeStep(pb.MergeCommand_COMMIT, intent)
}

func (l *leader) freezeRight(intent *pb.MergeIntent) error {
	ctx, cancel := context.WithTimeout(l.ctx, freezeTimeout)
	defer cancel()
	if err := l.sendMergeStep(ctx, pb.MergeCommand_FREEZE, intent); err != nil {
		return err
	}
	group, ctx := errgroup.WithContext(ctx)
	for _, member := range intent.Right.Membership.Members {
		group.Go(func() error {
			_, err := l.store.router.PollStore(ctx, member.NodeId, &pb.Request{Body: &pb.Request_AwaitFreeze{AwaitFreeze: intent}}, freezePollInterval)
			return err
		})
	}
	return group.Wait()
}

// serveFreeze takes a step of a merge in the right shard.
func (l *leader) serveFreeze(command *pb.MergeCommand) error {
	if command.Step != pb.MergeCommand_FREEZE && command.Step != pb.MergeCommand_UNFREEZE {
		return pb.NewFailure(pb.Failure_INVALID, "merge step %s is not for the right shard", command.Step)
	}
	l.recordRequest()
	if command.Step == pb.MergeCommand_FREEZE {
		if err := l.confirmSplit(); err != nil {
			return err
		}
		if err := l.flushReplicas(); err != nil {
			return err
		}
	}
	return l.proposeMergeStep(command.Step, command.Intent)
}

// confirmFreeze succeeds once the local right replica is durably frozen.
func (s *store) confirmFreeze(intent *pb.MergeIntent) error {
	right := s.findShardReplica(intent.Right)
	if right == nil || !right.state.Load().Freeze.EqualVT(intent) {
		return errPending
	}
	return s.checkEngineError(right.writeCheckpoint())
}

// abortAbandonedMerge ends a merge that no request is driving.
func (l *leader) abortAbandonedMerge() {
	if acquireSlot(l.reshapeSlot, l.ctx.Done()) {
		defer func() { <-l.reshapeSlot }()
		if intent := l.replica.state.Load().Merge; intent != nil {
			l.abortMerge(intent)
		}
	}
}

// abortMerge stops at the first error; the next maintenance tick starts it again.
func (l *leader) abortMerge(intent *pb.MergeIntent) {
	if l.proposeMergeStep(pb.MergeCommand_ABORT, intent) == nil && l.sendMergeStep(l.ctx, pb.MergeCommand_UNFREEZE, intent) == nil {
		_ = l.proposeMergeStep(pb.MergeCommand_FINISH_ABORT, intent)
	}
}

// canMerge reports whether the shards are neighbors with voters on the same stores, and neither is joint.
func canMerge(left, right *pb.ShardDescriptor) bool {
	members := slices.Concat(left.Membership.Members, right.Membership.Members)
	return bytes.Equal(left.End, right.Start) && !right.IsStartPinned && !slices.ContainsFunc(members, func(member *pb.Member) bool {
		return member.IsLearner || member.IsOutgoing || left.Membership.FindNode(member.NodeId) == nil || right.Membership.FindNode(member.NodeId) == nil
	})
}

func (a *applier) canJoinMerge() bool {
	return !a.isMerging() && !isRestoring(a.state) && a.state.PendingSplit == nil
}

func (a *applier) applyMerge(command *pb.MergeCommand, entry *multiraft.Entry) error {
	state, intent := a.state, command.Intent
	switch step := command.Step; {
	case step == pb.MergeCommand_BEGIN && a.canJoinMerge() && state.Shard.EqualVT(intent.Left) && canMerge(intent.Left, intent.Right):
		state.Merge = intent
	case step == pb.MergeCommand_COMMIT && state.Merge.EqualVT(intent):
		return a.changeRange(func() error { return a.absorbRight(command) })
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
		// A shard that is itself absorbing another refuses it now, and has a new
		// epoch when it is done.
		if state.Freeze.GetLeft().EqualVT(intent.Left) || (!a.isMerging() && state.Shard.Id == intent.Right.Id && state.Shard.Epoch == intent.Right.Epoch) {
			state.Freeze = nil
			a.advanceEpoch()
			return a.changeEpoch(nil)
		}
	default:
		entry.Result = pb.NewFailure(pb.Failure_INVALID, "shard %d cannot take merge step %s: it has changed, is splitting, merging or restoring, or is not colocated", a.id.Group, step)
	}
	return nil
}

// absorbRight takes over the rows of the frozen right replica. The caller holds
// the lifecycle lock.
func (a *applier) absorbRight(command *pb.MergeCommand) error {
	s, intent := a.store, command.Intent
	right := s.findShardReplica(intent.Right)
	if right == nil || !right.state.Load().Freeze.EqualVT(intent) {
		s.Logger.Warn("merge finds no frozen replica, so this disk was rolled back; rebuilding from a snapshot", "shard", a.id.Group)
		return a.destroySelf(0, nil)
	}
	if err := right.writeCheckpoint(); err != nil {
		return err
	}
	s.stopReplica(right)
	var stored pb.Checkpoint
	if err := s.catalog.readRecord(right.id.Group, recordCheckpoint, &stored); err != nil {
		return err
	}
	a.writer.Absorb(&stored)
	absorbed, state := stored.State, a.state
	a.mergeObservers(absorbed, command.UpgradesColumns)
	state.Gaps = slices.Concat(state.Gaps, absorbed.Gaps)
	shard := a.advanceEpoch()
	shard.End, shard.Epoch = absorbed.Shard.End, max(shard.Epoch, absorbed.Shard.Epoch+1)
	state.Merge = nil
	state.Fence, state.SafePoint = max(state.Fence, absorbed.Fence), max(state.SafePoint, absorbed.SafePoint)
	state.MaxTimestamp = max(state.MaxTimestamp, absorbed.MaxTimestamp)
	state.MaxReadLockTimestamp = max(state.MaxReadLockTimestamp, absorbed.MaxReadLockTimestamp)
	return a.changeEpoch(func(wasLeader bool) error {
		rightRuns := s.catalog.getRuns(right.id.Group)
		err := a.storeNewRange(func(runs lsm.Partitions, edit *catalogEdit) (lsm.Partitions, error) {
			edit.removeReplica(right.id.Group, s.recordTombstone(right.id.Group, allReplicas, nil))
			return runs.Join(mvcc.KeyspaceData.GetBound(absorbed.Shard.Start), rightRuns), nil
		})
		if err != nil {
			return err
		}
		if wasLeader {
			s.events.record(eventMerge, 1)
		}
		s.indexReplica(a.replica)
		s.tasks.Go(func() { _ = s.checkEngineError(s.removeLogs(right.id)) })
		return nil
	})
}
