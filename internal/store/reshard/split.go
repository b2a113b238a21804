package reshard

import (
	"bytes"
	"context"
	"time"

	"github.com/cutwater/cutwater/internal/network/routing"
	"github.com/cutwater/cutwater/internal/store/leader"
	"github.com/cutwater/cutwater/internal/store/storage"
	"github.com/cutwater/cutwater/proto/pb"
)

// flushReplicas flushes the shard on every replica, since a split or a merge does that
// with the shard stopped. The other replicas take about as long as this one.
func (r *Resharder) flushReplicas(l *leader.Leader) error {
	if l.Replica.Storage.Tree.GetStatus().ActiveBytes <= storage.SmallMemtableBytes {
		return nil
	}
	if err := l.ProposeMaintenance(&pb.MaintenanceCommand{StartsCheckpoint: true}); err != nil {
		return err
	}
	return r.Engine.CheckError(l.Replica.Storage.StoreQueuedCheckpoints(l.Replica.GetState().AppliedIndex))
}

// SplitShard makes row the start of a shard.
func (r *Resharder) SplitShard(l *leader.Leader, row []byte, isPinned bool) error {
	// Every process that opens a new index requests the same splits. Their confirmations share a round.
	if bytes.Equal(row, l.Shard.Start) && (l.Shard.IsStartPinned || !isPinned) {
		return l.ConfirmLeadership()
	}
	return l.RunRangeChange(func() error { return r.runSplit(l, row, isPinned) })
}

func (r *Resharder) runSplit(l *leader.Leader, row []byte, isPinned bool) error {
	command := &pb.SplitCommand{Row: row, IsPinned: isPinned, AwaitsConfirmation: true}
	if !bytes.Equal(row, l.Shard.Start) {
		if err := r.confirmSplit(l); err != nil {
			return err
		}
		allocated, err := routing.CallCoordinator(l.Context, r.Router, pb.CoordinatorClient.AllocateShardID, &pb.Empty{})
		if err != nil {
			return pb.ErrWrongStore
		}
		if r.Replicas.HasHeldShard(allocated.ShardId) {
			r.Logger.Warn("the coordinators allocated a shard ID that has been used", "shard", allocated.ShardId)
			return pb.ErrWrongStore
		}
		command.RightShardId = allocated.ShardId
		if err := r.flushReplicas(l); err != nil {
			return err
		}
	}
	return l.Propose(&pb.Command{Effect: &pb.Command_Split{Split: command}})
}

// splitConfirmationTimeout bounds one attempt, which a request may be waiting for.
const splitConfirmationTimeout = 3 * time.Second

// confirmSplit ends the pending split, if there is one, once the right shard has committed an entry.
func (r *Resharder) confirmSplit(l *leader.Leader) error {
	pending := l.Replica.GetState().PendingSplit
	if pending == nil {
		return nil
	}
	ctx, cancel := context.WithTimeout(l.Context, splitConfirmationTimeout)
	defer cancel()
	if _, err := r.Router.CallRow(ctx, pending.Row, NewEmptyCommandRequest()); err != nil {
		return pb.ErrPending
	}
	return l.ProposeMaintenance(&pb.MaintenanceCommand{ConfirmedSplitIndex: pending.Index})
}

// NewEmptyCommandRequest returns a request that changes nothing, and succeeds once its shard has committed it.
func NewEmptyCommandRequest() *pb.Request {
	return &pb.Request{Body: &pb.Request_SafePoint{SafePoint: &pb.SafePointCommand{}}}
}
