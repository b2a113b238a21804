package protocol_test

import (
	"sync"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/cutwater/cutwater/client"
	"github.com/cutwater/cutwater/client/admin"
	"github.com/cutwater/cutwater/clustertest"
	"github.com/cutwater/cutwater/internal/network/routing"
	"github.com/cutwater/cutwater/internal/protocol/rowcodec"
	"github.com/cutwater/cutwater/proto/pb"
)

var restoreOptions = admin.RestoreOptions{BackupID: "backup", Snapshot: 1, MetadataTable: "metadata"}

// importCounters imports a chunk in which the counter of each of rows is 7.
func (f *fixture) importCounters(rows ...string) error {
	var counters rowcodec.Batch
	for _, row := range rows {
		counters = counters.Append(nil, []byte(row), rowcodec.Mutations{}.Append(rowcodec.Mutation{Operation: rowcodec.OperationAdd, Column: []byte(column), Value: rowcodec.Vector{7}.AppendEncoded(nil)}))
	}
	return admin.New(f.client).ImportBackupChunk(f.ctx, restoreOptions.BackupID, pb.MustMarshal(&pb.BackupChunk{Counters: counters}), false)
}

func (f *fixture) requireClosed(row string) {
	f.t.Helper()
	_, err := f.openSnapshot(f.allocateTimestamp()).Sum(f.ctx, parseKey(row))
	require.ErrorContains(f.t, err, "is incomplete")
}

func TestCommitJustBeforeTheShardsCloseRefusesTheRestore(t *testing.T) {
	clustertest.RunInVirtualTime(t, func(t *testing.T) {
		f := startFixture(t, clustertest.Options{})
		f.splitAt("t:m")
		commitOnce := sync.OnceFunc(func() { f.setCells("live", "t:z") })
		restorer := f.cluster.NewClient(interceptRequests(func(request *pb.Request) responseInterceptor {
			if request.GetRestore() != nil {
				commitOnce()
			}
			return nil
		}))
		require.ErrorIs(t, admin.New(restorer).BeginRestore(f.ctx, restoreOptions), admin.ErrRestoreRefused)
		require.ErrorIs(t, f.importCounters("t:a"), admin.ErrRestoreRefused)
		f.setCells("later", "t:a")
		require.Equal(t, "live", f.getValue("t:z"))
	})
}

func TestRestoreWaitsForATransactionThatHoldsLocks(t *testing.T) {
	clustertest.RunInVirtualTime(t, func(t *testing.T) {
		f := startFixture(t, clustertest.Options{})
		x := f.beginRaw("metadata:primary")
		x.prewriteEach(newSet("metadata:primary", "x"), newSet("t:a", "live"))
		x.commitPrimary()
		restorer := f.cluster.NewClient(interceptRequests(func(request *pb.Request) responseInterceptor {
			return func(response *pb.Response) {
				if request.GetOccupancy() != nil && response.Failure.GetCode() == pb.Failure_PENDING {
					f.enableResolvers()
				}
			}
		}))
		require.ErrorIs(t, admin.New(restorer).BeginRestore(f.ctx, restoreOptions), admin.ErrRestoreRefused)
		require.Equal(t, "live", f.getValue("t:a"))
	})
}

func TestReadDuringWhichTheShardClosesFails(t *testing.T) {
	clustertest.RunInVirtualTime(t, func(t *testing.T) {
		f := startFixture(t, clustertest.Options{})
		x := f.beginRaw("t:a")
		x.prewriteEach(newSet("t:a", "x"), newSet("t:b", "x"))
		x.commitPrimary()
		snapshot, result := f.openSnapshot(f.allocateTimestamp()), make(chan error, 1)
		go func() {
			_, err := snapshot.Get(f.ctx, parseKey("t:b"))
			result <- err
		}()
		f.waitUntil("the reader waits", func() bool { return f.getEventCount("read_lock_waits") > 0 })
		f.callRow("t:b", &pb.Request{Body: &pb.Request_Restore{Restore: &pb.RestoreState{BackupId: "backup", MetadataPrefix: []byte("metadata:")}}})
		x.resolveRows("t:b")
		require.ErrorContains(t, <-result, "is incomplete")
	})
}

func TestRestoreThatFinishedOnSomeShardsCanRunAgain(t *testing.T) {
	clustertest.RunInVirtualTime(t, func(t *testing.T) {
		f := startFixture(t, clustertest.Options{})
		require.NoError(t, admin.New(f.client).BeginRestore(f.ctx, restoreOptions))
		f.splitAt("t:m")
		require.NoError(t, f.importCounters("t:a", "t:z"))
		f.requireClosed("t:a")
		f.callRow("t:a", &pb.Request{Body: &pb.Request_Restore{Restore: &pb.RestoreState{Phase: pb.RestoreState_FINISHED, BackupId: restoreOptions.BackupID}}})
		f.addToCounter("t:a", 1)

		// A merge would open the rows of the right shard.
		_, err := f.router.CallRow(f.ctx, []byte("t:a"), &pb.Request{Body: &pb.Request_Merge{Merge: &pb.MergeRequest{Right: f.findShard("t:z")}}})
		requireFailure(t, pb.Failure_INVALID, err)
		f.restartStores()
		f.requireClosed("t:z")

		require.NoError(t, admin.New(f.client).BeginRestore(f.ctx, restoreOptions))
		require.NoError(t, f.importCounters("t:a", "t:z"))
		require.NoError(t, admin.New(f.client).FinishRestore(f.ctx, restoreOptions.BackupID, nil))
		require.Equal(t, []int64{8, 7}, []int64{f.getSum("t:a"), f.getSum("t:z")})
	})
}

func TestBackupWaitsForATransactionThatCommittedBeforeItsSnapshot(t *testing.T) {
	clustertest.RunInVirtualTime(t, func(t *testing.T) {
		f := startFixture(t, clustertest.Options{})
		x := f.beginRaw("t:a")
		x.prewriteEach(newSet("t:a", "x"), newSet("t:secondary", "x"))
		x.commitPrimary()
		timestamp := client.Timestamp(f.allocateTimestamp())
		reader := f.cluster.NewClient(interceptRequests(func(*pb.Request) responseInterceptor {
			return func(response *pb.Response) {
				if response.Failure.GetCode() == pb.Failure_PENDING {
					f.enableResolvers()
				}
			}
		}))
		chunk, _, err := admin.New(reader).ReadBackupChunk(f.ctx, pb.MustMarshal(&pb.BackupCursor{Start: []byte("t:s"), End: rowcodec.MaxRow}), timestamp, timestamp)
		require.NoError(t, err)
		require.Contains(t, string(chunk), "t:secondary")
	})
}

// A recovered shard may lack chunks that the restore has recorded as imported.
func TestRestoreNeitherResumesNorFinishesInNewHistory(t *testing.T) {
	clustertest.RunInVirtualTime(t, func(t *testing.T) {
		f := startFixture(t, clustertest.Options{})
		require.NoError(t, admin.New(f.client).BeginRestore(f.ctx, restoreOptions))
		_, err := routing.CallCoordinator(f.ctx, f.router, pb.CoordinatorClient.StartHistory, &pb.StartHistoryRequest{Timestamp: f.allocateTimestamp()})
		require.NoError(t, err)
		require.ErrorIs(t, admin.New(f.client).BeginRestore(f.ctx, restoreOptions), admin.ErrRestoreRefused)
		require.ErrorContains(t, admin.New(f.client).FinishRestore(f.ctx, restoreOptions.BackupID, nil), "start from empty data directories")
		f.requireClosed("t:a")
	})
}

// Failure: the shards open while their stable timestamps precede the restored rows.
func TestViewJustAfterRestoreHasTheRestoredRows(t *testing.T) {
	clustertest.RunInVirtualTime(t, func(t *testing.T) {
		f := startFixture(t, clustertest.Options{})
		f.waitForStable("t:a")
		require.NoError(t, admin.New(f.client).BeginRestore(f.ctx, restoreOptions))
		require.NoError(t, f.importCounters("t:a"))
		require.NoError(t, admin.New(f.client).FinishRestore(f.ctx, restoreOptions.BackupID, nil))
		response := f.callRow("t:a", &pb.Request{Body: &pb.Request_Occupancy{Occupancy: &pb.OccupancyRequest{}}})
		require.Greater(t, f.getProgress("t:a").StableTimestamp, response.Occupancy.Restore.Timestamp)
		var sum client.Counter
		_, err := f.cluster.NewClient().View(f.ctx, 0, func(reader client.Reader) (err error) {
			sum, err = reader.Sum(f.ctx, parseKey("t:a"))
			return err
		})
		require.NoError(t, err)
		require.EqualValues(t, 7, sum.GetValue(0))
	})
}
