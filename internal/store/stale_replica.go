package store

import (
	"context"
	"slices"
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

// mayBeLastCopy is replica.Config.MayBeLastCopy.
func (s *store) mayBeLastCopy(r *replica.Replica) bool {
	return s.node.CheckLostWrites() != nil && !s.mayDropRows(r)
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
			response, _ := s.router.CallStore(ctx, member.NodeId, &pb.Request{Body: &pb.Request_Describe{Describe: &pb.DescribeRequest{ListsReplicas: true}}})
			results <- slices.ContainsFunc(response.GetDescription().GetReplicas(), func(described *pb.ReplicaDescription) bool {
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
