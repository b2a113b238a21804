package compaction_test

import (
	"bytes"
	"crypto/sha256"
	"fmt"
	"log/slog"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/cutwater/cutwater/internal/storage/diskspace"
	"github.com/cutwater/cutwater/internal/storage/lsm/compaction"
	"github.com/cutwater/cutwater/test/lsmtest"
)

// newVersionCollector keeps the first key of each row.
func newVersionCollector(timestamp uint64) compaction.Collector {
	return lsmtest.NewCollector(timestamp, func(previousKey, key []byte) bool {
		return bytes.HasPrefix(previousKey, key[:lsmtest.Schema.GetRowLength(key)])
	})
}

func TestLargePartitionSplitsWithoutWritingAndFlushWritesOneFile(t *testing.T) {
	t.Parallel()
	f, tree := lsmtest.NewPartitionedTree(t)
	require.Len(t, f.ListFiles(), 1)
	for _, status := range compaction.DescribePartitions(tree, compaction.Collector{}) {
		require.InEpsilon(t, lsmtest.PartitionBytes, status.Total.ByteCount, 0.5)
	}
	lsmtest.AddKeys(tree, lsmtest.ListNumberedKeys(4000, 2)...)
	f.FlushTree(tree)
	require.Len(t, f.ListFiles(), 2)
	require.Equal(t, 2, tree.GetStatus().RunCount)
}

func TestFewColdPartitionsDoNotKeepFlushFile(t *testing.T) {
	t.Parallel()
	f, tree := lsmtest.NewPartitionedTree(t)
	flushFile, statuses := f.ListFiles()[0], compaction.DescribePartitions(tree, compaction.Collector{})
	for index, status := range statuses[:len(statuses)-3] {
		f.RunCompaction(compaction.PlanCollection(tree, newVersionCollector(1), status.Key))
		require.False(t, index < len(statuses)/2 && lsmtest.NeedsMerge(tree), "a file that is half live is rewritten")
	}
	last := compaction.DescribePartitions(tree, compaction.Collector{})[tree.GetStatus().PartitionCount-1]
	require.Greater(t, last.GarbageBytes, last.DiskBytes*3/4)
	require.Contains(t, f.ListFiles(), flushFile)
	f.RunCompaction(compaction.PlanMerge(tree))
	require.NotContains(t, f.ListFiles(), flushFile)
}

func TestFileOfTwoTreesIsNotRewrittenWhileBothUseIt(t *testing.T) {
	t.Parallel()
	f, tree := lsmtest.NewPartitionedTree(t)
	left, right, err := tree.GetPartitions().Split([]byte("0100/"))
	require.NoError(t, err)
	rightTree := f.Directory.NewTree(right)
	tree.Replace(left)
	require.False(t, lsmtest.NeedsMerge(tree))
	rightTree.Close()
	require.True(t, lsmtest.NeedsMerge(tree))
}

func TestEstimateFollowsRealGarbage(t *testing.T) {
	t.Parallel()
	f := lsmtest.OpenFixture(t, vfs.NewMem())
	// With the fixture's sizes, much of a file would be indexes and the headers of blocks.
	f.Directory.Options.BlockBytes, f.Directory.Options.SectionBytes, f.Directory.Options.PartitionBytes = 2<<10, 8<<10, 20_000
	tree := f.Directory.NewTree(nil)
	lsmtest.AddKeys(tree, lsmtest.ListNumberedKeys(4000, 1)...)
	f.FlushTree(tree)
	f.RunCompaction(compaction.PlanSplit(tree))
	lsmtest.AddKeys(tree, lsmtest.ListNumberedKeys(2000, 2)...)
	f.FlushTree(tree)
	// No partition is to be split.
	f.Directory.Options.PartitionBytes *= 2
	collector := newVersionCollector(2)
	f.SampleAll(tree, collector)()
	var garbageBytes int64
	var garbageKeyCount float64
	var dueKeys [][]byte
	for _, status := range compaction.DescribePartitions(tree, collector) {
		require.False(t, status.NeedsSplit)
		require.Equal(t, compaction.EstimateCurrent, status.EstimateState)
		if garbageBytes += status.GarbageBytes; string(status.Key) >= "2000/" {
			require.Zero(t, status.GarbageBytes)
		} else {
			dueKeys, garbageKeyCount = append(dueKeys, status.Key), garbageKeyCount+status.GarbageKeyShare*float64(status.Total.KeyCount)
		}
	}
	require.InEpsilon(t, 2000, garbageKeyCount, 0.2)
	diskBytes := tree.GetStatus().DiskBytes
	f.RunCompaction(compaction.PlanCollection(tree, collector, dueKeys...))
	require.InEpsilon(t, diskBytes-tree.GetStatus().DiskBytes, garbageBytes, 0.2)
}

func TestLowDiskSamplesAgainAndFindsSparseGarbage(t *testing.T) {
	t.Parallel()
	f := lsmtest.OpenFixture(t, vfs.NewMem())
	f.Directory.Options.BlockBytes = 32 << 10
	tree, random, value := f.Directory.NewTree(nil), rand.NewChaCha8([32]byte{}), make([]byte, 16<<10)
	for _, key := range slices.Concat(lsmtest.ListNumberedKeys(400, 1), lsmtest.ListNumberedKeys(10, 2)) {
		_, _ = random.Read(value)
		tree.Add([]byte(key), value)
	}
	tree.Publish()
	f.FlushTree(tree)
	collector := newVersionCollector(2)
	f.SampleAll(tree, collector)()
	status := compaction.DescribePartitions(tree, collector)[0]
	require.Equal(t, compaction.EstimateCurrent, status.EstimateState)
	require.Zero(t, status.GarbageBytes)

	usageFS := vfs.NewMem()
	usageFS.TestingSetDiskUsage(vfs.DiskUsage{AvailBytes: 100 << 20, TotalBytes: 1 << 40})
	f.Directory.Options.Disk = diskspace.NewBudget(usageFS, "/", diskspace.StoreHeadroomBytes, slog.New(slog.DiscardHandler))
	require.Equal(t, compaction.EstimateStale, compaction.DescribePartitions(tree, collector)[0].EstimateState)
	f.SampleAll(tree, collector)()
	status = compaction.DescribePartitions(tree, collector)[0]
	require.Equal(t, compaction.EstimateCurrent, status.EstimateState)
	require.Positive(t, status.GarbageBytes)
}

// Each flush stores the long names of all rows again.
func TestEstimateIncludesGainOfCompression(t *testing.T) {
	t.Parallel()
	f := lsmtest.OpenFixture(t, vfs.NewMem())
	f.Directory.Options.BlockBytes = 4 << 10
	tree := f.Directory.NewTree(nil)
	for timestamp := range 4 {
		for index := range 2000 {
			tree.Add([]byte(lsmtest.EncodeKey(fmt.Sprintf("%04d%x", index, sha256.Sum256(fmt.Append(nil, index))), "", timestamp)), nil)
		}
		tree.Publish()
		f.FlushTree(tree)
	}
	collector := compaction.Collector{Timestamp: 4, Filter: compaction.KeepAll}
	f.SampleAll(tree, collector)()
	status := compaction.DescribePartitions(tree, collector)[0]
	require.Zero(t, status.GarbageKeyShare)
	require.Greater(t, status.GarbageBytes, status.DiskBytes/2)
	f.CollectAll(tree, collector)
	require.InEpsilon(t, tree.GetStatus().DiskBytes, status.DiskBytes-status.GarbageBytes, 0.2)
	f.SampleAll(tree, collector)()
	require.Zero(t, compaction.DescribePartitions(tree, collector)[0].GarbageBytes)
}

func TestEstimateIsDiscardedAfterConcurrentCollection(t *testing.T) {
	t.Parallel()
	f, tree := lsmtest.NewPartitionedTree(t)
	lsmtest.AddKeys(tree, lsmtest.ListNumberedKeys(4000, 2)...)
	f.FlushTree(tree)
	collector := newVersionCollector(2)
	installEstimates := f.SampleAll(tree, collector)
	f.CollectAll(tree, collector)
	installEstimates()
	for _, status := range compaction.DescribePartitions(tree, collector) {
		require.Zero(t, status.GarbageKeyShare)
	}
}

func TestTreeBelowPartitionBytesIsCollectedAndFreedInParts(t *testing.T) {
	t.Parallel()
	f := lsmtest.OpenFixture(t, vfs.NewMem())
	tree, value := f.Directory.NewTree(nil), make([]byte, compaction.MaxBatchBytes/32)
	flushVersions := func(timestamp int) {
		for _, key := range lsmtest.ListNumberedKeys(40, timestamp) {
			tree.Add([]byte(key), value)
		}
		tree.Publish()
		f.FlushTree(tree)
	}
	flushVersions(1)
	f.CollectAll(tree, newVersionCollector(1))
	require.Equal(t, 2, tree.GetStatus().PartitionCount)
	require.Len(t, f.ListFiles(), 2)

	flushVersions(2)
	require.Len(t, f.ListFiles(), 4)
	f.RunCompaction(compaction.PlanCollection(tree, newVersionCollector(2), lsmtest.LowestKey))
	require.Len(t, f.ListFiles(), 3)
	require.Zero(t, f.Directory.GetOverheadBytes(), "dead ranges of files")
}

func TestPartitionsThatShrinkAreJoined(t *testing.T) {
	t.Parallel()
	f, tree := lsmtest.NewPartitionedTree(t)
	lsmtest.AddKeys(tree, lsmtest.EncodeKey("0000", "", 2), lsmtest.EncodeKey("2000", "", 2), lsmtest.EncodeKey("3999", "", 2))
	f.FlushTree(tree)
	f.CollectAll(tree, lsmtest.NewDroppingCollector(1))
	require.Equal(t, 1, tree.GetStatus().PartitionCount)
	require.Len(t, f.ListFiles(), 1)
}

func TestPartitionOfOneRowIsNotInspectedRepeatedly(t *testing.T) {
	t.Parallel()
	f := lsmtest.OpenFixture(t, vfs.NewMem())
	f.Directory.Options.PartitionBytes = 100
	tree := f.Directory.NewTree(nil)
	for timestamp := range 40 {
		lsmtest.AddKeys(tree, lsmtest.EncodeKey("row", "", timestamp))
	}
	f.FlushTree(tree)
	require.True(t, compaction.DescribePartitions(tree, compaction.Collector{})[0].NeedsSplit)
	f.RunCompaction(compaction.PlanSplit(tree))
	require.Len(t, compaction.DescribePartitions(tree, compaction.Collector{}), 1)
	require.False(t, compaction.DescribePartitions(tree, compaction.Collector{})[0].NeedsSplit)
}
