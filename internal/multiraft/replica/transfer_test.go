package replica

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

// startSlowTransfer returns while replica 2, the target, waits for the registration of its term.
func startSlowTransfer(t *testing.T) (c *cluster, advanceTicks func(nodeID uint64, tickCount int)) {
	c = startCluster(t)
	advanceTicks = func(nodeID uint64, tickCount int) {
		for range tickCount {
			c.nodes[nodeID].Tick(400 * time.Millisecond)
		}
	}
	advanceTicks(1, 1)
	c.holdEvents("candidacy")
	require.EqualValues(t, 2, c.nodes[1].StartTransfer(func(nodeID uint64) bool { return nodeID == 2 }))
	c.requireTranscript(`1->2 MsgTimeoutNow term=2`)
	return c, advanceTicks
}

// Failure: Raft aborts the transfer after an election timeout, and the target then lacks the next entry.
func TestLeaderWithSlowSyncsAppendsNothingUntilItsTargetHasWon(t *testing.T) {
	c, advanceTicks := startSlowTransfer(t)
	c.proposeCommand("command")
	advanceTicks(1, 2*electionTicks)
	c.requireTranscript(``)
	c.holdEvents()
	c.runEvents()
	require.True(t, c.nodes[2].GetProgress().IsLeader)
}

func TestDeposedLeaderWithSlowSyncsDoesNotCompeteWithItsTarget(t *testing.T) {
	c, advanceTicks := startSlowTransfer(t)
	c.confirmLeadership()
	require.Contains(t, c.runEvents(), "1 steps down")
	advanceTicks(1, 2*electionTicks)
	advanceTicks(3, leaderTimeoutTicks)
	c.requireTranscript(`
		3->1 MsgPreVote term=3
		3->2 MsgPreVote term=3`)
	advanceTicks(1, 4*electionTicks)
	require.Contains(t, c.runEvents(), "1->3 MsgPreVote term=4", "the extension must end")
}

// Failure: the acknowledgements of two followers that request the leadership commit an unregistered entry.
func TestTransferRequestsCommitNoUnregisteredEntry(t *testing.T) {
	c := startCluster(t)
	c.holdEvents("registry", "MsgTimeoutNow")
	c.proposeCommand("command")
	c.runEvents()
	commitIndex := c.nodes[1].GetProgress().CommitIndex
	for _, followerID := range []uint64{2, 3} {
		c.nodes[followerID].RequestTransfer(1, func(nodeID uint64) bool { return nodeID == followerID })
		require.Contains(t, c.runEvents(), fmt.Sprint(followerID, "->1 MsgTransferLeader term=2"))
	}
	require.Equal(t, commitIndex, c.nodes[1].GetProgress().CommitIndex)
	c.holdEvents("1->registry")
	c.runEvents()
	require.True(t, c.nodes[2].GetProgress().IsLeader)
}
