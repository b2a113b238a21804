package store

import (
	"slices"

	"github.com/cutwater/cutwater/internal/base/queue"
	"github.com/cutwater/cutwater/internal/multiraft"
	"github.com/cutwater/cutwater/internal/network/routing"
	"github.com/cutwater/cutwater/internal/network/rpc"
	"github.com/cutwater/cutwater/internal/store/replica"
	"github.com/cutwater/cutwater/proto/pb"
)

// registerShards is a multiraft.MembershipSource that first registers the applied descriptors
// of the shards. Like callCommitRegistry, it repeats even a call that the coordinators refuse.
func (s *store) registerShards(shardIDs []uint64) (map[uint64]*pb.Membership, error) {
	if err := s.waitForLostCommits(); err != nil {
		return nil, err
	}
	slices.Sort(shardIDs)
	var local, registered []*pb.ShardDescriptor
	for _, r := range s.replicas.ListReplicas() {
		if _, isRequested := slices.BinarySearch(shardIDs, r.ID.Group); isRequested {
			local = append(local, r.GetShard())
		}
	}
	for len(registered) < len(local) {
		// A request becomes one command, whose size is limited.
		shards := local[len(registered):]
		shardCount := queue.CountPrefix(shards, rpc.MaxBatchBytes, (*pb.ShardDescriptor).SizeVT)
		request := &pb.RegisteredShards{Shards: shards[:shardCount]}
		response, err := routing.CallCoordinator(s.ctx, s.router, pb.CoordinatorClient.RegisterShards, request)
		if err == nil {
			registered = append(registered, response.Shards...)
		} else if rpc.Sleep(s.ctx, heartbeatInterval) != nil {
			return nil, err
		}
	}
	return getCurrentMemberships(local, registered), nil
}

// getCurrentMemberships compares each local descriptor with the registered one of its first row.
// It omits a shard whose split the registry has not seen: its membership has not changed since.
func getCurrentMemberships(local, registered []*pb.ShardDescriptor) map[uint64]*pb.Membership {
	memberships := map[uint64]*pb.Membership{}
	for index, current := range registered {
		if shard := local[index]; current.Id == shard.Id {
			memberships[shard.Id] = current.Membership
		} else if replica.IsMergedAway(shard, current) {
			memberships[shard.Id] = multiraft.NewFinalMembership()
		}
	}
	return memberships
}
