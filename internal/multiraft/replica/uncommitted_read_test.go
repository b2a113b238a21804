package replica

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"
)

// Failure: the leader's own progress is at the index of the read, so Raft panics on an append to itself.
func TestLeaderReadsItsFirstUnregisteredEntryFromDisk(t *testing.T) {
	for _, isEvicted := range []bool{false, true} {
		t.Run(fmt.Sprint("isEvicted=", isEvicted), func(t *testing.T) {
			c := startCluster(t)
			c.holdEvents("1->2", "1->3")
			c.proposeCommand("command")
			c.runEvents()
			c.dropEvents()
			c.nodes[1].log.isEvicted = isEvicted
			for range heartbeatTicks {
				c.nodes[1].Tick(0)
			}
			require.NotPanics(t, func() { require.Contains(t, c.runEvents(), "proposal: ok") })
		})
	}
}
