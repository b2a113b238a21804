package lsm

import (
	"bytes"
	"context"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"
)

const testPartitionBytes = 10_000

// newPartitionedTree returns a tree of one flush file, and about 25 partitions.
func newPartitionedTree(t *testing.T) (*fixture, *Tree) {
	f := openFixture(t, vfs.NewMem())
	f.directory.options.PartitionBytes = testPartitionBytes
	tree := f.directory.NewTree(nil)
	addKeys(tree, listNumberedKeys(4000, 1)...)
	f.flush(tree)
	f.compact(tree.PlanInspection(Collector{}))
	return f, tree
}

// newVersionCollector keeps the first key of each row.
func newVersionCollector(timestamp uint64) Collector {
	return Collector{Timestamp: timestamp, Filter: func(view *View, emit Visitor) error {
		var row []byte
		return keepAll(view, func(key, value []byte) error {
			if row != nil && bytes.HasPrefix(key, row) {
				return nil
			}
			row = bytes.Clone(key[:testSchema.GetRowLength(key)])
			return emit(key, value)
		})
	}}
}

func TestLargePartitionSplitsWithoutWritingAndFlushWritesOneFile(t *testing.T) {
	t.Parallel()
	f, tree := newPartitionedTree(t)
	require.Len(t, f.listFiles(), 1)
	for _, status := range tree.DescribePartitions(Collector{}) {
		require.InEpsilon(t, testPartitionBytes, status.Total.ByteCount, 0.5)
	}
	addKeys(tree, listNumberedKeys(4000, 2)...)
	f.flush(tree)
	require.Len(t, f.listFiles(), 2)
	require.Equal(t, 2, tree.GetStatus().RunCount)
}

func TestPointReadOpensOnlyTheRunsOfItsPartition(t *testing.T) {
	t.Parallel()
	f, tree := newPartitionedTree(t)
	for timestamp := 2; timestamp < 10; timestamp++ {
		addKeys(tree, encodeKey("0000", "", timestamp), encodeKey("3999", "", timestamp))
		f.flush(tree)
	}
	view := tree.OpenView()
	defer view.Close()
	it := view.NewIterator(IteratorOptions{})
	require.True(t, it.SeekInGroup([]byte("2000/")))
	require.Len(t, it.fileCursors, 1)
	require.NoError(t, it.Close())
}

func TestFewColdPartitionsDoNotKeepFlushFile(t *testing.T) {
	t.Parallel()
	f, tree := newPartitionedTree(t)
	flushFile, statuses := f.listFiles()[0], tree.DescribePartitions(Collector{})
	for index, status := range statuses[:len(statuses)-3] {
		f.compact(tree.PlanCollection(newVersionCollector(1), status.Key))
		require.False(t, index < len(statuses)/2 && needsMerge(tree), "a file that is half live is rewritten")
	}
	last := tree.DescribePartitions(Collector{})[tree.GetStatus().PartitionCount-1]
	require.Greater(t, last.GarbageBytes, last.DiskBytes*3/4)
	require.Contains(t, f.listFiles(), flushFile)
	f.compact(tree.PlanMerge())
	require.NotContains(t, f.listFiles(), flushFile)
}

func TestFileOfTwoTreesIsNotRewrittenWhileBothUseIt(t *testing.T) {
	t.Parallel()
	f, tree := newPartitionedTree(t)
	left, right, err := tree.version.partitions.Split([]byte("0100/"))
	require.NoError(t, err)
	rightTree := f.directory.NewTree(right)
	tree.Replace(left)
	require.False(t, needsMerge(tree))
	rightTree.Close()
	require.True(t, needsMerge(tree))
}

func TestEstimateFollowsRealGarbage(t *testing.T) {
	t.Parallel()
	f, tree := newPartitionedTree(t)
	addKeys(tree, listNumberedKeys(2000, 2)...)
	f.flush(tree)
	// No partition is to be split.
	f.directory.options.PartitionBytes *= 2
	collector := newVersionCollector(2)
	f.compact(tree.PlanInspection(collector))
	var garbageBytes int64
	for _, status := range tree.DescribePartitions(collector) {
		require.False(t, status.NeedsInspection)
		if garbageBytes += status.GarbageBytes; string(status.Key) >= "2000/" {
			require.Zero(t, status.GarbageBytes)
		}
	}
	require.InEpsilon(t, tree.GetStatus().DiskBytes/3, garbageBytes, 0.2)
}

func TestPartitionsThatShrinkAreJoined(t *testing.T) {
	t.Parallel()
	f, tree := newPartitionedTree(t)
	addKeys(tree, encodeKey("0000", "", 2), encodeKey("2000", "", 2), encodeKey("3999", "", 2))
	f.flush(tree)
	f.collectAll(tree, newDroppingCollector(1))
	require.Equal(t, 1, tree.GetStatus().PartitionCount)
	require.Len(t, f.listFiles(), 1)
}

func TestPartitionOfOneRowIsNotInspectedForEver(t *testing.T) {
	t.Parallel()
	f := openFixture(t, vfs.NewMem())
	f.directory.options.PartitionBytes = 100
	tree := f.directory.NewTree(nil)
	for timestamp := range 40 {
		addKeys(tree, encodeKey("row", "", timestamp))
	}
	f.flush(tree)
	require.True(t, tree.DescribePartitions(Collector{})[0].NeedsInspection)
	f.compact(tree.PlanInspection(Collector{}))
	require.Len(t, tree.DescribePartitions(Collector{}), 1)
	require.False(t, tree.DescribePartitions(Collector{})[0].NeedsInspection)
}

// finishTransfer returns a tree with what receiver makes of the view.
func finishTransfer(t require.TestingT, sender *Sender, receiver *Receiver, view *View) *Tree {
	require.NoError(t, sender.SendView(view))
	descriptors := make([]PartitionDescriptor, len(view.Partitions))
	for index, partition := range view.Partitions {
		descriptors[index].Lower = partition.Lower
		for _, run := range partition.Runs {
			descriptors[index].Runs = append(descriptors[index].Runs, run.RunDescriptor)
		}
	}
	require.NoError(t, receiver.OpenPartitions(descriptors, lowestKey))
	require.NoError(t, view.VisitUnflushed(receiver.AddEntry))
	partitions, err := receiver.Finish(highestKey)
	require.NoError(t, err)
	defer partitions.Release()
	return receiver.directory.NewTree(partitions)
}

func TestTransferSendsOnlyUsedSectionsAndTrustsNoOtherDirectory(t *testing.T) {
	t.Parallel()
	_, tree := newPartitionedTree(t)
	left, _, err := tree.version.partitions.Split([]byte("0400/"))
	require.NoError(t, err)
	tree.Replace(left)
	target := openFixture(t, vfs.NewMem())
	receiver := target.directory.NewReceiver(context.Background())
	require.NoError(t, tree.NewSender(nil, receiver).SendBulk())
	require.Less(t, receiver.GetDiskBytes(), left[0].Runs[0].file.diskBytes/8)
	files := target.listFiles()
	require.NoError(t, tree.NewSender(receiver.BeginTransfer(Origin{}), receiver).SendBulk())
	require.Equal(t, files, target.listFiles())
	require.NoError(t, tree.NewSender(receiver.BeginTransfer(Origin{NodeID: 2}), receiver).SendBulk())
	require.Len(t, target.listFiles(), 1)
	require.NotEqual(t, files, target.listFiles())
}

func TestTransferDoesNotSpreadDamagedBlock(t *testing.T) {
	t.Parallel()
	f, tree := newPartitionedTree(t)
	damaged, err := f.fs.OpenReadWrite(f.directory.getPath(1), vfs.WriteCategoryUnspecified)
	require.NoError(t, err)
	_, err = damaged.WriteAt([]byte("damage"), 1)
	require.NoError(t, err)
	receiver := openFixture(t, vfs.NewMem()).directory.NewReceiver(context.Background())
	require.ErrorIs(t, tree.NewSender(nil, receiver).SendBulk(), ErrCorrupted)
}
