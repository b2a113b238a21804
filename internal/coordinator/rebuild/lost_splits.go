package rebuild

import (
	"cmp"
	"fmt"
	"maps"
	"slices"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"github.com/cutwater/cutwater/internal/coordinator/registry"
	"github.com/cutwater/cutwater/internal/network/shardmap"
	"github.com/cutwater/cutwater/proto/pb"
)

// If one store has a part of a split shard and no store has the rest, while a quorum of the unsplit
// shard has no part, that quorum runs on old copies. No registry can refuse them, since the
// newest descriptor of the rest is their own. So those stores exit, and the survey waits until
// the loss is accepted on each, which holds their replicas back until recover-shards has replaced them.

// listStoresThatLostSplits returns, in ascending order, the voters of such quorums that are not accepting their loss.
func listStoresThatLostSplits(descriptions map[uint64]*pb.StoreDescription) []uint64 {
	var shards []*pb.ShardDescriptor
	replicasByNodeID := indexReplicas(descriptions)
	for _, description := range descriptions {
		for _, described := range description.Replicas {
			shards = append(shards, described.State.Shard)
		}
	}
	// In this order the registry keeps the rest of each descriptor that is replaced in part.
	slices.SortFunc(shards, func(first, second *pb.ShardDescriptor) int { return cmp.Compare(first.Epoch, second.Epoch) })
	var newest registry.Descriptors
	newest.AddShards(shards...)
	hasLostSplit := map[uint64]bool{}
	for _, shard := range shards {
		parts := newest.ListOverlapping(shard)
		if len(parts) == 1 || !slices.ContainsFunc(parts, func(part *pb.ShardDescriptor) bool { return !part.Supersedes(shard) }) {
			continue
		}
		// A voter with an ancestor of shard, or without a replica, would get the unsplit shard from a peer.
		isUnsplit := func(nodeID uint64) bool {
			replicas := replicasByNodeID[nodeID]
			return replicas != nil && !registry.ContainsLaterEpoch(replicas.ListOverlapping(shard), shard)
		}
		// A joint membership was left before the split.
		membership := shard.Membership.WithoutOutgoingVoter()
		if !membership.HasQuorum(isUnsplit) {
			continue
		}
		for _, member := range membership.Members {
			if !member.IsLearner && isUnsplit(member.NodeId) && !descriptions[member.NodeId].IsAcceptingLoss {
				hasLostSplit[member.NodeId] = true
			}
		}
	}
	return slices.Sorted(maps.Keys(hasLostSplit))
}

// indexReplicas returns the shards of each store, by node ID.
func indexReplicas(descriptions map[uint64]*pb.StoreDescription) map[uint64]*shardmap.Map[struct{}] {
	replicasByNodeID := map[uint64]*shardmap.Map[struct{}]{}
	for nodeID, description := range descriptions {
		replicasByNodeID[nodeID] = &shardmap.Map[struct{}]{}
		for _, described := range description.Replicas {
			replicasByNodeID[nodeID].Put(described.State.Shard, struct{}{})
		}
	}
	return replicasByNodeID
}

// markLostSplit has the next heartbeat of a store refused, and returns the wait for that store.
func (r *Rebuilder) markLostSplit(store *pb.StoreRecord) *pb.RecoveryWait {
	remedy := fmt.Sprintf("store %q lacks a split that another store has, so a quorum of that shard runs on old copies; put the current data directories back and repeat the rebuild or, "+
		"to go on without their last commits, start each such store with an empty file LOST_WRITES.accepted in its data directory, and run: cutwater recover-shards --accept-data-loss", store.GetName())
	r.exitMessagesByNodeID.Store(store.GetNodeId(), remedy)
	return &pb.RecoveryWait{WaitingNode: r.config.NodeName, MissingNode: pb.MissingShardRecovery, ReplicaCount: 1, Remedy: remedy}
}

// CheckLostSplit stops a store that markLostSplit has marked. The first heartbeat of a process,
// which has no directory yet, only clears the mark: the survey has not seen that process.
func (r *Rebuilder) CheckLostSplit(request *pb.HeartbeatRequest) error {
	if remedy, isMarked := r.exitMessagesByNodeID.LoadAndDelete(request.Store.GetNodeId()); isMarked && request.DirectoryVersion != 0 {
		return status.Error(codes.FailedPrecondition, remedy.(string))
	}
	return nil
}
