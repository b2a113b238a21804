package disk

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/cutwater/cutwater/clustertest"
	"github.com/cutwater/cutwater/test/replication/fixture"
)

// Failure: the lagging store destroys its replica to make space for a snapshot, and so cannot vote for its sender.
func TestShardElectsLeaderAfterSnapshotWithoutSpaceWhileStoreIsDown(t *testing.T) {
	clustertest.RunInVirtualTime(t, func(t *testing.T) {
		f := fixture.Start(t, clustertest.Options{LogRetentionBytes: fixture.SmallLogRetentionBytes})
		leader, stopped, lagging := f.StoreNodes[0], f.StoreNodes[1], f.StoreNodes[2]
		f.TransferLeader(fixture.LeftRow, leader)
		f.StopWithOutdatedFiles(lagging)
		stopped.Stop()

		f.StartWithSpaceForOneCopy(lagging)
		require.Nil(t, f.GetLocalShard(lagging, fixture.LeftRow))
		leader.Stop()
		// Nothing in the store's memory may be needed to recreate the replica.
		fixture.RestartWithDisk(lagging, lagging.Disk)
		fixture.AddDiskSpace(lagging)
		leader.Start()
		errorWhileStopped := f.ReadWithTimeout(fixture.LeftRow, 30*time.Second)

		stopped.Start()
		f.RequireLastMissedRow()
		require.NoError(t, errorWhileStopped)
	})
}
