package multiraft

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/cutwater/cutwater/internal/protocol/timing"
)

func TestFollowerOutsideQuorumReceivesOnlyAppendsAtNextTick(t *testing.T) {
	runInCluster(t, func(t *testing.T, c *testCluster) {
		for range 3 {
			require.NoError(t, c.groups[1].ProposeLazily(c.term, []byte("lazy"), nil))
			require.NoError(t, c.groups[1].ConfirmTerm(c.term))
		}
		advanceClock(tickInterval - 1)
		for _, e := range c.takeDelivered() {
			require.False(t, e.involvesNode(3), e)
		}
		advanceClock(1)
		for _, e := range c.takeDelivered() {
			require.Empty(t, e.Context)
		}
		require.Equal(t, c.groups[1].getLogState().Last, c.groups[3].getLogState().Last)
	})
}

func TestFailedFollowerOfQuorumDelaysRequestsByFallbackTimeout(t *testing.T) {
	runInCluster(t, func(t *testing.T, c *testCluster) {
		confirm := func() error { return c.groups[1].ConfirmTerm(c.term) }
		propose := func() error { return c.groups[1].ProposeLazily(c.term, []byte("lazy"), nil) }
		measureLatency := func(request func() error) time.Duration {
			startTime := time.Now()
			require.NoError(t, request())
			return time.Since(startTime)
		}
		c.setFilter(func(e envelope) bool { return e.involvesNode(2) })
		require.Equal(t, timing.QuorumFallbackTimeout, measureLatency(confirm))
		require.Equal(t, timing.QuorumFallbackTimeout, measureLatency(propose))
		require.Zero(t, measureLatency(propose), "node 2 lacks a committed entry")
		advanceClock(2 * timing.ElectionTimeout)
		require.Zero(t, measureLatency(confirm), "node 2 is inactive")
	})
}
