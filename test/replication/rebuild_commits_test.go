package replication

import (
	"testing"
	"testing/synctest"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/cutwater/cutwater/clustertest"
)

// commitAfterCopyAndRebuild returns a copy of store that lacks the last commit before a finished rebuild.
func (f *fixture) commitAfterCopyAndRebuild(store *clustertest.Node) *vfs.MemFS {
	f.t.Helper()
	f.setCell(leftRow, "copied")
	synctest.Wait()
	disk := store.CopyDisk()
	f.setCell(leftRow, "committed")
	// No entry may be in flight, since its registration would reach the rebuilt group.
	f.advanceTime(electionDuration)
	f.RebuildCoordinators()
	f.allocateTimestamp()
	return disk
}

// Failure: the rebuilt group has no position of the idle shard, so the copy and the lagging replica elect a leader.
func TestStoreOnCopyAfterRebuildElectsNoLeaderThatLacksCommits(t *testing.T) {
	clustertest.RunInVirtualTime(t, func(t *testing.T) {
		f := startFixture(t, clustertest.Options{})
		leader, restored := f.StoreNodes[0], f.StoreNodes[1]
		f.transferLeader(leftRow, leader)
		f.workload.verifyReplicas()
		reconnect := f.isolateReplica(firstShardID, f.StoreNodes[2].Name)
		disk := f.commitAfterCopyAndRebuild(restored)
		leader.Kill()
		reconnect()
		restartWithDisk(restored, disk)
		f.declareLost(leader)
		f.requireOutage()
		require.ErrorContains(t, f.waitForExit(restored), "lacks writes")
	})
}

// Failure: the sole replica serves the state of its copy.
func TestSoleReplicaOnCopyAfterRebuildIsRefused(t *testing.T) {
	clustertest.RunInVirtualTime(t, func(t *testing.T) {
		f := startFixture(t, clustertest.Options{StoreCount: 1})
		store := f.StoreNodes[0]
		restartWithDisk(store, f.commitAfterCopyAndRebuild(store))
		f.requireOutage()
		require.ErrorContains(t, f.waitForExit(store), "lacks writes")
	})
}

// Failure: the resumed store needs no recovery, and the empty registry lets it and the lagging replica
// elect a leader, which replaces the entry of the third.
func TestStoreThatResumesBeforeRebuildElectsNoLeaderThatLacksCommits(t *testing.T) {
	clustertest.RunInVirtualTime(t, func(t *testing.T) {
		f := startFixture(t, clustertest.Options{}, skipHeldCommitCheck())
		intact, resumed := f.StoreNodes[0], f.StoreNodes[1]
		f.transferLeader(leftRow, intact)
		f.workload.verifyReplicas()
		reconnectLagging := f.isolateReplica(firstShardID, f.StoreNodes[2].Name)
		f.setCell(leftRow, "copied")
		synctest.Wait()
		disk, memory := resumed.CopyDisk(), f.copyMemory(resumed)
		f.setCell(leftRow, "committed")
		reconnectIntact := f.isolateReplica(firstShardID, intact.Name)
		resumed.Kill()
		resumed.Disk, resumed.Memory = disk, memory
		resumed.Start()
		f.advanceTime(electionDuration)

		f.RebuildCoordinators()
		reconnectLagging()
		f.advanceTime(2 * electionDuration)
		reconnectIntact()
		f.allocateTimestamp()
		f.connectClients()
		require.Equal(t, "committed", f.getCell(leftRow))
	})
}
