package replication

import (
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/cutwater/cutwater/client"
	"github.com/cutwater/cutwater/clustertest"
	"github.com/cutwater/cutwater/internal/salvage"
	"github.com/cutwater/cutwater/observer"
	"github.com/cutwater/cutwater/proto/pb"
)

// loseStores gives the stores empty disks at once, and salvages their shards.
func (f *fixture) loseStores(stores ...*clustertest.Node) (ranges []salvage.Range) {
	f.t.Helper()
	oldIDs := map[uint64]bool{}
	for _, store := range stores {
		oldIDs[f.getStoreID(store)] = true
	}
	for _, store := range stores {
		f.markCrashed(store.Name)
	}
	for _, store := range stores {
		restartWithDisk(store, vfs.NewCrashableMem())
		f.waitUntil(store.Name+" has a new identity", func() bool { return !oldIDs[f.getStoreID(store)] })
	}
	// A store registers before it serves.
	f.retryUntilSuccess("plan the salvage", func() error {
		_, err := salvage.Plan(f.ctx, f.router)
		return err
	})
	ranges, err := salvage.Run(f.ctx, f.router)
	require.NoError(f.t, err)
	return ranges
}

// The survivor has acknowledged a split and the commits around it, but knows of no commit.
func TestSalvageAppliesTheUncommittedLogOfTheSurvivor(t *testing.T) {
	clustertest.RunInVirtualTime(t, func(t *testing.T) {
		f := startFixture(t, clustertest.Options{})
		survivor := f.StoreNodes[2]
		f.transferLeader(leftRow, f.StoreNodes[0])
		f.workload.verifyReplicas()
		f.isolateReplica(firstShardID, f.StoreNodes[1].Name)
		f.addFilter(func(m message) bool {
			if m.to == survivor.Name && m.isInGroup(firstShardID) {
				m.raft.Commit = 0
			}
			return false
		})
		f.setCell(rightRow, "before the split")
		require.NoError(t, f.callRow(boundaryRow, newSplit(boundaryRow)))
		f.setCell(leftRow, "after the split")
		require.Equal(t, uint64(firstShardID), f.getLocalShard(survivor, rightRow).Id)

		ranges := f.loseStores(f.StoreNodes[:2]...)
		require.Len(t, ranges, 2)
		require.Equal(t, "before the split", f.getCell(rightRow))
		require.Equal(t, "after the split", f.getCell(leftRow))
		f.enableBalancer()
		f.waitForVoters(f.StoreNodes...)
		f.workload.commitTransactions(3)
		f.workload.verifyReplicas()
	})
}

func TestSalvageCutsSurvivorThatMissedSplit(t *testing.T) {
	clustertest.RunInVirtualTime(t, func(t *testing.T) {
		f := startFixture(t, clustertest.Options{})
		f.setCell(rightRow, "old")
		f.workload.verifyReplicas()
		f.transferLeader(leftRow, f.StoreNodes[0])
		f.isolateReplica(firstShardID, f.StoreNodes[2].Name)
		f.splitShard(boundaryRow)
		f.setCell(rightRow, "lost")
		f.waitUntil("the split is reported", func() bool { return len(f.getStatus().Shards) == 2 })

		require.Len(t, f.loseStores(f.StoreNodes[:2]...), 2)
		require.Equal(t, "old", f.getCell(rightRow))
		f.enableBalancer()
		f.waitForVoters(f.StoreNodes...)
		f.workload.verifyReplicas()
	})
}

// Failure: a transaction copies a version that it read from a lost store, and commits a
// reference to nothing, which fails every later scan of the row.
func TestSalvagedShardRefusesTransactionThatBeganBeforeTheLoss(t *testing.T) {
	clustertest.RunInVirtualTime(t, func(t *testing.T) {
		f := startFixture(t, clustertest.Options{})
		f.workload.verifyReplicas()
		startTimestamp := f.allocateTimestamp()
		f.loseStores(f.StoreNodes[:2]...)
		requireFailure(t, pb.Failure_TOO_OLD, f.callRow(leftRow, newPrewrite(leftRow, leftRow, startTimestamp)))
		f.setCell(leftRow, "later")
	})
}

// Failure: a run commits only on the lost stores, and its delayed report clears the
// notification on the new shard, so the change is never processed.
func TestSalvagedShardKeepsNotificationThatAnEarlierRunReports(t *testing.T) {
	clustertest.RunInVirtualTime(t, func(t *testing.T) {
		f := startFixture(t, clustertest.Options{})
		f.workload.verifyReplicas()
		f.workload.commitTransactions(1)
		f.retryUntilSuccess("replicate the commit", func() error {
			_, err := f.client.CompareReplicas(f.ctx)
			return err
		})
		startTimestamp := f.allocateTimestamp()
		f.loseStores(f.StoreNodes[:2]...)
		getBacklog := func() int {
			progress, err := observer.GetProgress(f.ctx, f.client, runCounter)
			require.NoError(t, err)
			return progress.Backlog
		}
		// The secondary row may still be locked.
		f.waitUntil("both rows are notified", func() bool { return getBacklog() == 2 })
		for row := range f.workload.getAcknowledgedRows() {
			report := &pb.FinishClaimRequest{Observer: runCounter.Name, ClaimId: 1, Rows: []*pb.NotifiedRow{{Row: encodeRow(row), Timestamp: startTimestamp}}}
			require.NoError(t, f.callRow(row, &pb.Request{Body: &pb.Request_FinishClaim{FinishClaim: report}}))
		}
		require.Equal(t, 2, getBacklog())
	})
}

func TestSalvageCreatesObservedEmptyShardWhenNoReplicaIsLeft(t *testing.T) {
	clustertest.RunInVirtualTime(t, func(t *testing.T) {
		f := startFixture(t, clustertest.Options{})
		original := f.StoreNodes[:3]
		f.setCell(leftRow, "kept")
		f.setCell(rightRow, "lost")
		f.splitShard(boundaryRow)
		for _, store := range original {
			f.moveReplica(leftRow, store, f.AddStore())
		}

		ranges := f.loseStores(original...)
		require.Len(t, ranges, 1)
		require.Equal(t, encodeRow(boundaryRow), ranges[0].Start)
		require.Empty(t, ranges[0].SourceStore)
		require.Equal(t, "kept", f.getCell(leftRow))
		require.Empty(t, f.getCell(rightRow))
		_, err := f.client.Update(f.ctx, func(transaction client.ReadWriter) error {
			transaction.Set(client.Key{Table: tableName, Row: rightRow, Column: observedColumn}, []byte("new"))
			return nil
		})
		require.NoError(t, err)
		f.waitUntil("the write has notified its observer", func() bool {
			progress, _ := observer.GetProgress(f.ctx, f.client, runCounter)
			return progress.Backlog == 1
		})
	})
}

// The new coordinator's clock is an hour behind, and the store has only its disk to go by.
func TestRebuiltCoordinatorAllocatesAboveEveryCommit(t *testing.T) {
	clustertest.RunInVirtualTime(t, func(t *testing.T) {
		clock := new(manualClock)
		f := startFixture(t, clustertest.Options{StoreCount: 1, Clock: clock.getTime})
		right := f.splitShard(boundaryRow)
		f.setCell(rightRow, "committed")
		last := f.allocateTimestamp()
		f.StoreNodes[0].Stop()
		clock.stepTime(-time.Hour)
		f.RebuildCoordinators()
		allocated := startCall(func() error {
			timestamp, err := f.router.AllocateTimestamp(f.ctx)
			if err == nil && timestamp <= last {
				return errViolation
			}
			return err
		})
		f.waitForMessages("the coordinator refuses timestamps", 5, func(m message) bool { return m.timestamps != nil || len(allocated) > 0 })
		f.StoreNodes[0].Start()
		require.NoError(t, <-allocated)
		require.Equal(t, "committed", f.getCell(rightRow))
		require.Greater(t, f.splitShard(rightRow).Id, right.Id)
	})
}
