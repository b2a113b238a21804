package replica

import (
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/cutwater/cutwater/proto/pb"
)

func TestCandidateRegistersTermBeforeItRequestsVotes(t *testing.T) {
	c := newCluster(t)
	c.holdEvents("->3")
	c.nodes[1].Tick(0)
	c.requireTranscript(`
		1->2 MsgPreVote term=2
		2->1 MsgPreVoteResp term=2
		1->registry candidacy for term 2
		registry->1 term 2, position 0/0
		1->2 MsgVote term=2
		2->1 MsgVoteResp term=2
		1->2 MsgApp after 1/1, entries=1 commit=1
		2->1 MsgAppResp index=2
		1->registry commit 2/2
		registry->1 term 2, position 2/2
		1->2 MsgApp after 2/2, entries=0 commit=2
		1 applies through 2
		2 applies through 2
		2->1 MsgAppResp index=2`)
}

func TestEntryThatAllVotersHoldCommitsOnlyOnceItIsRegistered(t *testing.T) {
	c := startCluster(t)
	c.holdEvents("registry")
	c.proposeCommand("command")
	c.requireTranscript(`
		1->2 MsgApp after 2/2, entries=1 commit=2
		1->3 MsgApp after 2/2, entries=1 commit=2
		2->1 MsgAppResp index=3
		3->1 MsgAppResp index=3`)
	c.holdEvents()
	c.requireTranscript(`
		1->registry commit 2/3
		registry->1 term 2, position 2/3
		1 applies through 3
		proposal: ok`)
}

func TestConfirmationNeedsRegistryAndQuorum(t *testing.T) {
	c := startCluster(t)
	c.holdEvents("registry")
	c.confirmLeadership()
	c.requireTranscript(`
		1->2 probe
		1->3 probe
		2->1 probe reply
		2->1 MsgHeartbeatResp term=2
		3->1 probe reply
		3->1 MsgHeartbeatResp term=2`)
	c.holdEvents("probe")
	c.requireTranscript(`
		1->registry read
		registry->1 term 2, position 2/2
		confirmation: ok`)

	c.confirmLeadership()
	c.requireTranscript(`
		1->registry read
		registry->1 term 2, position 2/2`)
	c.holdEvents("->3")
	c.requireTranscript(`
		1->2 probe
		2->1 probe reply
		confirmation: ok`)
}

func TestRegistryReadThatPrecedesConfirmationDoesNotCompleteIt(t *testing.T) {
	c := startCluster(t)
	c.holdEvents("registry->")
	c.confirmLeadership()
	c.runEvents()
	c.record = &pb.ShardCommit{GrantedTerm: 3, Term: 3, Index: 3, IsComplete: true}
	c.confirmLeadership()
	c.runEvents()
	c.holdEvents()
	c.requireTranscript(`
		registry->1 term 2, position 2/2
		confirmation: ok
		1->registry read
		registry->1 term 3, position 3/3
		confirmation: replica is not the leader
		1 steps down`)
}

// The leader has resumed from a snapshot between the append of entry 3 and its commit.
func TestConfirmationWaitsForRegisteredEntryThatLeaderHasNotCommitted(t *testing.T) {
	c := startCluster(t)
	c.holdEvents("MsgApp", "->3")
	c.proposeCommand("command")
	c.runEvents()
	c.record = &pb.ShardCommit{GrantedTerm: leaderTerm, Term: leaderTerm, Index: 3, IsComplete: true}
	c.confirmLeadership()
	c.requireTranscript(`
		1->registry read
		registry->1 term 2, position 2/3
		1->2 probe
		2->1 probe reply
		2->1 MsgHeartbeatResp term=2`)
}

// All voters have resumed from snapshots before the registered entry 3.
func TestResumedLeaderCommitsNoOtherEntryAtRegisteredIndex(t *testing.T) {
	c := startCluster(t)
	// The resumed process even repeats the nonce.
	c.record = &pb.ShardCommit{GrantedTerm: leaderTerm, Term: leaderTerm, Index: 3, Checksum: 1, Nonce: c.nonce + 1, IsComplete: true}
	c.holdEvents("->3")
	c.proposeCommand("other command")
	c.requireTranscript(`
		1->2 MsgApp after 2/2, entries=1 commit=2
		2->1 MsgAppResp index=3
		1->registry commit 2/3
		registry->1 term 2, position 2/3
		1 fails: log rollback detected: group=1 last_index=3 committed_index=3 committed_term=2; restart the node`)
}

func TestReplicaOnOldDiskIgnoresCandidateWithoutRegisteredEntry(t *testing.T) {
	c := startCluster(t)
	c.holdEvents("->3")
	c.proposeCommand("command")
	c.runEvents()
	c.dropEvents()

	c.holdEvents("->1", "recovery")
	c.startNode(2, nil)
	c.nodes[2].Tick(0)
	c.requireTranscript(`
		2->registry read
		registry->2 term 2, position 2/3`)
	for range leaderTimeoutTicks {
		c.nodes[3].Tick(0)
	}
	c.requireTranscript(`
		3->2 MsgPreVote term=3`)
}

func TestQuorumCheckSendsNoRegistryRead(t *testing.T) {
	c := startCluster(t)
	c.nodes[1].ConfirmQuorum(leaderTerm, c.recordResult("quorum"))
	transcript := strings.Join(c.runEvents(), "\n")
	require.Contains(t, transcript, "quorum: ok")
	require.NotContains(t, transcript, "registry")
}
