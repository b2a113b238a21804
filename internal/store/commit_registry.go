package store

import (
	"cmp"
	"fmt"
	"slices"

	"github.com/cutwater/cutwater/internal/rpc"
	"github.com/cutwater/cutwater/internal/store/storage"
	"github.com/cutwater/cutwater/proto/pb"
)

// callCommitRegistry fails only when the store stops. Like registerTerms, it repeats even a call
// that the coordinators refuse.
func (s *store) callCommitRegistry(request *pb.RegisterCommitsRequest) ([]*pb.ShardCommit, error) {
	for {
		response, err := s.router.RegisterCommits(s.ctx, request)
		if err == nil || rpc.Sleep(s.ctx, heartbeatInterval) != nil {
			return response.GetCommits(), err
		}
	}
}

// registerCommits is a multiraft.CommitRegistry.
func (s *store) registerCommits(registrations []*pb.CommitRegistration) ([]*pb.ShardCommit, error) {
	return s.callCommitRegistry(&pb.RegisterCommitsRequest{Registrations: registrations})
}

// detectForgottenCommits records lost writes if the log lacks an entry that the coordinators know
// this store to have acknowledged.
func (s *store) detectForgottenCommits() error {
	commits, err := s.callCommitRegistry(&pb.RegisterCommitsRequest{HolderNodeId: s.node.GetID()})
	if err != nil {
		return err
	}
	return cmp.Or(s.node.CheckHeldCommits(commits), s.detectForgottenReplicas(commits))
}

// detectForgottenReplicas records lost writes if a voter on this store has acknowledged one of
// commits, and the store has no catalog record, tombstone or log of it. Every removal of a replica
// leaves a tombstone with its ID, so the directory is older than that voter.
func (s *store) detectForgottenReplicas(commits []*pb.ShardCommit) error {
	tombstoneShardIDs := s.engine.Catalog.ListShards(storage.RecordTombstone)
	absentReplicaIDs := map[uint64]uint64{}
	for _, commit := range commits {
		if s.engine.Catalog.HasReplica(commit.ShardId) {
			continue
		}
		holderID := commit.FindHolder(s.node.GetID()).GetReplicaId()
		if _, hasTombstone := slices.BinarySearch(tombstoneShardIDs, commit.ShardId); hasTombstone {
			tombstone := &pb.Tombstone{}
			if err := s.engine.Catalog.ReadRecord(commit.ShardId, storage.RecordTombstone, tombstone); err != nil {
				return err
			} else if tombstone.DeletedReplicaId == 0 || holderID <= max(tombstone.ReplicaId, tombstone.DeletedReplicaId) {
				continue
			}
		}
		absentReplicaIDs[commit.ShardId] = holderID
	}
	// The replay of a split recreates a replica that has only a log. An earlier replica's log may
	// remain, since its removal is not synced.
	for _, id := range s.node.ListLogs() {
		if id.Replica >= absentReplicaIDs[id.Group] {
			delete(absentReplicaIDs, id.Group)
		}
	}
	if len(absentReplicaIDs) == 0 {
		return nil
	}
	shards, err := s.listVotedShards()
	for _, shard := range shards {
		if absentReplicaIDs[shard.Id] == shard.Membership.FindNode(s.node.GetID()).GetReplicaId() {
			return s.node.RecordForgottenCommit(fmt.Errorf("the store lacks its replica of shard %d, which has acknowledged a commit", shard.Id))
		}
	}
	return err
}

// abandonHeldCommits lets shards elect leaders without the entries that this store has acknowledged.
func (s *store) abandonHeldCommits() error {
	_, err := s.callCommitRegistry(&pb.RegisterCommitsRequest{HolderNodeId: s.node.GetID(), IsLossAccepted: true})
	return err
}
