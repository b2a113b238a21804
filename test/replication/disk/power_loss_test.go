package disk

import (
	"context"
	"fmt"
	"math/rand/v2"
	"slices"
	"sync/atomic"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
	"github.com/stretchr/testify/require"

	"github.com/cutwater/cutwater/clustertest"
	"github.com/cutwater/cutwater/internal/multiraft/raftlog"
	"github.com/cutwater/cutwater/test/replication/fixture"
)

// With one store, no other replica can hide a write that its disk has lost.
func TestPowerLossUnderLoadLosesNoAcknowledgedWrite(t *testing.T) {
	t.Parallel()
	for _, nodeCount := range []int{1, 3} {
		t.Run(fmt.Sprintf("nodeCount=%d", nodeCount), func(t *testing.T) {
			clustertest.RunInVirtualTime(t, func(t *testing.T) {
				// The load keeps splitting shards, flushing the engine and truncating the log.
				f := fixture.Start(t, clustertest.Options{CoordinatorCount: nodeCount, StoreCount: nodeCount, SplitBytes: 32 << 10, LogRetentionBytes: 32 << 10})
				stopSplits := f.StartSizeSplits(32 << 10)
				f.Workload.ValueBytes = 1 << 10
				random := rand.New(rand.NewPCG(uint64(nodeCount), 0))
				stopLoad := f.Workload.StartLoad()
				const cycleCount = 6
				for cycleIndex := range cycleCount {
					if cycleIndex == cycleCount-1 {
						// The earlier power losses may have interrupted every split.
						f.WaitUntil("a shard has split", func() bool { return len(f.GetStatus().Shards) > 1 })
					}
					f.Workload.CommitTransactions(5 + random.IntN(20))
					f.CyclePower(random, slices.Concat(f.StoreNodes, f.CoordinatorNodes)...)
				}
				stopLoad()
				stopSplits()
				f.Workload.VerifyReplicas()
				require.Greater(t, len(f.GetStatus().Shards), 1)
			})
		})
	}
}

// Failure: the catalog lacks the split, while the right shard's log holds acknowledged
// entries. The restarted store takes that log for an orphan.
func TestPowerLossAfterSplitKeepsTheRightShardsLog(t *testing.T) {
	clustertest.RunInVirtualTime(t, func(t *testing.T) {
		f := fixture.Start(t, clustertest.Options{StoreCount: 1})
		random := rand.New(rand.NewPCG(1, 0))
		for _, row := range []string{"3", fixture.BoundaryRow, "7"} {
			f.SplitShard(row)
			f.Workload.CommitTransactions(5)
		}
		for range 2 {
			f.CyclePower(random, f.StoreNodes...)
			f.Workload.VerifyData()
		}
	})
}

func TestPowerLossAfterMergeKeepsBothSides(t *testing.T) {
	clustertest.RunInVirtualTime(t, func(t *testing.T) {
		f := fixture.Start(t, clustertest.Options{StoreCount: 1})
		random := rand.New(rand.NewPCG(1, 0))
		for range 3 {
			f.SplitShard(fixture.BoundaryRow)
			f.Workload.CommitTransactions(5)
			f.MergeShards(fixture.LeftRow, fixture.RightRow)
			f.Workload.CommitTransactions(5)
			f.CyclePower(random, f.StoreNodes...)
		}
		f.Workload.VerifyData()
	})
}

// Failure: a replica's log is deleted while its destruction is not durable,
// so a power loss brings the replica back without its log or its tombstone.
func TestDestroyedReplicaDoesNotReturnWithoutItsLog(t *testing.T) {
	clustertest.RunInVirtualTime(t, func(t *testing.T) {
		f := fixture.Start(t, clustertest.Options{})
		source := f.StoreNodes[0]
		f.SplitShard(fixture.BoundaryRow)
		f.MoveReplica(fixture.LeftRow, source, f.AddStore())
		var disk *vfs.MemFS
		f.WaitUntil("the deletion of the log is durable", func() bool {
			f.SetCell(fixture.RightRow, "syncs the log")
			disk = source.CopyDisk()
			log, err := raftlog.Open(disk, fixture.LogDirectory)
			require.NoError(t, err)
			defer log.Close()
			return !slices.ContainsFunc(log.ListIDs(), func(id raftlog.ID) bool { return id.Group == fixture.FirstShardID })
		})
		fixture.RestartWithDisk(source, disk)
		require.Nil(t, f.GetLocalShard(source, fixture.LeftRow))
		f.Workload.VerifyReplicas()
	})
}

// Failure: the log is truncated past what the engine has flushed.
func TestPowerLossAfterLogTruncationLosesNothing(t *testing.T) {
	clustertest.RunInVirtualTime(t, func(t *testing.T) {
		f := fixture.Start(t, clustertest.Options{StoreCount: 1, LogRetentionBytes: fixture.SmallLogRetentionBytes})
		f.Workload.CommitTransactions(50)
		f.CyclePower(rand.New(rand.NewPCG(1, 0)), f.StoreNodes...)
		f.Workload.VerifyData()
	})
}

// The store is the only replica, so its own disk must yield every acknowledged write.
func TestPowerLossAtEachFsyncOfSplitAndMerge(t *testing.T) {
	clustertest.RunInVirtualTime(t, func(t *testing.T) {
		f := fixture.Start(t, clustertest.Options{StoreCount: 1})
		store, random := f.StoreNodes[0], rand.New(rand.NewPCG(1, 0))
		disk := f.AttachDiskFault(store)
		for syncIndex := int64(1); ; syncIndex++ {
			f.MergeShards(fixture.LeftRow, fixture.RightRow)
			f.Workload.CommitTransactions(2)
			require.NoError(t, f.Workload.CheckSnapshot(f.Ctx))

			var syncCount atomic.Int64
			var crashDisk atomic.Pointer[vfs.MemFS]
			runningDisk, config := store.Disk, vfs.CrashCloneCfg{UnsyncedDataPercent: 50 * random.IntN(3), RNG: random}
			disk.SetInjector(func(operation errorfs.Op) error {
				if fixture.IsSync(operation) && syncCount.Add(1) == syncIndex {
					f.MarkCrashed(store.Name)
					crashDisk.Store(runningDisk.CrashClone(config))
				}
				return nil
			})
			var isComplete atomic.Bool
			stopOperations := f.StartTask(func(ctx context.Context) {
				_, _ = f.Router.CallRow(ctx, fixture.EncodeRow(fixture.BoundaryRow), fixture.NewSplit(fixture.BoundaryRow))
				_ = f.Workload.CommitTransaction(ctx)
				right, _ := f.FetchShard(ctx, fixture.RightRow)
				_, _ = f.Router.CallRow(ctx, fixture.EncodeRow(fixture.LeftRow), fixture.NewMerge(right))
				isComplete.Store(f.Workload.CommitTransaction(ctx) == nil)
			})
			f.WaitUntil("the power fails or the operations end", func() bool { return crashDisk.Load() != nil || isComplete.Load() })
			stopOperations()
			// The addition keeps a later fsync from cutting the power.
			if syncCount.Add(syncIndex) < 2*syncIndex {
				require.Greater(t, syncIndex, int64(10))
				break
			}
			f.WaitUntil("the disk is copied", func() bool { return crashDisk.Load() != nil })
			disk.RemoveInjector()
			fixture.RestartWithDisk(store, crashDisk.Load())
		}
		f.Workload.VerifyData()
	})
}

// A disk from the middle of a snapshot is also an old disk by the time it is used.
func TestPowerLossAtEachFsyncOfSnapshot(t *testing.T) {
	clustertest.RunInVirtualTime(t, func(t *testing.T) {
		f := fixture.Start(t, clustertest.Options{LogRetentionBytes: fixture.SmallLogRetentionBytes})
		lagging := f.StoreNodes[2]
		disk := f.AttachDiskFault(lagging)
		f.SplitShard(fixture.BoundaryRow)
		f.TransferLeader(fixture.LeftRow, f.StoreNodes[0])
		f.Workload.VerifyReplicas()
		// The snapshot replaces two replicas: the left one, and the frozen right one.
		resumeEntries := f.WithholdEntries(fixture.FirstShardID, lagging)
		f.MergeShards(fixture.LeftRow, fixture.RightRow)
		f.Workload.CommitTransactions(5)

		stopRecording := disk.RecordCrashDisks(lagging)
		f.ResumeBySnapshot(resumeEntries, fixture.LeftRow, lagging)
		f.TransferLeader(fixture.LeftRow, lagging)
		disks := stopRecording()
		f.WaitUntil("the snapshot is reported", func() bool { return f.CountEvents("snapshots_installed") > 0 })
		require.Greater(t, len(disks), 5)
		for _, crashDisk := range disks {
			f.TransferLeader(fixture.LeftRow, f.StoreNodes[0])
			fixture.RestartWithDisk(lagging, crashDisk)
			f.TransferLeader(fixture.LeftRow, lagging)
			f.Workload.VerifyReplicas()
		}
	})
}
