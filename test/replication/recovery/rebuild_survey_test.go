package recovery

import (
	"context"
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/cutwater/cutwater/clustertest"
	"github.com/cutwater/cutwater/internal/recovery/salvage"
	"github.com/cutwater/cutwater/proto/pb"
	"github.com/cutwater/cutwater/test/replication/fixture"
)

// restartCoordinatorsWithStoreCount is the remedy for a wait for pb.MissingUnnamedStores.
func restartCoordinatorsWithStoreCount(f *fixture.Fixture, storeCount int) {
	fixture.StopNodes(f.CoordinatorNodes)
	f.RebuildStoreCount = storeCount
	fixture.StartNodes(f.CoordinatorNodes)
}

// growSoleVoter copies the only voter's disk, adds two voters, commits a row and stops all stores.
func growSoleVoter(f *fixture.Fixture, isCopyAwareOfOthers bool) *vfs.MemFS {
	disk := f.CopyCurrentDisk(f.StoreNodes[0])
	added := []*clustertest.Node{f.AddStore(), f.AddStore()}
	if f.AdvanceTime(2 * time.Second); isCopyAwareOfOthers {
		disk = f.CopyCurrentDisk(f.StoreNodes[0])
	}
	f.AddVoter(added[0])
	f.AddVoter(added[1])
	f.SetCell(fixture.LeftRow, "committed")
	f.Workload.VerifyReplicas()
	fixture.StopNodes(f.StoreNodes)
	return disk
}

// Failure: the restored store elects itself under its old membership, and serves its old rows.
func TestRebuildWaitsForStoresThatOldCopyDoesNotName(t *testing.T) {
	clustertest.RunInVirtualTime(t, func(t *testing.T) {
		f := fixture.Start(t, clustertest.Options{StoreCount: 1})
		rolledBack, disk := f.StoreNodes[0], growSoleVoter(f, false)
		f.RebuildStoreCount = fixture.OmittedStoreCount
		f.RebuildCoordinators()
		fixture.RestartWithDisk(rolledBack, disk)
		f.RequireRebuildWait("--rebuild-store-count N")

		// Neither a restart record of the copy nor an empty store is evidence.
		rolledBack.Stop()
		f.RebuildCoordinators()
		rolledBack.Start()
		f.RequireRebuildWait("--rebuild-store-count N")
		f.AddStore()
		f.AddStore()
		restartCoordinatorsWithStoreCount(f, 3)
		f.RequireRebuildWait("1 with data have reported")

		fixture.StartNodes(f.StoreNodes[1:3])
		require.Equal(t, "committed", f.GetCell(fixture.LeftRow))
		f.Workload.VerifyReplicas()
	})
}

// Failure: the restored store elects itself while the rebuild waits, and its log diverges.
func TestOldCopyElectsNoLeaderDuringRebuild(t *testing.T) {
	clustertest.RunInVirtualTime(t, func(t *testing.T) {
		f := fixture.Start(t, clustertest.Options{StoreCount: 1})
		rolledBack, disk := f.StoreNodes[0], growSoleVoter(f, true)
		f.RebuildCoordinators()
		fixture.RestartWithDisk(rolledBack, disk)
		f.RequireRebuildWait("waits for store-2")
		_, err := f.CallStore(f.GetStoreID(rolledBack), fixture.NewRead(fixture.LeftRow, 0))
		fixture.RequireFailure(t, pb.Failure_WRONG_STORE, err)

		fixture.StartNodes(f.StoreNodes[1:])
		f.TransferLeader(fixture.LeftRow, rolledBack)
		require.Equal(t, "committed", f.GetCell(fixture.LeftRow))
		f.Workload.VerifyReplicas()
	})
}

func TestStoreCountOfFollowerBindsRebuild(t *testing.T) {
	clustertest.RunInVirtualTime(t, func(t *testing.T) {
		f := fixture.Start(t, clustertest.Options{CoordinatorCount: 3, StoreCount: 1})
		f.StoreNodes[0].Stop()
		f.RebuildStoreCount = fixture.OmittedStoreCount
		f.RebuildCoordinators()
		fixture.RestartWithDisk(f.StoreNodes[0], f.StoreNodes[0].Disk)
		f.RequireRebuildWait("--rebuild-store-count N")
		leaderIndex := slices.Index(f.CoordinatorNodes, f.FindLeader(fixture.CoordinatorGroupID, f.CoordinatorNodes))
		follower := f.CoordinatorNodes[(leaderIndex+1)%3]
		follower.Stop()
		f.RebuildStoreCount = 1
		follower.Start()
		f.SetCell(fixture.LeftRow, "value")
	})
}

// Failure: a shard that is recovered from the copy has a higher epoch, and replaces the current one.
func TestNoShardIsRecoveredBeforeSurveyIsComplete(t *testing.T) {
	clustertest.RunInVirtualTime(t, func(t *testing.T) {
		f := fixture.Start(t, clustertest.Options{})
		rolledBack, retired := f.StoreNodes[0], slices.Clone(f.StoreNodes[1:])
		f.TransferLeader(fixture.LeftRow, rolledBack)
		disk := f.CopyCurrentDisk(rolledBack)
		for _, store := range retired {
			f.MoveReplica(fixture.LeftRow, store, f.AddStore())
		}
		f.SetCell(fixture.LeftRow, "committed")
		f.Workload.VerifyReplicas()
		fixture.StopNodes(f.StoreNodes)
		f.RebuildStoreCount = 3
		f.RebuildCoordinators()
		fixture.RestartWithDisk(rolledBack, disk)
		for _, store := range retired {
			f.DeclareLost(store)
		}
		f.RequireRebuildWait("1 with data have reported")
		f.ConnectClients()
		_, err := salvage.Run(f.NewDeadline(fixture.ElectionDuration), f.Router)
		require.ErrorContains(t, err, "fence the lost stores")
		require.ErrorIs(t, err, context.DeadlineExceeded)
		fixture.StartNodes(f.StoreNodes[3:])
		require.Equal(t, "committed", f.GetCell(fixture.LeftRow))
	})
}

// The only store that knows the last timestamp limit starts last.
func TestRebuildStartsAboveLimitThatOldBarriersFileLacks(t *testing.T) {
	clustertest.RunInVirtualTime(t, func(t *testing.T) {
		clock := new(fixture.ManualClock)
		f := fixture.Start(t, clustertest.Options{Clock: clock.GetTime})
		current, outdated, cutOff := f.StoreNodes[0], f.StoreNodes[1], f.StoreNodes[2]
		f.TransferLeader(fixture.LeftRow, cutOff)
		f.AdvanceTime(time.Second)
		oldFile := fixture.ReadFile(t, outdated.Disk, fixture.BarriersPath)
		reconnect := f.AddFilter(func(m fixture.Message) bool { return m.From == cutOff.Name && m.To == f.CoordinatorNodes[0].Name })
		clock.StepTime(10 * time.Minute)
		f.AdvanceTime(2 * time.Second)
		last := f.AllocateTimestamp()
		fixture.StopNodes([]*clustertest.Node{current, outdated, f.CoordinatorNodes[0]})
		file, err := outdated.Disk.Create(fixture.BarriersPath, vfs.WriteCategoryUnspecified)
		require.NoError(t, err)
		_, err = file.Write(oldFile)
		require.NoError(t, err)
		require.NoError(t, file.Close())
		clock.StepTime(-10 * time.Minute)
		f.RebuildCoordinators()
		reconnect()
		outdated.Start()
		timestamp, err := f.Router.AllocateTimestamp(f.NewDeadline(fixture.ElectionDuration))
		require.ErrorIs(t, err, context.DeadlineExceeded, "allocated %d after %d", timestamp, last)
		current.Start()
		require.Greater(t, f.AllocateTimestamp(), last)
	})
}

// Failure: the new history starts at the copy's timestamp limit, and so includes later snapshots.
func TestRebuildFromOldCopyRefusesSnapshotsThatFollowIt(t *testing.T) {
	clustertest.RunInVirtualTime(t, func(t *testing.T) {
		clock := new(fixture.ManualClock)
		f := fixture.Start(t, clustertest.Options{StoreCount: 1, Clock: clock.GetTime})
		disk := f.CopyCurrentDisk(f.StoreNodes[0])
		clock.StepTime(time.Minute)
		f.AdvanceTime(2 * time.Second)
		f.SetCell(fixture.LeftRow, "lost")
		snapshot := f.AllocateTimestamp()
		f.StoreNodes[0].Stop()
		clock.StepTime(time.Minute)
		f.RebuildStoreCount = 1
		f.RebuildCoordinators()
		fixture.RestartWithDisk(f.StoreNodes[0], disk)
		f.AllocateTimestamp()
		require.Greater(t, f.GetHistoryStart(), snapshot)
	})
}

// The barred stores name only the survivor, whose replica has since moved to a new store.
func TestRebuildWaitsForStoreThatOnlyLostStoreNames(t *testing.T) {
	t.Parallel()
	for _, storeCount := range []int{fixture.OmittedStoreCount, 3} {
		t.Run(fmt.Sprintf("storeCount=%d", storeCount), func(t *testing.T) {
			clustertest.RunInVirtualTime(t, func(t *testing.T) {
				f := fixture.Start(t, clustertest.Options{})
				survivor, barred := f.StoreNodes[0], slices.Clone(f.StoreNodes[1:])
				f.Workload.VerifyReplicas()
				fixture.StopNodes(barred)
				for _, store := range barred {
					f.DeclareLost(store)
				}
				_, err := salvage.Run(f.Ctx, f.Router)
				require.NoError(t, err)
				successor := f.AddStore()
				f.MoveReplica(fixture.LeftRow, survivor, successor)
				fixture.StopNodes([]*clustertest.Node{survivor, successor})
				f.RebuildStoreCount = storeCount
				f.RebuildCoordinators()
				fixture.StartNodes(barred)
				f.DeclareLost(survivor)
				f.RequireRebuildWait("--rebuild-store-count")
			})
		})
	}
}

// Failure: the copy, whose restart record matches it, serves its old rows.
func TestRebuildWithoutCountRefusesCopyWithItsRestartRecord(t *testing.T) {
	clustertest.RunInVirtualTime(t, func(t *testing.T) {
		f := fixture.Start(t, clustertest.Options{StoreCount: 1})
		rolledBack := f.StoreNodes[0]
		f.AdvanceTime(2 * time.Second)
		rolledBack.Stop()
		disk, memory := rolledBack.CopyDisk(), f.CopyMemory(rolledBack)
		rolledBack.Start()
		growSoleVoter(f, false)
		f.RebuildStoreCount = fixture.OmittedStoreCount
		f.RebuildCoordinators()
		rolledBack.Disk, rolledBack.Memory = disk, memory
		rolledBack.Start()
		f.RequireRebuildWait("--rebuild-store-count N")
	})
}
