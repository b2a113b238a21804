package reshard

import (
	"context"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/cutwater/cutwater/internal/store/leader"
	"github.com/cutwater/cutwater/internal/store/replica"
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

func proposeMergeStep(l *leader.Leader, step pb.MergeCommand_Step, intent *pb.MergeIntent) error {
	return proposeMerge(l, &pb.MergeCommand{Step: step, Intent: intent})
}

func proposeMerge(l *leader.Leader, command *pb.MergeCommand) error {
	command.UpgradesColumns = true
	return l.Propose(&pb.Command{Effect: &pb.Command_Merge{Merge: command}})
}

func (r *Resharder) sendMergeStep(ctx context.Context, l *leader.Leader, step pb.MergeCommand_Step, intent *pb.MergeIntent) error {
	_, err := r.Router.CallRow(ctx, intent.Right.Start, &pb.Request{Body: &pb.Request_Freeze{Freeze: &pb.MergeCommand{Step: step, Intent: intent}}})
	return err
}

// MergeShards adds the rows of the right neighbor to the shard of l.
func (r *Resharder) MergeShards(l *leader.Leader, request *pb.MergeRequest) error {
	return l.RunRangeChange(func() error { return r.runMerge(l, request) })
}

func (r *Resharder) runMerge(l *leader.Leader, request *pb.MergeRequest) error {
	intent := &pb.MergeIntent{Left: l.Replica.GetShard(), Right: request.Right}
	if request.Right.GetMembership() == nil {
		return pb.NewFailure(pb.Failure_INVALID, "merge names no right shard")
	}
	if replica.IsMergedAway(intent.Right, intent.Left) {
		return nil
	}
	if err := r.confirmSplit(l); err != nil {
		return err
	}
	if err := r.flushReplicas(l); err != nil {
		return err
	}
	if err := proposeMergeStep(l, pb.MergeCommand_BEGIN, intent); err != nil {
		return err
	}
	timestamp, err := r.freezeRight(l, intent)
	if err != nil {
		r.abortMerge(l, intent)
		return pb.NewFailure(pb.Failure_INVALID, "shard %d was not frozen: %v", intent.Right.Id, err)
	}
	return proposeMerge(l, &pb.MergeCommand{Step: pb.MergeCommand_COMMIT, Intent: intent, Timestamp: timestamp})
}

// freezeRight returns the pb.MergeCommand.Timestamp of the commit.
func (r *Resharder) freezeRight(l *leader.Leader, intent *pb.MergeIntent) (timestamp uint64, _ error) {
	ctx, cancel := context.WithTimeout(l.Context, freezeTimeout)
	defer cancel()
	if err := r.sendMergeStep(ctx, l, pb.MergeCommand_FREEZE, intent); err != nil {
		return 0, err
	}
	group, groupContext := errgroup.WithContext(ctx)
	for _, member := range intent.Right.Membership.Members {
		group.Go(func() error {
			_, err := r.Router.PollStore(groupContext, member.NodeId, &pb.Request{Body: &pb.Request_AwaitFreeze{AwaitFreeze: intent}}, freezePollInterval)
			return err
		})
	}
	if err := group.Wait(); err != nil {
		return 0, err
	}
	return r.Router.AllocateTimestamp(ctx)
}

// checkIntent precedes each proposal of a received intent: a replica cannot skip an entry that it fails to apply.
func checkIntent(intent *pb.MergeIntent) error {
	if intent.GetLeft().GetMembership() == nil || intent.GetRight().GetMembership() == nil {
		return pb.NewFailure(pb.Failure_INVALID, "merge intent lacks the membership of its left or right shard")
	}
	return nil
}

// ServeFreeze takes a step of a merge in the right shard.
func (r *Resharder) ServeFreeze(l *leader.Leader, command *pb.MergeCommand) error {
	if command.Step != pb.MergeCommand_FREEZE && command.Step != pb.MergeCommand_UNFREEZE {
		return pb.NewFailure(pb.Failure_INVALID, "merge step %s is not for the right shard", command.Step)
	}
	if err := checkIntent(command.Intent); err != nil {
		return err
	}
	l.RecordRequest()
	if command.Step == pb.MergeCommand_FREEZE {
		if err := r.confirmSplit(l); err != nil {
			return err
		}
		if err := r.flushReplicas(l); err != nil {
			return err
		}
	}
	return proposeMergeStep(l, command.Step, command.Intent)
}

// ConfirmFreeze succeeds once the local right replica is durably frozen.
func (r *Resharder) ConfirmFreeze(intent *pb.MergeIntent) error {
	if err := checkIntent(intent); err != nil {
		return err
	}
	right := r.Replicas.FindShardReplica(intent.Right)
	if right == nil || !right.GetState().Freeze.EqualVT(intent) {
		return pb.ErrPending
	}
	return r.Engine.CheckError(right.WriteCheckpoint())
}

// abortAbandonedMerge ends a merge that no request is driving.
func (r *Resharder) abortAbandonedMerge(l *leader.Leader) {
	_ = l.RunRangeChange(func() error {
		if intent := l.Replica.GetState().Merge; intent != nil {
			r.abortMerge(l, intent)
		}
		return nil
	})
}

// abortMerge stops at the first error; the next maintenance pass starts it again.
func (r *Resharder) abortMerge(l *leader.Leader, intent *pb.MergeIntent) {
	if proposeMergeStep(l, pb.MergeCommand_ABORT, intent) == nil && r.sendMergeStep(l.Context, l, pb.MergeCommand_UNFREEZE, intent) == nil {
		_ = proposeMergeStep(l, pb.MergeCommand_FINISH_ABORT, intent)
	}
}
