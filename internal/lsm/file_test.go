package lsm

import (
	"context"
	"errors"
	"fmt"
	"io"
	"sync/atomic"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
	"github.com/stretchr/testify/require"
)

// writeRun returns a closed run file's descriptor. Its blocks are compressed.
func (f *fixture) writeRun(keys []string) []RunDescriptor {
	writer := f.directory.CreateFile(context.Background(), 1)
	for _, key := range keys {
		require.NoError(f.t, writer.Add([]byte(key), []byte(computeValue(key))))
	}
	runs, err := writer.Finish(lowestKey, highestKey)
	require.NoError(f.t, err)
	return []RunDescriptor{runs[0].RunDescriptor}
}

func readStoredKeys(t *testing.T, fs vfs.FS, descriptors []RunDescriptor) ([]string, error) {
	directory := openFixture(t, fs).directory
	defer func() { require.NoError(t, directory.Close()) }()
	runs, err := directory.OpenRuns(descriptors)
	if err != nil {
		return nil, err
	}
	return readAllKeys(t, &View{schema: &testSchema, Partitions: Partitions{{Runs: runs}}}, IteratorOptions{})
}

func TestEveryDamagedByteAndTruncationIsDetected(t *testing.T) {
	t.Parallel()
	f := openFixture(t, vfs.NewMem())
	descriptors, path := f.writeRun(listNumberedKeys(40, 1)), f.directory.getPath(1)
	require.NoError(t, f.directory.Close())
	input, err := f.fs.Open(path)
	require.NoError(t, err)
	content, err := io.ReadAll(input)
	require.NoError(t, errors.Join(err, input.Close()))
	requireCorrupted := func(parts ...[]byte) {
		output, err := f.fs.Create(path, vfs.WriteCategoryUnspecified)
		require.NoError(t, err)
		for _, part := range parts {
			_, err := output.Write(append([]byte{}, part...))
			require.NoError(t, err)
		}
		require.NoError(t, output.Close())
		_, err = readStoredKeys(t, f.fs, descriptors)
		require.ErrorIs(t, err, ErrCorrupted, "at offset %d", len(parts[0]))
	}
	for offset := range content {
		requireCorrupted(content[:offset], []byte{content[offset] ^ 4}, content[offset+1:])
		requireCorrupted(content[:offset])
	}
	require.NoError(t, f.fs.Remove(path))
	_, err = readStoredKeys(t, f.fs, descriptors)
	require.ErrorIs(t, err, ErrCorrupted)
}

func TestFinishedRunSurvivesPowerLossAndUnusedFileIsRemoved(t *testing.T) {
	t.Parallel()
	fs := vfs.NewCrashableMem()
	f, keys := openFixture(t, fs), listNumberedKeys(100, 1)
	root, err := fs.OpenDir("/")
	require.NoError(t, err)
	require.NoError(t, root.Sync())
	f.writeRun(keys)
	descriptors := f.writeRun(keys)

	f = openFixture(t, fs.CrashClone(vfs.CrashCloneCfg{}))
	runs, err := f.directory.OpenRuns(descriptors)
	require.NoError(t, err)
	require.NoError(t, f.directory.RemoveUnusedFiles())
	require.Equal(t, []string{"000000000002.run"}, f.listFiles())
	require.EqualValues(t, 3, f.writeRun(keys)[0].FileNumber)
	actual, err := readAllKeys(t, &View{schema: &testSchema, Partitions: Partitions{{Runs: runs}}}, IteratorOptions{})
	require.NoError(t, err)
	require.Equal(t, keys, actual)
}

func TestWriterRefusesKeysOutOfOrder(t *testing.T) {
	t.Parallel()
	writer := openFixture(t, vfs.NewMem()).directory.CreateFile(context.Background(), 0)
	require.NoError(t, writer.Add([]byte("b/11"), nil))
	for _, key := range []string{"b/11", "b/1", "a/11"} {
		require.ErrorContains(t, writer.Add([]byte(key), nil), "is not above")
	}
}

func TestViewKeepsFilesThatCompactionReplaced(t *testing.T) {
	t.Parallel()
	f, keys := openFixture(t, vfs.NewMem()), listNumberedKeys(100, 1)
	tree := f.directory.NewTree(nil)
	addKeys(tree, keys...)
	f.flush(tree)
	view := tree.OpenView()
	f.collectAll(tree, Collector{Timestamp: 1, Filter: func(*View, Visitor) error { return nil }})
	actual, err := readAllKeys(t, view, IteratorOptions{})
	require.NoError(t, err)
	require.Equal(t, keys, actual)
	require.Len(t, f.listFiles(), 1)
	view.Close()
	require.Empty(t, f.listFiles())
}

// The commit may be on disk although it reported an error.
func TestFailedCommitKeepsTheFileAndTheMemtable(t *testing.T) {
	t.Parallel()
	f, errCommit := openFixture(t, vfs.NewMem()), errors.New("commit failed")
	tree := f.directory.NewTree(nil)
	addKeys(tree, listNumberedKeys(10, 1)...)
	require.ErrorIs(t, tree.Flush(context.Background(), tree.Freeze(), lowestKey, highestKey, func(Partitions) error { return errCommit }), errCommit)
	require.Len(t, f.listFiles(), 1)
	require.Zero(t, tree.GetStatus().RunCount)
	require.EqualValues(t, 10, tree.GetStatus().Total.KeyCount)
}

func TestReadsSkipRunsWithoutTheGroupOrNewKeys(t *testing.T) {
	t.Parallel()
	var readCount atomic.Int64
	fs := errorfs.Wrap(vfs.NewMem(), errorfs.InjectorFunc(func(operation errorfs.Op) error {
		if operation.Kind == errorfs.OpFileReadAt {
			readCount.Add(1)
		}
		return nil
	}))
	f := openFixture(t, fs)
	f.directory.cache.capacityBytes = 1 << 20
	tree := f.directory.NewTree(nil)
	addKeys(tree, listNumberedKeys(1000, 5)...)
	f.flush(tree)
	view := tree.OpenView()
	defer view.Close()
	_, err := readAllKeys(t, view, IteratorOptions{})
	require.NoError(t, err)

	readCount.Store(0)
	it := view.NewIterator(IteratorOptions{})
	for index := range 1000 {
		require.False(t, it.SeekInGroup([]byte(encodeKey(fmt.Sprintf("%04dx", index), "", 1))))
	}
	require.NoError(t, it.Close())
	require.Less(t, readCount.Swap(0), int64(20))
	keys, err := readAllKeys(t, view, IteratorOptions{AfterTimestamp: 5})
	require.NoError(t, err)
	require.Empty(t, keys)
	require.Zero(t, readCount.Load())
}

// A store releases its runs at shutdown, while its catalog still names them.
func TestRunReleasedAfterCloseStaysOnDisk(t *testing.T) {
	t.Parallel()
	f := openFixture(t, vfs.NewMem())
	tree := f.directory.NewTree(nil)
	addKeys(tree, listNumberedKeys(10, 1)...)
	f.flush(tree)
	require.NoError(t, f.directory.Close())
	tree.Close()
	require.Len(t, f.listFiles(), 1)
}

func TestSmallPartOfSplitFileIsRewrittenAndStaysUncollected(t *testing.T) {
	t.Parallel()
	f, keys := openFixture(t, vfs.NewMem()), listNumberedKeys(100, 1)
	tree := f.directory.NewTree(nil)
	addKeys(tree, keys...)
	addKeys(tree, encodeKey("0000", "", 2))
	f.flush(tree)
	f.collectAll(tree, Collector{Timestamp: 1, Filter: keepAll})
	left, _, err := tree.version.partitions.Split([]byte(keys[10]))
	require.NoError(t, err)
	tree.Replace(left)
	require.True(t, needsMerge(tree))
	require.Positive(t, tree.GetStatus().Uncollected.KeyCount)
	f.compact(tree.PlanMerge())
	require.False(t, needsMerge(tree))
	require.Equal(t, []string{"000000000003.run"}, f.listFiles())
}
