package store

import (
	"context"
	"slices"
	"sync"
	"time"

	"github.com/cutwater/cutwater/internal/store/replica"
	"github.com/cutwater/cutwater/internal/store/reshard"
	"github.com/cutwater/cutwater/proto/pb"
)

// The stores that have taken over the rows of a stale replica may since have been restored from
// copies, as this store may have been. The replica is then the last copy, and recover-shards needs it.

// successorCheckTimeout bounds one attempt of checkSuccessors.
const successorCheckTimeout = 3 * time.Second

// mayDropRows reports whether the rows of r, which is stale, may be deleted. That holds once the
// store has caught up since its start, or checkSuccessors has passed. Otherwise it starts that
// check, and the caller asks again later.
func (s *store) mayDropRows(r *replica.Replica) bool {
	return s.node.CheckReadiness() == nil || r.HasSuccessors(s.checkSuccessors)
}

// mayBeLastCopy is replica.Config.MayBeLastCopy. An old copy of a store that has since left the shard has
// no lost commits. It returns as a learner, which no quorum needs, so that waits for the check too.
func (s *store) mayBeLastCopy(r *replica.Replica, replacement *pb.ShardDescriptor) bool {
	isLearner := replacement.Membership.FindNode(s.node.GetID()).GetIsLearner()
	return (isLearner || s.node.CheckLostWrites() != nil) && !s.mayDropRows(r)
}

// checkSuccessors has each shard with rows of stale commit an entry. The quorum of a shard of this
// store may need the new replica that the stale one overlaps, so there a peer's replica is enough.
func (s *store) checkSuccessors(stale *pb.ShardDescriptor) error {
	ctx, cancel := context.WithTimeout(s.ctx, successorCheckTimeout)
	defer cancel()
	shards, err := s.router.ListShards(ctx, stale.Start, stale.End)
	if err != nil {
		return err
	}
	// The spans between the omitted shards include the gaps of the shard map.
	start := stale.Start
	for _, shard := range shards {
		if shard.Membership.FindNode(s.node.GetID()) != nil && s.hasPeerReplica(ctx, shard) {
			if err := s.router.CallSpan(ctx, start, shard.Start, reshard.NewEmptyCommandRequest(), nil); err != nil {
				return err
			}
			start = shard.End
		}
	}
	return s.router.CallSpan(ctx, start, stale.End, reshard.NewEmptyCommandRequest(), nil)
}

// hasPeerReplica reports whether another member has a replica of shard, at its epoch or a later one.
func (s *store) hasPeerReplica(ctx context.Context, shard *pb.ShardDescriptor) bool {
	results := make(chan bool, len(shard.Membership.Members))
	for _, member := range shard.Membership.Members {
		go func() {
			results <- slices.ContainsFunc(s.describePeer(ctx, member.NodeId).GetReplicas(), func(described *pb.ReplicaDescription) bool {
				return member.NodeId != s.node.GetID() && described.State.Shard.Id == shard.Id && described.State.Shard.Epoch >= shard.Epoch
			})
		}()
	}
	for range shard.Membership.Members {
		if <-results {
			return true
		}
	}
	return false
}

// describePeers is replica.Config.DescribePeers.
func (s *store) describePeers(shard *pb.ShardDescriptor) map[uint64][]*pb.ReplicaDescription {
	ctx, cancel := context.WithTimeout(s.ctx, successorCheckTimeout)
	defer cancel()
	descriptions := make([]*pb.StoreDescription, len(shard.Membership.Members))
	var calls sync.WaitGroup
	for index, member := range shard.Membership.Members {
		if s.isSurvivingPeer(member.NodeId) {
			calls.Go(func() { descriptions[index] = s.describePeer(ctx, member.NodeId) })
		}
	}
	calls.Wait()
	replicasByNodeID := map[uint64][]*pb.ReplicaDescription{}
	for _, description := range descriptions {
		if description != nil {
			replicasByNodeID[description.NodeId] = description.Replicas
		}
	}
	return replicasByNodeID
}

// describePeer lists the running replicas of a store. It returns nil if that does not respond.
func (s *store) describePeer(ctx context.Context, nodeID uint64) *pb.StoreDescription {
	response, _ := s.router.CallStore(ctx, nodeID, &pb.Request{Body: &pb.Request_Describe{Describe: &pb.DescribeRequest{ListsReplicas: true, AcceptsPartialList: true}}})
	// Another store may have taken the address.
	if response.GetDescription().GetNodeId() != nodeID {
		return nil
	}
	return response.Description
}
