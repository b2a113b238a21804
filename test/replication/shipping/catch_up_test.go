package shipping

import (
	"fmt"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/cutwater/cutwater/clustertest"
	"github.com/cutwater/cutwater/test/replication/fixture"
)

func TestReturningStoreReceivesOnlyWhatItMissed(t *testing.T) {
	t.Parallel()
	for name, isRolledBack := range map[string]bool{"stopped": false, "old disk": true} {
		t.Run(name, func(t *testing.T) {
			runShippingTest(t, func(t *testing.T, f *shippingFixture) {
				const missedCount = 8
				node := f.followers[0]
				f.overwriteRows(fixture.LeftRow, 80)
				if !isRolledBack {
					node.Stop()
				}
				disk := node.Disk.CrashClone(vfs.CrashCloneCfg{})
				f.writeRows(fixture.RightRow, missedCount)
				time.Sleep(5 * time.Second)
				fixture.RestartWithDisk(node, disk)
				f.WaitUntil("a snapshot is reported", func() bool { return f.CountEvents("snapshots_installed") > 0 })
				time.Sleep(settleDuration)
				require.Less(t, f.countStoreEvents(node, "catch_up_bytes")+f.countStoreEvents(node, "shipped_bytes"), missedCount*valueBytes*3/2)
				f.requireIdenticalFiles()
				f.requireRowsOn(node)
			})
		})
	}
}

func TestNewReplicaReadsFromAllPeers(t *testing.T) {
	runShippingTest(t, func(t *testing.T, f *shippingFixture) {
		target := f.AddStore()
		f.writeRows(fixture.LeftRow, 16)
		sectionCount := f.CountMessages(func(m fixture.Message) bool {
			return m.To == target.Name && m.From != f.leader.Name && len(m.FileChunk.GetData()) >= valueBytes
		})
		f.MoveReplica(fixture.LeftRow, f.followers[0], target)
		require.Positive(t, sectionCount.Load())
		f.requireRowsOn(target)
	})
}

func TestLargeMemtableIsSentAsCompressedFile(t *testing.T) {
	clustertest.RunInVirtualTime(t, func(t *testing.T) {
		const rowCount, rowBytes = 8, 256 << 10
		f := fixture.Start(t, clustertest.Options{CoordinatorCount: 1})
		for index := range rowCount {
			f.SetCell(fmt.Sprint(index), string(make([]byte, rowBytes)))
		}
		f.MoveReplica(fixture.LeftRow, f.StoreNodes[1], f.AddStore())
		f.WaitUntil("the snapshot is reported", func() bool { return f.CountEvents("snapshots_installed") > 0 })
		require.Less(t, f.CountEvents("catch_up_bytes"), uint64(rowBytes))
	})
}

// Failure: the sender panics, since it opens its view only after such a receipt.
func TestSnapshotSurvivesLossOfProgressReceipts(t *testing.T) {
	runShippingTest(t, func(_ *testing.T, f *shippingFixture) {
		target := f.AddStore()
		f.writeRows(fixture.LeftRow, 4)
		f.AddFilter(func(m fixture.Message) bool { return m.Receipt.GetIsFetching() })
		f.MoveReplica(fixture.LeftRow, f.followers[0], target)
		f.requireRowsOn(target)
	})
}

// Failure: the snapshot of the left shard deletes the files that the snapshot of the right one needs.
func TestStoreThatMissedSplitKeepsFilesOfRightShard(t *testing.T) {
	runShippingTest(t, func(t *testing.T, f *shippingFixture) {
		const storedCount, missedCount = 80, 8
		node := f.followers[0]
		f.overwriteRows(fixture.RightRow, storedCount)
		node.Stop()
		f.SplitShard(fixture.BoundaryRow)
		f.writeRows(fixture.LeftRow, missedCount)
		f.writeRows(fixture.RightRow+"new", missedCount)
		time.Sleep(5 * time.Second)
		node.Start()
		f.WaitUntil("both snapshots are reported", func() bool { return f.countStoreEvents(node, "snapshots_installed") >= 2 })
		time.Sleep(settleDuration)
		require.Less(t, f.countStoreEvents(node, "catch_up_bytes")+f.countStoreEvents(node, "shipped_bytes"), 2*missedCount*valueBytes*3/2)
		f.requireRowsOn(node)
		// The retained files are deleted once a collection has replaced them.
		f.overwriteRows(fixture.RightRow, storedCount)
		require.LessOrEqual(t, f.countStoredValues(node), f.countStoredValues(f.followers[1])+missedCount)
	})
}

// Failure: only the memory of the store retains the files of the right shard between the two snapshots.
func TestStoreThatRestartsBetweenSnapshotsOfMissedSplitKeepsFilesOfRightShard(t *testing.T) {
	for name, isDamaged := range map[string]bool{"intact_files": false, "damaged_files": true} {
		t.Run(name, func(t *testing.T) {
			runShippingTest(t, func(t *testing.T, f *shippingFixture) {
				const storedCount, missedCount = 80, 8
				node := f.followers[0]
				f.overwriteRows(fixture.RightRow, storedCount)
				node.Stop()
				f.SplitShard(fixture.BoundaryRow)
				f.writeRows(fixture.LeftRow, missedCount)
				time.Sleep(5 * time.Second)
				reconnect := f.AddFilter(func(m fixture.Message) bool {
					return m.Chunk.GetHeader() != nil && !m.OffersSnapshot(fixture.FirstShardID)
				})
				node.Start()
				f.WaitUntil("the first snapshot is reported", func() bool { return f.countStoreEvents(node, "snapshots_installed") == 1 })
				node.Stop()
				if isDamaged {
					f.damageFiles(node, -10)
				}
				receivedBytes := fixture.TransferFixture{Fixture: f.Fixture, Target: node}.CountFileBytes()
				reconnect()
				node.Start()
				time.Sleep(settleDuration)
				f.requireRowsOn(node)
				if !isDamaged {
					require.Less(t, receivedBytes.Load(), int64(missedCount*valueBytes))
				}
				// The retained files are deleted once a collection has replaced them, and do not return.
				f.overwriteRows(fixture.RightRow, storedCount)
				node.Stop()
				node.Start()
				time.Sleep(5 * time.Second)
				require.LessOrEqual(t, f.countStoredValues(node), f.countStoredValues(f.followers[1])+missedCount)
			})
		})
	}
}
