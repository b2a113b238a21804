package multiraft

import (
	"testing"

	"github.com/stretchr/testify/require"
	"go.etcd.io/raft/v3/raftpb"
)

// holdAcknowledgements returns the function that delivers them.
func (c *testCluster) holdAcknowledgements() (deliverHeld func()) {
	var held []envelope
	c.setFilter(func(e envelope) bool {
		isHeld := e.Type == int32(raftpb.MsgAppResp)
		if isHeld {
			held = append(held, e)
		}
		return isHeld
	})
	return func() {
		c.setFilter(nil)
		for _, e := range held {
			c.deliverMessage(e)
		}
	}
}

// takeAppendSizes returns the number of entries in each append that node 2 has received.
func (c *testCluster) takeAppendSizes() (entryCounts []int) {
	for _, e := range c.takeDelivered() {
		if e.toNodeID == 2 && len(e.Entries) > 0 {
			entryCounts = append(entryCounts, len(e.Entries))
		}
	}
	return entryCounts
}

func TestLazyProposalsWaitForBatchInFlightOrNextTick(t *testing.T) {
	runInCluster(t, func(t *testing.T, c *testCluster) {
		startProposals := func(count int) {
			for range count {
				go func() { _ = c.groups[1].ProposeLazily(c.term, []byte("lazy"), nil) }()
				advanceClock(0)
			}
		}
		deliverHeld := c.holdAcknowledgements()
		startProposals(3)
		require.Equal(t, []int{1}, c.takeAppendSizes())
		advanceClock(tickInterval)
		require.Equal(t, []int{2}, c.takeAppendSizes())
		startProposals(3)
		deliverHeld()
		require.Equal(t, []int{3}, c.takeAppendSizes())
	})
}

func TestHeartbeatRepairsLostAppendOnlyAfterTick(t *testing.T) {
	runInCluster(t, func(t *testing.T, c *testCluster) {
		c.setFilter(func(e envelope) bool { return len(e.Entries) > 0 })
		go func() { _ = c.groups[1].ProposeLazily(c.term, []byte("lazy"), nil) }()
		c.takeDelivered()
		c.setFilter(nil)
		require.NoError(t, c.groups[1].ConfirmLeadership(c.term))
		require.Len(t, c.takeDelivered(), 2, "a heartbeat to one follower, and its response")
		advanceClock(tickInterval)
		require.NoError(t, c.groups[1].ConfirmLeadership(c.term))
		require.Equal(t, []int{1}, c.takeAppendSizes())
	})
}
