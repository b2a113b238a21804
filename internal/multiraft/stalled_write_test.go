package multiraft

import (
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"go.etcd.io/raft/v3/raftpb"

	"github.com/cutwater/cutwater/internal/protocol/timing"
)

// stallWrites blocks every fsync of a running node until its process ends.
func (n *simulatedNode) stallWrites() {
	if n.host.Load() != nil {
		n.stallEnd.CompareAndSwap(nil, new(make(chan struct{})))
	}
}

// assertVoteIsStored fails the test if e is a vote request whose term is not in its sender's log.
func (s *simulation) assertVoteIsStored(e envelope) {
	if host := s.nodes[e.fromNodeID-1].host.Load(); host != nil && e.Type == int32(raftpb.MsgVote) {
		state, _ := host.config.Log.GetState(host.getReplicaID(e.GroupId, s.membership))
		assert.GreaterOrEqual(s.t, state.HardState.Term, e.Term, "node %d requests votes for a term that it has not stored", e.fromNodeID)
	}
}

// Failure: two peers elect a candidate whose term is not durable. It is killed, wins the
// same term again, and one log position then names two different entries.
func TestCandidateWithStalledWriteWinsNoTermTwice(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		s := startSimulation(t, 0, 3)
		advanceClock(10 * time.Second)
		s.requestInterval.Store(int64(1000 * time.Hour))
		advanceClock(time.Second)
		leaderIndex := slices.IndexFunc(s.nodes, func(n *simulatedNode) bool { return n.replica.Load().leaderTerm.Load() != 0 })
		leader, candidate := s.nodes[leaderIndex], s.nodes[(leaderIndex+1)%3]
		runIndex, runIndexesByTerm := 0, map[uint64]int{}
		// Only the candidate campaigns, and the others store none of its entries, as on full disks.
		s.setFilter(func(e envelope) bool {
			isAppend := e.fromNodeID == candidate.id && e.Type == int32(raftpb.MsgApp)
			if firstRunIndex, isWon := runIndexesByTerm[e.Term]; isAppend && isWon {
				assert.Equal(t, firstRunIndex, runIndex, "two runs lead term %d", e.Term)
			} else if isAppend {
				runIndexesByTerm[e.Term] = runIndex
			}
			return isAppend || (e.fromNodeID != candidate.id && e.Type == int32(raftpb.MsgPreVote)) || s.interceptMessage(e)
		})
		candidate.stallWrites()
		leader.kill()
		leader.start()
		advanceClock(3 * time.Second)
		candidate.kill()
		leader.kill()
		s.withMutex(func() { runIndex++ })
		leader.start()
		candidate.start()
		advanceClock(10 * time.Second)
		s.withMutex(func() { require.NotEmpty(t, runIndexesByTerm) })
	})
}

// Failure: the fsyncs of the candidate and of a voter, one after the other, outlast every election timeout.
func TestElectionSucceedsWhileEachSyncTakesAnElectionTimeout(t *testing.T) {
	runWithThirdNodeDown(t, func(s *simulation, leader, _, _ *simulatedNode) {
		leader.kill()
		leader.start()
		s.minSyncDelay.Store(int64(timing.ElectionTicks * tickInterval))
		advanceClock(time.Minute)
		s.requireProgress()
	})
}

// Failure: a vote waits for the voter's fsync, and every term is replaced before it arrives.
func TestElectionSucceedsWhileEachSyncOutlastsEveryElectionTimeout(t *testing.T) {
	runWithThirdNodeDown(t, func(s *simulation, leader, _, _ *simulatedNode) {
		leader.kill()
		leader.start()
		s.minSyncDelay.Store(int64(5 * timing.ElectionTicks * tickInterval / 2))
		advanceClock(time.Minute)
		s.requireProgress()
	})
}

// A quarter of the faults stall the fsyncs of a node, whose process ends before they complete.
func TestRandomFaultsWithStalledWritesKeepOneHistory(t *testing.T) {
	runRandomFaults(t, func(s *simulation) {
		if s.random.IntN(4) != 0 {
			s.injectFault()
			return
		}
		s.setFilter(func(e envelope) bool {
			if e.fromNodeID != s.nodes[0].id {
				// The disk of the first node can be replaced while its request is in flight.
				s.assertVoteIsStored(e)
			}
			return s.interceptMessage(e)
		})
		stalled, other := s.nodes[s.random.IntN(len(s.nodes))], s.nodes[s.random.IntN(len(s.nodes))]
		stalled.stallWrites()
		if other != stalled {
			other.kill()
			other.start()
		}
		advanceClock(time.Duration(s.random.ExpFloat64() * float64(3*time.Second)))
		stalled.kill()
		stalled.start()
	})
}
