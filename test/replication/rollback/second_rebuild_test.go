package rollback

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/cutwater/cutwater/clustertest"
	"github.com/cutwater/cutwater/test/knownbug"
	"github.com/cutwater/cutwater/test/replication/fixture"
)

// Failure: the omitted stores send no heartbeat between the rebuilds, so they have no fence, and an unfinished rebuild admits them.
func TestSecondRebuildFencesOmittedStores(t *testing.T) {
	clustertest.RunInVirtualTime(t, func(t *testing.T) {
		f := fixture.Start(t, clustertest.Options{})
		disks, omittedStores := addLaterStores(f)
		fixture.StopNodes(omittedStores)
		rebuildFromCopies(f, disks)
		f.AdvanceTime(10 * time.Second)
		f.RebuildStoreCount = len(disks) + len(omittedStores)
		f.RebuildCoordinators()
		f.AdvanceTime(10 * time.Second)
		expectAdmissionAfterDivergence(f, "second-rebuild-admits-omitted-store", true, omittedStores...)
	})
}

// Failure: an unfinished rebuild records the fences that the fenced store reports, which are those of the former history.
func TestFencedStoreFencesNoOtherStoreInSecondRebuild(t *testing.T) {
	clustertest.RunInVirtualTime(t, func(t *testing.T) {
		f := fixture.Start(t, clustertest.Options{})
		disks := commitAfterCopies(f, f.StoreNodes)
		fenced := f.AddStore()
		f.MoveReplica(fixture.LeftRow, f.StoreNodes[0], fenced)
		f.LoseStores(f.StoreNodes[1:3]...)
		f.AdvanceTime(10 * time.Second)
		fenced.Stop()
		rebuildFromCopies(f, disks)
		fenced.Start()
		require.ErrorContains(t, f.WaitForExit(fenced), "start it with an empty data directory")
		f.AdvanceTime(10 * time.Second)

		f.RebuildStoreCount = len(disks) + 1
		f.RebuildCoordinators()
		f.AdvanceTime(10 * time.Second)
		fenced.Start()
		require.ErrorContains(t, f.WaitForExit(fenced), "start it with an empty data directory")
		f.AdvanceTime(10 * time.Second)
		var exitedStoreNames []string
		for _, store := range f.StoreNodes[:len(disks)] {
			if store.HasExited() {
				require.ErrorContains(t, store.WaitForExit(), "start it with an empty data directory")
				exitedStoreNames = append(exitedStoreNames, store.Name)
			}
		}
		knownbug.ExpectFailure(t, "fenced-store-bars-current-stores-in-second-rebuild", func(t require.TestingT) {
			require.Empty(t, exitedStoreNames, "stores with the current data were fenced")
		})
	})
}
