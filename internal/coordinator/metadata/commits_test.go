package metadata

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/cutwater/cutwater/proto/pb"
)

func TestRecordIsCompleteOnlyAfterCommitUnderCurrentRule(t *testing.T) {
	t.Parallel()
	const shardID, nodeID = 7, 3
	s := Load(&pb.CoordinatorState{}, 1)
	applyRegistration := func(isCurrentRule bool, term, index uint64) (isComplete bool) {
		stored := s.Registry.GetCommit(shardID)
		registration := &pb.CommitRegistration{
			ShardId: shardID, Term: term, Index: index, PreviousTerm: stored.GetTerm(), PreviousIndex: stored.GetIndex(), Holders: []*pb.Member{{NodeId: nodeID}},
		}
		s.applyCommand(&pb.CoordinatorCommand{CompletesShardCommits: isCurrentRule, Commits: &pb.RegisterCommitsRequest{Registrations: []*pb.CommitRegistration{registration}}})
		require.True(t, s.Registry.GetCommit(shardID).IsResultOf(registration))
		return s.Registry.GetCommit(shardID).IsComplete
	}
	require.False(t, applyRegistration(false, 2, 10), "replayed entry of an earlier release")
	require.False(t, applyRegistration(true, 3, 0), "first candidate after the upgrade")
	require.True(t, applyRegistration(true, 3, 50))
	require.True(t, applyRegistration(true, 4, 0), "later candidate")
	s.applyCommand(&pb.CoordinatorCommand{CompletesShardCommits: true, Commits: &pb.RegisterCommitsRequest{HolderNodeId: nodeID, IsLossAccepted: true}})
	require.False(t, applyRegistration(true, 5, 0), "candidate after an accepted loss")
	require.True(t, applyRegistration(true, 5, 20))
}

func TestRecordIsCompleteFromAllocationUnderCurrentRule(t *testing.T) {
	t.Parallel()
	for _, isCurrentRule := range []bool{false, true} {
		s := Load(&pb.CoordinatorState{LastShardId: 7}, 1)
		s.applyCommand(&pb.CoordinatorCommand{AllocatesShardId: true, CompletesShardCommits: isCurrentRule})
		require.Equal(t, isCurrentRule, s.Registry.GetCommit(8).GetIsComplete())
	}
}
