package recovery

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/cutwater/cutwater/client"
	"github.com/cutwater/cutwater/client/admin"
	"github.com/cutwater/cutwater/clustertest"
	"github.com/cutwater/cutwater/observer"
	"github.com/cutwater/cutwater/proto/pb"
	"github.com/cutwater/cutwater/test/replication/fixture"
)

// The survivor has acknowledged a split and the commits around it, but knows of no commit.
func TestRecoveryAppliesTheUncommittedLogOfTheSurvivor(t *testing.T) {
	clustertest.RunInVirtualTime(t, func(t *testing.T) {
		f := fixture.Start(t, clustertest.Options{})
		survivor := f.StoreNodes[2]
		f.TransferLeader(fixture.LeftRow, f.StoreNodes[0])
		f.Workload.VerifyReplicas()
		f.IsolateReplica(fixture.FirstShardID, f.StoreNodes[1].Name)
		f.AddFilter(func(m fixture.Message) bool {
			if m.To == survivor.Name && m.IsInGroup(fixture.FirstShardID) {
				m.Raft.Commit = 0
			}
			return false
		})
		f.SetCell(fixture.RightRow, "before the split")
		require.NoError(t, f.CallRow(fixture.BoundaryRow, fixture.NewSplit(fixture.BoundaryRow)))
		f.SetCell(fixture.LeftRow, "after the split")
		require.Equal(t, uint64(fixture.FirstShardID), f.GetLocalShard(survivor, fixture.RightRow).Id)

		require.Len(t, f.LoseStores(f.StoreNodes[:2]...).Shards, 2)
		require.Equal(t, "before the split", f.GetCell(fixture.RightRow))
		require.Equal(t, "after the split", f.GetCell(fixture.LeftRow))
		f.EnableBalancer()
		f.WaitForVoters(f.StoreNodes...)
		f.Workload.CommitTransactions(3)
		f.Workload.VerifyReplicas()
	})
}

func TestRecoveryContinuesFromSurvivorThatMissedSplit(t *testing.T) {
	clustertest.RunInVirtualTime(t, func(t *testing.T) {
		f := fixture.Start(t, clustertest.Options{})
		f.SetCell(fixture.RightRow, "old")
		f.Workload.VerifyReplicas()
		f.TransferLeader(fixture.LeftRow, f.StoreNodes[0])
		f.IsolateReplica(fixture.FirstShardID, f.StoreNodes[2].Name)
		f.SplitShard(fixture.BoundaryRow)
		f.SetCell(fixture.RightRow, "lost")
		f.WaitUntil("the split is reported", func() bool { return len(f.GetStatus().Shards) == 2 })

		require.False(t, f.LoseStores(f.StoreNodes[:2]...).Shards[0].HasQuorum)
		require.Equal(t, "old", f.GetCell(fixture.RightRow))
		f.EnableBalancer()
		f.WaitForVoters(f.StoreNodes...)
		f.Workload.VerifyReplicas()
	})
}

// Failure: a transaction copies a version that it read from a lost store, and commits a
// reference to nothing, which fails every later scan of the row.
func TestRecoveredShardRefusesTransactionThatBeganBeforeTheLoss(t *testing.T) {
	clustertest.RunInVirtualTime(t, func(t *testing.T) {
		f := fixture.Start(t, clustertest.Options{})
		f.Workload.VerifyReplicas()
		formerRouter, prewrite := f.Router, fixture.NewPrewrite(fixture.LeftRow, fixture.LeftRow, f.AllocateTimestamp())
		f.LoseStores(f.StoreNodes[:2]...)
		_, err := formerRouter.CallRow(f.Ctx, fixture.EncodeRow(fixture.LeftRow), prewrite)
		require.ErrorIs(t, err, client.ErrClusterReplaced)
		fixture.RequireFailure(t, pb.Failure_TOO_OLD, f.CallRow(fixture.LeftRow, prewrite))
		f.SetCell(fixture.LeftRow, "later")
	})
}

// Failure: a run commits only on the lost stores, and its delayed report clears the
// notification on the new shard, so the change is never processed.
func TestRecoveredShardKeepsNotificationThatAnEarlierRunReports(t *testing.T) {
	clustertest.RunInVirtualTime(t, func(t *testing.T) {
		f := fixture.Start(t, clustertest.Options{})
		f.Workload.VerifyReplicas()
		f.Workload.CommitTransactions(1)
		f.RetryUntilSuccess("replicate the commit", func() error {
			_, err := admin.New(f.Client).CompareReplicas(f.Ctx)
			return err
		})
		startTimestamp := f.AllocateTimestamp()
		f.LoseStores(f.StoreNodes[:2]...)
		getBacklog := func() int {
			progress, err := observer.GetProgress(f.Ctx, f.Client, fixture.RunCounter)
			require.NoError(t, err)
			return progress.Backlog
		}
		// The secondary row may still be locked.
		f.WaitUntil("both rows are notified", func() bool { return getBacklog() == 2 })
		for row := range f.Workload.GetAcknowledgedRows() {
			report := &pb.FinishClaimRequest{Observer: fixture.RunCounter.Name, ClaimId: 1, Rows: []*pb.NotifiedRow{{Row: fixture.EncodeRow(row), Timestamp: startTimestamp}}}
			require.NoError(t, f.CallRow(row, &pb.Request{Body: &pb.Request_FinishClaim{FinishClaim: report}}))
		}
		require.Equal(t, 2, getBacklog())
	})
}

func TestRecoveryCreatesObservedEmptyShardWhenNoReplicaIsLeft(t *testing.T) {
	clustertest.RunInVirtualTime(t, func(t *testing.T) {
		f := fixture.Start(t, clustertest.Options{})
		original := f.StoreNodes[:3]
		f.SetCell(fixture.LeftRow, "kept")
		f.SetCell(fixture.RightRow, "lost")
		f.SplitShard(fixture.BoundaryRow)
		for _, store := range original {
			f.MoveReplica(fixture.LeftRow, store, f.AddStore())
		}

		shards := f.LoseStores(original...).Shards
		require.Len(t, shards, 2)
		require.True(t, shards[0].HasQuorum)
		require.Equal(t, fixture.EncodeRow(fixture.BoundaryRow), shards[1].Shard.Start)
		require.Zero(t, shards[1].SourceShardId)
		require.Equal(t, "kept", f.GetCell(fixture.LeftRow))
		require.Empty(t, f.GetCell(fixture.RightRow))
		_, err := f.Client.Update(f.Ctx, func(transaction client.ReadWriter) error {
			transaction.Set(client.Key{Table: fixture.TableName, Row: fixture.RightRow, Column: fixture.ObservedColumn}, []byte("new"))
			return nil
		})
		require.NoError(t, err)
		f.WaitUntil("the write has notified its observer", func() bool {
			progress, _ := observer.GetProgress(f.Ctx, f.Client, fixture.RunCounter)
			return progress.Backlog == 1
		})
	})
}

// The last timestamp is in no commit, and the new coordinator's clock is an hour behind.
func TestRecoveredOracleAllocatesAboveEveryEarlierTimestamp(t *testing.T) {
	clustertest.RunInVirtualTime(t, func(t *testing.T) {
		clock := new(fixture.ManualClock)
		f := fixture.Start(t, clustertest.Options{StoreCount: 1, Clock: clock.GetTime})
		f.SplitShard(fixture.BoundaryRow)
		f.SetCell(fixture.RightRow, "committed")
		clock.StepTime(time.Hour)
		f.AdvanceTime(2 * time.Second)
		for range 3 {
			last, historyStart := f.AllocateTimestamp(), f.GetHistoryStart()
			f.StoreNodes[0].Kill()
			clock.StepTime(-time.Hour)
			plan := f.Recover(f.StoreNodes...)
			require.Greater(t, f.GetHistoryStart(), max(last, historyStart))
			require.Equal(t, "committed", f.GetCell(fixture.RightRow))
			require.Greater(t, f.AllocateShardID(), uint64(len(plan.Shards)))
		}
	})
}
