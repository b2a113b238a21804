package replication

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/cutwater/cutwater/clustertest"
	"github.com/cutwater/cutwater/internal/salvage"
	"github.com/cutwater/cutwater/proto/pb"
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
		f.connectClients()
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
					for range 20 {
						lastShardID = f.allocateShardID()
					}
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

// The restored store has missed two rebuilds, and allocates a shard ID before the others report.
// Failure: it takes the later shard for a new one, and elects a leader that lacks what it once acknowledged.
func TestCopyThatReportsFirstTakesNoFormerShardForNew(t *testing.T) {
	clustertest.RunInVirtualTime(t, func(t *testing.T) {
		f := startFixture(t, clustertest.Options{LogRetentionBytes: smallLogRetentionBytes})
		leader, lagging, rolledBack := f.StoreNodes[0], f.StoreNodes[1], f.StoreNodes[2]
		disk := f.copyCurrentDisk(rolledBack)
		for range 2 {
			f.RebuildCoordinators()
			f.setCell(leftRow, "value")
		}
		f.transferLeader(leftRow, leader)
		right := f.splitShard(boundaryRow)
		for range 20 {
			f.setCell(leftRow, string(make([]byte, 2<<10)))
			time.Sleep(100 * time.Millisecond)
		}
		f.transferLeader(rightRow, leader)
		reconnectLagging := f.isolateReplica(right.Id, lagging.Name)
		f.setCell(rightRow, "committed")
		reconnectLeader := f.addFilter(func(m message) bool {
			return m.involvesNode(leader.Name) && (m.isInGroup(right.Id) || m.offersSnapshot(right.Id))
		})
		reconnectCoordinator := f.addFilter(func(m message) bool {
			return m.involvesNode(f.CoordinatorNodes[0].Name) && (m.involvesNode(leader.Name) || m.involvesNode(lagging.Name))
		})
		rolledBack.Stop()
		f.RebuildCoordinators()
		restartWithDisk(rolledBack, disk)
		f.advanceTime(time.Second)
		reconnectCoordinator()
		reconnectLagging()
		f.waitUntil("a snapshot has created the replica", func() bool { return f.getLocalShard(rolledBack, rightRow).GetId() == right.Id })
		f.advanceTime(electionDuration)
		_, err := f.callStore(f.getStoreID(lagging), newRead(rightRow, 0))
		requireFailure(t, pb.Failure_WRONG_STORE, err)
		reconnectLeader()
		require.Equal(t, "committed", f.getCell(rightRow))
	})
}
