package multiraft

import (
	"log/slog"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/cutwater/cutwater/internal/diskspace"
)

func TestCriticalDiskReleasesEntriesThatAllReplicasHave(t *testing.T) {
	runInCluster(t, func(t *testing.T, c *testCluster) {
		leader := c.groups[1]
		require.NoError(t, leader.Propose(c.term, make([]byte, minReleaseBytes), nil))
		advanceClock(2 * releaseInterval)
		require.Equal(t, InitialPosition, leader.getLogState().Base)
		replicatedIndex := leader.GetLastPosition().Index
		c.setFilter(func(e envelope) bool { return e.involvesNode(3) })
		require.NoError(t, leader.Propose(c.term, make([]byte, minReleaseBytes), nil))

		disk := vfs.NewMem()
		disk.TestingSetDiskUsage(vfs.DiskUsage{AvailBytes: 23 << 20, TotalBytes: 1 << 40})
		budget := diskspace.NewBudget(disk, "/", slog.New(slog.DiscardHandler))
		// The log writer reads the configuration too, and is idle between these two waits.
		advanceClock(time.Second)
		c.hosts[1].call(func() { c.hosts[1].config.Disk = budget })
		advanceClock(2 * releaseInterval)
		require.Equal(t, replicatedIndex, leader.getLogState().Base.Index)
		c.setFilter(nil)
		advanceClock(3 * releaseInterval)
		require.Equal(t, leader.GetLastPosition(), leader.getLogState().Base)
	})
}
