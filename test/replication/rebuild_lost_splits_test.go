package replication

import (
	"context"
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"
	"go.etcd.io/raft/v3/raftpb"

	"github.com/cutwater/cutwater/clustertest"
	"github.com/cutwater/cutwater/internal/salvage"
	"github.com/cutwater/cutwater/proto/pb"
)

// restartWithAcceptedLoss restarts a store with the file by which an operator accepts lost writes.
func (f *fixture) restartWithAcceptedLoss(store *clustertest.Node) {
	f.t.Helper()
	store.Stop()
	file, err := store.Disk.Create(lostWritesPath+".accepted", vfs.WriteCategoryUnspecified)
	require.NoError(f.t, err)
	require.NoError(f.t, file.Close())
	store.Start()
}

func (f *fixture) acceptLossAndRecoverShards(stores ...*clustertest.Node) {
	f.t.Helper()
	for _, store := range stores {
		f.restartWithAcceptedLoss(store)
	}
	f.retryUntilSuccess("recover the shards", func() error {
		_, err := salvage.Run(f.ctx, f.router)
		return err
	})
}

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
					f.acceptLossAndRecoverShards(rolledBack...)
					require.Equal(t, []string{"new", "old"}, []string{f.getCell(movedRow), f.getCell(otherRow)})
				})
			})
		}
	}
}

// Failure: the two earlier copies get the unsplit shard from the third, and serve it.
func TestRebuildRefusesCopiesOfDifferentAges(t *testing.T) {
	clustertest.RunInVirtualTime(t, func(t *testing.T) {
		f := startFixture(t, clustertest.Options{})
		const lastRow = rightRow + "z"
		rolledBack := slices.Clone(f.StoreNodes)
		f.setCell(rightRow, "old")
		f.setCell(lastRow, "old")
		disks := []*vfs.MemFS{f.copyCurrentDisk(rolledBack[0]), f.copyCurrentDisk(rolledBack[1])}
		f.splitShard(boundaryRow)
		disks = append(disks, f.copyCurrentDisk(rolledBack[2]))
		f.splitShard(lastRow)
		f.moveReplica(lastRow, rolledBack[0], f.AddStore())
		f.setCell(lastRow, "new")
		f.workload.verifyReplicas()
		stopNodes(rolledBack)
		f.RebuildStoreCount = 4
		f.RebuildCoordinators()
		for index, store := range rolledBack {
			restartWithDisk(store, disks[index])
		}
		f.requireRebuildWait("waits for store-1")
		for _, store := range rolledBack {
			require.ErrorContains(t, f.waitForExit(store), "lacks a split")
		}
		f.acceptLossAndRecoverShards(rolledBack...)
		require.Equal(t, []string{"old", "new"}, []string{f.getCell(rightRow), f.getCell(lastRow)})
	})
}

// The other store has both halves, so no store exits. It is only a learner of them.
// Failure: the copy elects itself, and the rebuild ends with its unsplit shard.
func TestRebuildDoesNotEndWithUnsplitLeader(t *testing.T) {
	clustertest.RunInVirtualTime(t, func(t *testing.T) {
		f := startFixture(t, clustertest.Options{StoreCount: 1})
		rolledBack := f.StoreNodes[0]
		f.setCell(leftRow, "old")
		f.setCell(rightRow, "old")
		disk := f.copyCurrentDisk(rolledBack)
		f.splitShard(boundaryRow)
		current := f.AddStore()
		f.setCell(rightRow, "new")
		for _, row := range []string{leftRow, rightRow} {
			_, err := f.router.CallStore(f.ctx, f.getStoreID(rolledBack), newRowRequest(row, newMove(f.getShard(row).Id, 0, f.getStoreID(current))))
			requireFailure(t, pb.Failure_PENDING, err)
			f.waitUntil("the learner has a replica", func() bool { return f.getLocalShard(current, row) != nil })
		}
		stopNodes(f.StoreNodes)
		f.RebuildStoreCount = 2
		f.RebuildCoordinators()
		restartWithDisk(rolledBack, disk)
		current.Start()
		_, err := f.router.AllocateTimestamp(f.newDeadline(electionDuration))
		require.ErrorIs(t, err, context.DeadlineExceeded)
		f.acceptLossAndRecoverShards(rolledBack)
		require.Equal(t, []string{"old", "new"}, []string{f.getCell(leftRow), f.getCell(rightRow)})
	})
}

// Failure: the copy finds nothing to recover while it is the only store, and so ends its accepted loss too early.
func TestAcceptedLossWaitsForSurveyOfRebuild(t *testing.T) {
	clustertest.RunInVirtualTime(t, func(t *testing.T) {
		f := startFixture(t, clustertest.Options{StoreCount: 1})
		rolledBack := f.StoreNodes[0]
		f.setCell(leftRow, "old")
		disk := f.copyCurrentDisk(rolledBack)
		f.splitShard(boundaryRow)
		current := f.AddStore()
		f.moveReplica(rightRow, rolledBack, current)
		f.setCell(rightRow, "new")
		stopNodes(f.StoreNodes)
		f.RebuildStoreCount = 2
		f.RebuildCoordinators()
		restartWithDisk(rolledBack, disk)
		f.restartWithAcceptedLoss(rolledBack)
		f.requireRebuildWait("1 with data have reported")
		current.Start()
		f.requireRebuildWait("recover-shards --accept-data-loss")
		f.acceptLossAndRecoverShards()
		require.Equal(t, []string{"old", "new"}, []string{f.getCell(leftRow), f.getCell(rightRow)})
	})
}

// The copies do not know the replica of the fourth store, which keeps asking for their votes.
// Failure: the source takes that replica for its leader once its log is committed, and cannot be salvaged meanwhile.
func TestCopyWithUncommittedEntriesIsSalvagedBesideLaterMember(t *testing.T) {
	clustertest.RunInVirtualTime(t, func(t *testing.T) {
		f := startFixture(t, clustertest.Options{})
		rolledBack := slices.Clone(f.StoreNodes)
		f.transferLeader(leftRow, rolledBack[1])
		f.setCell(rightRow, "old")
		f.workload.verifyReplicas()
		unsplit := f.getShard(leftRow)
		// The leader's copy has the longest log, and so becomes the source.
		resumeEntries := f.addFilter(func(m message) bool { return m.isInGroup(firstShardID) && m.hasType(raftpb.MsgApp) })
		result := startCall(func() error { _, err := f.fetchShard(f.ctx, leftRow); return err })
		f.advanceTime(200 * time.Millisecond)
		var disks []*vfs.MemFS
		for _, store := range rolledBack {
			disks = append(disks, store.CopyDisk())
		}
		resumeEntries()
		require.NoError(t, <-result)
		f.splitShard(boundaryRow)
		f.moveReplica(leftRow, rolledBack[0], f.AddStore())
		f.setCell(leftRow, "new")
		f.workload.verifyReplicas()
		stopNodes(rolledBack)
		f.RebuildStoreCount = 4
		f.RebuildCoordinators()
		for index, store := range rolledBack {
			store.Disk, store.Memory = disks[index], vfs.NewMem()
			f.restartWithAcceptedLoss(store)
		}
		f.requireRebuildWait("recover-shards --accept-data-loss")
		// The request fails while the replica has a leader. The duration covers several requests for its vote.
		f.connectClients()
		sourceID, commitLog := f.getStoreID(rolledBack[1]), &pb.Request{Body: &pb.Request_CommitLog{CommitLog: unsplit}}
		for range 50 {
			_, err := f.router.CallStore(f.ctx, sourceID, commitLog)
			require.NoError(t, err)
			f.advanceTime(100 * time.Millisecond)
		}
		f.acceptLossAndRecoverShards()
		require.Equal(t, []string{"new", "old"}, []string{f.getCell(leftRow), f.getCell(rightRow)})
	})
}
