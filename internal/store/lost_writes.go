package store

import (
	"fmt"
	"slices"

	"github.com/cutwater/cutwater/internal/protocol/rowcodec"
	"github.com/cutwater/cutwater/proto/pb"
)

// This file has what a store does about lost writes that no peer can give back.

// listVotedShards returns the shards of the coordinators' map in which this store is a voter.
func (s *store) listVotedShards() ([]*pb.ShardDescriptor, error) {
	shards, err := s.router.ListShards(s.ctx, nil, rowcodec.MaxRow)
	return slices.DeleteFunc(shards, func(shard *pb.ShardDescriptor) bool {
		member := shard.Membership.FindNode(s.node.GetID())
		return member == nil || member.IsLearner
	}), err
}

func (s *store) isSurvivingPeer(nodeID uint64) bool {
	return nodeID != s.node.GetID() && !s.IsLost(nodeID)
}

// refuseUnrecoverableLoss fails if the store has lost writes and is the last voter of a shard.
// The directory may lack that replica altogether, so no recovery would report it.
func (s *store) refuseUnrecoverableLoss() error {
	loss := s.node.CheckLostWrites()
	if loss == nil {
		return nil
	}
	shards, err := s.listVotedShards()
	for _, shard := range shards {
		if !slices.ContainsFunc(shard.Membership.Members, func(member *pb.Member) bool { return !member.IsLearner && s.isSurvivingPeer(member.NodeId) }) {
			return fmt.Errorf("shard %d may have committed entries that no other replica holds: %w", shard.Id, loss)
		}
	}
	return err
}
