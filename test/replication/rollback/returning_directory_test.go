package rollback

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/cutwater/cutwater/clustertest"
	"github.com/cutwater/cutwater/test/replication/fixture"
)

// countRefusedStores counts the stores that have exited, and fails unless each reports lost writes.
func countRefusedStores(f *fixture.Fixture) (refusedCount int) {
	f.T.Helper()
	for _, store := range f.StoreNodes {
		if store.HasExited() {
			require.ErrorContains(f.T, store.WaitForExit(), "lacks writes")
			refusedCount++
		}
	}
	return refusedCount
}

// Failure: each run on a copy registers an incarnation before it is refused, so no current directory counts as intact.
func TestCurrentDirectoriesServeAfterAllCopiesWereRefused(t *testing.T) {
	clustertest.RunInVirtualTime(t, func(t *testing.T) {
		f := fixture.Start(t, clustertest.Options{})
		f.Workload.VerifyReplicas()
		otherDisks := copyStoppedStores(f)
		f.SetCell(fixture.LeftRow, "committed")
		swapDisks := func() {
			fixture.StopNodes(f.StoreNodes)
			for index, store := range f.StoreNodes {
				store.Disk, otherDisks[index] = otherDisks[index], store.Disk
			}
			fixture.StartNodes(f.StoreNodes)
		}
		f.Workload.VerifyReplicas()
		swapDisks()
		requireSomeStoreRefused(f)
		swapDisks()
		f.AdvanceTime(2 * fixture.ElectionDuration)
		require.Zero(t, countRefusedStores(f))
		require.Equal(t, "committed", f.GetCell(fixture.LeftRow))
	})
}
