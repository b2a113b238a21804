package recovery

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/cutwater/cutwater/clustertest"
	"github.com/cutwater/cutwater/test/replication/fixture"
)

func TestRebuildCountsDrainedStoreOfEarlierRelease(t *testing.T) {
	clustertest.RunInVirtualTime(t, func(t *testing.T) {
		f := fixture.Start(t, clustertest.Options{StoreCount: 1})
		drained := f.StoreNodes[0]
		f.SetCell(fixture.LeftRow, "value")
		// Only its tombstone tells the store from an empty one that joined this rebuild.
		f.RebuildCoordinators()
		require.Equal(t, "value", f.GetCell(fixture.LeftRow))
		f.MoveReplica(fixture.LeftRow, drained, f.AddStore())
		f.WaitUntil("the replica is deleted", func() bool { return f.GetLocalShard(drained, fixture.LeftRow) == nil })
		requireRebuildWithoutBarriers(f, drained)
	})
}

func TestRebuildCountsUnusedStoreOfEarlierRelease(t *testing.T) {
	clustertest.RunInVirtualTime(t, func(t *testing.T) {
		f := fixture.Start(t, clustertest.Options{StoreCount: 1})
		f.SetCell(fixture.LeftRow, "value")
		unused := f.AddStore()
		f.GetStoreID(unused)
		requireRebuildWithoutBarriers(f, unused)
	})
}

// requireRebuildWithoutBarriers leaves upgraded without BARRIERS, as format version 4 does.
// Failure: the rebuild waits for a further store.
func requireRebuildWithoutBarriers(f *fixture.Fixture, upgraded *clustertest.Node) {
	f.AdvanceTime(time.Second)
	fixture.StopNodes(f.StoreNodes)
	require.NoError(f.T, upgraded.Disk.Remove("/data/BARRIERS"))
	f.RebuildStoreCount = len(f.StoreNodes)
	f.RebuildCoordinators()
	fixture.StartNodes(f.StoreNodes)
	require.Equal(f.T, "value", f.GetCell(fixture.LeftRow))
}
