package multiraft

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func (r *commandRecorder) MakeDurable(index uint64) (uint64, error) { return index, nil }

func TestLogShrinksWithoutFurtherWritesOnceAFollowerCatchesUp(t *testing.T) {
	runInCluster(t, func(t *testing.T, c *testCluster) {
		c.setFilter(func(e envelope) bool { return e.toNodeID == 3 && len(e.Entries) > 0 })
		leader := c.groups[1]
		for range 2 * retainedCheckpointCount {
			require.NoError(t, leader.Propose(c.term, []byte("command"), nil))
			advanceClock(0)
			c.hosts[1].call(c.hosts[1].takeCheckpoint)
		}
		countEntries := func() int {
			advanceClock(5 * time.Second)
			state := leader.getLogState()
			return int(state.Last.Index - state.Base.Index)
		}
		require.Equal(t, 2*retainedCheckpointCount, countEntries())
		c.setFilter(nil)
		require.Less(t, countEntries(), retainedCheckpointCount)
	})
}
