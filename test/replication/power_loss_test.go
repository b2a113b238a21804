package replication

import (
	"context"
	"fmt"
	"math/rand/v2"
	"slices"
	"sync"
	"sync/atomic"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
	"github.com/stretchr/testify/require"

	"github.com/cutwater/cutwater/clustertest"
	"github.com/cutwater/cutwater/internal/multiraft/raftlog"
)

func (f *fixture) cyclePower(random *rand.Rand, nodes ...*clustertest.Node) {
	f.cutPower(random, nodes...)
	for _, node := range nodes {
		node.Start()
	}
}

// With one store, no other replica can hide a write that its disk has lost.
func TestPowerLossUnderLoadLosesNoAcknowledgedWrite(t *testing.T) {
	t.Parallel()
	for _, nodeCount := range []int{1, 3} {
		t.Run(fmt.Sprintf("nodeCount=%d", nodeCount), func(t *testing.T) {
			clustertest.RunInVirtualTime(t, func(t *testing.T) {
				// The load keeps splitting shards, flushing the engine and truncating the log.
				f := startFixture(t, clustertest.Options{CoordinatorCount: nodeCount, StoreCount: nodeCount, SplitBytes: 32 << 10, LogRetentionBytes: 32 << 10})
				stopSplits := f.startSizeSplits(32 << 10)
				f.workload.valueBytes = 1 << 10
				random := rand.New(rand.NewPCG(uint64(nodeCount), 0))
				stopLoad := f.workload.startLoad()
				const cycleCount = 6
				for cycleIndex := range cycleCount {
					if cycleIndex == cycleCount-1 {
						// The earlier power losses may have interrupted every split.
						f.waitUntil("a shard has split", func() bool { return len(f.getStatus().Shards) > 1 })
					}
					f.workload.commitTransactions(5 + random.IntN(20))
					f.cyclePower(random, slices.Concat(f.StoreNodes, f.CoordinatorNodes)...)
				}
				stopLoad()
				stopSplits()
				f.workload.verifyReplicas()
				require.Greater(t, len(f.getStatus().Shards), 1)
			})
		})
	}
}

// Failure: the catalog lacks the split, while the right shard's log holds acknowledged
// entries. The restarted store takes that log for an orphan.
func TestPowerLossAfterSplitKeepsTheRightShardsLog(t *testing.T) {
	clustertest.RunInVirtualTime(t, func(t *testing.T) {
		f := startFixture(t, clustertest.Options{StoreCount: 1})
		random := rand.New(rand.NewPCG(1, 0))
		for _, row := range []string{"3", boundaryRow, "7"} {
			f.splitShard(row)
			f.workload.commitTransactions(5)
		}
		for range 2 {
			f.cyclePower(random, f.StoreNodes...)
			f.workload.verifyData()
		}
	})
}

func TestPowerLossAfterMergeKeepsBothSides(t *testing.T) {
	clustertest.RunInVirtualTime(t, func(t *testing.T) {
		f := startFixture(t, clustertest.Options{StoreCount: 1})
		random := rand.New(rand.NewPCG(1, 0))
		for range 3 {
			f.splitShard(boundaryRow)
			f.workload.commitTransactions(5)
			f.mergeShards(leftRow, rightRow)
			f.workload.commitTransactions(5)
			f.cyclePower(random, f.StoreNodes...)
		}
		f.workload.verifyData()
	})
}

// Failure: a replica's log is deleted while its destruction is not durable,
// so a power loss brings the replica back without its log or its tombstone.
func TestDestroyedReplicaDoesNotReturnWithoutItsLog(t *testing.T) {
	clustertest.RunInVirtualTime(t, func(t *testing.T) {
		f := startFixture(t, clustertest.Options{})
		source := f.StoreNodes[0]
		f.splitShard(boundaryRow)
		f.moveReplica(leftRow, source, f.AddStore())
		var disk *vfs.MemFS
		f.waitUntil("the deletion of the log is durable", func() bool {
			f.setCell(rightRow, "syncs the log")
			disk = source.CopyDisk()
			log, err := raftlog.Open(disk, logDirectory)
			require.NoError(t, err)
			defer log.Close()
			return !slices.ContainsFunc(log.ListIDs(), func(id raftlog.ID) bool { return id.Group == firstShardID })
		})
		restartWithDisk(source, disk)
		require.Nil(t, f.getLocalShard(source, leftRow))
		f.workload.verifyReplicas()
	})
}

// Failure: the log is truncated past what the engine has flushed.
func TestPowerLossAfterLogTruncationLosesNothing(t *testing.T) {
	clustertest.RunInVirtualTime(t, func(t *testing.T) {
		f := startFixture(t, clustertest.Options{StoreCount: 1, LogRetentionBytes: smallLogRetentionBytes})
		f.workload.commitTransactions(50)
		f.cyclePower(rand.New(rand.NewPCG(1, 0)), f.StoreNodes...)
		f.workload.verifyData()
	})
}

// recordCrashDisks keeps the disk that a power loss would leave before each fsync
// of the node, until the returned function is called.
func (d *diskFault) recordCrashDisks(node *clustertest.Node) (stopRecording func() []*vfs.MemFS) {
	var mutex sync.Mutex
	var disks []*vfs.MemFS
	disk, random := node.Disk, rand.New(rand.NewPCG(1, 0))
	d.setInjector(func(operation errorfs.Op) error {
		if isSync(operation) {
			mutex.Lock()
			defer mutex.Unlock()
			disks = append(disks, disk.CrashClone(vfs.CrashCloneCfg{UnsyncedDataPercent: 50 * random.IntN(3), RNG: random}))
		}
		return nil
	})
	return func() []*vfs.MemFS {
		d.removeInjector()
		mutex.Lock()
		defer mutex.Unlock()
		return slices.Clone(disks)
	}
}

// The store is the only replica, so its own disk must yield every acknowledged write.
func TestPowerLossAtEachFsyncOfSplitAndMerge(t *testing.T) {
	clustertest.RunInVirtualTime(t, func(t *testing.T) {
		f := startFixture(t, clustertest.Options{StoreCount: 1})
		store, random := f.StoreNodes[0], rand.New(rand.NewPCG(1, 0))
		disk := f.attachDiskFault(store)
		for syncIndex := int64(1); ; syncIndex++ {
			f.mergeShards(leftRow, rightRow)
			f.workload.commitTransactions(2)
			require.NoError(t, f.workload.checkSnapshot(f.ctx))

			var syncCount atomic.Int64
			var crashDisk atomic.Pointer[vfs.MemFS]
			runningDisk, config := store.Disk, vfs.CrashCloneCfg{UnsyncedDataPercent: 50 * random.IntN(3), RNG: random}
			disk.setInjector(func(operation errorfs.Op) error {
				if isSync(operation) && syncCount.Add(1) == syncIndex {
					f.markCrashed(store.Name)
					crashDisk.Store(runningDisk.CrashClone(config))
				}
				return nil
			})
			var isComplete atomic.Bool
			stopOperations := f.startTask(func(ctx context.Context) {
				_, _ = f.router.CallRow(ctx, encodeRow(boundaryRow), newSplit(boundaryRow))
				_ = f.workload.commitTransaction(ctx)
				right, _ := f.fetchShard(ctx, rightRow)
				_, _ = f.router.CallRow(ctx, encodeRow(leftRow), newMerge(right))
				isComplete.Store(f.workload.commitTransaction(ctx) == nil)
			})
			f.waitUntil("the power fails or the operations end", func() bool { return crashDisk.Load() != nil || isComplete.Load() })
			stopOperations()
			// The addition keeps a later fsync from cutting the power.
			if syncCount.Add(syncIndex) < 2*syncIndex {
				require.Greater(t, syncIndex, int64(10))
				break
			}
			f.waitUntil("the disk is copied", func() bool { return crashDisk.Load() != nil })
			disk.removeInjector()
			restartWithDisk(store, crashDisk.Load())
		}
		f.workload.verifyData()
	})
}

// A disk from the middle of a snapshot is also an old disk by the time it is used.
func TestPowerLossAtEachFsyncOfSnapshot(t *testing.T) {
	clustertest.RunInVirtualTime(t, func(t *testing.T) {
		f := startFixture(t, clustertest.Options{LogRetentionBytes: smallLogRetentionBytes})
		lagging := f.StoreNodes[2]
		disk := f.attachDiskFault(lagging)
		f.splitShard(boundaryRow)
		f.transferLeader(leftRow, f.StoreNodes[0])
		f.workload.verifyReplicas()
		// The snapshot replaces two replicas: the left one, and the frozen right one.
		resumeEntries := f.withholdEntries(firstShardID, lagging)
		f.mergeShards(leftRow, rightRow)
		f.workload.commitTransactions(5)

		stopRecording := disk.recordCrashDisks(lagging)
		f.resumeBySnapshot(resumeEntries, leftRow, lagging)
		f.transferLeader(leftRow, lagging)
		disks := stopRecording()
		f.waitUntil("the snapshot is reported", func() bool { return f.countEvents("snapshots_installed") > 0 })
		require.Greater(t, len(disks), 5)
		for _, crashDisk := range disks {
			f.transferLeader(leftRow, f.StoreNodes[0])
			restartWithDisk(lagging, crashDisk)
			f.transferLeader(leftRow, lagging)
			f.workload.verifyReplicas()
		}
	})
}
