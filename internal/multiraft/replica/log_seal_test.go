package replica

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/cutwater/cutwater/internal/multiraft/raftlog"
	"github.com/cutwater/cutwater/proto/pb"
)

// The events of a stopped replica 1, and the appends that replica 3 has no space for.
var stoppedLeaderAndFullFollower = []string{"1->", "->1", "->3 MsgApp"}

// advanceTicks ticks the given replicas, and discards the events that match droppedPatterns.
func (c *cluster) advanceTicks(tickCount int, droppedPatterns []string, nodeIDs ...uint64) (transcript []string) {
	for range tickCount {
		c.holdEvents(droppedPatterns...)
		for _, nodeID := range nodeIDs {
			c.nodes[nodeID].prober.Tick()
			c.nodes[nodeID].Tick(0)
		}
		transcript = append(transcript, c.runEvents()...)
		c.dropEvents()
	}
	return transcript
}

// startStalledCluster registers entry 3 without replica 3, and then lets replica 2 succeed replica 1.
// Replica 2 has the unregistered entry 4, and replica 1 also has entry 5.
func startStalledCluster(t *testing.T) (c *cluster, transcript []string) {
	c = startCluster(t)
	for _, patterns := range [][]string{{"->3"}, {"->3", "2->1"}, {"->3", "->2"}} {
		c.holdEvents(patterns...)
		c.proposeCommand("command")
		c.runEvents()
		c.dropEvents()
	}
	return c, c.advanceTicks(10*electionTicks, stoppedLeaderAndFullFollower, 2, 3)
}

// confirmSuccessor returns the transcript of a confirmation of replica 2.
func (c *cluster) confirmSuccessor() []string {
	c.nodes[2].Confirm(c.nodes[2].currentTerm, c.recordResult("confirmation"))
	return c.advanceTicks(1, stoppedLeaderAndFullFollower, 2, 3)
}

func TestLeaderConfirmsReadsWithoutCommitAfterSeal(t *testing.T) {
	c, transcript := startStalledCluster(t)
	require.Contains(t, transcript, "2 serves term 5 without a commit")
	require.EqualValues(t, 4, c.record.SealedTerm)
	require.EqualValues(t, 3, c.nodes[2].appliedIndex)
	require.True(t, c.nodes[2].Replica.log.HasPosition(raftlog.Position{Term: 4, Index: 4}))
	require.Contains(t, c.confirmSuccessor(), "confirmation: ok")

	c.advanceTicks(electionTicks, []string{"1->", "->1"}, 2, 3)
	require.EqualValues(t, 5, c.record.Term)
	require.Zero(t, c.record.SealedTerm)
	require.Contains(t, c.confirmSuccessor(), "confirmation: ok")
}

func TestReplicaDiscardsSealedEntriesBeforeItLeads(t *testing.T) {
	c, _ := startStalledCluster(t)
	c.advanceTicks(20*electionTicks, []string{"2->", "->2"}, 1, 3)
	require.Greater(t, c.record.Term, uint64(5))
	for _, nodeID := range []uint64{1, 3} {
		require.EqualValues(t, 5, c.nodes[nodeID].appliedIndex)
		require.True(t, c.nodes[nodeID].Replica.log.HasPosition(raftlog.Position{Term: 4, Index: 4}))
	}
}

func TestLeaderWithoutCommitConfirmsNoReadOnceRegistryLosesSeal(t *testing.T) {
	c, _ := startStalledCluster(t)
	c.record = &pb.ShardCommit{ShardId: 1}
	require.Contains(t, c.confirmSuccessor(), "confirmation: "+ErrNotLeader.Error())
}
