package store

import (
	"context"
	"fmt"
	"slices"

	"github.com/cutwater/cutwater/internal/node"
	"github.com/cutwater/cutwater/internal/protocol/rowcodec"
	"github.com/cutwater/cutwater/internal/store/reshard"
	"github.com/cutwater/cutwater/proto/pb"
)

// All replicas share the Raft log, and a damaged record does not tell which of them have lost entries or votes.
// So the store deletes the whole log, once the other stores have shown that they need none of it. Its replicas
// then continue from their checkpoints, and recover their bounds like those of an old disk.

// openRaftLog replaces a damaged log, unless that may hold a needed copy of a commit.
func (h *heartbeater) openRaftLog() error {
	return h.node.OpenOrReplaceRaftLog(func() error { return h.repeatDuring(h.checkQuorumsWithoutStore) })
}

// checkQuorumsWithoutStore has each shard that may count on this store commit an entry. No replica of the
// store runs, so a quorum of the others then has every earlier commit.
func (s *store) checkQuorumsWithoutStore() error {
	ctx, cancel := context.WithTimeout(s.ctx, node.LogReplacementTimeout)
	defer cancel()
	shards, err := s.router.ListShards(ctx, nil, rowcodec.MaxRow)
	if err != nil {
		return fmt.Errorf("list the shards: %w", err)
	}
	// The shard map may lack the move that made this store a member.
	held, err := s.router.RegisterCommits(ctx, &pb.RegisterCommitsRequest{HolderNodeId: s.node.GetID()})
	if err != nil {
		return err
	}
	for _, shard := range fillGaps(shards, &pb.ShardDescriptor{End: rowcodec.MaxRow}) {
		isHeld := slices.ContainsFunc(held.Commits, func(commit *pb.ShardCommit) bool { return commit.ShardId == shard.Id })
		if shard.Id != 0 && !isHeld && shard.Membership.FindNode(s.node.GetID()) == nil {
			continue
		}
		if shard.Id != 0 && !shard.Membership.HasQuorum(s.isSurvivingPeer) {
			return fmt.Errorf("shard %d has no quorum without this store", shard.Id)
		}
		if err := s.router.CallSpan(ctx, shard.Start, shard.End, reshard.NewEmptyCommandRequest(), nil); err != nil {
			return fmt.Errorf("the shard of row %q has not committed without this store; start its other stores, and then this one: %w", pb.FormatRowKey(shard.Start), err)
		}
	}
	return nil
}
