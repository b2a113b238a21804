package store

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/cutwater/cutwater/internal/protocol/rowcodec"
	"github.com/cutwater/cutwater/internal/store/admission"
	"github.com/cutwater/cutwater/test/knownbug"
)

// writeSparseGarbage writes one file of 1.5 MB, and deletes each 32nd of its rows. It returns
// the size of the runs without half of that garbage.
func (f *fixture) writeSparseGarbage() (collectedBytes int64) {
	const rowCount, deletionInterval, valueBytes = 6000, 32, 256
	values := newIncompressibleValue(rowCount * valueBytes)
	for index := range rowCount {
		f.setCells(values[index*valueBytes:][:valueBytes], fmt.Sprintf("row%04d", index))
	}
	require.NoError(f.t, f.getReplica("a").WriteCheckpoint())
	for index := 0; index < rowCount; index += deletionInterval {
		f.applyCommand("a", f.newCommit(fmt.Sprintf("row%04d", index), rowcodec.OperationDelete, ""))
	}
	f.advanceSafePoint("a")
	require.NoError(f.t, f.getReplica("a").WriteCheckpoint())
	return f.getReplica("a").Storage.Tree.GetStatus().DiskBytes - rowCount/deletionInterval*valueBytes/2
}

// Failure: the disk refuses deletions, and keeps the garbage whose removal would give it space for them.
func TestSparseGarbageIsFreedOnDiskThatRefusesDeletions(t *testing.T) {
	f := startFixture(t)
	collectedBytes := f.writeSparseGarbage()
	f.setAvailableBytes(23 << 20)
	f.finishStorageJobs()
	require.False(t, f.admission.IsAdmitting(admission.Reclaim))
	require.Less(t, f.getReplica("a").Storage.Tree.GetStatus().DiskBytes, collectedBytes)
}

func TestGarbageOfFilesThatTwoShardsShareIsFreedOnDiskThatRefusesDeletions(t *testing.T) {
	f := startFixture(t)
	_, maxFileBytes := f.writeGarbageToSharedFiles(t)
	f.splitShard("row20", 2)
	f.setAvailableBytes(20 << 20)
	f.tasks.Go(f.newScheduler().Run)
	f.waitUntil("the deleted values are freed", func() bool { return f.measureRunFiles() < maxFileBytes })
}

// Failure: a file is rewritten only as a whole, and a disk that has lost its ballast has no space for that.
func TestGarbageIsFreedFromFileThatExceedsFreeSpace(t *testing.T) {
	f := startFixture(t)
	collectedBytes := f.writeSparseGarbage()
	f.setAvailableBytes(5 << 20)
	f.finishStorageJobs()
	require.False(t, f.admission.IsAdmitting(admission.Reclaim))
	knownbug.ExpectFailure(t, "sparse-garbage-stays-on-exhausted-disk", func(t require.TestingT) {
		require.Less(t, f.getReplica("a").Storage.Tree.GetStatus().DiskBytes, collectedBytes)
	})
}
