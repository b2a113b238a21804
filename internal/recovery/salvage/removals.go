package salvage

import (
	"context"
	"fmt"
	"slices"

	"github.com/cutwater/cutwater/internal/network/routing"
	"github.com/cutwater/cutwater/proto/pb"
)

// A store that has destroyed its replica answers the other members with the membership that removed it,
// which they adopt. If they are old copies and the coordinators are rebuilt, only its tombstone has that membership.

// fetchBlockingRemovals returns the results of listRemovalsWithoutQuorum that block a rebuild of the coordinators.
// It fails if one of them names a store that is neither known nor declared lost.
func (s *survey) fetchBlockingRemovals(ctx context.Context, shards []*pb.ShardDescriptor) ([]*pb.ShardDescriptor, error) {
	removals := s.listRemovalsWithoutQuorum(shards)
	if len(removals) == 0 {
		return nil, nil
	}
	cluster, err := routing.CallCoordinator(ctx, s.router, pb.CoordinatorClient.GetStatus, &pb.Empty{})
	if err != nil {
		return nil, fmt.Errorf("read the cluster status: %w", err)
	}
	removals = slices.DeleteFunc(removals, func(removal *pb.ShardDescriptor) bool { return !isRebuildWaitingForShard(cluster, removal.Id) })
	for _, removal := range removals {
		if err := s.checkMembersAreKnown(removal); err != nil {
			return nil, err
		}
	}
	return removals, nil
}

// isRebuildWaitingForShard reports whether an unfinished rebuild has no leader for shardID. Otherwise a
// tombstone may be of a discarded history, whose replica IDs and membership versions the shard reuses.
func isRebuildWaitingForShard(cluster *pb.ClusterStatus, shardID uint64) bool {
	return cluster.IsRebuilding && !slices.ContainsFunc(cluster.Shards, func(shard *pb.ShardStatus) bool {
		return shard.Report.Shard.Id == shardID && shard.LeaderNodeId != 0
	})
}

// listRemovalsWithoutQuorum returns a descriptor for each shard whose replicas adopt a membership that has
// no quorum. It omits the others, which recover by themselves. shards are the coordinators' descriptors.
func (s *survey) listRemovalsWithoutQuorum(shards []*pb.ShardDescriptor) (removals []*pb.ShardDescriptor) {
	shards = slices.Clone(shards)
	for _, r := range s.replicas {
		shards = append(shards, r.State.Shard)
	}
	newestByID := map[uint64]*pb.ShardDescriptor{}
	for _, shard := range shards {
		if newest := newestByID[shard.Id]; newest == nil || shard.Supersedes(newest) {
			newestByID[shard.Id] = shard
		}
	}
	for _, shard := range shards {
		if shard != newestByID[shard.Id] {
			continue
		}
		if adopted := s.findAdoptedMembership(shard.Id, shard.Membership); adopted != shard.Membership && !s.hasRecoverableQuorum(shard.Id, adopted) {
			removal := shard.CloneVT()
			removal.Membership = adopted
			removals = append(removals, removal)
		}
	}
	return removals
}

// findAdoptedMembership returns the newest removal that a replica with membership learns, or else membership.
// It ignores the tombstones of other stores than the voters, which may be of a discarded history.
func (s *survey) findAdoptedMembership(shardID uint64, membership *pb.Membership) *pb.Membership {
	newest := membership
	for _, member := range membership.Members {
		tombstone := s.tombstonesByNodeID[member.NodeId][shardID]
		if !member.IsLearner && member.ReplicaId <= tombstone.GetReplicaId() && tombstone.GetRemoval().GetVersion() > newest.Version {
			newest = tombstone.Removal
		}
	}
	if newest == membership {
		return membership
	}
	return s.findAdoptedMembership(shardID, newest)
}

// isVoterLost reports whether the store nodeID is lost, or has destroyed its replica of shard, which a rebuild from
// copies has kept as a voter. A removal with a quorum does not count: it may only be newer than the other stores' answers.
func (s *survey) isVoterLost(shard *pb.ShardDescriptor, nodeID uint64) bool {
	tombstone := s.tombstonesByNodeID[nodeID][shard.Id]
	return s.isLost(nodeID) || (tombstone.GetRemoval() != nil && shard.Membership.FindNode(nodeID).GetReplicaId() <= tombstone.ReplicaId && !s.hasRecoverableQuorum(shard.Id, tombstone.Removal))
}

// hasRecoverableQuorum counts the voters that are known and not lost, except rolled-back stores without a replica of the shard.
func (s *survey) hasRecoverableQuorum(shardID uint64, membership *pb.Membership) bool {
	return membership.HasQuorum(func(nodeID uint64) bool {
		return s.stores[nodeID] != nil && !s.isLost(nodeID) && (!slices.Contains(s.rolledBackNodeIDs, nodeID) ||
			slices.ContainsFunc(s.replicas, func(r *replica) bool { return r.nodeID == nodeID && r.State.Shard.Id == shardID }))
	})
}
