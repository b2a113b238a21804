package store

import (
	"cmp"
	"context"
	"errors"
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
	return h.node.OpenOrReplaceRaftLog(func() error {
		if refusal := h.repeatDuring(h.checkQuorumsWithoutStore); refusal != nil {
			return cmp.Or(h.checkRebuildIsComplete(), refusal)
		}
		return nil
	})
}

// checkRebuildIsComplete fails during a rebuild of the coordinators. No shard commits until that has
// surveyed this store's log, so another start cannot pass checkQuorumsWithoutStore.
func (h *heartbeater) checkRebuildIsComplete() error {
	if !isRebuildUnfinished(h.barriers.lastResponse.Load()) {
		return nil
	}
	return fmt.Errorf("the coordinators are rebuilding their state, and wait for this log; start all other stores, leave this one stopped, "+
		"omit it from --rebuild-store-count, and run: cutwater declare-lost %016x; after the rebuild, start it with an empty data directory", h.node.GetID())
}

// isRebuildUnfinished accepts a nil response. That of a finished group lacks a limit until the first is committed.
func isRebuildUnfinished(response *pb.HeartbeatResponse) bool {
	return response.GetGeneration() != 0 && response.TimestampLimit == 0 && response.LastOracleTimestamp == 0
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
	if isAccepted, readError := s.node.HasAcceptedLoss(); err != nil || readError != nil || isAccepted {
		return cmp.Or(err, readError, errors.New("the store has accepted a loss"))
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
