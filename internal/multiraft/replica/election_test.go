package replica

import (
	"testing"

	"github.com/stretchr/testify/require"
)

// startLeaderlessCluster returns the followers of a silent leader, in the order of their campaigns. With
// isSecondLogLonger, only the second has the leader's last entry.
func startLeaderlessCluster(t *testing.T, isSecondLogLonger bool) (c *cluster, first, second *testNode) {
	c = startCluster(t)
	first, second = c.nodes[3], c.nodes[2]
	require.Zero(t, first.election.getSuccessorRank(1))
	if isSecondLogLonger {
		c.holdEvents("1->3")
		c.proposeCommand("command")
		c.runEvents()
	}
	c.holdEvents("1->", "->1 ")
	return c, first, second
}

func (n *testNode) advanceTicks(tickCount int) {
	for range tickCount {
		n.Tick(0)
	}
}

// Failure: the first follower has to repeat its pre-vote at its next tick.
func TestFollowerJustShortOfLeaderTimeoutGrantsPreVote(t *testing.T) {
	for silenceTicks, isElected := range map[int]bool{electionTicks - 1: false, electionTicks: true} {
		t.Run("", func(t *testing.T) {
			c, first, second := startLeaderlessCluster(t, false)
			second.advanceTicks(silenceTicks)
			first.advanceTicks(leaderTimeoutTicks)
			c.runEvents()
			require.Equal(t, isElected, first.GetProgress().IsLeader, "%d ticks of silence", silenceTicks)
		})
	}
}

// Failure: the only follower that can win waits campaignSpacingTicks for its turn.
func TestFollowerWithLongerLogCampaignsOutOfTurn(t *testing.T) {
	c, first, second := startLeaderlessCluster(t, true)
	second.advanceTicks(leaderTimeoutTicks)
	first.advanceTicks(leaderTimeoutTicks)
	c.runEvents()
	require.True(t, second.GetProgress().IsLeader)
}
