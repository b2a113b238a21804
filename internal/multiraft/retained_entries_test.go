package multiraft

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/cutwater/cutwater/internal/diskspace"
	"github.com/cutwater/cutwater/test/knownbug"
)

// checkDeletionSpaceAfterWrites commits 2.5 MiB of entries, and returns an error unless the disk
// of the leader then takes a deletion. That disk has 26 MiB free, less the live bytes of its log.
func (c *testCluster) checkDeletionSpaceAfterWrites(t *testing.T) error {
	updateDisk := func() { c.setAvailableBytes(1, 26<<20-uint64(c.hosts[1].config.Log.GetLiveBytes())) }
	updateDisk()
	for range 5 {
		require.NoError(t, c.groups[1].Propose(c.term, make([]byte, 512<<10), nil))
		advanceClock(2 * releaseInterval)
		updateDisk()
	}
	return c.hosts[1].config.Disk.CheckSpace(diskspace.Deletion, 0)
}

// Failure: the entries that node 3 lacks stay in the log, and take the space for deletions.
func TestCriticalDiskKeepsSpaceForDeletionsWhileReplicaIsDown(t *testing.T) {
	runInCluster(t, func(t *testing.T, c *testCluster) {
		require.NoError(t, c.checkDeletionSpaceAfterWrites(t), "all replicas are connected")
		c.setFilter(func(e envelope) bool { return e.involvesNode(3) })
		err := c.checkDeletionSpaceAfterWrites(t)
		knownbug.ExpectFailure(t, "expire-stalls-while-store-is-down", func(t require.TestingT) { require.NoError(t, err) })
	})
}
