package reshard

import (
	"bytes"
	"context"
	"io"
	"time"

	"github.com/cutwater/cutwater/internal/network/routing"
	"github.com/cutwater/cutwater/internal/store/leader"
	"github.com/cutwater/cutwater/internal/store/storage"
	"github.com/cutwater/cutwater/proto/pb"
)

const (
	// Under load, each pass of flushReplicas leaves what was written during it to the next, shorter one.
	// What is written during a pass of shortPassDuration takes less than that to flush.
	maxFlushPassCount = 5
	shortPassDuration = 300 * time.Millisecond
	// A pass waits up to quorumFlushTimeout for a quorum, and then up to minorityFlushTimeout for the others.
	quorumFlushTimeout   = 20 * time.Second
	minorityFlushTimeout = time.Second
)

// flushReplicas flushes the shard on its replicas, since a split or a merge does that with the shard stopped.
// It fails with pb.ErrPending if a quorum is still flushing.
func (r *Resharder) flushReplicas(l *leader.Leader) error {
	shard := l.Replica.Storage
	for range maxFlushPassCount {
		startTime := time.Now()
		if shard.Tree.GetStatus().Unflushed.ByteCount <= storage.SmallMemtableBytes {
			break
		}
		if err := l.ProposeMaintenance(&pb.MaintenanceCommand{StartsCheckpoint: true, ShipsFlush: true}); err != nil {
			return err
		}
		if err := shard.StoreQueuedCheckpoints(l.Replica.GetState().AppliedIndex); err != nil {
			return r.Engine.CheckError(err)
		}
		if err := r.waitForStoredState(l.Context, shard.GetStoredState()); err != nil {
			return err
		}
		if time.Since(startTime) <= shortPassDuration {
			break
		}
	}
	return nil
}

// waitForStoredState waits until the replicas have stored state. One that cannot be reached counts as done.
func (r *Resharder) waitForStoredState(ctx context.Context, state *pb.ShardState) error {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	members := state.Shard.Membership.Members
	doneSignals := make(chan struct{}, len(members))
	for _, member := range members {
		if member.NodeId == r.NodeID {
			continue
		}
		go func() {
			_ = r.Replicas.Peers.WatchManifest(ctx, member.NodeId, state.Shard, func(m *pb.ShardManifest) error {
				if m.AppliedIndex >= state.AppliedIndex {
					return io.EOF
				}
				return nil
			})
			doneSignals <- struct{}{}
		}()
	}
	for doneCount := 1; doneCount < len(members); doneCount++ {
		timeout, timeoutError := quorumFlushTimeout, error(pb.ErrPending)
		if 2*doneCount > len(members) {
			timeout, timeoutError = minorityFlushTimeout, nil
		}
		select {
		case <-doneSignals:
		case <-time.After(timeout):
			return timeoutError
		}
	}
	return nil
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
