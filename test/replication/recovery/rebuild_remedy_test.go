package recovery

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/cutwater/cutwater/clustertest"
	"github.com/cutwater/cutwater/internal/recovery/salvage"
	"github.com/cutwater/cutwater/proto/pb"
	"github.com/cutwater/cutwater/test/replication/fixture"
)

// These tests follow the runbook, and fail if the rebuild does not end with the stores' rows.

func TestRebuildCountsBarredStores(t *testing.T) {
	clustertest.RunInVirtualTime(t, func(t *testing.T) {
		f := fixture.Start(t, clustertest.Options{})
		barred := slices.Clone(f.StoreNodes[1:])
		f.SetCell(fixture.LeftRow, "value")
		f.Workload.VerifyReplicas()
		fixture.StopNodes(barred)
		for _, store := range barred {
			f.DeclareLost(store)
		}
		acceptLossAndRecoverShards(f)
		f.RebuildStoreCount = 3
		f.RebuildCoordinators()
		for index, store := range barred {
			f.RequireRebuildWait(fmt.Sprintf("%d with data have reported", index+1))
			store.Start()
			require.ErrorContains(t, f.WaitForExit(store), "shards were recovered without store")
		}
		require.Equal(t, "value", f.GetCell(fixture.LeftRow))
	})
}

// No store has a descriptor of the moved rows.
func TestRebuildRecoversShardThatOldCopyLacks(t *testing.T) {
	clustertest.RunInVirtualTime(t, func(t *testing.T) {
		f := fixture.Start(t, clustertest.Options{StoreCount: 1})
		rolledBack := f.AddStore()
		f.SetCell(fixture.LeftRow, "kept")
		f.SetCell(fixture.RightRow, "lost")
		f.SplitShard(fixture.BoundaryRow)
		disk := f.CopyCurrentDisk(rolledBack)
		f.MoveReplica(fixture.RightRow, f.StoreNodes[0], rolledBack)
		f.WaitUntil("the moved replica is destroyed", func() bool { return f.GetLocalShard(f.StoreNodes[0], fixture.RightRow) == nil })
		rolledBack.Stop()
		f.RebuildStoreCount = 2
		f.RebuildCoordinators()
		fixture.RestartWithDisk(rolledBack, disk)
		f.AdvanceTime(fixture.ElectionDuration)
		f.ConnectClients()
		_, err := salvage.Run(f.Ctx, f.Router)
		require.ErrorContains(t, err, "LOST_WRITES.accepted")
		acceptLossAndRecoverShards(f, rolledBack)
		require.Equal(t, []string{"kept", ""}, []string{f.GetCell(fixture.LeftRow), f.GetCell(fixture.RightRow)})
	})
}

// Failure: a plan from before the last store reported replaces that store's shard by an empty one.
func TestRecoveryThatWaitsForSurveyPlansAgain(t *testing.T) {
	clustertest.RunInVirtualTime(t, func(t *testing.T) {
		f := fixture.Start(t, clustertest.Options{StoreCount: 1})
		first, retired := f.StoreNodes[0], f.AddStore()
		f.SplitShard(fixture.BoundaryRow)
		f.MoveReplica(fixture.RightRow, first, retired)
		f.WaitUntil("the moved replica is destroyed", func() bool { return f.GetLocalShard(first, fixture.RightRow) == nil })
		first.Stop()
		unnamed := f.AddStore()
		f.MoveReplica(fixture.RightRow, retired, unnamed)
		f.SetCell(fixture.RightRow, "committed")
		fixture.StopNodes(f.StoreNodes)
		f.RebuildStoreCount = 2
		f.RebuildCoordinators()
		first.Start()
		f.DeclareLost(retired)
		f.ConnectClients()
		result := fixture.StartCall(func() error {
			_, err := salvage.Run(f.Ctx, f.Router)
			return err
		})
		f.RequireRebuildWait("1 with data have reported")
		unnamed.Start()
		err := <-result
		require.Equal(t, "committed", f.GetCell(fixture.RightRow))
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
				f := fixture.Start(t, clustertest.Options{})
				f.RebuildStoreCount = 3
				f.SetCell(fixture.LeftRow, "value")
				f.RebuildCoordinators()
				f.Workload.VerifyReplicas()
				f.StoreNodes[2].Stop()
				var lastShardID uint64
				for range attemptCount {
					f.RebuildCoordinators()
					f.RequireRebuildWait("waits for store-3")
					for range 20 {
						lastShardID = f.AllocateShardID()
					}
				}
				fixture.StopNodes(f.StoreNodes[:2])
				f.RebuildCoordinators()
				f.StoreNodes[2].Start()
				f.AdvanceTime(5 * time.Second)
				fixture.StartNodes(f.StoreNodes[:2])
				require.Equal(t, "value", f.GetCell(fixture.LeftRow))
				require.Greater(t, f.AllocateShardID(), lastShardID)
			})
		})
	}
}

// The restored store has missed two rebuilds, and allocates a shard ID before the others report.
// Failure: it takes the later shard for a new one, and elects a leader that lacks what it once acknowledged.
func TestCopyThatReportsFirstTakesNoFormerShardForNew(t *testing.T) {
	clustertest.RunInVirtualTime(t, func(t *testing.T) {
		f := fixture.Start(t, clustertest.Options{LogRetentionBytes: fixture.SmallLogRetentionBytes})
		leader, lagging, rolledBack := f.StoreNodes[0], f.StoreNodes[1], f.StoreNodes[2]
		disk := f.CopyCurrentDisk(rolledBack)
		for range 2 {
			f.RebuildCoordinators()
			f.SetCell(fixture.LeftRow, "value")
		}
		f.TransferLeader(fixture.LeftRow, leader)
		right := f.SplitShard(fixture.BoundaryRow)
		for range 20 {
			f.SetCell(fixture.LeftRow, string(make([]byte, 2<<10)))
			time.Sleep(100 * time.Millisecond)
		}
		f.TransferLeader(fixture.RightRow, leader)
		reconnectLagging := f.IsolateReplica(right.Id, lagging.Name)
		f.SetCell(fixture.RightRow, "committed")
		reconnectLeader := f.AddFilter(func(m fixture.Message) bool {
			return m.InvolvesNode(leader.Name) && (m.IsInGroup(right.Id) || m.OffersSnapshot(right.Id))
		})
		reconnectCoordinator := f.AddFilter(func(m fixture.Message) bool {
			return m.InvolvesNode(f.CoordinatorNodes[0].Name) && (m.InvolvesNode(leader.Name) || m.InvolvesNode(lagging.Name))
		})
		rolledBack.Stop()
		f.RebuildCoordinators()
		fixture.RestartWithDisk(rolledBack, disk)
		f.AdvanceTime(time.Second)
		reconnectCoordinator()
		reconnectLagging()
		f.WaitUntil("a snapshot has created the replica", func() bool { return f.GetLocalShard(rolledBack, fixture.RightRow).GetId() == right.Id })
		f.AdvanceTime(fixture.ElectionDuration)
		_, err := f.CallStore(f.GetStoreID(lagging), fixture.NewRead(fixture.RightRow, 0))
		fixture.RequireFailure(t, pb.Failure_WRONG_STORE, err)
		reconnectLeader()
		require.Equal(t, "committed", f.GetCell(fixture.RightRow))
	})
}
