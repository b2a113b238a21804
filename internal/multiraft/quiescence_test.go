package multiraft

import (
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"go.etcd.io/raft/v3/raftpb"

	"github.com/cutwater/cutwater/internal/multiraft/replica"
	"github.com/cutwater/cutwater/internal/protocol/timing"
	"github.com/cutwater/cutwater/proto/pb"
)

// unconfirmedProbeInterval separates the probes of a host that confirms nothing.
const unconfirmedProbeInterval = HeartbeatInterval + tickInterval

func countMessages(messages []envelope, matches func(envelope) bool) int {
	return len(slices.DeleteFunc(slices.Clone(messages), func(e envelope) bool { return !matches(e) }))
}

func isProbeRequest(e envelope) bool { return e.Probe != nil && !e.Probe.IsReply }

func isRaftMessage(e envelope) bool { return e.Probe == nil }

func TestQuiescentGroupSendsOnlyProbesAndKeepsItsLeader(t *testing.T) {
	runInCluster(t, func(t *testing.T, c *testCluster) {
		advanceClock(100 * unconfirmedProbeInterval)
		delivered := c.takeDelivered()
		require.Zero(t, countMessages(delivered, isRaftMessage))
		require.Equal(t, 200, countMessages(delivered, isProbeRequest))
		require.EqualValues(t, 1, c.groups[2].GetLeaderNodeID())
		require.NoError(t, c.groups[1].Propose(c.term, []byte("command"), nil))
	})
}

func TestConfirmationProbesOneFollowerAndLeavesGroupQuiescent(t *testing.T) {
	runInCluster(t, func(t *testing.T, c *testCluster) {
		for range 30 {
			require.NoError(t, <-c.startConfirmation())
			advanceClock(tickInterval)
		}
		delivered := c.takeDelivered()
		require.Zero(t, countMessages(delivered, isRaftMessage))
		require.InDelta(t, 30+30/timing.RaftHeartbeatTicks, countMessages(delivered, isProbeRequest), 1)
	})
}

func TestConfirmationsAvoidSilentFollower(t *testing.T) {
	runInCluster(t, func(t *testing.T, c *testCluster) {
		for _, silentNodeID := range []uint64{2, 3} {
			c.setFilter(func(e envelope) bool { return e.involvesNode(silentNodeID) })
			advanceClock(unconfirmedProbeInterval)
			require.Len(t, c.startConfirmation(), 1)
		}
	})
}

// Failure: quiescent followers never replace a dead leader, or split their votes.
func TestQuiescentGroupFailsOverInOneTerm(t *testing.T) {
	runInCluster(t, func(t *testing.T, c *testCluster) {
		c.setFilter(func(e envelope) bool { return e.involvesNode(1) })
		advanceClock((timing.LeaderTimeoutTicks + 2) * tickInterval)
		require.Len(t, c.recorders[3].leaderTerms, 1)
		require.Equal(t, c.term+1, <-c.recorders[3].leaderTerms)
	})
}

func TestSecondFollowerCampaignsIfFirstLacksEntries(t *testing.T) {
	runInCluster(t, func(t *testing.T, c *testCluster) {
		c.setFilter(func(e envelope) bool { return e.toNodeID == 3 && isRaftMessage(e) })
		require.NoError(t, c.groups[1].Propose(c.term, []byte("command"), nil))
		c.takeDelivered()
		c.setFilter(func(e envelope) bool { return e.involvesNode(1) })
		advanceClock((replica.ForcedElectionTicks + 2) * tickInterval)
		require.Len(t, c.recorders[2].leaderTerms, 1)
	})
}

// Failure: the heartbeats of a deposed leader keep the followers of its dead
// successor from campaigning.
func TestHeartbeatOfEarlierTermDoesNotPostponeFailover(t *testing.T) {
	runInCluster(t, func(t *testing.T, c *testCluster) {
		c.setFilter(func(e envelope) bool { return e.involvesNode(1) })
		stale := &pb.RaftMessage{GroupId: 1, From: 1, To: 3, Type: int32(raftpb.MsgHeartbeat), Term: c.term - 1}
		for range timing.LeaderTimeoutTicks + 2 {
			c.deliverMessage(envelope{stale, 1, 3})
			advanceClock(tickInterval)
		}
		require.Len(t, c.recorders[3].leaderTerms, 1)
	})
}

// Failure: a probe tells the other of two voters a commit index that a power loss can
// take from the leader. If that commits its removal, the leader never has a quorum again.
func TestProbeCarriesNoCommitIndexBetweenTwoVoters(t *testing.T) {
	runInCluster(t, func(t *testing.T, c *testCluster) {
		_, err := c.groups[1].AdvanceMove(c.term, Move{FromNodeID: 3})
		require.NoError(t, err)
		c.takeDelivered()
		advanceClock(time.Second)
		var commits []uint64
		for _, e := range c.takeDelivered() {
			if isProbeRequest(e) {
				for entry := range e.Probe.ListEntries() {
					commits = append(commits, entry.Commit)
				}
			}
		}
		require.Equal(t, []uint64{0}, slices.Compact(commits))
	})
}

// Failure: an isolated leader stays quiescent, and its callers wait for ever.
func TestQuiescentLeaderStepsDownWithoutQuorum(t *testing.T) {
	runInCluster(t, func(t *testing.T, c *testCluster) {
		c.setFilter(func(e envelope) bool { return e.involvesNode(1) })
		result := c.startConfirmation()
		advanceClock(3 * time.Second)
		require.Len(t, result, 1)
		require.ErrorIs(t, <-result, ErrNotLeader)
	})
}

// Failure: the extension of the election timeout restarts at each tick of a leader, so Raft gets none.
func TestLeaderStepsDownWithoutQuorumAfterSlowSync(t *testing.T) {
	runInCluster(t, func(t *testing.T, c *testCluster) {
		c.hosts[1].lastSyncDuration.Store(int64(tickInterval))
		c.setFilter(func(e envelope) bool { return e.involvesNode(1) })
		advanceClock(3 * time.Second)
		require.True(t, c.groups[1].HasEndedLeadership(c.term))
	})
}

// Failure: the leader became quiescent without a follower whose replies were lost,
// and never sends it the entries that it lacks.
func TestLaggingFollowerEndsQuiescenceWhenItAnswers(t *testing.T) {
	runInCluster(t, func(t *testing.T, c *testCluster) {
		c.setFilter(func(e envelope) bool { return e.fromNodeID == 3 || (e.toNodeID == 3 && isRaftMessage(e)) })
		require.NoError(t, c.groups[1].Propose(c.term, []byte("command"), nil))
		advanceClock(3 * time.Second)
		c.takeDelivered()
		advanceClock(time.Second)
		require.Zero(t, countMessages(c.takeDelivered(), isRaftMessage), "the silent follower keeps the leader awake")
		c.setFilter(nil)
		advanceClock(3 * unconfirmedProbeInterval)
		require.Equal(t, []string{"command"}, c.recorders[3].commands)
	})
}

// Failure: a reply from before the request confirms a leader that has been deposed since.
func TestReplyToEarlierProbeConfirmsNothing(t *testing.T) {
	runInCluster(t, func(t *testing.T, c *testCluster) {
		require.NoError(t, <-c.startConfirmation())
		delivered := c.takeDelivered()
		reply := delivered[slices.IndexFunc(delivered, func(e envelope) bool { return e.Probe.GetIsReply() })]
		c.setFilter(func(envelope) bool { return true })
		result := c.startConfirmation()
		c.deliverMessage(reply)
		require.Empty(t, result)

		// An earlier process of the node may have reached any round, in an earlier term.
		reply.Probe.RoundId += 100
		const termOffset = 3
		reply.Probe.Entries[termOffset]--
		c.deliverMessage(reply)
		require.Empty(t, result)
		reply.Probe.Entries[termOffset]++
		c.deliverMessage(reply)
		require.Len(t, result, 1)
	})
}

// Failure: a quiescent follower that has voted for a successor, or has restarted and
// may have forgotten such a vote, still confirms the old leader.
func TestFollowerThatMayHaveVotedConfirmsNoProbe(t *testing.T) {
	for name, changeFollower := range map[string]func(*testCluster){
		"later term": func(c *testCluster) {
			raiseTerm(c.groups[2])
		},
		"not recovered": func(c *testCluster) {
			c.groups[2].Stop()
			require.NoError(c.t, c.hosts[2].config.RestartRecord.DeleteBounds(c.groups[2].id))
			c.startReplica(2)
		},
	} {
		t.Run(name, func(t *testing.T) {
			runInCluster(t, func(t *testing.T, c *testCluster) {
				c.setFilter(func(e envelope) bool { return e.involvesNode(3) || isRaftMessage(e) })
				changeFollower(c)
				result := c.startConfirmation()
				advanceClock(unconfirmedProbeInterval)
				require.NotZero(t, countMessages(c.takeDelivered(), func(e envelope) bool { return e.Probe.GetIsReply() }))
				require.Empty(t, result)
			})
		})
	}
}

// Failure: a confirmation completes before a committed entry is applied.
func TestConfirmationWaitsForCommittedEntries(t *testing.T) {
	runInCluster(t, func(t *testing.T, c *testCluster) {
		resume := make(chan struct{})
		c.recorders[1].beforeApply = func() { <-resume }
		go func() { _ = c.groups[1].Propose(c.term, []byte("command"), nil) }()
		advanceClock(time.Second)
		result := c.startConfirmation()
		pendingCount := len(result)
		close(resume)
		require.Zero(t, pendingCount)
		require.NoError(t, <-result)
	})
}

func TestLazyProposalSendsItsCommitIndexWithNextProbe(t *testing.T) {
	runInCluster(t, func(t *testing.T, c *testCluster) {
		require.NoError(t, c.groups[1].ProposeLazily(c.term, []byte("lazy"), nil))
		require.Len(t, c.takeDelivered(), 2, "an append to one follower, and its acknowledgement")
		advanceClock(unconfirmedProbeInterval)
		require.Equal(t, []string{"lazy"}, c.recorders[2].commands)

		require.NoError(t, c.groups[1].Propose(c.term, []byte("urgent"), nil))
		c.takeDelivered()
		require.Equal(t, []string{"lazy", "urgent"}, c.recorders[2].commands)
	})
}

// Failure: heartbeats wait behind a large append, and the followers elect another leader.
func TestBlockedAppendsDelayNoHeartbeatOrConfirmation(t *testing.T) {
	runInCluster(t, func(t *testing.T, c *testCluster) {
		congestionEnd, proposalResult := make(chan struct{}), make(chan error, 1)
		endCongestion := sync.OnceFunc(func() { close(congestionEnd) })
		defer endCongestion()
		c.congestionEnd.Store(&congestionEnd)
		go func() { proposalResult <- c.groups[1].Propose(c.term, make([]byte, 1<<20), nil) }()
		advanceClock(5 * time.Second)
		require.Empty(t, proposalResult)
		require.NoError(t, <-c.startConfirmation())
		require.NoError(t, c.groups[1].ConfirmLeadership(c.term))
		endCongestion()
		require.NoError(t, <-proposalResult)
	})
}
