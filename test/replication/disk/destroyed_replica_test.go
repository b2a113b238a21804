package disk

import (
	"fmt"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/cutwater/cutwater/clustertest"
	"github.com/cutwater/cutwater/test/replication/fixture"
)

// Failure: the lagging store destroys its replica to make space for a snapshot, and so cannot vote for its sender.
func TestShardElectsLeaderAfterSnapshotWithoutSpaceWhileStoreIsDown(t *testing.T) {
	clustertest.RunInVirtualTime(t, func(t *testing.T) {
		f := fixture.Start(t, clustertest.Options{LogRetentionBytes: fixture.SmallLogRetentionBytes})
		leader, stopped, lagging := f.StoreNodes[0], f.StoreNodes[1], f.StoreNodes[2]
		writeRows := func(suffix string, rowCount int) {
			for index := range rowCount {
				f.SetCell(fmt.Sprint(fixture.LeftRow, suffix, index), fixture.NewIncompressibleValue(32<<10))
				time.Sleep(time.Second)
			}
		}
		f.TransferLeader(fixture.LeftRow, leader)
		writeRows("replicated", 32)
		f.Workload.VerifyReplicas()
		lagging.Stop()
		writeRows("missed", 8)
		stopped.Stop()

		// A voter's snapshot leaves 8 MiB free. This one has about 1.25 MiB, and the old replica 1 MiB.
		lagging.Disk.TestingSetDiskUsage(vfs.DiskUsage{AvailBytes: 8<<20 + 640<<10, TotalBytes: 1 << 40})
		lagging.Start()
		f.WaitForMessages("the leader offers a snapshot", 1, func(m fixture.Message) bool { return m.OffersSnapshot(fixture.FirstShardID) })
		time.Sleep(5 * time.Second)
		leader.Stop()
		// Nothing in the store's memory may be needed to recreate the replica.
		fixture.RestartWithDisk(lagging, lagging.Disk)
		lagging.Disk.TestingSetDiskUsage(vfs.DiskUsage{AvailBytes: 1 << 39, TotalBytes: 1 << 40})
		leader.Start()
		errorWhileStopped := f.ReadWithTimeout(fixture.LeftRow, 30*time.Second)

		stopped.Start()
		require.Equal(t, fixture.NewIncompressibleValue(32<<10), f.GetCell(fmt.Sprint(fixture.LeftRow, "missed", 7)))
		require.NoError(t, errorWhileStopped)
	})
}
