package replication

import (
	"fmt"
	"testing"
	"testing/synctest"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/cutwater/cutwater/clustertest"
)

// Failure: the second attempt counts the empty store, and ends with the old copy alone.
func TestRepeatedRebuildDoesNotCountEmptyStore(t *testing.T) {
	clustertest.RunInVirtualTime(t, func(t *testing.T) {
		f := startFixture(t, clustertest.Options{StoreCount: 1})
		rolledBack := f.StoreNodes[0]
		f.setCell(leftRow, "old")
		disk := f.copyCurrentDisk(rolledBack)
		current := f.AddStore()
		f.moveReplica(leftRow, rolledBack, current)
		f.setCell(leftRow, "new")
		stopNodes(f.StoreNodes)
		f.RebuildStoreCount = 2
		f.RebuildCoordinators()
		restartWithDisk(rolledBack, disk)
		f.getStoreID(f.AddStore())
		f.requireRebuildWait("1 with data have reported")
		f.RebuildCoordinators()
		f.requireRebuildWait("1 with data have reported")
		current.Start()
		require.Equal(t, "new", f.getCell(leftRow))
	})
}

// runWithCoordinator calls start while the nodes that it starts get only the address of coordinator.
func (f *fixture) runWithCoordinator(coordinator *clustertest.Node, start func()) {
	current := f.CoordinatorNodes
	f.CoordinatorNodes = []*clustertest.Node{coordinator}
	start()
	synctest.Wait()
	f.CoordinatorNodes = current
}

// replaceUnfinishedRebuild returns the stopped coordinator of an unfinished rebuild, after another
// at a new address has finished.
func (f *fixture) replaceUnfinishedRebuild() (abandoned *clustertest.Node) {
	f.setCell(leftRow, "value")
	f.workload.verifyReplicas()
	f.RebuildStoreCount = len(f.StoreNodes) + 1
	f.RebuildCoordinators()
	f.requireRebuildWait("with data have reported")
	abandoned = f.CoordinatorNodes[0]
	stopNodes(f.StoreNodes)
	f.RebuildStoreCount = len(f.StoreNodes)
	f.ReplaceCoordinator(0)
	startNodes(f.StoreNodes)
	f.connectClients()
	require.Equal(f.t, "value", f.getCell(leftRow))
	// The filter of the balancer also drops the checks of the generation.
	f.enableBalancer()
	return abandoned
}

// Failure: the abandoned group keeps running, and raises the generation of the store that has its address.
func TestAbandonedRebuildExitsWhileLaterGroupRuns(t *testing.T) {
	t.Parallel()
	for _, isStoreRedirected := range []bool{false, true} {
		t.Run(fmt.Sprintf("isStoreRedirected=%t", isStoreRedirected), func(t *testing.T) {
			clustertest.RunInVirtualTime(t, func(t *testing.T) {
				f := startFixture(t, clustertest.Options{})
				abandoned, store := f.replaceUnfinishedRebuild(), f.StoreNodes[2]
				store.Stop()
				f.runWithCoordinator(abandoned, func() {
					if abandoned.Start(); isStoreRedirected {
						store.Start()
					}
				})
				require.ErrorContains(t, f.waitForExit(abandoned), "has replaced this one")
				store.Stop()
				store.Start()
				f.advanceTime(5 * time.Second)
				require.False(t, f.CoordinatorNodes[0].HasExited())
				f.setCell(leftRow, "later")
			})
		})
	}
}

// Failure: no other store shows that the later group runs, so the abandoned one raises its generation.
func TestAbandonedRebuildDoesNotTakeOverOnlyReachableStore(t *testing.T) {
	clustertest.RunInVirtualTime(t, func(t *testing.T) {
		f := startFixture(t, clustertest.Options{StoreCount: 1})
		abandoned, current, store := f.replaceUnfinishedRebuild(), f.CoordinatorNodes[0], f.StoreNodes[0]
		store.Stop()
		f.runWithCoordinator(abandoned, func() { startNodes([]*clustertest.Node{abandoned, store}) })
		f.advanceTime(15 * time.Second)
		var exitError error
		for _, coordinator := range []*clustertest.Node{abandoned, current} {
			if coordinator.HasExited() {
				exitError = fmt.Errorf("the coordinator at %s exited: %w", coordinator.Address, coordinator.WaitForExit())
			}
			coordinator.Stop()
		}
		require.ErrorContains(t, exitError, abandoned.Address+" exited")
	})
}

// Failure: the store joined after the abandoned rebuild, and so has not been answered by it.
func TestAbandonedRebuildDoesNotTakeOverLaterStore(t *testing.T) {
	clustertest.RunInVirtualTime(t, func(t *testing.T) {
		f := startFixture(t, clustertest.Options{StoreCount: 1})
		abandoned, later := f.replaceUnfinishedRebuild(), f.AddStore()
		f.getStoreID(later)
		f.advanceTime(2 * time.Second)
		stopNodes(f.StoreNodes)
		f.runWithCoordinator(abandoned, func() { startNodes([]*clustertest.Node{abandoned, later}) })
		require.ErrorContains(t, f.waitForExit(abandoned), "has replaced this one")
		later.Stop()
		startNodes(f.StoreNodes)
		f.setCell(leftRow, "later")
	})
}

// The command up learns of a rollback from the exit of its coordinators.
func TestCoordinatorsDetectSecondRollbackToSameSnapshot(t *testing.T) {
	clustertest.RunInVirtualTime(t, func(t *testing.T) {
		f := startFixture(t, clustertest.Options{CoordinatorCount: 3, StoreCount: 1})
		f.waitForCoordinatorRecovery()
		stopNodes(f.StoreNodes)
		synctest.Wait()
		var snapshots []*vfs.MemFS
		for _, coordinator := range f.CoordinatorNodes {
			snapshots = append(snapshots, coordinator.CopyDisk())
		}
		f.allocateShardID()
		f.advanceTime(time.Second)
		stopNodes(f.CoordinatorNodes)
		countExitsAfterRollback := func() (exitCount int) {
			for index, coordinator := range f.CoordinatorNodes {
				coordinator.Disk = snapshots[index].CrashClone(vfs.CrashCloneCfg{})
				coordinator.Start()
			}
			f.advanceTime(electionDuration)
			for _, coordinator := range f.CoordinatorNodes {
				if coordinator.HasExited() {
					require.ErrorContains(t, coordinator.WaitForExit(), "lacks writes")
					exitCount++
				}
				coordinator.Stop()
			}
			return exitCount
		}
		require.Positive(t, countExitsAfterRollback())
		require.Positive(t, countExitsAfterRollback())
	})
}
