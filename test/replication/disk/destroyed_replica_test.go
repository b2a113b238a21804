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
		resumeFiles := f.AddFilter(func(m fixture.Message) bool { return m.From == lagging.Name && m.FileRequest != nil })

		f.StartWithSpaceForOneCopy(lagging)
		require.Nil(t, f.GetLocalShard(lagging, fixture.LeftRow))
		stopped.Stop()
		leader.Stop()
		// Nothing in the store's memory may be needed to recreate the replica.
		fixture.RestartWithDisk(lagging, lagging.Disk)
		fixture.AddDiskSpace(lagging)
		resumeFiles()
		leader.Start()
		errorWhileStopped := f.ReadWithTimeout(fixture.LeftRow, 30*time.Second)

		stopped.Start()
		f.RequireLastMissedRow()
		require.NoError(t, errorWhileStopped)
	})
}

// All disks stay full, so the snapshot fits only in the space of the deleted replica.
func TestShardCommitsOnFullDisksAfterRestartOfSnapshotSenderWhileStoreIsDown(t *testing.T) {
	clustertest.RunInVirtualTime(t, func(t *testing.T) {
		f := fixture.Start(t, clustertest.Options{LogRetentionBytes: fixture.SmallLogRetentionBytes})
		disks := attachMinimumDisks(f)
		leader, stopped, lagging := f.StoreNodes[0], f.StoreNodes[1], f.StoreNodes[2]
		f.TransferLeader(fixture.LeftRow, leader)
		f.StopWithOutdatedFiles(lagging)
		setFreeBytes(disks, 0)
		require.NoError(t, disks[2].SetAvailableBytes(fixture.OneCopyAvailableBytes))

		resumeFiles := f.AddFilter(func(m fixture.Message) bool { return m.From == lagging.Name && m.FileRequest != nil })
		lagging.Start()
		f.WaitForMessages("the lagging store requests files", 1, func(m fixture.Message) bool { return m.From == lagging.Name && m.FileRequest != nil })
		require.Nil(t, f.GetLocalShard(lagging, fixture.LeftRow))
		stopped.Stop()
		fixture.RestartWithDisk(leader, leader.Disk)
		resumeFiles()
		startTime := time.Now()
		f.RetryUntilSuccess("commit a safe point", func() error { return commitSafePoint(f) })
		require.Less(t, time.Since(startTime), 10*time.Second)
		f.RequireLastMissedRow()
	})
}
