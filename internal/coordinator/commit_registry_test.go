package coordinator

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/cutwater/cutwater/proto/pb"
)

func TestRecordIsCompleteOnlyAfterCommitUnderCurrentRule(t *testing.T) {
	t.Parallel()
	const shardID, nodeID = 7, 3
	r := &replica{state: &pb.CoordinatorState{}}
	applyRegistration := func(isCurrentRule bool, term, index uint64) (isComplete bool) {
		stored := r.state.ShardCommits[shardID]
		registration := &pb.CommitRegistration{
			ShardId: shardID, Term: term, Index: index, PreviousTerm: stored.GetTerm(), PreviousIndex: stored.GetIndex(), Holders: []*pb.Member{{NodeId: nodeID}},
		}
		r.applyCommits(&pb.CoordinatorCommand{CompletesShardCommits: isCurrentRule, Commits: &pb.RegisterCommitsRequest{Registrations: []*pb.CommitRegistration{registration}}})
		require.True(t, r.state.ShardCommits[shardID].IsResultOf(registration))
		return r.state.ShardCommits[shardID].IsComplete
	}
	require.False(t, applyRegistration(false, 2, 10), "replayed entry of an earlier release")
	require.False(t, applyRegistration(true, 3, 0), "first candidate after the upgrade")
	require.True(t, applyRegistration(true, 3, 50))
	require.True(t, applyRegistration(true, 4, 0), "later candidate")
	r.applyCommits(&pb.CoordinatorCommand{CompletesShardCommits: true, Commits: &pb.RegisterCommitsRequest{HolderNodeId: nodeID, IsLossAccepted: true}})
	require.False(t, applyRegistration(true, 5, 0), "candidate after an accepted loss")
	require.True(t, applyRegistration(true, 5, 20))
}

func TestRecordIsCompleteFromAllocationUnderCurrentRule(t *testing.T) {
	t.Parallel()
	for _, isCurrentRule := range []bool{false, true} {
		r := &replica{state: &pb.CoordinatorState{LastShardId: 7}}
		r.applyCommand(&pb.CoordinatorCommand{AllocatesShardId: true, CompletesShardCommits: isCurrentRule})
		require.Equal(t, isCurrentRule, r.state.ShardCommits[8].GetIsComplete())
	}
}

// Failure: a leader completes the rebuilt record with a term below one that the former group has
// granted. A voter that has lost its vote in that term then elects a second leader of it.
func TestRebuiltRegistryRefusesLeaderBelowSurveyedTerm(t *testing.T) {
	t.Parallel()
	candidate := &pb.ReplicaDescription{Term: 5, LastTerm: 4, LastIndex: 20}
	require.True(t, exceedsRegistration(candidate, &pb.CommitRegistration{Term: 4, Index: 20}))
	require.False(t, exceedsRegistration(candidate, &pb.CommitRegistration{Term: 5, PreviousTerm: 4, PreviousIndex: 20}))
	require.False(t, exceedsRegistration(candidate, &pb.CommitRegistration{Term: 5, Index: 21}))
}
