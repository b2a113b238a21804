package store

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/cutwater/cutwater/internal/mvcc"
	"github.com/cutwater/cutwater/test/knownbug"
)

// Failure: the disk refuses deletions, and keeps the garbage whose removal would give it space for them.
func TestSparseGarbageIsFreedOnDiskThatRefusesDeletions(t *testing.T) {
	const rowCount, deletionInterval, valueBytes = 6000, 32, 256
	f := startFixture(t)
	values := newIncompressibleValue(rowCount * valueBytes)
	for index := range rowCount {
		f.setCells(values[index*valueBytes:][:valueBytes], fmt.Sprintf("row%04d", index))
	}
	require.NoError(t, f.getReplica("a").writeCheckpoint())
	for index := 0; index < rowCount; index += deletionInterval {
		f.applyCommand("a", f.newCommit(fmt.Sprintf("row%04d", index), mvcc.OperationDelete, ""))
	}
	f.advanceSafePoint("a")
	require.NoError(t, f.getReplica("a").writeCheckpoint())
	initialBytes := f.getReplica("a").tree.GetStatus().DiskBytes
	f.setAvailableBytes(23 << 20)
	f.finishStorageJobs()
	require.False(t, f.hasSpaceForDeletions())
	knownbug.ExpectFailure(t, "sparse-garbage-stays-on-exhausted-disk", func(t require.TestingT) {
		require.Less(t, f.getReplica("a").tree.GetStatus().DiskBytes, initialBytes-rowCount/deletionInterval*valueBytes/2)
	})
}
