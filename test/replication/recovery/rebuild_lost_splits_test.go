package recovery

import (
	"context"
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"
	"go.etcd.io/raft/v3/raftpb"
	"google.golang.org/grpc"

	"github.com/cutwater/cutwater/clustertest"
	"github.com/cutwater/cutwater/internal/protocol/migration"
	"github.com/cutwater/cutwater/internal/recovery/salvage"
	"github.com/cutwater/cutwater/proto/pb"
	"github.com/cutwater/cutwater/test/replication/fixture"
)

// restartWithAcceptedLoss restarts a store with the file by which an operator accepts lost writes.
func restartWithAcceptedLoss(f *fixture.Fixture, store *clustertest.Node) {
	f.T.Helper()
	store.Stop()
	file, err := store.Disk.Create(fixture.LostWritesPath+".accepted", vfs.WriteCategoryUnspecified)
	require.NoError(f.T, err)
	require.NoError(f.T, file.Close())
	store.Start()
}

func acceptLossAndRecoverShards(f *fixture.Fixture, stores ...*clustertest.Node) {
	f.T.Helper()
	for _, store := range stores {
		restartWithAcceptedLoss(f, store)
	}
	f.RetryUntilSuccess("recover the shards", func() error {
		_, err := salvage.Run(f.Ctx, f.Router)
		return err
	})
}

// Failure: the copies serve their unsplit shard, or the rebuild never ends.
func TestRebuildRefusesCopiesThatPrecedeSplit(t *testing.T) {
	t.Parallel()
	for _, replicaCount := range []int{1, 3} {
		for movedRow, otherRow := range map[string]string{fixture.LeftRow: fixture.RightRow, fixture.RightRow: fixture.LeftRow} {
			t.Run(fmt.Sprintf("replicaCount=%d,movedRow=%s", replicaCount, movedRow), func(t *testing.T) {
				clustertest.RunInVirtualTime(t, func(t *testing.T) {
					f := fixture.Start(t, clustertest.Options{StoreCount: replicaCount})
					rolledBack := slices.Clone(f.StoreNodes)
					f.SetCell(movedRow, "old")
					f.SetCell(otherRow, "old")
					var disks []*vfs.MemFS
					for _, store := range rolledBack {
						disks = append(disks, f.CopyCurrentDisk(store))
					}
					f.SplitShard(fixture.BoundaryRow)
					f.MoveReplica(movedRow, rolledBack[0], f.AddStore())
					f.SetCell(movedRow, "new")
					f.Workload.VerifyReplicas()
					fixture.StopNodes(rolledBack)
					f.RebuildStoreCount = replicaCount + 1
					f.RebuildCoordinators()
					for index, store := range rolledBack {
						fixture.RestartWithDisk(store, disks[index])
					}
					for _, store := range rolledBack {
						require.ErrorContains(t, f.WaitForExit(store), "lacks a split")
					}
					f.RequireRebuildWait("waits for store-1")
					acceptLossAndRecoverShards(f, rolledBack...)
					require.Equal(t, []string{"new", "old"}, []string{f.GetCell(movedRow), f.GetCell(otherRow)})
				})
			})
		}
	}
}

// Failure: the two earlier copies get the unsplit shard from the third, and serve it.
func TestRebuildRefusesCopiesOfDifferentAges(t *testing.T) {
	clustertest.RunInVirtualTime(t, func(t *testing.T) {
		f := fixture.Start(t, clustertest.Options{})
		const lastRow = fixture.RightRow + "z"
		rolledBack := slices.Clone(f.StoreNodes)
		f.SetCell(fixture.RightRow, "old")
		f.SetCell(lastRow, "old")
		disks := []*vfs.MemFS{f.CopyCurrentDisk(rolledBack[0]), f.CopyCurrentDisk(rolledBack[1])}
		f.SplitShard(fixture.BoundaryRow)
		disks = append(disks, f.CopyCurrentDisk(rolledBack[2]))
		f.SplitShard(lastRow)
		f.MoveReplica(lastRow, rolledBack[0], f.AddStore())
		f.SetCell(lastRow, "new")
		f.Workload.VerifyReplicas()
		fixture.StopNodes(rolledBack)
		f.RebuildStoreCount = 4
		f.RebuildCoordinators()
		for index, store := range rolledBack {
			fixture.RestartWithDisk(store, disks[index])
		}
		f.RequireRebuildWait("waits for store-1")
		for _, store := range rolledBack {
			require.ErrorContains(t, f.WaitForExit(store), "lacks a split")
		}
		acceptLossAndRecoverShards(f, rolledBack...)
		require.Equal(t, []string{"old", "new"}, []string{f.GetCell(fixture.RightRow), f.GetCell(lastRow)})
	})
}

// The other store has both halves, so no store exits. It is only a learner of them.
// Failure: the copy elects itself, and the rebuild ends with its unsplit shard.
func TestRebuildDoesNotEndWithUnsplitLeader(t *testing.T) { checkRebuildWithUnsplitLeader(t) }

func TestFirstShardBeginsAtClusterVersion(t *testing.T) {
	clustertest.RunInVirtualTime(t, func(t *testing.T) {
		f := fixture.Start(t, clustertest.Options{StoreCount: 1})
		f.WaitUntil("the shard reports the cluster version", func() bool {
			shards := f.GetStatus().Shards
			return len(shards) > 0 && shards[0].Report.ClusterVersion == migration.MaxClusterVersion
		})
		require.EqualValues(t, 1, f.GetShard(fixture.LeftRow).Epoch)
	})
}

func checkRebuildWithUnsplitLeader(t *testing.T, dialOptions ...grpc.DialOption) {
	clustertest.RunInVirtualTime(t, func(t *testing.T) {
		f := fixture.Start(t, clustertest.Options{StoreCount: 1}, dialOptions...)
		rolledBack := f.StoreNodes[0]
		f.SetCell(fixture.LeftRow, "old")
		f.SetCell(fixture.RightRow, "old")
		disk := f.CopyCurrentDisk(rolledBack)
		f.SplitShard(fixture.BoundaryRow)
		current := f.AddStore()
		f.SetCell(fixture.RightRow, "new")
		for _, row := range []string{fixture.LeftRow, fixture.RightRow} {
			_, err := f.Router.CallStore(f.Ctx, f.GetStoreID(rolledBack), fixture.NewRowRequest(row, fixture.NewMove(f.GetShard(row).Id, 0, f.GetStoreID(current))))
			fixture.RequireFailure(t, pb.Failure_PENDING, err)
			f.WaitUntil("the learner has a replica", func() bool { return f.GetLocalShard(current, row) != nil })
		}
		fixture.StopNodes(f.StoreNodes)
		f.RebuildStoreCount = 2
		f.RebuildCoordinators()
		fixture.RestartWithDisk(rolledBack, disk)
		current.Start()
		_, err := f.Router.AllocateTimestamp(f.NewDeadline(fixture.ElectionDuration))
		require.ErrorIs(t, err, context.DeadlineExceeded)
		acceptLossAndRecoverShards(f, rolledBack)
		require.Equal(t, []string{"old", "new"}, []string{f.GetCell(fixture.LeftRow), f.GetCell(fixture.RightRow)})
	})
}

// Failure: the copy finds nothing to recover while it is the only store, and so ends its accepted loss too early.
func TestAcceptedLossWaitsForSurveyOfRebuild(t *testing.T) {
	clustertest.RunInVirtualTime(t, func(t *testing.T) {
		f := fixture.Start(t, clustertest.Options{StoreCount: 1})
		rolledBack := f.StoreNodes[0]
		f.SetCell(fixture.LeftRow, "old")
		disk := f.CopyCurrentDisk(rolledBack)
		f.SplitShard(fixture.BoundaryRow)
		current := f.AddStore()
		f.MoveReplica(fixture.RightRow, rolledBack, current)
		f.SetCell(fixture.RightRow, "new")
		fixture.StopNodes(f.StoreNodes)
		f.RebuildStoreCount = 2
		f.RebuildCoordinators()
		fixture.RestartWithDisk(rolledBack, disk)
		restartWithAcceptedLoss(f, rolledBack)
		f.RequireRebuildWait("1 with data have reported")
		current.Start()
		f.RequireRebuildWait("recover-shards --accept-data-loss")
		acceptLossAndRecoverShards(f)
		require.Equal(t, []string{"old", "new"}, []string{f.GetCell(fixture.LeftRow), f.GetCell(fixture.RightRow)})
	})
}

// The copies do not know the replica of the fourth store, which keeps asking for their votes.
// Failure: the source takes that replica for its leader once its log is committed, and cannot be salvaged meanwhile.
func TestCopyWithUncommittedEntriesIsSalvagedBesideLaterMember(t *testing.T) {
	clustertest.RunInVirtualTime(t, func(t *testing.T) {
		f := fixture.Start(t, clustertest.Options{})
		rolledBack := slices.Clone(f.StoreNodes)
		f.TransferLeader(fixture.LeftRow, rolledBack[1])
		f.SetCell(fixture.RightRow, "old")
		f.Workload.VerifyReplicas()
		unsplit := f.GetShard(fixture.LeftRow)
		// The leader's copy has the longest log, and so becomes the source.
		resumeEntries := f.AddFilter(func(m fixture.Message) bool { return m.IsInGroup(fixture.FirstShardID) && m.HasType(raftpb.MsgApp) })
		result := fixture.StartCall(func() error { _, err := f.FetchShard(f.Ctx, fixture.LeftRow); return err })
		f.AdvanceTime(200 * time.Millisecond)
		var disks []*vfs.MemFS
		for _, store := range rolledBack {
			disks = append(disks, store.CopyDisk())
		}
		resumeEntries()
		require.NoError(t, <-result)
		f.SplitShard(fixture.BoundaryRow)
		f.MoveReplica(fixture.LeftRow, rolledBack[0], f.AddStore())
		f.SetCell(fixture.LeftRow, "new")
		f.Workload.VerifyReplicas()
		fixture.StopNodes(rolledBack)
		f.RebuildStoreCount = 4
		f.RebuildCoordinators()
		for index, store := range rolledBack {
			store.Disk, store.Memory = disks[index], vfs.NewMem()
			restartWithAcceptedLoss(f, store)
		}
		f.RequireRebuildWait("recover-shards --accept-data-loss")
		// The request fails while the replica has a leader. The duration covers several requests for its vote.
		f.ConnectClients()
		sourceID, commitLog := f.GetStoreID(rolledBack[1]), &pb.Request{Body: &pb.Request_CommitLog{CommitLog: unsplit}}
		for range 50 {
			_, err := f.Router.CallStore(f.Ctx, sourceID, commitLog)
			require.NoError(t, err)
			f.AdvanceTime(100 * time.Millisecond)
		}
		acceptLossAndRecoverShards(f)
		require.Equal(t, []string{"new", "old"}, []string{f.GetCell(fixture.LeftRow), f.GetCell(fixture.RightRow)})
	})
}
