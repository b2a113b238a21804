package replication

import (
	"context"
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/cutwater/cutwater/clustertest"
	"github.com/cutwater/cutwater/internal/salvage"
	"github.com/cutwater/cutwater/proto/pb"
)

const (
	barriersPath = "/data/BARRIERS"
	// omittedStoreCount is the RebuildStoreCount of coordinators without that flag.
	omittedStoreCount = -1
)

// requireRebuildWait fails unless the rebuild allocates nothing, and reports a wait that contains text.
func (f *fixture) requireRebuildWait(text string) {
	f.t.Helper()
	_, err := f.router.AllocateTimestamp(f.newDeadline(electionDuration))
	require.ErrorIs(f.t, err, context.DeadlineExceeded)
	require.Contains(f.t, fmt.Sprint(f.client.ListRecoveryWaits(f.ctx)), text)
}

// restartCoordinatorsWithStoreCount is the remedy for a wait for pb.MissingUnnamedStores.
func (f *fixture) restartCoordinatorsWithStoreCount(storeCount int) {
	stopNodes(f.CoordinatorNodes)
	f.RebuildStoreCount = storeCount
	startNodes(f.CoordinatorNodes)
}

func stopNodes(nodes []*clustertest.Node) {
	for _, node := range nodes {
		node.Stop()
	}
}

func startNodes(nodes []*clustertest.Node) {
	for _, node := range nodes {
		node.Start()
	}
}

// growSoleVoter copies the only voter's disk, adds two voters, commits a row and stops all stores.
func (f *fixture) growSoleVoter(isCopyAwareOfOthers bool) *vfs.MemFS {
	disk := f.copyCurrentDisk(f.StoreNodes[0])
	added := []*clustertest.Node{f.AddStore(), f.AddStore()}
	if f.advanceTime(2 * time.Second); isCopyAwareOfOthers {
		disk = f.copyCurrentDisk(f.StoreNodes[0])
	}
	f.addVoter(added[0])
	f.addVoter(added[1])
	f.setCell(leftRow, "committed")
	f.workload.verifyReplicas()
	stopNodes(f.StoreNodes)
	return disk
}

// Failure: the restored store elects itself under its old membership, and serves its old rows.
func TestRebuildWaitsForStoresThatOldCopyDoesNotName(t *testing.T) {
	clustertest.RunInVirtualTime(t, func(t *testing.T) {
		f := startFixture(t, clustertest.Options{StoreCount: 1})
		rolledBack, disk := f.StoreNodes[0], f.growSoleVoter(false)
		f.RebuildStoreCount = omittedStoreCount
		f.RebuildCoordinators()
		restartWithDisk(rolledBack, disk)
		f.requireRebuildWait("--rebuild-store-count N")

		// Neither a restart record of the copy nor an empty store is evidence.
		rolledBack.Stop()
		f.RebuildCoordinators()
		rolledBack.Start()
		f.requireRebuildWait("--rebuild-store-count N")
		f.AddStore()
		f.AddStore()
		f.restartCoordinatorsWithStoreCount(3)
		f.requireRebuildWait("1 with data have reported")

		startNodes(f.StoreNodes[1:3])
		require.Equal(t, "committed", f.getCell(leftRow))
		f.workload.verifyReplicas()
	})
}

// Failure: the restored store elects itself while the rebuild waits, and its log diverges.
func TestOldCopyElectsNoLeaderDuringRebuild(t *testing.T) {
	clustertest.RunInVirtualTime(t, func(t *testing.T) {
		f := startFixture(t, clustertest.Options{StoreCount: 1})
		rolledBack, disk := f.StoreNodes[0], f.growSoleVoter(true)
		f.RebuildCoordinators()
		restartWithDisk(rolledBack, disk)
		f.requireRebuildWait("waits for store-2")
		_, err := f.callStore(f.getStoreID(rolledBack), newRead(leftRow, 0))
		requireFailure(t, pb.Failure_WRONG_STORE, err)

		startNodes(f.StoreNodes[1:])
		f.transferLeader(leftRow, rolledBack)
		require.Equal(t, "committed", f.getCell(leftRow))
		f.workload.verifyReplicas()
	})
}

func TestStoreCountOfFollowerBindsRebuild(t *testing.T) {
	clustertest.RunInVirtualTime(t, func(t *testing.T) {
		f := startFixture(t, clustertest.Options{CoordinatorCount: 3, StoreCount: 1})
		f.StoreNodes[0].Stop()
		f.RebuildStoreCount = omittedStoreCount
		f.RebuildCoordinators()
		restartWithDisk(f.StoreNodes[0], f.StoreNodes[0].Disk)
		f.requireRebuildWait("--rebuild-store-count N")
		leaderIndex := slices.Index(f.CoordinatorNodes, f.findLeader(coordinatorGroupID, f.CoordinatorNodes))
		follower := f.CoordinatorNodes[(leaderIndex+1)%3]
		follower.Stop()
		f.RebuildStoreCount = 1
		follower.Start()
		f.setCell(leftRow, "value")
	})
}

// Failure: a shard that is recovered from the copy has a higher epoch, and replaces the current one.
func TestNoShardIsRecoveredBeforeSurveyIsComplete(t *testing.T) {
	clustertest.RunInVirtualTime(t, func(t *testing.T) {
		f := startFixture(t, clustertest.Options{})
		rolledBack, retired := f.StoreNodes[0], slices.Clone(f.StoreNodes[1:])
		f.transferLeader(leftRow, rolledBack)
		disk := f.copyCurrentDisk(rolledBack)
		for _, store := range retired {
			f.moveReplica(leftRow, store, f.AddStore())
		}
		f.setCell(leftRow, "committed")
		f.workload.verifyReplicas()
		stopNodes(f.StoreNodes)
		f.RebuildStoreCount = 3
		f.RebuildCoordinators()
		restartWithDisk(rolledBack, disk)
		for _, store := range retired {
			f.declareLost(store)
		}
		f.requireRebuildWait("1 with data have reported")
		f.connectClients()
		_, err := salvage.Run(f.newDeadline(electionDuration), f.router)
		require.ErrorContains(t, err, "fence the lost stores")
		require.ErrorIs(t, err, context.DeadlineExceeded)
		startNodes(f.StoreNodes[3:])
		require.Equal(t, "committed", f.getCell(leftRow))
	})
}

// The only store that knows the last timestamp limit starts last.
func TestRebuildStartsAboveLimitThatOldBarriersFileLacks(t *testing.T) {
	clustertest.RunInVirtualTime(t, func(t *testing.T) {
		clock := new(manualClock)
		f := startFixture(t, clustertest.Options{Clock: clock.getTime})
		current, outdated, cutOff := f.StoreNodes[0], f.StoreNodes[1], f.StoreNodes[2]
		f.transferLeader(leftRow, cutOff)
		f.advanceTime(time.Second)
		oldFile := readFile(t, outdated.Disk, barriersPath)
		reconnect := f.addFilter(func(m message) bool { return m.from == cutOff.Name && m.to == f.CoordinatorNodes[0].Name })
		clock.stepTime(10 * time.Minute)
		f.advanceTime(2 * time.Second)
		last := f.allocateTimestamp()
		stopNodes([]*clustertest.Node{current, outdated, f.CoordinatorNodes[0]})
		file, err := outdated.Disk.Create(barriersPath, vfs.WriteCategoryUnspecified)
		require.NoError(t, err)
		_, err = file.Write(oldFile)
		require.NoError(t, err)
		require.NoError(t, file.Close())
		clock.stepTime(-10 * time.Minute)
		f.RebuildCoordinators()
		reconnect()
		outdated.Start()
		timestamp, err := f.router.AllocateTimestamp(f.newDeadline(electionDuration))
		require.ErrorIs(t, err, context.DeadlineExceeded, "allocated %d after %d", timestamp, last)
		current.Start()
		require.Greater(t, f.allocateTimestamp(), last)
	})
}

// Failure: the new history starts at the copy's timestamp limit, and so includes later snapshots.
func TestRebuildFromOldCopyRefusesSnapshotsThatFollowIt(t *testing.T) {
	clustertest.RunInVirtualTime(t, func(t *testing.T) {
		clock := new(manualClock)
		f := startFixture(t, clustertest.Options{StoreCount: 1, Clock: clock.getTime})
		disk := f.copyCurrentDisk(f.StoreNodes[0])
		clock.stepTime(time.Minute)
		f.advanceTime(2 * time.Second)
		f.setCell(leftRow, "lost")
		snapshot := f.allocateTimestamp()
		f.StoreNodes[0].Stop()
		clock.stepTime(time.Minute)
		f.RebuildStoreCount = 1
		f.RebuildCoordinators()
		restartWithDisk(f.StoreNodes[0], disk)
		f.allocateTimestamp()
		require.Greater(t, f.getHistoryStart(), snapshot)
	})
}

// The barred stores name only the survivor, whose replica has since moved to a new store.
func TestRebuildWaitsForStoreThatOnlyLostStoreNames(t *testing.T) {
	t.Parallel()
	for _, storeCount := range []int{omittedStoreCount, 3} {
		t.Run(fmt.Sprintf("storeCount=%d", storeCount), func(t *testing.T) {
			clustertest.RunInVirtualTime(t, func(t *testing.T) {
				f := startFixture(t, clustertest.Options{})
				survivor, barred := f.StoreNodes[0], slices.Clone(f.StoreNodes[1:])
				f.workload.verifyReplicas()
				stopNodes(barred)
				for _, store := range barred {
					f.declareLost(store)
				}
				_, err := salvage.Run(f.ctx, f.router)
				require.NoError(t, err)
				successor := f.AddStore()
				f.moveReplica(leftRow, survivor, successor)
				stopNodes([]*clustertest.Node{survivor, successor})
				f.RebuildStoreCount = storeCount
				f.RebuildCoordinators()
				startNodes(barred)
				f.declareLost(survivor)
				f.requireRebuildWait("--rebuild-store-count")
			})
		})
	}
}

// Failure: the copy, whose restart record matches it, serves its old rows.
func TestRebuildWithoutCountRefusesCopyWithItsRestartRecord(t *testing.T) {
	clustertest.RunInVirtualTime(t, func(t *testing.T) {
		f := startFixture(t, clustertest.Options{StoreCount: 1})
		rolledBack := f.StoreNodes[0]
		f.advanceTime(2 * time.Second)
		rolledBack.Stop()
		disk, memory := rolledBack.CopyDisk(), f.copyMemory(rolledBack)
		rolledBack.Start()
		f.growSoleVoter(false)
		f.RebuildStoreCount = omittedStoreCount
		f.RebuildCoordinators()
		rolledBack.Disk, rolledBack.Memory = disk, memory
		rolledBack.Start()
		f.requireRebuildWait("--rebuild-store-count N")
	})
}
