package transfer_test

import (
	"context"
	"fmt"
	"math"
	"math/rand/v2"
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/cutwater/cutwater/internal/storage/lsm"
	"github.com/cutwater/cutwater/internal/storage/lsm/table"
	"github.com/cutwater/cutwater/internal/storage/lsm/transfer"
	"github.com/cutwater/cutwater/test/lsmtest"
)

var errBrokenConnection = fmt.Errorf("%w: broken connection", table.ErrIncompleteTransfer)

// testSource sends limitBytes of sections, and then fails.
type testSource struct {
	transfer.Sink
	tree                  *lsm.Tree
	limitBytes, sentBytes int
	// intercept, if not nil, gets each section before it is sent.
	intercept func(section []byte)
}

func newSource(tree *lsm.Tree) *testSource { return &testSource{tree: tree, limitBytes: math.MaxInt} }

func (s *testSource) ReadFile(ctx context.Context, request transfer.Request, sink transfer.Sink) error {
	s.Sink = sink
	return transfer.LocalSource{Directory: s.tree.Directory}.ReadFile(ctx, request, s)
}

func (s *testSource) WriteSection(data []byte) error {
	if s.intercept != nil {
		s.intercept(data)
	}
	if s.sentBytes += len(data); s.sentBytes > s.limitBytes {
		return errBrokenConnection
	}
	return s.Sink.WriteSection(data)
}

// newTree returns a tree of a new directory, with one file for each list of keys.
func newTree(t *testing.T, keysByFile ...[]string) *lsm.Tree {
	f := lsmtest.OpenFixture(t, vfs.NewMem())
	tree := f.Directory.NewTree(nil)
	for _, keys := range keysByFile {
		lsmtest.AddKeys(tree, keys...)
		f.FlushTree(tree)
	}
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
	return target, append(receivers, transfer.NewReceiver(context.Background(), target.Directory, 7))[0]
}

// fetchFiles fetches the files of the first source.
func fetchFiles(receiver *transfer.Receiver, first *testSource, others ...transfer.Source) error {
	receiver.SelectFiles(first.tree.GetPartitions().BuildManifest().Files)
	return receiver.FetchFiles(context.Background(), transfer.FetchOptions{Sources: append([]transfer.Source{first}, others...)})
}

// requireTransferredKeys finishes the transfer, and reads its files after a power loss.
func requireTransferredKeys(t *testing.T, fs *vfs.MemFS, tree *lsm.Tree, receiver *transfer.Receiver, expectedKeys []string) {
	var descriptors []table.RunDescriptor
	for _, run := range lsmtest.CopyPartitions(t, tree, receiver).ListRuns() {
		descriptors = append(descriptors, run.RunDescriptor)
	}
	restarted, stored := restartTarget(t, fs.CrashClone(vfs.CrashCloneCfg{}), descriptors...)
	files := restarted.ListFiles()
	stored.Close()
	require.Equal(t, files, restarted.ListFiles(), "the files of a tree are no receiver's")
	runs, err := restarted.Directory.OpenRuns(descriptors)
	require.NoError(t, err)
	keys, err := lsmtest.ReadAllKeys(t, &lsm.View{Schema: &lsmtest.Schema, Partitions: lsm.Partitions{{Runs: runs}}}, lsm.IteratorOptions{})
	require.NoError(t, err)
	require.Equal(t, expectedKeys, keys)
}

func TestTransferAdvancesWithinFileAcrossPowerLossesAndSources(t *testing.T) {
	t.Parallel()
	keys, fs := lsmtest.ListNumberedKeys(1000, 1), vfs.NewCrashableMem()
	for attempt := 0; ; attempt++ {
		require.Less(t, attempt, 30)
		_, receiver := restartTarget(t, fs)
		// Each source has built the same file by itself.
		tree := newTree(t, keys)
		var crashed *vfs.MemFS
		cutPower := func([]byte) {
			crashed = fs.CrashClone(vfs.CrashCloneCfg{UnsyncedDataPercent: 50, RNG: rand.New(rand.NewPCG(uint64(attempt), 1))})
		}
		err := fetchFiles(receiver, &testSource{tree: tree, limitBytes: int(tree.GetStatus().DiskBytes) / 8, intercept: cutPower})
		if err == nil {
			requireTransferredKeys(t, fs, tree, receiver, keys)
			return
		}
		require.ErrorIs(t, err, errBrokenConnection)
		if attempt%2 == 0 {
			cutPower(nil)
		}
		fs = crashed
	}
}

func TestOnlyMissingFilesAreFetched(t *testing.T) {
	t.Parallel()
	keys := lsmtest.ListNumberedKeys(1000, 1)
	target, source := newTree(t, keys[:900]), newSource(newTree(t, keys[:900], keys[900:]))
	missingBytes := source.tree.GetStatus().DiskBytes - target.GetStatus().DiskBytes
	receiver := transfer.NewReceiver(t.Context(), target.Directory, 0)
	require.NoError(t, fetchFiles(receiver, source))
	require.InEpsilon(t, missingBytes, source.sentBytes, 0.1)
	// The receiver keeps the file that it reuses.
	target.Close()
	partitions, err := receiver.OpenPartitions(source.tree.GetPartitions().DescribeRuns())
	require.NoError(t, err)
	actual, err := lsmtest.ReadAllKeys(t, &lsm.View{Schema: &lsmtest.Schema, Partitions: partitions}, lsm.IteratorOptions{})
	require.NoError(t, err)
	require.Equal(t, keys, actual)
}

// newTreeWithOtherValue returns a tree whose file has the number, size and index of that of newTree.
func newTreeWithOtherValue(t *testing.T, keys []string) *lsm.Tree {
	f := lsmtest.OpenFixture(t, vfs.NewMem())
	tree, otherValue := f.Directory.NewTree(nil), []byte(lsmtest.ComputeValue(keys[1]))
	otherValue[0]++
	tree.Add([]byte(keys[1]), otherValue)
	lsmtest.AddKeys(tree, slices.Delete(slices.Clone(keys), 1, 2)...)
	f.FlushTree(tree)
	return tree
}

func TestCopyOfOtherContentIsReplaced(t *testing.T) {
	t.Parallel()
	keys := lsmtest.ListNumberedKeys(1000, 1)
	first, second := newTreeWithOtherValue(t, keys), newTree(t, keys)
	fileBytes := int(first.GetStatus().DiskBytes)
	require.EqualValues(t, fileBytes, second.GetStatus().DiskBytes)
	for _, limitBytes := range []int{fileBytes / 2, fileBytes} {
		for _, isRestarted := range []bool{false, true} {
			fs, source := vfs.NewCrashableMem(), &testSource{tree: first, limitBytes: limitBytes}
			_, receiver := restartTarget(t, fs)
			require.Equal(t, limitBytes == fileBytes, fetchFiles(receiver, source) == nil)
			if isRestarted {
				_, receiver = restartTarget(t, fs)
			}
			requireTransferredKeys(t, fs, second, receiver, keys)
		}
	}
}

func TestFileThatDiffersFromItsIDIsRejected(t *testing.T) {
	t.Parallel()
	keys := lsmtest.ListNumberedKeys(1000, 1)
	expected, other := newTree(t, keys), newTreeWithOtherValue(t, keys)
	other.GetPartitions()[0].Runs[0].File.SetContent(expected.GetPartitions()[0].Runs[0].File.GetContent())
	target, receiver := restartTarget(t, vfs.NewCrashableMem())
	require.ErrorContains(t, fetchFiles(receiver, newSource(other)), "has the hash")
	_, err := receiver.OpenPartitions(expected.GetPartitions().DescribeRuns())
	require.ErrorIs(t, err, table.ErrIncompleteTransfer)
	require.Empty(t, target.ListFiles())
}

func TestSectionThatArrivesDamagedIsFetchedFromAnotherSource(t *testing.T) {
	t.Parallel()
	keys, fs := lsmtest.ListNumberedKeys(1000, 1), vfs.NewCrashableMem()
	damaging := newSource(newTree(t, keys))
	damaging.intercept = func(section []byte) { section[1]++ }
	_, receiver := restartTarget(t, fs)
	require.ErrorContains(t, fetchFiles(receiver, damaging), "arrived damaged")
	require.NoError(t, fetchFiles(receiver, damaging, newSource(damaging.tree)))
	requireTransferredKeys(t, fs, damaging.tree, receiver, keys)
}

func TestCopyThatWasDamagedDuringRestartIsRepaired(t *testing.T) {
	t.Parallel()
	keys := lsmtest.ListNumberedKeys(1000, 1)
	tree := newTree(t, keys)
	fileBytes := tree.GetStatus().DiskBytes
	// The last two offsets are in the footer, and past the end.
	for _, offset := range []int64{0, fileBytes / 2, fileBytes - 4, fileBytes} {
		fs := vfs.NewCrashableMem()
		target, receiver := restartTarget(t, fs)
		require.NoError(t, fetchFiles(receiver, newSource(tree)))
		damaged, err := fs.OpenReadWrite(target.Directory.GetPath(1), vfs.WriteCategoryUnspecified)
		require.NoError(t, err)
		_, err = damaged.WriteAt([]byte("junk"), offset)
		require.NoError(t, err)
		_, receiver = restartTarget(t, fs)
		requireTransferredKeys(t, fs, tree, receiver, keys)
	}
}

func TestClosedReceiverLeavesNoFile(t *testing.T) {
	t.Parallel()
	keys := lsmtest.ListNumberedKeys(1000, 1)
	tree := newTree(t, keys[:100], keys[100:])
	target, receiver := restartTarget(t, vfs.NewCrashableMem())
	require.ErrorIs(t, fetchFiles(receiver, &testSource{tree: tree, limitBytes: int(tree.GetStatus().DiskBytes / 2)}), errBrokenConnection)
	require.Len(t, target.ListFiles(), 2)
	receiver.Close()
	require.Empty(t, target.ListFiles())
	records, err := target.FS.List(target.Directory.GetRecordDirectory())
	require.NoError(t, err)
	require.Empty(t, records)
}

// Each copy is the source of the next, which needs fewer of its sections.
func TestPartialCopyHasOnlyUsedSectionsAndServesThem(t *testing.T) {
	t.Parallel()
	_, tree := lsmtest.NewPartitionedTree(t)
	keys, whole := lsmtest.ListNumberedKeys(4000, 1), tree.GetPartitions()[0].Runs[0].File
	for _, firstRow := range []int{3000, 3600} {
		_, right, err := tree.GetPartitions().Split(fmt.Appendf(nil, "%d/", firstRow))
		require.NoError(t, err)
		tree.Replace(right)
		fs := vfs.NewCrashableMem()
		target, receiver := restartTarget(t, fs)
		requireTransferredKeys(t, fs, tree, receiver, keys[firstRow:])
		require.InEpsilon(t, whole.DiskBytes*int64(4000-firstRow)/4000, target.Directory.GetFileBytes(), 0.2)
		require.Nil(t, target.Directory.FindFile(whole.GetContent()))
		tree = target.Directory.NewTree(lsmtest.CopyPartitions(t, tree, receiver))
	}
}

func TestTransferDoesNotSpreadDamagedBlock(t *testing.T) {
	t.Parallel()
	f, tree := lsmtest.NewPartitionedTree(t)
	damaged, err := f.FS.OpenReadWrite(f.Directory.GetPath(1), vfs.WriteCategoryUnspecified)
	require.NoError(t, err)
	_, err = damaged.WriteAt([]byte("damage"), 1)
	require.NoError(t, err)
	_, receiver := restartTarget(t, vfs.NewCrashableMem())
	require.ErrorIs(t, fetchFiles(receiver, newSource(tree)), table.ErrCorrupted)
}

func TestSecondSourceShortensTransferAndSlowSourceDoesNotKeepIt(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		keys := lsmtest.ListNumberedKeys(2000, 1)
		measureTransfer := func(tree *lsm.Tree, sectionDurations ...time.Duration) time.Duration {
			var sources []transfer.Source
			for _, duration := range sectionDurations {
				source := newSource(tree)
				source.intercept, sources = func([]byte) { time.Sleep(duration) }, append(sources, source)
			}
			fs, startTime := vfs.NewCrashableMem(), time.Now()
			_, receiver := restartTarget(t, fs)
			require.NoError(t, fetchFiles(receiver, sources[0].(*testSource), sources[1:]...))
			requireTransferredKeys(t, fs, tree, receiver, keys)
			return time.Since(startTime)
		}
		const fast, slow = 100 * time.Millisecond, time.Second
		manyFiles, oneFile := newTree(t, slices.Collect(slices.Chunk(keys, 200))...), newTree(t, keys)
		require.Less(t, measureTransfer(manyFiles, fast, fast), measureTransfer(manyFiles, fast)*6/10)
		require.Less(t, measureTransfer(manyFiles, slow, fast), measureTransfer(manyFiles, fast)*11/10)
		require.Less(t, measureTransfer(oneFile, slow, fast), measureTransfer(oneFile, fast)*2)
	})
}

func FuzzDamagedCopyRecord(f *testing.F) {
	f.Add(uint8(0), []byte{1})
	f.Add(uint8(20), []byte("junk"))
	f.Fuzz(func(t *testing.T, offset uint8, damage []byte) {
		keys, fs := lsmtest.ListNumberedKeys(100, 1), vfs.NewCrashableMem()
		tree := newTree(t, keys)
		target, receiver := restartTarget(t, fs)
		require.NoError(t, fetchFiles(receiver, newSource(tree)))
		record, err := fs.OpenReadWrite(fs.PathJoin(target.Directory.GetRecordDirectory(), "1"), vfs.WriteCategoryUnspecified)
		require.NoError(t, err)
		_, err = record.WriteAt(slices.Clone(damage), int64(offset))
		require.NoError(t, err)
		_, receiver = restartTarget(t, fs)
		requireTransferredKeys(t, fs, tree, receiver, keys)
	})
}
