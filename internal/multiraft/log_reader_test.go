package multiraft

import (
	"context"
	"math"
	"slices"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
)

// Failure: the event loop reads the entries of a lagging follower, so a slow read delays all groups of the node.
func TestBlockedReadForLaggingFollowerDelaysNoCommit(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		s := startSimulation(t, 0, 3, func(s *simulation) { s.requestInterval.Store(math.MaxInt64 / 2) })
		current, lagging := s.nodes[:2], s.nodes[2]
		commitCommand := func() {
			advanceClock(10 * time.Second)
			leaderIndex := slices.IndexFunc(current, func(n *simulatedNode) bool { return n.replica.Load().leaderTerm.Load() != 0 })
			r := current[leaderIndex].replica.Load()
			acknowledgedIndex := s.getAcknowledgedIndex()
			go r.proposeCommand(r.leaderTerm.Load())
			advanceClock(time.Second)
			require.Greater(t, s.getAcknowledgedIndex(), acknowledgedIndex)
		}
		advanceClock(10 * time.Second)
		lagging.kill()
		commitCommand()
		// A restart empties the cache of entries.
		for _, n := range current {
			n.kill()
			n.start()
		}
		commitCommand()

		var readCount atomic.Int64
		readContext, unblockReads := context.WithCancel(t.Context())
		defer unblockReads()
		for _, n := range current {
			n.beforeRead.Store(new(func() {
				readCount.Add(1)
				<-readContext.Done()
			}))
		}
		lagging.start()
		commitCommand()
		require.NotZero(t, readCount.Load())
		unblockReads()
		advanceClock(2 * time.Second)
		require.Equal(t, s.getAcknowledgedIndex(), lagging.replica.Load().getApplied().Index)
	})
}
