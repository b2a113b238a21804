package multiraft

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

// fixedLogSpace implements LogSpace.
type fixedLogSpace struct{ spareBytes, maxRetentionBytes int64 }

func (s fixedLogSpace) HasLogSpace(byteCount int64) bool { return byteCount <= s.spareBytes }
func (s fixedLogSpace) GetMaxRetentionBytes() int64      { return s.maxRetentionBytes }

func (c *testCluster) setLogSpace(nodeID uint64, space LogSpace) {
	c.hosts[nodeID].runOnEventLoop(func() { c.hosts[nodeID].config.LogSpace = space })
	advanceClock(time.Second)
}

const largeCommandBytes = 512 << 10

func (c *testCluster) commitLargeCommands(commandCount int) {
	for range commandCount {
		require.NoError(c.t, c.groups[1].Propose(c.term, make([]byte, largeCommandBytes), nil))
	}
	advanceClock(5 * time.Second)
}

func (g *Group) countStoredEntries() int {
	state := g.getLogState()
	return int(state.Last.Index - state.Base.Index)
}

func TestFollowerWithoutLogSpaceLagsAndCatchesUpWithSpace(t *testing.T) {
	runInCluster(t, func(t *testing.T, c *testCluster) {
		c.setLogSpace(2, fixedLogSpace{maxRetentionBytes: 1 << 30})
		position := c.groups[2].GetLastPosition()
		c.commitLargeCommands(6)
		require.Equal(t, position, c.groups[2].GetLastPosition())

		// Node 2 is now in the only quorum.
		c.setFilter(func(e envelope) bool { return e.involvesNode(3) })
		c.setLogSpace(2, fixedLogSpace{spareBytes: 12 << 20, maxRetentionBytes: 1 << 30})
		c.commitLargeCommands(1)
		require.Equal(t, c.groups[1].GetLastPosition(), c.groups[2].GetLastPosition())
	})
}

// Failure: the entries that node 3 lacks stay in the log, and take the space for deletions.
func TestLogStaysWithinItsSpaceWhileReplicaIsDown(t *testing.T) {
	runInCluster(t, func(t *testing.T, c *testCluster) {
		c.setFilter(func(e envelope) bool { return e.involvesNode(3) })
		c.setLogSpace(1, fixedLogSpace{spareBytes: 1 << 30, maxRetentionBytes: 4 * largeCommandBytes})
		c.commitLargeCommands(12)
		require.LessOrEqual(t, c.groups[1].countStoredEntries(), 4)
	})
}

// Failure: only a write causes a checkpoint, and a full disk admits none.
func TestLogShrinksWithoutWritesOnceItsSpaceDoes(t *testing.T) {
	runInCluster(t, func(t *testing.T, c *testCluster) {
		c.commitLargeCommands(24)
		require.GreaterOrEqual(t, c.groups[2].countStoredEntries(), 24)
		c.setLogSpace(2, fixedLogSpace{maxRetentionBytes: largeCommandBytes})
		require.Less(t, c.groups[2].countStoredEntries(), 12)
	})
}
