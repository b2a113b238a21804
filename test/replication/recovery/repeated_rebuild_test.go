package recovery

import (
	"fmt"
	"testing"
	"testing/synctest"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/cutwater/cutwater/clustertest"
	"github.com/cutwater/cutwater/test/replication/fixture"
)

// Failure: the second attempt counts the empty store, and ends with the old copy alone.
func TestRepeatedRebuildDoesNotCountEmptyStore(t *testing.T) {
	clustertest.RunInVirtualTime(t, func(t *testing.T) {
		f := fixture.Start(t, clustertest.Options{StoreCount: 1})
		rolledBack := f.StoreNodes[0]
		f.SetCell(fixture.LeftRow, "old")
		disk := f.CopyCurrentDisk(rolledBack)
		current := f.AddStore()
		f.MoveReplica(fixture.LeftRow, rolledBack, current)
		f.SetCell(fixture.LeftRow, "new")
		fixture.StopNodes(f.StoreNodes)
		f.RebuildStoreCount = 2
		f.RebuildCoordinators()
		fixture.RestartWithDisk(rolledBack, disk)
		f.GetStoreID(f.AddStore())
		f.RequireRebuildWait("1 with data have reported")
		f.RebuildCoordinators()
		f.RequireRebuildWait("1 with data have reported")
		current.Start()
		require.Equal(t, "new", f.GetCell(fixture.LeftRow))
	})
}

// runWithCoordinator calls start while the nodes that it starts get only the address of coordinator.
func runWithCoordinator(f *fixture.Fixture, coordinator *clustertest.Node, start func()) {
	current := f.CoordinatorNodes
	f.CoordinatorNodes = []*clustertest.Node{coordinator}
	start()
	synctest.Wait()
	f.CoordinatorNodes = current
}

// replaceUnfinishedRebuild returns the stopped coordinator of an unfinished rebuild, after another
// at a new address has finished.
func replaceUnfinishedRebuild(f *fixture.Fixture) (abandoned *clustertest.Node) {
	f.SetCell(fixture.LeftRow, "value")
	f.Workload.VerifyReplicas()
	f.RebuildStoreCount = len(f.StoreNodes) + 1
	f.RebuildCoordinators()
	f.RequireRebuildWait("with data have reported")
	abandoned = f.CoordinatorNodes[0]
	fixture.StopNodes(f.StoreNodes)
	f.RebuildStoreCount = len(f.StoreNodes)
	f.ReplaceCoordinator(0)
	fixture.StartNodes(f.StoreNodes)
	f.ConnectClients()
	require.Equal(f.T, "value", f.GetCell(fixture.LeftRow))
	// The filter of the balancer also drops the checks of the generation.
	f.EnableBalancer()
	return abandoned
}

// Failure: the abandoned group keeps running, and raises the generation of the store that has its address.
func TestAbandonedRebuildExitsWhileLaterGroupRuns(t *testing.T) {
	t.Parallel()
	for _, isStoreRedirected := range []bool{false, true} {
		t.Run(fmt.Sprintf("isStoreRedirected=%t", isStoreRedirected), func(t *testing.T) {
			clustertest.RunInVirtualTime(t, func(t *testing.T) {
				f := fixture.Start(t, clustertest.Options{})
				abandoned, store := replaceUnfinishedRebuild(f), f.StoreNodes[2]
				store.Stop()
				runWithCoordinator(f, abandoned, func() {
					if abandoned.Start(); isStoreRedirected {
						store.Start()
					}
				})
				require.ErrorContains(t, f.WaitForExit(abandoned), "has replaced this one")
				store.Stop()
				store.Start()
				f.AdvanceTime(5 * time.Second)
				require.False(t, f.CoordinatorNodes[0].HasExited())
				f.SetCell(fixture.LeftRow, "later")
			})
		})
	}
}

// Failure: no other store shows that the later group runs, so the abandoned one raises its generation.
func TestAbandonedRebuildDoesNotTakeOverOnlyReachableStore(t *testing.T) {
	clustertest.RunInVirtualTime(t, func(t *testing.T) {
		f := fixture.Start(t, clustertest.Options{StoreCount: 1})
		abandoned, current, store := replaceUnfinishedRebuild(f), f.CoordinatorNodes[0], f.StoreNodes[0]
		store.Stop()
		runWithCoordinator(f, abandoned, func() { fixture.StartNodes([]*clustertest.Node{abandoned, store}) })
		f.AdvanceTime(15 * time.Second)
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
		f := fixture.Start(t, clustertest.Options{StoreCount: 1})
		abandoned, later := replaceUnfinishedRebuild(f), f.AddStore()
		f.GetStoreID(later)
		f.AdvanceTime(2 * time.Second)
		fixture.StopNodes(f.StoreNodes)
		runWithCoordinator(f, abandoned, func() { fixture.StartNodes([]*clustertest.Node{abandoned, later}) })
		require.ErrorContains(t, f.WaitForExit(abandoned), "has replaced this one")
		later.Stop()
		fixture.StartNodes(f.StoreNodes)
		f.SetCell(fixture.LeftRow, "later")
	})
}

// The command up learns of a rollback from the exit of its coordinators.
func TestCoordinatorsDetectSecondRollbackToSameSnapshot(t *testing.T) {
	clustertest.RunInVirtualTime(t, func(t *testing.T) {
		f := fixture.Start(t, clustertest.Options{CoordinatorCount: 3, StoreCount: 1})
		f.WaitForCoordinatorRecovery()
		fixture.StopNodes(f.StoreNodes)
		synctest.Wait()
		var snapshots []*vfs.MemFS
		for _, coordinator := range f.CoordinatorNodes {
			snapshots = append(snapshots, coordinator.CopyDisk())
		}
		f.AllocateShardID()
		f.AdvanceTime(time.Second)
		fixture.StopNodes(f.CoordinatorNodes)
		countExitsAfterRollback := func() (exitCount int) {
			for index, coordinator := range f.CoordinatorNodes {
				coordinator.Disk = snapshots[index].CrashClone(vfs.CrashCloneCfg{})
				coordinator.Start()
			}
			f.AdvanceTime(fixture.ElectionDuration)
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
