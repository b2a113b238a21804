package continuity

import (
	"testing"

	"github.com/stretchr/testify/require"
)

const term, followerID = 2, 7

func newElectedFollower() *Follower {
	follower := NewFollower(1)
	follower.RecordElection(term)
	return follower
}

func newLeader(nonces ...uint64) *Leader {
	leader := &Leader{}
	for _, nonce := range nonces {
		leader.StartRound(nonce)
	}
	return leader
}

func exchangeHeartbeat(leader *Leader, follower *Follower) Result {
	follower.ReceiveRounds(term, leader.DescribeRounds())
	return leader.ReceiveResponse(followerID, follower.DescribeRound(term))
}

func TestLeaderThatLacksAcceptedRoundDiverges(t *testing.T) {
	t.Parallel()
	for name, nonces := range map[string][]uint64{"fewer rounds": {10}, "as many rounds": {10, 21}, "more rounds": {10, 21, 22}} {
		follower := newElectedFollower()
		require.Equal(t, Accepted, exchangeHeartbeat(newLeader(10, 11), follower))
		// The first response may be lost.
		for range 2 {
			require.Equal(t, Diverged, exchangeHeartbeat(newLeader(nonces...), follower), name)
		}
	}
}

func TestLostAndReorderedHeartbeatsCauseNoDivergence(t *testing.T) {
	t.Parallel()
	leader, follower := newLeader(10), newElectedFollower()
	delayed := leader.DescribeRounds()
	leader.StartRound(11)
	leader.ConfirmRound(2)
	leader.StartRound(12)
	follower.ReceiveRounds(term, delayed)
	require.Equal(t, Ignored, leader.ReceiveResponse(followerID, follower.DescribeRound(term)))
	require.Equal(t, Accepted, exchangeHeartbeat(leader, follower))
	follower.ReceiveRounds(term, delayed)
	require.Equal(t, Accepted, leader.ReceiveResponse(followerID, follower.DescribeRound(term)))
}

func TestRestartedFollowerCountsOnceLaterRoundIsConfirmed(t *testing.T) {
	t.Parallel()
	leader := newLeader(10)
	exchangeHeartbeat(leader, newElectedFollower())
	require.False(t, leader.HasLostRounds(followerID))
	restarted := NewFollower(2)
	exchangeHeartbeat(leader, restarted)
	leader.ConfirmRound(1)
	require.True(t, leader.HasLostRounds(followerID), "round 1 may precede the snapshot")
	leader.StartRound(11)
	exchangeHeartbeat(leader, restarted)
	leader.ConfirmRound(2)
	require.False(t, leader.HasLostRounds(followerID))
}
