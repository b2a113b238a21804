package table_test

import (
	"context"
	"errors"
	"io"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/cutwater/cutwater/internal/storage/lsm"
	"github.com/cutwater/cutwater/internal/storage/lsm/kv"
	"github.com/cutwater/cutwater/internal/storage/lsm/table"
	"github.com/cutwater/cutwater/test/lsmtest"
)

// writeRun returns a closed run file's descriptor. Its blocks are compressed.
func writeRun(f *lsmtest.Fixture, keys []string) []table.RunDescriptor {
	writer := f.Directory.CreateFile(context.Background(), 1)
	for _, key := range keys {
		require.NoError(f.T, writer.Add([]byte(key), []byte(lsmtest.ComputeValue(key))))
	}
	runs, err := writer.Finish(lsmtest.LowestKey, lsmtest.HighestKey)
	require.NoError(f.T, err)
	return []table.RunDescriptor{runs[0].RunDescriptor}
}

func readStoredKeys(t *testing.T, fs vfs.FS, descriptors []table.RunDescriptor) ([]string, error) {
	directory := lsmtest.OpenFixture(t, fs).Directory
	defer func() { require.NoError(t, directory.Close()) }()
	runs, err := directory.OpenRuns(descriptors)
	if err != nil {
		return nil, err
	}
	return lsmtest.ReadAllKeys(t, &lsm.View{Schema: &lsmtest.Schema, Partitions: lsm.Partitions{{Runs: runs}}}, lsm.IteratorOptions{})
}

func TestEveryDamagedByteAndTruncationIsDetected(t *testing.T) {
	t.Parallel()
	f := lsmtest.OpenFixture(t, vfs.NewMem())
	descriptors, path := writeRun(f, lsmtest.ListNumberedKeys(40, 1)), f.Directory.GetPath(1)
	require.NoError(t, f.Directory.Close())
	input, err := f.FS.Open(path)
	require.NoError(t, err)
	content, err := io.ReadAll(input)
	require.NoError(t, errors.Join(err, input.Close()))
	requireCorrupted := func(parts ...[]byte) {
		output, err := f.FS.Create(path, vfs.WriteCategoryUnspecified)
		require.NoError(t, err)
		for _, part := range parts {
			_, err := output.Write(append([]byte{}, part...))
			require.NoError(t, err)
		}
		require.NoError(t, output.Close())
		_, err = readStoredKeys(t, f.FS, descriptors)
		require.ErrorIs(t, err, table.ErrCorrupted, "at offset %d", len(parts[0]))
	}
	for offset := range content {
		requireCorrupted(content[:offset], []byte{content[offset] ^ 4}, content[offset+1:])
		requireCorrupted(content[:offset])
	}
	require.NoError(t, f.FS.Remove(path))
	_, err = readStoredKeys(t, f.FS, descriptors)
	require.ErrorIs(t, err, table.ErrCorrupted)
}

func TestFinishedRunSurvivesPowerLossAndUnusedFileIsRemoved(t *testing.T) {
	t.Parallel()
	fs := vfs.NewCrashableMem()
	f, keys := lsmtest.OpenFixture(t, fs), lsmtest.ListNumberedKeys(100, 1)
	root, err := fs.OpenDir("/")
	require.NoError(t, err)
	require.NoError(t, root.Sync())
	writeRun(f, keys)
	descriptors := writeRun(f, keys)

	f = lsmtest.OpenFixture(t, fs.CrashClone(vfs.CrashCloneCfg{}))
	runs, err := f.Directory.OpenRuns(descriptors)
	require.NoError(t, err)
	require.NoError(t, f.Directory.RemoveUnusedFiles())
	require.Equal(t, []string{"000000000002.run"}, f.ListFiles())
	require.EqualValues(t, 3, writeRun(f, keys)[0].FileNumber)
	actual, err := lsmtest.ReadAllKeys(t, &lsm.View{Schema: &lsmtest.Schema, Partitions: lsm.Partitions{{Runs: runs}}}, lsm.IteratorOptions{})
	require.NoError(t, err)
	require.Equal(t, keys, actual)
}

func TestWriterRejectsKeysOutOfOrder(t *testing.T) {
	t.Parallel()
	writer := lsmtest.OpenFixture(t, vfs.NewMem()).Directory.CreateFile(context.Background(), 0)
	require.NoError(t, writer.Add([]byte("b/11"), nil))
	for _, key := range []string{"b/11", "b/1", "a/11"} {
		require.ErrorContains(t, writer.Add([]byte(key), nil), "is not above")
	}
}

// A store releases its runs at shutdown, while its catalog still names them.
func TestRunReleasedAfterCloseStaysOnDisk(t *testing.T) {
	t.Parallel()
	f := lsmtest.OpenFixture(t, vfs.NewMem())
	tree := f.Directory.NewTree(nil)
	lsmtest.AddKeys(tree, lsmtest.ListNumberedKeys(10, 1)...)
	f.FlushTree(tree)
	require.NoError(t, f.Directory.Close())
	tree.Close()
	require.Len(t, f.ListFiles(), 1)
}

func TestPointReadsShareCachedBlock(t *testing.T) {
	t.Parallel()
	fs, readCount := lsmtest.NewReadCountingFS()
	f, keys := lsmtest.OpenFixtureWithCache(t, fs, 1<<20), lsmtest.ListNumberedKeys(250, 1)
	f.Directory.Options.BlockBytes = 32 << 10
	tree := f.Directory.NewTree(nil)
	lsmtest.AddKeys(tree, keys...)
	f.FlushTree(tree)
	view := tree.OpenView()
	defer view.Close()
	for index, key := range keys {
		if index == 1 {
			readCount.Store(0)
		}
		it := view.NewIterator(lsm.IteratorOptions{})
		it.SeekInGroup([]byte(key))
		require.Equal(t, []string{key}, lsmtest.ReadKeys(t, it, len(keys)))
		require.NoError(t, it.Close())
	}
	// A run that ends within the block has none of its later keys.
	view = lsm.NewRunView(view.Schema, view.Partitions.ListRuns(), kv.Span{Lower: []byte(keys[50]), Upper: []byte(keys[100])}, nil)
	for index, key := range keys {
		it := view.NewIterator(lsm.IteratorOptions{})
		require.Equal(t, index >= 50 && index < 100, it.SeekInGroup([]byte(key)), "key %q", key)
		require.NoError(t, it.Close())
	}
	require.Zero(t, readCount.Load(), "reads after that of the first key")
}
