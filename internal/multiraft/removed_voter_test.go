package multiraft

import (
	"math"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
	"go.etcd.io/raft/v3/raftpb"
)

func omitRegistry(s *simulation) { s.registry = nil }

func TestRandomFaultsWithoutRegistryKeepOneHistory(t *testing.T) {
	// The group has had a member that is removed.
	runRandomFaults(t, (*simulation).injectFault, omitRegistry, func(s *simulation) { s.membership.NextReplicaId++ })
}

// Failure: a replica votes for a voter that does not know of its own removal, is rolled back, and
// recovers without asking it. It then votes for another in the same term.
func TestRemovedVoterWinsNoTermWithForgottenVote(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		s := startSimulation(t, 0, 4, omitRegistry)
		s.requestInterval.Store(math.MaxInt64 / 2)
		advanceClock(time.Minute)
		waitUntil := func(isSatisfied func() bool) {
			for deadline := time.Now().Add(time.Minute); !isSatisfied(); advanceClock(10 * time.Millisecond) {
				require.True(t, time.Now().Before(deadline))
			}
		}
		leaderIndex := slices.IndexFunc(s.nodes, func(n *simulatedNode) bool { return n.replica.Load().leaderTerm.Load() != 0 })
		leader, removed, rolledBack, other := s.nodes[leaderIndex], s.nodes[(leaderIndex+1)%4], s.nodes[(leaderIndex+2)%4], s.nodes[(leaderIndex+3)%4]
		r := leader.replica.Load()
		// A follower that has missed the election counts in a round only after a later one that all others
		// confirm. The removal needs a round, which the filter keeps from one of the four.
		for range 2 {
			require.NoError(t, r.group.ConfirmTerm(r.leaderTerm.Load()))
		}
		s.setFilter(func(e envelope) bool {
			return (e.toNodeID == removed.id && len(e.Entries) == 0) || s.interceptMessage(e)
		})
		_, err := r.group.AdvanceMove(r.leaderTerm.Load(), Move{FromNodeID: removed.id})
		require.NoError(t, err)
		advanceClock(500 * time.Millisecond)
		rolledBack.saveOldDisk()

		var delayedRequest atomic.Pointer[envelope]
		var hasVote atomic.Bool
		s.setFilter(func(e envelope) bool {
			if e.Type == int32(raftpb.MsgVote) && e.toNodeID == other.id {
				delayedRequest.Store(&e)
				return true
			}
			hasVote.CompareAndSwap(false, e.Type == int32(raftpb.MsgVoteResp))
			return e.involvesNode(leader.id) || (e.Type == int32(raftpb.MsgPreVote) && e.fromNodeID != removed.id) || s.interceptMessage(e)
		})
		waitUntil(func() bool { return hasVote.Load() && delayedRequest.Load() != nil })
		pauseEnd := make(chan struct{})
		removed.host.Load().events.Push(func() { <-pauseEnd })
		resume := sync.OnceFunc(func() { close(pauseEnd) })
		defer resume()
		waitUntil(func() bool { return r.leaderTerm.Load() == 0 })

		s.setFilter(func(e envelope) bool {
			isRecovery := e.RecoveryQuery != nil || e.RecoveryReply != nil
			return (e.involvesNode(other.id) && !isRecovery) || (e.Type == int32(raftpb.MsgPreVote) && e.fromNodeID != leader.id) || s.interceptMessage(e)
		})
		rolledBack.restartWithOldDisk()
		waitUntil(func() bool { return r.leaderTerm.Load() != 0 })
		leaderTerm := r.leaderTerm.Load()

		s.setFilter(func(e envelope) bool { return e.Type != int32(raftpb.MsgVoteResp) })
		s.deliverLater(*delayedRequest.Load(), 0)
		advanceClock(time.Second)
		resume()
		advanceClock(time.Second)
		// It has received only votes, so the last leader that it knows of is itself or an earlier one.
		require.NotEqual(t, leaderTerm, removed.replica.Load().group.GetLastLeaderTerm())
	})
}
