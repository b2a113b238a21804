package lsm_test

import (
	"context"
	"errors"
	"fmt"
	"sync/atomic"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
	"github.com/stretchr/testify/require"

	"github.com/cutwater/cutwater/internal/storage/lsm"
	"github.com/cutwater/cutwater/test/lsmtest"
)

// The commit may be on disk although it reported an error.
func TestFailedCommitKeepsTheFileAndTheMemtable(t *testing.T) {
	t.Parallel()
	f, errCommit := lsmtest.OpenFixture(t, vfs.NewMem()), errors.New("commit failed")
	tree := f.Directory.NewTree(nil)
	lsmtest.AddKeys(tree, lsmtest.ListNumberedKeys(10, 1)...)
	require.ErrorIs(t, tree.Flush(context.Background(), tree.Freeze(), lsmtest.LowestKey, lsmtest.HighestKey, func(lsm.Partitions) error { return errCommit }), errCommit)
	require.Len(t, f.ListFiles(), 1)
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
	f := lsmtest.OpenFixtureWithCache(t, fs, 1<<20)
	tree := f.Directory.NewTree(nil)
	lsmtest.AddKeys(tree, lsmtest.ListNumberedKeys(1000, 5)...)
	f.FlushTree(tree)
	view := tree.OpenView()
	defer view.Close()
	_, err := lsmtest.ReadAllKeys(t, view, lsm.IteratorOptions{})
	require.NoError(t, err)

	readCount.Store(0)
	it := view.NewIterator(lsm.IteratorOptions{})
	for index := range 1000 {
		require.False(t, it.SeekInGroup([]byte(lsmtest.EncodeKey(fmt.Sprintf("%04dx", index), "", 1))))
	}
	require.NoError(t, it.Close())
	require.Less(t, readCount.Swap(0), int64(20))
	keys, err := lsmtest.ReadAllKeys(t, view, lsm.IteratorOptions{AfterTimestamp: 5})
	require.NoError(t, err)
	require.Empty(t, keys)
	require.Zero(t, readCount.Load())
}

func TestPointReadOpensOnlyTheRunsOfItsPartition(t *testing.T) {
	t.Parallel()
	f, tree := lsmtest.NewPartitionedTree(t)
	for timestamp := 2; timestamp < 10; timestamp++ {
		lsmtest.AddKeys(tree, lsmtest.EncodeKey("0000", "", timestamp), lsmtest.EncodeKey("3999", "", timestamp))
		f.FlushTree(tree)
	}
	view := tree.OpenView()
	defer view.Close()
	it := view.NewIterator(lsm.IteratorOptions{})
	require.True(t, it.SeekInGroup([]byte("2000/")))
	require.Equal(t, 1, it.CountFileCursors())
	require.NoError(t, it.Close())
}
