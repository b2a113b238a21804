package rollback

import (
	"fmt"
	"testing"
	"time"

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

// Failure: the rebuilt group has no record of the former store, and admits it without a check of its name.
func TestRebuiltCoordinatorsRefuseReplacedStore(t *testing.T) {
	t.Parallel()
	for _, isRebuildComplete := range []bool{true, false} {
		t.Run(fmt.Sprintf("isRebuildComplete=%t", isRebuildComplete), func(t *testing.T) {
			clustertest.RunInVirtualTime(t, func(t *testing.T) {
				f := fixture.Start(t, clustertest.Options{StoreCount: 1})
				former := f.AddStore()
				formerID := f.GetStoreID(former)
				f.AdvanceTime(time.Second)
				former.Stop()
				f.AdvanceTime(3 * time.Second)
				replacement := f.AddStoreAs(former.Name, "")
				f.AdvanceTime(3 * time.Second)
				require.NotEqual(t, formerID, f.GetStoreID(replacement))

				if isRebuildComplete {
					f.RebuildStoreCount = 2
					f.RebuildCoordinators()
					f.AllocateTimestamp()
				} else {
					f.RebuildStoreCount = 3
					f.RebuildCoordinators()
					f.AdvanceTime(fixture.ElectionDuration)
				}
				former.Start()
				f.AllocateTimestamp()
				f.AdvanceTime(fixture.ElectionDuration)
				require.False(t, replacement.HasExited())
				require.True(t, former.HasExited())
				require.ErrorContains(t, former.WaitForExit(), "is in use")
			})
		})
	}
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
