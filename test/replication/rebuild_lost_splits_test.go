package replication

import (
	"fmt"
	"slices"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/cutwater/cutwater/clustertest"
	"github.com/cutwater/cutwater/internal/salvage"
)

// Failure: the copies serve their unsplit shard, or the rebuild never ends.
func TestRebuildRefusesCopiesThatPrecedeSplit(t *testing.T) {
	t.Parallel()
	for _, replicaCount := range []int{1, 3} {
		for movedRow, otherRow := range map[string]string{leftRow: rightRow, rightRow: leftRow} {
			t.Run(fmt.Sprintf("replicaCount=%d,movedRow=%s", replicaCount, movedRow), func(t *testing.T) {
				clustertest.RunInVirtualTime(t, func(t *testing.T) {
					f := startFixture(t, clustertest.Options{StoreCount: replicaCount})
					rolledBack := slices.Clone(f.StoreNodes)
					f.setCell(movedRow, "old")
					f.setCell(otherRow, "old")
					var disks []*vfs.MemFS
					for _, store := range rolledBack {
						disks = append(disks, f.copyCurrentDisk(store))
					}
					f.splitShard(boundaryRow)
					f.moveReplica(movedRow, rolledBack[0], f.AddStore())
					f.setCell(movedRow, "new")
					f.workload.verifyReplicas()
					stopNodes(rolledBack)
					f.RebuildStoreCount = replicaCount + 1
					f.RebuildCoordinators()
					for index, store := range rolledBack {
						restartWithDisk(store, disks[index])
					}
					for _, store := range rolledBack {
						require.ErrorContains(t, f.waitForExit(store), "lacks a split")
					}
					f.requireRebuildWait("waits for store-1")
					for _, store := range rolledBack {
						file, err := store.Disk.Create(lostWritesPath+".accepted", vfs.WriteCategoryUnspecified)
						require.NoError(t, err)
						require.NoError(t, file.Close())
						store.Start()
					}
					f.retryUntilSuccess("recover the shards", func() error {
						_, err := salvage.Run(f.ctx, f.router)
						return err
					})
					require.Equal(t, []string{"new", "old"}, []string{f.getCell(movedRow), f.getCell(otherRow)})
				})
			})
		}
	}
}
