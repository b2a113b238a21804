package recovery

import (
	"fmt"
	"slices"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/cutwater/cutwater/clustertest"
	"github.com/cutwater/cutwater/test/replication/fixture"
)

// startAccidentalCluster commits a row, and restarts the coordinators, the third store and further
// stores with empty disks. It returns the stores that have the row, which have stopped.
func startAccidentalCluster(f *fixture.Fixture, emptyStoreCount int, hasRunningSurvivors bool) (survivors []*clustertest.Node) {
	f.SetCell(fixture.LeftRow, "committed")
	f.Workload.VerifyReplicas()
	survivors, emptied := f.StoreNodes[:2], slices.Concat(f.CoordinatorNodes, f.StoreNodes[2:])
	if !hasRunningSurvivors {
		fixture.StopNodes(survivors)
	}
	fixture.StopNodes(emptied)
	for _, node := range emptied {
		fixture.RestartWithDisk(node, vfs.NewCrashableMem())
	}
	for range emptyStoreCount - 1 {
		f.AddStore()
	}
	if hasRunningSurvivors {
		for _, store := range survivors {
			require.ErrorContains(f.T, f.WaitForExit(store), "belongs to cluster")
		}
	}
	f.AdvanceTime(fixture.ElectionDuration)
	return survivors
}

// rebuildBeforeSurvivorsStart expects that the stores of the accidental cluster exit.
func rebuildBeforeSurvivorsStart(f *fixture.Fixture, survivors []*clustertest.Node, expectedWait string) {
	f.RebuildStoreCount = len(survivors)
	f.RebuildCoordinators()
	f.AdvanceTime(fixture.ElectionDuration)
	f.ConnectClients()
	f.RequireRebuildWait(expectedWait)
	fixture.StartNodes(survivors)
	for _, store := range f.StoreNodes[2:] {
		require.ErrorContains(f.T, f.WaitForExit(store), "belongs to cluster")
	}
}

// Failure: the rebuild takes over the empty cluster, and the stores that have the data exit.
func TestRebuildTakesOverClusterThatAnotherHasDisplaced(t *testing.T) {
	t.Parallel()
	for _, emptyStoreCount := range []int{1, 2, 3} {
		t.Run(fmt.Sprint("emptyStoreCount=", emptyStoreCount), func(t *testing.T) {
			clustertest.RunInVirtualTime(t, func(t *testing.T) {
				f := fixture.Start(t, clustertest.Options{CoordinatorCount: 3})
				f.RebuildClusterID = f.GetStatus().History.ClusterId
				survivors := startAccidentalCluster(f, emptyStoreCount, true)
				rebuildBeforeSurvivorsStart(f, survivors, "--rebuild-cluster-id")
				require.Equal(t, "committed", f.GetCell(fixture.LeftRow))
			})
		})
	}
}

// A cluster that has replaced another on purpose leaves the same evidence as an accidental one.
func TestRebuildChoosesNeitherOfTwoClusters(t *testing.T) {
	t.Parallel()
	for _, laterStoreCount := range []int{1, 2, 3} {
		t.Run(fmt.Sprint("laterStoreCount=", laterStoreCount), func(t *testing.T) {
			clustertest.RunInVirtualTime(t, func(t *testing.T) {
				f := fixture.Start(t, clustertest.Options{CoordinatorCount: 3})
				formerStores := startAccidentalCluster(f, laterStoreCount, true)
				f.RebuildStoreCount, f.OmitsRebuildClusterID = len(formerStores), true
				f.RebuildCoordinators()
				fixture.StartNodes(formerStores)
				f.AdvanceTime(3 * fixture.ElectionDuration)
				f.ConnectClients()
				f.RequireRebuildWait("--rebuild-cluster-id")
			})
		})
	}
}

func TestRebuildTakesOverSelectedCluster(t *testing.T) {
	clustertest.RunInVirtualTime(t, func(t *testing.T) {
		f := fixture.Start(t, clustertest.Options{CoordinatorCount: 3})
		f.RebuildClusterID = f.GetStatus().History.ClusterId
		survivors := startAccidentalCluster(f, 3, false)
		rebuildBeforeSurvivorsStart(f, survivors, fmt.Sprintf("--rebuild-cluster-id %x", f.RebuildClusterID))
		fixture.RestartWithDisk(f.StoreNodes[2], vfs.NewCrashableMem())
		require.Equal(t, "committed", f.GetCell(fixture.LeftRow))
	})
}

// No survivor has reached the accidental coordinators, and the operator names no cluster.
func TestRebuildAdoptsNoAccidentalClusterWithoutEvidence(t *testing.T) {
	clustertest.RunInVirtualTime(t, func(t *testing.T) {
		f := fixture.Start(t, clustertest.Options{CoordinatorCount: 3})
		f.RebuildStoreCount = len(startAccidentalCluster(f, 3, false))
		requireRebuildWithoutClusterIDWaits(f)
	})
}

// The stores of the replaced cluster have never reached the coordinators of the current one.
func TestRebuildAdoptsNoReplacedClusterWithoutEvidence(t *testing.T) {
	clustertest.RunInVirtualTime(t, func(t *testing.T) {
		f := fixture.Start(t, clustertest.Options{CoordinatorCount: 3})
		replacedStores := startAccidentalCluster(f, 3, false)
		fixture.StopNodes(f.CoordinatorNodes)
		fixture.StopNodes(f.StoreNodes)
		fixture.StartNodes(replacedStores)
		requireRebuildWithoutClusterIDWaits(f)
	})
}

func requireRebuildWithoutClusterIDWaits(f *fixture.Fixture) {
	f.OmitsRebuildClusterID = true
	f.RebuildCoordinators()
	f.ConnectClients()
	_, err := f.Router.AllocateTimestamp(f.NewDeadline(3 * fixture.ElectionDuration))
	require.Error(f.T, err)
	f.RequireRebuildWait("--rebuild-cluster-id")
}

func TestRebuildWithoutClusterIDNamesIDAndContinuesWithIt(t *testing.T) {
	clustertest.RunInVirtualTime(t, func(t *testing.T) {
		f := fixture.Start(t, clustertest.Options{CoordinatorCount: 3})
		f.SetCell(fixture.LeftRow, "committed")
		clusterID := f.GetStatus().History.ClusterId
		requireRebuildWithoutClusterIDWaits(f)
		f.RequireRebuildWait(fmt.Sprintf("cluster %x has the stores store-1,store-2,store-3", clusterID))
		fixture.StopNodes(f.CoordinatorNodes)
		f.OmitsRebuildClusterID = false
		fixture.StartNodes(f.CoordinatorNodes)
		require.Equal(t, "committed", f.GetCell(fixture.LeftRow))
	})
}
