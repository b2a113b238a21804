package replication

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/cutwater/cutwater/clustertest"
)

func TestRebuildCountsDrainedStoreOfEarlierRelease(t *testing.T) {
	clustertest.RunInVirtualTime(t, func(t *testing.T) {
		f := startFixture(t, clustertest.Options{StoreCount: 1})
		drained := f.StoreNodes[0]
		f.setCell(leftRow, "value")
		// Only its tombstone tells the store from an empty one that joined this rebuild.
		f.RebuildCoordinators()
		require.Equal(t, "value", f.getCell(leftRow))
		f.moveReplica(leftRow, drained, f.AddStore())
		f.waitUntil("the replica is deleted", func() bool { return f.getLocalShard(drained, leftRow) == nil })
		f.requireRebuildWithoutBarriers(drained)
	})
}

func TestRebuildCountsUnusedStoreOfEarlierRelease(t *testing.T) {
	clustertest.RunInVirtualTime(t, func(t *testing.T) {
		f := startFixture(t, clustertest.Options{StoreCount: 1})
		f.setCell(leftRow, "value")
		unused := f.AddStore()
		f.getStoreID(unused)
		f.requireRebuildWithoutBarriers(unused)
	})
}

// requireRebuildWithoutBarriers leaves upgraded without BARRIERS, as format version 4 does.
// Failure: the rebuild waits for a further store.
func (f *fixture) requireRebuildWithoutBarriers(upgraded *clustertest.Node) {
	f.advanceTime(time.Second)
	stopNodes(f.StoreNodes)
	require.NoError(f.t, upgraded.Disk.Remove("/data/BARRIERS"))
	f.RebuildStoreCount = len(f.StoreNodes)
	f.RebuildCoordinators()
	startNodes(f.StoreNodes)
	require.Equal(f.t, "value", f.getCell(leftRow))
}
