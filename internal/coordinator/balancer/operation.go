package balancer

import (
	"context"
	"slices"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/cutwater/cutwater/internal/coordinator/placement"
	"github.com/cutwater/cutwater/internal/network/routing"
	"github.com/cutwater/cutwater/internal/network/rpc"
	"github.com/cutwater/cutwater/proto/pb"
)

const (
	// operationTimeout applies to a request that only exchanges messages. A move copies a
	// shard, and has minMoveTimeout plus the time of its bytes at minMoveBytesPerSecond.
	operationTimeout      = 10 * time.Second
	minMoveTimeout        = 10 * time.Minute
	minMoveBytesPerSecond = 4 << 20
	// A finished operation counts as running until its effect has been reported, so that it
	// is not planned twice. Stores report it at once. A failed one waits for retryDelay.
	reportDelay = 100 * time.Millisecond
	retryDelay  = time.Second
)

// runningOperation has ended once ctx has.
type runningOperation struct {
	placement.Operation
	ctx    context.Context
	cancel context.CancelFunc
	// shards has the operation's shard as it was planned, and the right side of a merge.
	shards      []*pb.ShardDescriptor
	moveTimeout time.Duration
	// duration is the time.Duration of executeOperation, once that has returned.
	duration atomic.Int64
}

// removeEndedOperations also reports the ended leadership transfers to the health monitor.
func (b *Balancer) removeEndedOperations() {
	b.running = slices.DeleteFunc(b.running, func(operation *runningOperation) bool {
		hasEnded := operation.ctx.Err() != nil
		if hasEnded && operation.Kind == placement.TransferLeader {
			for _, member := range operation.shards[0].Membership.Members {
				b.healthMonitor.RecordTransfer(time.Now(), member.NodeId, time.Duration(operation.duration.Load()))
			}
		}
		return hasEnded
	})
}

// startOperation runs planned on the first of statuses.
func (b *Balancer) startOperation(planned placement.Operation, statuses []*pb.ShardStatus) {
	report := statuses[0].Report
	operation := &runningOperation{
		Operation: planned, shards: []*pb.ShardDescriptor{report.Shard},
		moveTimeout: minMoveTimeout + time.Duration(report.ByteCount/minMoveBytesPerSecond)*time.Second,
	}
	if planned.Kind == placement.MergeWithNext {
		operation.shards = append(operation.shards, statuses[1].Report.Shard)
	}
	operation.ctx, operation.cancel = context.WithCancel(b.term.Context)
	b.running = append(b.running, operation)
	b.tasks.Go(func() {
		defer operation.cancel()
		delay, startTime := reportDelay, time.Now()
		err := b.executeOperation(operation)
		operation.duration.Store(int64(time.Since(startTime)))
		if err != nil {
			delay = retryDelay
		}
		b.term.Logger.Debug("shard operation ended", "kind", planned.Kind, "shard", planned.Shard, "targets", planned.ListTargets(), "duration", time.Since(startTime), "error", err)
		_ = rpc.Sleep(operation.ctx, delay)
	})
}

func (b *Balancer) executeOperation(operation *runningOperation) error {
	ctx, start := operation.ctx, operation.shards[0].Start
	moves := operation.Moves
	switch operation.Kind {
	case placement.Split:
		return b.splitAtRows(ctx, operation.Rows)
	case placement.TransferLeader:
		return b.callShard(ctx, start, operationTimeout, &pb.Request{Body: &pb.Request_TransferLeader{TransferLeader: &pb.TransferLeaderRequest{ToNodeId: operation.To}}})
	case placement.MergeWithNext:
		return b.callShard(ctx, start, operationTimeout, &pb.Request{Body: &pb.Request_Merge{Merge: &pb.MergeRequest{Right: operation.shards[1]}}})
	case placement.MoveReplica:
		moves = []placement.Move{{From: operation.From, To: operation.To}}
	case placement.Relocate:
	}
	for _, move := range moves {
		request := &pb.MoveRequest{ShardId: operation.Shard, FromNodeId: move.From, ToNodeId: move.To, MinVoterCount: uint32(b.replicaCount)}
		if err := b.callShard(routing.WithLongOperation(ctx), start, operation.moveTimeout, &pb.Request{Body: &pb.Request_Move{Move: request}}); err != nil {
			return err
		}
	}
	return nil
}

// splitAtRows splits at the middle of rows, and then both halves in parallel.
func (b *Balancer) splitAtRows(ctx context.Context, rows [][]byte) error {
	if len(rows) == 0 {
		return nil
	}
	middle := len(rows) / 2
	if err := b.callShard(ctx, rows[middle], operationTimeout, &pb.Request{Body: &pb.Request_Split{Split: &pb.SplitRequest{}}}); err != nil {
		return err
	}
	var group errgroup.Group
	group.Go(func() error { return b.splitAtRows(ctx, rows[:middle]) })
	group.Go(func() error { return b.splitAtRows(ctx, rows[middle+1:]) })
	return group.Wait()
}

func (b *Balancer) callShard(ctx context.Context, row []byte, timeout time.Duration, request *pb.Request) error {
	ctx, cancel := context.WithTimeout(ctx, timeout)
	defer cancel()
	_, err := b.term.Router.CallRow(ctx, row, request)
	return err
}
