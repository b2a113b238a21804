package store

import (
	"bytes"
	"context"
	"slices"
	"sync"
	"time"

	"github.com/cutwater/cutwater/internal/protocol/rowcodec"
	"github.com/cutwater/cutwater/internal/store/replica"
	"github.com/cutwater/cutwater/internal/store/reshard"
	"github.com/cutwater/cutwater/proto/pb"
)

// The stores that have taken over the rows of a stale replica may since have been restored from
// copies, as this store may have been. The replica is then the last copy, and a recovery needs it.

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
// Such a shard has no leader either, so the shard map may lack the split or the merge that made it.
func (s *store) checkSuccessors(stale *pb.ShardDescriptor) error {
	ctx, cancel := context.WithTimeout(s.ctx, successorCheckTimeout)
	defer cancel()
	shards, err := s.router.ListShards(ctx, stale.Start, stale.End)
	if err != nil {
		return err
	}
	start := stale.Start
	for _, shard := range fillGaps(shards, stale) {
		if s.hasPeerReplicas(ctx, shard, stale) {
			if err := s.router.CallSpan(ctx, start, shard.Start, reshard.NewEmptyCommandRequest(), nil); err != nil {
				return err
			}
			start = shard.End
		}
	}
	return s.router.CallSpan(ctx, start, stale.End, reshard.NewEmptyCommandRequest(), nil)
}

// fillGaps returns shards, and a descriptor without an ID for each range of stale that none of them has.
func fillGaps(shards []*pb.ShardDescriptor, stale *pb.ShardDescriptor) (filled []*pb.ShardDescriptor) {
	start := stale.Start
	addGap := func(end []byte) {
		if bytes.Compare(start, end) < 0 {
			filled = append(filled, &pb.ShardDescriptor{Start: start, End: end})
		}
	}
	for _, shard := range shards {
		addGap(shard.Start)
		filled, start = append(filled, shard), shard.End
	}
	addGap(stale.End)
	return filled
}

// hasPeerReplicas reports whether the responses of other stores satisfy holdsSuccessors for listed, which is from fillGaps.
func (s *store) hasPeerReplicas(ctx context.Context, listed, stale *pb.ShardDescriptor) bool {
	var nodeIDs []uint64
	if listed.Id == 0 {
		// Nothing names the members of an unreported shard.
		nodeIDs = s.listRepairSources()
	} else if listed.Membership.FindNode(s.node.GetID()) != nil {
		for _, member := range listed.Membership.Members {
			if member.NodeId != s.node.GetID() {
				nodeIDs = append(nodeIDs, member.NodeId)
			}
		}
	}
	results := make(chan []*pb.ReplicaDescription, len(nodeIDs))
	for _, nodeID := range nodeIDs {
		go func() { results <- s.describePeer(ctx, nodeID).GetReplicas() }()
	}
	var replicas []*pb.ReplicaDescription
	for range nodeIDs {
		if replicas = append(replicas, <-results...); holdsSuccessors(replicas, listed, stale, s.node.GetID()) {
			return true
		}
	}
	return false
}

// holdsSuccessors reports whether replicas have listed at its epoch or a later one. Otherwise each row that it shares
// with stale must be in a shard that is later than both, and that has a member on the store nodeID.
func holdsSuccessors(replicas []*pb.ReplicaDescription, listed, stale *pb.ShardDescriptor, nodeID uint64) bool {
	start := slices.MaxFunc([][]byte{listed.Start, stale.Start}, bytes.Compare)
	return slices.ContainsFunc(replicas, func(described *pb.ReplicaDescription) bool {
		return described.State.Shard.Id == listed.Id && described.State.Shard.Epoch >= listed.Epoch
	}) || coversRows(replicas, start, rowcodec.GetLesserRow(listed.End, stale.End), func(shard *pb.ShardDescriptor) bool {
		return shard.Epoch > max(listed.Epoch, stale.Epoch) && shard.Membership.FindNode(nodeID) != nil
	})
}

// coversRows reports whether each row of [start, end) is in one of replicas whose shard matches.
func coversRows(replicas []*pb.ReplicaDescription, start, end []byte, matches func(*pb.ShardDescriptor) bool) bool {
	for bytes.Compare(start, end) < 0 {
		index := slices.IndexFunc(replicas, func(described *pb.ReplicaDescription) bool {
			return described.State.Shard.ContainsRow(start) && matches(described.State.Shard)
		})
		if index < 0 {
			return false
		}
		start = replicas[index].State.Shard.End
	}
	return true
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
	describe := &pb.Request_Describe{Describe: &pb.DescribeRequest{ListsReplicas: true}}
	response, _ := s.router.CallStore(ctx, nodeID, &pb.Request{Body: describe})
	// Another store may have taken the address.
	if response.GetDescription().GetNodeId() != nodeID {
		return nil
	}
	return response.Description
}
