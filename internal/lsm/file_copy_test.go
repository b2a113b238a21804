package lsm

import (
	"context"
	"io"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"
)

var testOrigin = Origin{TreeID: 7, NodeID: 1<<63 + 5}

// limitedSink passes limitBytes of sections to a receiver, and then fails within a section.
type limitedSink struct {
	*Receiver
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
func newSingleFileTree(t *testing.T, keys []string) *Tree {
	f := openFixture(t, vfs.NewMem())
	tree := f.directory.NewTree(nil)
	addKeys(tree, keys...)
	f.flush(tree)
	return tree
}

// restartTarget opens the directory on fs as a store does. It returns the stored receiver, or else a new one.
func restartTarget(t *testing.T, fs *vfs.MemFS, stored ...RunDescriptor) (*fixture, *Receiver) {
	target := openFixture(t, fs)
	root, err := fs.OpenDir("/")
	require.NoError(t, err)
	require.NoError(t, root.Sync())
	_, err = target.directory.OpenRuns(stored)
	require.NoError(t, err)
	receivers, err := target.directory.OpenReceivers(context.Background())
	require.NoError(t, err)
	require.NoError(t, target.directory.RemoveUnusedFiles(receivers...))
	return target, append(receivers, target.directory.NewReceiver(context.Background()))[0]
}

func sendBulk(tree *Tree, receiver *Receiver, limitBytes int) (sentBytes int, err error) {
	sink := &limitedSink{Receiver: receiver, limitBytes: limitBytes}
	err = tree.NewSender(receiver.BeginTransfer(testOrigin), sink).SendBulk()
	return sink.sentBytes, err
}

// requireTransferredKeys finishes the transfer, and reads its files after a power loss.
func requireTransferredKeys(t *testing.T, fs *vfs.MemFS, tree *Tree, receiver *Receiver, expectedKeys []string) {
	view := tree.OpenView()
	defer view.Close()
	var descriptors []RunDescriptor
	for _, run := range finishTransfer(t, tree.NewSender(receiver.BeginTransfer(testOrigin), receiver), receiver, view).version.partitions.ListRuns() {
		descriptors = append(descriptors, run.RunDescriptor)
	}
	restarted, stored := restartTarget(t, fs.CrashClone(vfs.CrashCloneCfg{}), descriptors...)
	require.Empty(t, stored.copies, "the files of a tree are no receiver's")
	runs, err := restarted.directory.OpenRuns(descriptors)
	require.NoError(t, err)
	keys, err := readAllKeys(t, &View{schema: &testSchema, Partitions: Partitions{{Runs: runs}}}, IteratorOptions{})
	require.NoError(t, err)
	require.Equal(t, expectedKeys, keys)
}

func TestTransferAdvancesWithinFileAcrossPowerLosses(t *testing.T) {
	t.Parallel()
	keys, fs := listNumberedKeys(1000, 1), vfs.NewCrashableMem()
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
	keys, source := listNumberedKeys(1000, 1), openFixture(t, vfs.NewMem())
	first, second := source.directory.NewTree(nil), newSingleFileTree(t, keys)
	otherValue := []byte(computeValue(keys[1]))
	otherValue[0]++
	first.Add([]byte(keys[1]), otherValue)
	addKeys(first, slices.Delete(slices.Clone(keys), 1, 2)...)
	source.flush(first)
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
	keys := listNumberedKeys(1000, 1)
	tree := newSingleFileTree(t, keys)
	fileBytes := tree.GetStatus().DiskBytes
	// The last two offsets are in the footer, and past the end.
	for _, offset := range []int64{0, fileBytes / 2, fileBytes - 4, fileBytes} {
		fs := vfs.NewCrashableMem()
		target, receiver := restartTarget(t, fs)
		_, err := sendBulk(tree, receiver, int(fileBytes))
		require.NoError(t, err)
		damaged, err := fs.OpenReadWrite(target.directory.getPath(1), vfs.WriteCategoryUnspecified)
		require.NoError(t, err)
		_, err = damaged.WriteAt([]byte("junk"), offset)
		require.NoError(t, err)
		_, receiver = restartTarget(t, fs)
		requireTransferredKeys(t, fs, tree, receiver, keys)
	}
}

func TestReceiverUsesOnlyCopiesThatItsSenderHasProved(t *testing.T) {
	t.Parallel()
	tree := newSingleFileTree(t, listNumberedKeys(100, 1))
	target, receiver := restartTarget(t, vfs.NewCrashableMem())
	_, err := sendBulk(tree, receiver, 1<<20)
	require.NoError(t, err)
	inventory := receiver.BeginTransfer(testOrigin)
	descriptors := []PartitionDescriptor{{Runs: []RunDescriptor{{FileNumber: 1}}}}
	require.ErrorIs(t, receiver.OpenPartitions(descriptors, lowestKey), ErrIncompleteTransfer)
	require.ErrorIs(t, receiver.ResumeFile(1, make([]byte, len(inventory[1].Digest))), ErrIncompleteTransfer)
	require.NoError(t, receiver.ResumeFile(1, inventory[1].Digest))
	require.NoError(t, receiver.OpenPartitions(descriptors, lowestKey))
	receiver.Close()
	require.Empty(t, target.listFiles())
	records, err := target.fs.List(target.directory.getRecordDirectory())
	require.NoError(t, err)
	require.Empty(t, records)
}
