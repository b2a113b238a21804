package operator

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/cutwater/cutwater/internal/network/rpc"
	"github.com/cutwater/cutwater/proto/pb"
	"github.com/cutwater/cutwater/test/faults/workload"
)

const (
	topologyInterval = 600 * time.Millisecond
	// topologyTimeout abandons some operations halfway, which the cluster must repair.
	topologyTimeout = 3 * time.Second
)

// ErrNoCandidate reports that no shard or store suits an operation.
var ErrNoCandidate = errors.New("the shard map has no candidate for the operation")

// ForceTopologyChanges splits, merges and moves shards and transfers their
// leaderships, in competition with the balancer, until ctx ends. It calls countFault for
// each operation that succeeded.
func (o *Operator) ForceTopologyChanges(ctx context.Context, random *rand.Rand, countFault func(name string)) {
	rpc.Repeat(ctx, topologyInterval, func() {
		ctx, cancel := context.WithTimeout(ctx, topologyTimeout)
		defer cancel()
		status, err := o.GetStatus(ctx)
		if err != nil {
			return
		}
		name := Choose(random, "split", "split", "merge", "merge", "move", "transfer", "transfer")
		if name == "split" && len(status.Shards) >= o.MaxShardCount {
			name = "merge"
		}
		index := random.IntN(len(status.Shards))
		shard := status.Shards[index].Report.Shard
		switch name {
		case "split":
			tableName, row := workload.ChooseRow(random)
			_, err = o.Router.CallRow(ctx, []byte(tableName+":"+row), &pb.Request{Body: &pb.Request_Split{Split: &pb.SplitRequest{}}})
		case "merge":
			err = o.mergeShards(ctx, status.Shards[index:])
		case "move":
			err = o.moveRandomReplica(ctx, random, status, shard)
		case "transfer":
			transfer := &pb.TransferLeaderRequest{ToNodeId: Choose(random, shard.Membership.Members...).NodeId}
			_, err = o.Router.CallRow(ctx, shard.Start, &pb.Request{Body: &pb.Request_TransferLeader{TransferLeader: transfer}})
		}
		o.Logger.Info("topology operation ended", "operation", name, "error", err)
		if err == nil {
			countFault("forced_" + name)
		}
	})
}

// ForceMoves moves one random replica after another, until ctx ends. The balancer moves
// few by itself while faults keep the shards from settling.
func (o *Operator) ForceMoves(ctx context.Context, random *rand.Rand, countFault func(name string)) {
	rpc.Repeat(ctx, pollInterval, func() {
		ctx, cancel := context.WithTimeout(ctx, topologyTimeout)
		defer cancel()
		status, err := o.GetStatus(ctx)
		if err == nil && o.moveRandomReplica(ctx, random, status, Choose(random, status.Shards...).Report.Shard) == nil {
			countFault("forced_move")
		}
	})
}

func (o *Operator) moveRandomReplica(ctx context.Context, random *rand.Rand, status *pb.ClusterStatus, shard *pb.ShardDescriptor) error {
	target := Choose(random, status.Stores...)
	if target.State != "live" || shard.Membership.FindNode(target.Store.NodeId) != nil {
		return ErrNoCandidate
	}
	return o.moveReplica(ctx, shard, Choose(random, shard.Membership.Members...).NodeId, target.Store.NodeId)
}

func (o *Operator) moveReplica(ctx context.Context, shard *pb.ShardDescriptor, fromNodeID, toNodeID uint64) error {
	move := &pb.MoveRequest{ShardId: shard.Id, FromNodeId: fromNodeID, ToNodeId: toNodeID, MinVoterCount: uint32(o.ReplicaCount)}
	if _, err := o.Router.CallRow(ctx, shard.Start, &pb.Request{Body: &pb.Request_Move{Move: move}}); err != nil {
		return fmt.Errorf("move shard %d from store %x to %x: %w", shard.Id, fromNodeID, toNodeID, err)
	}
	return nil
}

// mergeShards colocates and merges the first two of shards whose boundary is not pinned.
func (o *Operator) mergeShards(ctx context.Context, shards []*pb.ShardStatus) error {
	for len(shards) >= 2 && shards[1].Report.Shard.IsStartPinned {
		shards = shards[1:]
	}
	if len(shards) < 2 {
		return ErrNoCandidate
	}
	left, right := shards[0].Report.Shard, shards[1].Report.Shard
	missing, surplus := listExclusiveNodes(left, right), listExclusiveNodes(right, left)
	for index := range min(len(missing), len(surplus)) {
		if err := o.moveReplica(ctx, right, surplus[index], missing[index]); err != nil {
			return err
		}
	}
	// The request must name the membership that the moves have led to.
	for len(listExclusiveNodes(left, right)) > 0 || len(listExclusiveNodes(right, left)) > 0 {
		current, err := o.Router.ListShards(ctx, right.Start, right.End)
		if err = errors.Join(err, rpc.Sleep(ctx, pollInterval)); err != nil {
			return err
		}
		if len(current) == 0 || current[0].Id != right.Id {
			return ErrNoCandidate
		}
		right = current[0]
	}
	if _, err := o.Router.CallRow(ctx, left.Start, &pb.Request{Body: &pb.Request_Merge{Merge: &pb.MergeRequest{Right: right}}}); err != nil {
		return fmt.Errorf("merge shards %d and %d: %w", left.Id, right.Id, err)
	}
	return nil
}

// listExclusiveNodes returns the stores that have a replica of shard and none of other.
func listExclusiveNodes(shard, other *pb.ShardDescriptor) []uint64 {
	var nodeIDs []uint64
	for _, member := range shard.Membership.Members {
		nodeIDs = append(nodeIDs, member.NodeId)
	}
	return slices.DeleteFunc(nodeIDs, func(nodeID uint64) bool { return other.Membership.FindNode(nodeID) != nil })
}

// Choose returns one of options, with uniform probability.
func Choose[T any](random *rand.Rand, options ...T) T { return options[random.IntN(len(options))] }
