package rebuild

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/cutwater/cutwater/proto/pb"
)

// Failure: a leader completes the rebuilt record with a term below one that the former group has
// granted. A voter that has lost its vote in that term then elects a second leader of it.
func TestRebuiltRegistryRefusesLeaderBelowSurveyedTerm(t *testing.T) {
	t.Parallel()
	candidate := &pb.ReplicaDescription{Term: 5, LastTerm: 4, LastIndex: 20}
	require.True(t, exceedsRegistration(candidate, &pb.CommitRegistration{Term: 4, Index: 20}))
	require.False(t, exceedsRegistration(candidate, &pb.CommitRegistration{Term: 5, PreviousTerm: 4, PreviousIndex: 20}))
	require.False(t, exceedsRegistration(candidate, &pb.CommitRegistration{Term: 5, Index: 21}))
}
