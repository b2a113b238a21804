package replication

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/cutwater/cutwater/clustertest"
	"github.com/cutwater/cutwater/internal/salvage"
)

// These tests follow the runbook, and fail if the rebuild does not end with the stores' rows.

func TestRebuildCountsBarredStores(t *testing.T) {
	clustertest.RunInVirtualTime(t, func(t *testing.T) {
		f := startFixture(t, clustertest.Options{})
		barred := slices.Clone(f.StoreNodes[1:])
		f.setCell(leftRow, "value")
		f.workload.verifyReplicas()
		stopNodes(barred)
		for _, store := range barred {
			f.declareLost(store)
		}
		f.acceptLossAndRecoverShards()
		f.RebuildStoreCount = 3
		f.RebuildCoordinators()
		for index, store := range barred {
			f.requireRebuildWait(fmt.Sprintf("%d with data have reported", index+1))
			store.Start()
			require.ErrorContains(t, f.waitForExit(store), "shards were recovered without store")
		}
		require.Equal(t, "value", f.getCell(leftRow))
	})
}

// No store has a descriptor of the moved rows.
func TestRebuildRecoversShardThatOldCopyLacks(t *testing.T) {
	clustertest.RunInVirtualTime(t, func(t *testing.T) {
		f := startFixture(t, clustertest.Options{StoreCount: 1})
		rolledBack := f.AddStore()
		f.setCell(leftRow, "kept")
		f.setCell(rightRow, "lost")
		f.splitShard(boundaryRow)
		disk := f.copyCurrentDisk(rolledBack)
		f.moveReplica(rightRow, f.StoreNodes[0], rolledBack)
		f.waitUntil("the moved replica is destroyed", func() bool { return f.getLocalShard(f.StoreNodes[0], rightRow) == nil })
		rolledBack.Stop()
		f.RebuildStoreCount = 2
		f.RebuildCoordinators()
		restartWithDisk(rolledBack, disk)
		f.advanceTime(electionDuration)
		_, err := salvage.Run(f.ctx, f.router)
		require.ErrorContains(t, err, "LOST_WRITES.accepted")
		f.acceptLossAndRecoverShards(rolledBack)
		require.Equal(t, []string{"kept", ""}, []string{f.getCell(leftRow), f.getCell(rightRow)})
	})
}

// Failure: a plan from before the last store reported replaces that store's shard by an empty one.
func TestRecoveryThatWaitsForSurveyPlansAgain(t *testing.T) {
	clustertest.RunInVirtualTime(t, func(t *testing.T) {
		f := startFixture(t, clustertest.Options{StoreCount: 1})
		first, retired := f.StoreNodes[0], f.AddStore()
		f.splitShard(boundaryRow)
		f.moveReplica(rightRow, first, retired)
		f.waitUntil("the moved replica is destroyed", func() bool { return f.getLocalShard(first, rightRow) == nil })
		first.Stop()
		unnamed := f.AddStore()
		f.moveReplica(rightRow, retired, unnamed)
		f.setCell(rightRow, "committed")
		stopNodes(f.StoreNodes)
		f.RebuildStoreCount = 2
		f.RebuildCoordinators()
		first.Start()
		f.declareLost(retired)
		f.connectClients()
		result := startCall(func() error {
			_, err := salvage.Run(f.ctx, f.router)
			return err
		})
		f.requireRebuildWait("1 with data have reported")
		unnamed.Start()
		err := <-result
		require.Equal(t, "committed", f.getCell(rightRow))
		require.ErrorIs(t, err, salvage.ErrQuorumIntact)
	})
}

// The store that missed the earlier attempts reports first. With one earlier attempt, both
// derive their generation from that of the last complete rebuild.
func TestRepeatedRebuildExceedsEarlierAttempts(t *testing.T) {
	t.Parallel()
	for _, attemptCount := range []int{1, 2} {
		t.Run(fmt.Sprintf("attemptCount=%d", attemptCount), func(t *testing.T) {
			clustertest.RunInVirtualTime(t, func(t *testing.T) {
				f := startFixture(t, clustertest.Options{})
				f.RebuildStoreCount = 3
				f.setCell(leftRow, "value")
				f.RebuildCoordinators()
				f.workload.verifyReplicas()
				f.StoreNodes[2].Stop()
				var lastShardID uint64
				for range attemptCount {
					f.RebuildCoordinators()
					f.requireRebuildWait("waits for store-3")
					lastShardID = f.allocateShardID()
				}
				stopNodes(f.StoreNodes[:2])
				f.RebuildCoordinators()
				f.StoreNodes[2].Start()
				f.advanceTime(5 * time.Second)
				startNodes(f.StoreNodes[:2])
				require.Equal(t, "value", f.getCell(leftRow))
				require.Greater(t, f.allocateShardID(), lastShardID)
			})
		})
	}
}
