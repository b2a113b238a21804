package transfer_test

import (
	"context"
	"io"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/cutwater/cutwater/internal/lsm"
	"github.com/cutwater/cutwater/internal/lsm/table"
	"github.com/cutwater/cutwater/internal/lsm/transfer"
	"github.com/cutwater/cutwater/test/lsmtest"
)

var testOrigin = table.Origin{TreeID: 7, NodeID: 1<<63 + 5}

// limitedSink passes limitBytes of sections to a receiver, and then fails within a section.
type limitedSink struct {
	*transfer.Receiver
	limitBytes, sentBytes int
}

func (s *limitedSink) WriteSections(data []byte) error {
	length := min(len(data), s.limitBytes-s.sentBytes)
	s.sentBytes += length
	if err := s.Receiver.WriteSections(data[:length]); err != nil || length == len(data) {
		return err
	}
	return io.EOF
}

// newSingleFileTree returns a tree of a new directory, so that its file has the number 1.
func newSingleFileTree(t *testing.T, keys []string) *lsm.Tree {
	f := lsmtest.OpenFixture(t, vfs.NewMem())
	tree := f.Directory.NewTree(nil)
	lsmtest.AddKeys(tree, keys...)
	f.FlushTree(tree)
	return tree
}

// restartTarget opens the directory on fs as a store does. It returns the stored receiver, or else a new one.
func restartTarget(t *testing.T, fs *vfs.MemFS, stored ...table.RunDescriptor) (*lsmtest.Fixture, *transfer.Receiver) {
	target := lsmtest.OpenFixture(t, fs)
	root, err := fs.OpenDir("/")
	require.NoError(t, err)
	require.NoError(t, root.Sync())
	_, err = target.Directory.OpenRuns(stored)
	require.NoError(t, err)
	receivers, err := transfer.OpenReceivers(context.Background(), target.Directory)
	require.NoError(t, err)
	return target, append(receivers, transfer.NewReceiver(context.Background(), target.Directory))[0]
}

func sendBulk(tree *lsm.Tree, receiver *transfer.Receiver, limitBytes int) (sentBytes int, err error) {
	sink := &limitedSink{Receiver: receiver, limitBytes: limitBytes}
	err = transfer.NewSender(receiver.BeginTransfer(testOrigin), sink).SendBulk(tree)
	return sink.sentBytes, err
}

// requireTransferredKeys finishes the transfer, and reads its files after a power loss.
func requireTransferredKeys(t *testing.T, fs *vfs.MemFS, tree *lsm.Tree, receiver *transfer.Receiver, expectedKeys []string) {
	view := tree.OpenView()
	defer view.Close()
	var descriptors []table.RunDescriptor
	for _, run := range lsmtest.FinishTransfer(t, transfer.NewSender(receiver.BeginTransfer(testOrigin), receiver), receiver, view).ListRuns() {
		descriptors = append(descriptors, run.RunDescriptor)
	}
	restarted, stored := restartTarget(t, fs.CrashClone(vfs.CrashCloneCfg{}), descriptors...)
	require.Empty(t, stored.BeginTransfer(testOrigin), "the files of a tree are no receiver's")
	runs, err := restarted.Directory.OpenRuns(descriptors)
	require.NoError(t, err)
	keys, err := lsmtest.ReadAllKeys(t, &lsm.View{Schema: &lsmtest.Schema, Partitions: lsm.Partitions{{Runs: runs}}}, lsm.IteratorOptions{})
	require.NoError(t, err)
	require.Equal(t, expectedKeys, keys)
}

func TestTransferAdvancesWithinFileAcrossPowerLosses(t *testing.T) {
	t.Parallel()
	keys, fs := lsmtest.ListNumberedKeys(1000, 1), vfs.NewCrashableMem()
	fileBytes := int(newSingleFileTree(t, keys).GetStatus().DiskBytes)
	for attempt := 0; ; attempt++ {
		require.Less(t, attempt, 30)
		_, receiver := restartTarget(t, fs)
		// A new tree is a restarted source, which has no digests.
		tree := newSingleFileTree(t, keys)
		_, err := sendBulk(tree, receiver, fileBytes/8)
		if err == nil {
			requireTransferredKeys(t, fs, tree, receiver, keys)
			return
		}
		require.ErrorIs(t, err, io.EOF)
		if attempt%2 == 0 {
			receiver.Suspend()
		}
		fs = fs.CrashClone(vfs.CrashCloneCfg{UnsyncedDataPercent: 50, RNG: rand.New(rand.NewPCG(uint64(attempt), 1))})
	}
}

// The two files have the same number, size and index.
func TestCopyOfOtherContentIsReplaced(t *testing.T) {
	t.Parallel()
	keys, source := lsmtest.ListNumberedKeys(1000, 1), lsmtest.OpenFixture(t, vfs.NewMem())
	first, second := source.Directory.NewTree(nil), newSingleFileTree(t, keys)
	otherValue := []byte(lsmtest.ComputeValue(keys[1]))
	otherValue[0]++
	first.Add([]byte(keys[1]), otherValue)
	lsmtest.AddKeys(first, slices.Delete(slices.Clone(keys), 1, 2)...)
	source.FlushTree(first)
	fileBytes := int(first.GetStatus().DiskBytes)
	require.EqualValues(t, fileBytes, second.GetStatus().DiskBytes)
	for _, limitBytes := range []int{fileBytes / 2, fileBytes} {
		for _, isRestarted := range []bool{false, true} {
			fs := vfs.NewCrashableMem()
			_, receiver := restartTarget(t, fs)
			sentBytes, _ := sendBulk(first, receiver, limitBytes)
			require.Positive(t, sentBytes)
			if receiver.Suspend(); isRestarted {
				_, receiver = restartTarget(t, fs)
			}
			requireTransferredKeys(t, fs, second, receiver, keys)
		}
	}
}

func TestCopyThatWasDamagedDuringRestartIsRepaired(t *testing.T) {
	t.Parallel()
	keys := lsmtest.ListNumberedKeys(1000, 1)
	tree := newSingleFileTree(t, keys)
	fileBytes := tree.GetStatus().DiskBytes
	// The last two offsets are in the footer, and past the end.
	for _, offset := range []int64{0, fileBytes / 2, fileBytes - 4, fileBytes} {
		fs := vfs.NewCrashableMem()
		target, receiver := restartTarget(t, fs)
		_, err := sendBulk(tree, receiver, int(fileBytes))
		require.NoError(t, err)
		damaged, err := fs.OpenReadWrite(target.Directory.GetPath(1), vfs.WriteCategoryUnspecified)
		require.NoError(t, err)
		_, err = damaged.WriteAt([]byte("junk"), offset)
		require.NoError(t, err)
		_, receiver = restartTarget(t, fs)
		requireTransferredKeys(t, fs, tree, receiver, keys)
	}
}

func TestReceiverUsesOnlyCopiesThatItsSenderHasProved(t *testing.T) {
	t.Parallel()
	tree := newSingleFileTree(t, lsmtest.ListNumberedKeys(100, 1))
	target, receiver := restartTarget(t, vfs.NewCrashableMem())
	_, err := sendBulk(tree, receiver, 1<<20)
	require.NoError(t, err)
	inventory := receiver.BeginTransfer(testOrigin)
	descriptors := []lsm.PartitionDescriptor{{Runs: []table.RunDescriptor{{FileNumber: 1}}}}
	require.ErrorIs(t, receiver.OpenPartitions(descriptors, lsmtest.LowestKey), table.ErrIncompleteTransfer)
	require.ErrorIs(t, receiver.ResumeFile(1, make([]byte, len(inventory[1].Digest))), table.ErrIncompleteTransfer)
	require.NoError(t, receiver.ResumeFile(1, inventory[1].Digest))
	require.NoError(t, receiver.OpenPartitions(descriptors, lsmtest.LowestKey))
	receiver.Close()
	require.Empty(t, target.ListFiles())
	records, err := target.FS.List(target.Directory.GetRecordDirectory())
	require.NoError(t, err)
	require.Empty(t, records)
}

func TestTransferSendsOnlyUsedSectionsAndTrustsNoOtherDirectory(t *testing.T) {
	t.Parallel()
	_, tree := lsmtest.NewPartitionedTree(t)
	left, _, err := tree.GetPartitions().Split([]byte("0400/"))
	require.NoError(t, err)
	tree.Replace(left)
	target := lsmtest.OpenFixture(t, vfs.NewMem())
	receiver := transfer.NewReceiver(context.Background(), target.Directory)
	require.NoError(t, transfer.NewSender(nil, receiver).SendBulk(tree))
	require.Less(t, receiver.GetDiskBytes(), left[0].Runs[0].File.DiskBytes/8)
	files := target.ListFiles()
	require.NoError(t, transfer.NewSender(receiver.BeginTransfer(table.Origin{}), receiver).SendBulk(tree))
	require.Equal(t, files, target.ListFiles())
	require.NoError(t, transfer.NewSender(receiver.BeginTransfer(table.Origin{NodeID: 2}), receiver).SendBulk(tree))
	require.Len(t, target.ListFiles(), 1)
	require.NotEqual(t, files, target.ListFiles())
}

func TestTransferDoesNotSpreadDamagedBlock(t *testing.T) {
	t.Parallel()
	f, tree := lsmtest.NewPartitionedTree(t)
	damaged, err := f.FS.OpenReadWrite(f.Directory.GetPath(1), vfs.WriteCategoryUnspecified)
	require.NoError(t, err)
	_, err = damaged.WriteAt([]byte("damage"), 1)
	require.NoError(t, err)
	receiver := transfer.NewReceiver(context.Background(), lsmtest.OpenFixture(t, vfs.NewMem()).Directory)
	require.ErrorIs(t, transfer.NewSender(nil, receiver).SendBulk(tree), table.ErrCorrupted)
}
