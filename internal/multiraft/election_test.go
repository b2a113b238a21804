package multiraft

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"go.etcd.io/raft/v3/raftpb"
)

// Failure: terms that a recovery skips count as failed elections, so the first campaign waits 7 to 14 s.
func TestTermsWithoutCandidateDelayNoElection(t *testing.T) {
	runWithThirdNodeDown(t, func(s *simulation, leader, follower, _ *simulatedNode) {
		s.setFilter(func(envelope) bool { return true })
		// That many failed elections would reach the longest timeout.
		for range 4 {
			for _, n := range []*simulatedNode{leader, follower} {
				raiseTerm(n.replica.Load().group)
			}
			advanceClock(2 * tickInterval)
		}
		require.Zero(t, leader.replica.Load().leaderTerm.Load())
		// Only the replica with the longest log campaigns, so no vote is split.
		s.setFilter(func(e envelope) bool {
			return (e.fromNodeID == follower.id && e.Type == int32(raftpb.MsgPreVote)) || s.interceptMessage(e)
		})
		advanceClock(6 * time.Second)
		require.NotZero(t, leader.replica.Load().leaderTerm.Load())
	})
}
