package recovery

import (
	"testing"
	"testing/synctest"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/cutwater/cutwater/clustertest"
	"github.com/cutwater/cutwater/test/replication/fixture"
)

// commitAfterCopyAndRebuild returns a copy of store that lacks the last commit before a finished rebuild.
func commitAfterCopyAndRebuild(f *fixture.Fixture, store *clustertest.Node) *vfs.MemFS {
	f.T.Helper()
	f.SetCell(fixture.LeftRow, "copied")
	synctest.Wait()
	disk := store.CopyDisk()
	f.SetCell(fixture.LeftRow, "committed")
	// No entry may be in flight, since its registration would reach the rebuilt group.
	f.AdvanceTime(fixture.ElectionDuration)
	f.RebuildCoordinators()
	f.AllocateTimestamp()
	return disk
}

// Failure: the rebuilt group has no position of the idle shard, so the copy and the lagging replica elect a leader.
func TestStoreOnCopyAfterRebuildElectsNoLeaderThatLacksCommits(t *testing.T) {
	clustertest.RunInVirtualTime(t, func(t *testing.T) {
		f := fixture.Start(t, clustertest.Options{})
		leader, restored := f.StoreNodes[0], f.StoreNodes[1]
		f.TransferLeader(fixture.LeftRow, leader)
		f.Workload.VerifyReplicas()
		reconnect := f.IsolateReplica(fixture.FirstShardID, f.StoreNodes[2].Name)
		disk := commitAfterCopyAndRebuild(f, restored)
		leader.Kill()
		reconnect()
		fixture.RestartWithDisk(restored, disk)
		f.DeclareLost(leader)
		f.RequireOutage()
		require.ErrorContains(t, f.WaitForExit(restored), "lacks writes")
	})
}

// Failure: the sole replica serves the state of its copy.
func TestSoleReplicaOnCopyAfterRebuildIsRefused(t *testing.T) {
	clustertest.RunInVirtualTime(t, func(t *testing.T) {
		f := fixture.Start(t, clustertest.Options{StoreCount: 1})
		store := f.StoreNodes[0]
		fixture.RestartWithDisk(store, commitAfterCopyAndRebuild(f, store))
		f.RequireOutage()
		require.ErrorContains(t, f.WaitForExit(store), "lacks writes")
	})
}

// Failure: the resumed store needs no recovery, and the empty registry lets it and the lagging replica
// elect a leader, which replaces the entry of the third.
func TestStoreThatResumesBeforeRebuildElectsNoLeaderThatLacksCommits(t *testing.T) {
	clustertest.RunInVirtualTime(t, func(t *testing.T) {
		f := fixture.Start(t, clustertest.Options{}, fixture.SkipStoreRecovery())
		intact, resumed := f.StoreNodes[0], f.StoreNodes[1]
		f.TransferLeader(fixture.LeftRow, intact)
		f.Workload.VerifyReplicas()
		reconnectLagging := f.IsolateReplica(fixture.FirstShardID, f.StoreNodes[2].Name)
		f.SetCell(fixture.LeftRow, "copied")
		synctest.Wait()
		disk, memory := resumed.CopyDisk(), f.CopyMemory(resumed)
		f.SetCell(fixture.LeftRow, "committed")
		reconnectIntact := f.IsolateReplica(fixture.FirstShardID, intact.Name)
		resumed.Kill()
		resumed.Disk, resumed.Memory = disk, memory
		resumed.Start()
		f.AdvanceTime(fixture.ElectionDuration)

		f.RebuildCoordinators()
		reconnectLagging()
		f.AdvanceTime(2 * fixture.ElectionDuration)
		reconnectIntact()
		f.AllocateTimestamp()
		f.ConnectClients()
		require.Equal(t, "committed", f.GetCell(fixture.LeftRow))
	})
}
