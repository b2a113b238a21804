package replication

import (
	"fmt"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/cutwater/cutwater/clustertest"
)

// Failure: the lagging store destroys its replica to make space for a snapshot, and so cannot vote for its sender.
func TestShardElectsLeaderAfterSnapshotWithoutSpaceWhileStoreIsDown(t *testing.T) {
	clustertest.RunInVirtualTime(t, func(t *testing.T) {
		f := startFixture(t, clustertest.Options{LogRetentionBytes: smallLogRetentionBytes})
		leader, stopped, lagging := f.StoreNodes[0], f.StoreNodes[1], f.StoreNodes[2]
		writeRows := func(suffix string, rowCount int) {
			for index := range rowCount {
				f.setCell(fmt.Sprint(leftRow, suffix, index), newIncompressibleValue(32<<10))
				time.Sleep(time.Second)
			}
		}
		f.transferLeader(leftRow, leader)
		writeRows("replicated", 32)
		f.workload.verifyReplicas()
		lagging.Stop()
		writeRows("missed", 8)
		stopped.Stop()

		// A snapshot leaves 64 MiB free. This one has about 1.25 MiB, and the old replica 1 MiB.
		lagging.Disk.TestingSetDiskUsage(vfs.DiskUsage{AvailBytes: 64<<20 + 640<<10, TotalBytes: 1 << 40})
		lagging.Start()
		f.waitForMessages("the leader offers a snapshot", 1, func(m message) bool { return m.offersSnapshot(firstShardID) })
		time.Sleep(5 * time.Second)
		leader.Stop()
		lagging.Disk.TestingSetDiskUsage(vfs.DiskUsage{AvailBytes: 1 << 39, TotalBytes: 1 << 40})
		leader.Start()
		errorWhileStopped := f.readWithTimeout(leftRow, 30*time.Second)

		stopped.Start()
		require.Equal(t, newIncompressibleValue(32<<10), f.getCell(fmt.Sprint(leftRow, "missed", 7)))
		require.NoError(t, errorWhileStopped)
	})
}
