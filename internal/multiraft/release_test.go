package multiraft

import (
	"log/slog"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/cutwater/cutwater/internal/diskspace"
)

// setAvailableBytes gives the node a disk with byteCount free, and no ballast.
func (c *testCluster) setAvailableBytes(nodeID, byteCount uint64) {
	disk := vfs.NewMem()
	disk.TestingSetDiskUsage(vfs.DiskUsage{AvailBytes: byteCount, TotalBytes: 1 << 40})
	budget := diskspace.NewBudget(disk, "/", slog.New(slog.DiscardHandler))
	// The log writer reads the configuration too, and is idle after this wait.
	advanceClock(time.Second)
	c.hosts[nodeID].call(func() { c.hosts[nodeID].config.Disk = budget })
}

// Failure: the follower truncates entries that node 3 lacks, which needs a snapshot once that follower leads.
func TestCriticalFollowerKeepsEntriesThatAnotherReplicaLacks(t *testing.T) {
	runInCluster(t, func(t *testing.T, c *testCluster) {
		leader, follower := c.groups[1], c.groups[2]
		require.NoError(t, leader.Propose(c.term, make([]byte, minReleaseBytes), nil))
		advanceClock(time.Second)
		replicatedIndex := leader.GetLastPosition().Index
		c.setFilter(func(e envelope) bool { return e.involvesNode(3) })
		require.NoError(t, leader.Propose(c.term, make([]byte, minReleaseBytes), nil))
		c.setAvailableBytes(2, 23<<20)
		advanceClock(2 * releaseInterval)
		require.Equal(t, replicatedIndex, follower.getLogState().Base.Index)
		c.setFilter(nil)
		advanceClock(3 * releaseInterval)
		require.Equal(t, leader.GetLastPosition(), follower.getLogState().Base)
	})
}

func TestCriticalDiskReleasesEntriesThatAllReplicasHave(t *testing.T) {
	runInCluster(t, func(t *testing.T, c *testCluster) {
		leader := c.groups[1]
		require.NoError(t, leader.Propose(c.term, make([]byte, minReleaseBytes), nil))
		advanceClock(2 * releaseInterval)
		require.Equal(t, InitialPosition, leader.getLogState().Base)
		replicatedIndex := leader.GetLastPosition().Index
		c.setFilter(func(e envelope) bool { return e.involvesNode(3) })
		require.NoError(t, leader.Propose(c.term, make([]byte, minReleaseBytes), nil))
		c.setAvailableBytes(1, 23<<20)
		advanceClock(2 * releaseInterval)
		require.Equal(t, replicatedIndex, leader.getLogState().Base.Index)
		c.setFilter(nil)
		advanceClock(3 * releaseInterval)
		require.Equal(t, leader.GetLastPosition(), leader.getLogState().Base)
	})
}
