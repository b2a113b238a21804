package multiraft

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"go.etcd.io/raft/v3/raftpb"

	"github.com/cutwater/cutwater/proto/pb"
)

func hasCommandEntry(e envelope) bool {
	return len(e.Entries) > 0 && len(e.Entries[0].Data) > 0
}

func (c *testCluster) listAppliedCommands(nodeID uint64) []string {
	recorder := c.recorders[nodeID]
	recorder.mutex.Lock()
	defer recorder.mutex.Unlock()
	return slices.Clone(recorder.commands)
}

// startProposal has node 1 propose command, and does not wait for the result.
func (c *testCluster) startProposal(command string) {
	go func() { _ = c.groups[1].Propose(c.term, []byte(command), nil) }()
	advanceClock(0)
}

// refuseEntries has node 2 report to node 1, for longer than withdrawalTimeout, that it has no space.
func (c *testCluster) refuseEntries() {
	host := c.hosts[1]
	for range 2 * withdrawalTimeout / tickInterval {
		host.call(func() {
			host.receiveSpaceRefusal(&pb.RaftMessage{GroupId: 1, From: 2, To: 1, Term: c.term, IsSpaceRefusal: true})
		})
		advanceClock(tickInterval)
	}
}

func TestLeaderVotesForFollowerThatLacksOnlyUncommittedEntries(t *testing.T) {
	runInCluster(t, func(t *testing.T, c *testCluster) {
		// Node 3 stores the entry, so a majority has it, but its acknowledgement is lost.
		c.setFilter(func(e envelope) bool { return e.fromNodeID == 3 || (e.toNodeID == 2 && hasCommandEntry(e)) })
		c.startProposal("withdrawn")
		c.refuseEntries()
		require.Len(t, c.recorders[2].leaderTerms, 1)
		require.NoError(t, c.groups[2].Propose(<-c.recorders[2].leaderTerms, []byte("later"), nil))
		c.setFilter(nil)
		advanceClock(5 * time.Second)
		for nodeID := range c.recorders {
			require.Equal(t, []string{"later"}, c.listAppliedCommands(nodeID))
		}
	})
}

func TestLeaderKeepsEntriesWhileAnotherFollowerAnswers(t *testing.T) {
	runInCluster(t, func(t *testing.T, c *testCluster) {
		c.setFilter(hasCommandEntry)
		c.startProposal("delayed")
		c.refuseEntries()
		require.False(t, c.groups[1].HasEndedLeadership(c.term))
	})
}

func TestLeaderRefusesVoteIfWithdrawnEntryCommitsAfterAll(t *testing.T) {
	runInCluster(t, func(t *testing.T, c *testCluster) {
		isWithheldFromSuccessor := func(e envelope) bool {
			return e.toNodeID == 2 && (hasCommandEntry(e) || e.Type == int32(raftpb.MsgTimeoutNow))
		}
		c.setFilter(func(e envelope) bool { return e.involvesNode(3) || isWithheldFromSuccessor(e) })
		c.startProposal("committed")
		c.refuseEntries()
		var withdrawnTerm uint64
		c.hosts[1].call(func() { withdrawnTerm = c.groups[1].withdrawnTerm })
		require.Equal(t, c.term, withdrawnTerm)
		c.setFilter(isWithheldFromSuccessor)
		advanceClock(5 * time.Second)
		require.Equal(t, []string{"committed"}, c.listAppliedCommands(1))

		c.setFilter(func(e envelope) bool { return e.involvesNode(3) || isWithheldFromSuccessor(e) })
		c.deliverMessage(envelope{&pb.RaftMessage{GroupId: 1, From: 1, To: 2, Term: c.term, Type: int32(raftpb.MsgTimeoutNow)}, 1, 2})
		advanceClock(10 * time.Second)
		require.True(t, c.groups[1].HasEndedLeadership(c.term))
		require.Empty(t, c.recorders[2].leaderTerms)
	})
}
