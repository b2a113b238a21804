package store

import (
	"context"
	"fmt"
	"slices"
	"time"

	"github.com/cutwater/cutwater/internal/multiraft/raftlog"
	"github.com/cutwater/cutwater/internal/multiraft/recovery"
	"github.com/cutwater/cutwater/internal/network/rpc"
	"github.com/cutwater/cutwater/internal/store/storage"
	"github.com/cutwater/cutwater/proto/pb"
)

// A lost commit is one that the registry knows this store to have acknowledged, and that its directory
// lacks. No replica of the store recovers until each is found on a peer. Otherwise old copies could
// commit in their other shards, and the current directories would then lack those commits in turn.

const (
	lostCommitPollInterval = 200 * time.Millisecond
	// describeStoreTimeout allows for the handshakes on a delayed link.
	describeStoreTimeout = 5 * time.Second
)

// listLostCommits returns the lost commits by shard ID.
func (s *store) listLostCommits() (map[uint64]*pb.ShardCommit, error) {
	commits, err := s.callCommitRegistry(&pb.RegisterCommitsRequest{HolderNodeId: s.node.GetID()})
	lostCommits := map[uint64]*pb.ShardCommit{}
	for _, commit := range commits {
		if isKnown, err := s.hasTraceOfHolder(commit); err != nil {
			return nil, err
		} else if !isKnown || s.node.HasLostCommit(commit) {
			lostCommits[commit.ShardId] = commit
		}
	}
	return lostCommits, err
}

// hasTraceOfHolder reports whether the store has a log or a tombstone of its replica that has acknowledged
// commit. Every removal of a replica leaves a tombstone, so the directory is otherwise older than that replica.
func (s *store) hasTraceOfHolder(commit *pb.ShardCommit) (bool, error) {
	holderID := commit.FindHolder(s.node.GetID()).GetReplicaId()
	// An earlier replica's log may remain, since its removal is not synced.
	if slices.ContainsFunc(s.node.ListLogs(), func(id raftlog.ID) bool { return id.Group == commit.ShardId && id.Replica >= holderID }) {
		return true, nil
	}
	if !slices.Contains(s.engine.Catalog.ListShards(storage.RecordTombstone), commit.ShardId) {
		return false, nil
	}
	tombstone := &pb.Tombstone{}
	err := s.engine.Catalog.ReadRecord(commit.ShardId, storage.RecordTombstone, tombstone)
	return mayCoverHolder(tombstone, commit, holderID), err
}

// mayCoverHolder reports whether tombstone may be that of the replica holderID, which has acknowledged
// commit. One without DeletedReplicaId is from an earlier release, and so precedes a complete record.
func mayCoverHolder(tombstone *pb.Tombstone, commit *pb.ShardCommit, holderID uint64) bool {
	return holderID <= max(tombstone.ReplicaId, tombstone.DeletedReplicaId) || (tombstone.DeletedReplicaId == 0 && !commit.IsComplete)
}

// lostCommit is one whose holder on this store is still a voter of shard.
type lostCommit struct {
	shard    *pb.ShardDescriptor
	position raftlog.Position
}

func (s *store) listLostCommitsOfVoters() (lostCommits []lostCommit, err error) {
	commits, err := s.listLostCommits()
	if len(commits) == 0 {
		return nil, err
	}
	shards, err := s.listVotedShards()
	for _, shard := range shards {
		if commit := commits[shard.Id]; commit != nil && shard.Membership.FindReplica(commit.FindHolder(s.node.GetID()).ReplicaId) != nil {
			lostCommits = append(lostCommits, lostCommit{shard, recovery.GetRegisteredPosition(commit)})
		}
	}
	return lostCommits, err
}

// detectLostCommits records lost writes if the store has a lost commit.
func (s *store) detectLostCommits() error {
	lostCommits, err := s.listLostCommitsOfVoters()
	if len(lostCommits) == 0 {
		return err
	}
	s.isLocatingLostCommits.Store(true)
	return s.node.RecordLostCommit(fmt.Errorf("the store lacks entry %d of shard %d, which it has acknowledged", lostCommits[0].position.Index, lostCommits[0].shard.Id))
}

// locateLostCommits returns once each lost commit is on a peer. It fails the node if one is on none.
func (s *store) locateLostCommits() {
	for s.isLocatingLostCommits.Load() && rpc.Sleep(s.ctx, lostCommitPollInterval) == nil {
		lostCommits, err := s.listLostCommitsOfVoters()
		hasFoundAll, descriptions := err == nil, map[uint64]*pb.StoreDescription{}
		for _, commit := range lostCommits {
			isFound, missingNodeID := s.findCommitOnPeers(commit, descriptions)
			if hasFoundAll = hasFoundAll && isFound; !isFound && missingNodeID == 0 {
				s.node.Fail(fmt.Errorf("shard %d has committed entries that no other replica holds: %w", commit.shard.Id, s.node.CheckLostWrites()))
				return
			} else if !isFound {
				s.awaitedHolderID.Store(missingNodeID)
			}
		}
		s.isLocatingLostCommits.Store(!hasFoundAll)
	}
}

// findCommitOnPeers asks the voters that are not lost. descriptions caches their responses, and nil for none.
func (s *store) findCommitOnPeers(commit lostCommit, descriptions map[uint64]*pb.StoreDescription) (isFound bool, missingNodeID uint64) {
	for _, member := range commit.shard.Membership.Members {
		if member.IsLearner || !s.isSurvivingPeer(member.NodeId) {
			continue
		}
		if _, isCached := descriptions[member.NodeId]; !isCached {
			ctx, cancel := context.WithTimeout(s.ctx, describeStoreTimeout)
			descriptions[member.NodeId] = s.describePeer(ctx, member.NodeId)
			cancel()
		}
		if descriptions[member.NodeId] == nil || descriptions[member.NodeId].IsPartialList {
			missingNodeID = member.NodeId
		}
		isFound = isFound || containsCommit(descriptions[member.NodeId].GetReplicas(), commit)
	}
	return isFound, missingNodeID
}

// containsCommit reports whether replicas, which are those of one store, hold commit.
func containsCommit(replicas []*pb.ReplicaDescription, commit lostCommit) bool {
	return hasMergedShard(replicas, commit.shard) || slices.ContainsFunc(replicas, func(described *pb.ReplicaDescription) bool {
		return described.State.Shard.Id == commit.shard.Id && raftlog.Position{Term: described.LastTerm, Index: described.LastIndex}.IsAtLeast(commit.position)
	})
}

// hasMergedShard reports whether every row of shard is in one of replicas that belongs to a later shard. The shard
// map lists a merged shard until a heartbeat reports the merge. A replica applies a merge only with the frozen right
// replica, which has applied every write of its shard. A split may have divided those rows since.
func hasMergedShard(replicas []*pb.ReplicaDescription, shard *pb.ShardDescriptor) bool {
	return coversRows(replicas, shard.Start, shard.End, func(later *pb.ShardDescriptor) bool { return later.Id != shard.Id && later.Epoch > shard.Epoch })
}

// waitForLostCommits returns nil once the replicas may recover.
func (s *store) waitForLostCommits() (err error) {
	for err == nil && s.isLocatingLostCommits.Load() {
		err = rpc.Sleep(s.ctx, lostCommitPollInterval)
	}
	return err
}
