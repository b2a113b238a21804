package store

import (
	"fmt"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
	"github.com/stretchr/testify/require"

	"github.com/cutwater/cutwater/internal/protocol/rowcodec"
	"github.com/cutwater/cutwater/internal/storage/diskspace"
	"github.com/cutwater/cutwater/internal/store/admission"
	"github.com/cutwater/cutwater/proto/pb"
)

// measureRunFiles returns the size of the files in the run directory.
func (f *fixture) measureRunFiles() (byteCount int64) {
	names, _ := f.disk.List(runDirectory)
	for _, name := range names {
		if info, err := f.disk.Stat(f.disk.PathJoin(runDirectory, name)); err == nil {
			byteCount += info.Size()
		}
	}
	return byteCount
}

// writeGarbageToSharedFiles returns the live versions, and a bound on their files once the
// garbage is freed. Each flush file spans all partitions, so no collection frees one by itself.
func (f *fixture) writeGarbageToSharedFiles(t *testing.T) (expectedVersions []string, maxFileBytes int64) {
	t.Helper()
	const fileCount, rowsPerFile, valueBytes = 4, 40, 16 << 10
	f.splitBytes = 256 << 10
	f.cyclePower()
	value := newIncompressibleValue(valueBytes)
	formatRow := func(rowIndex, fileIndex int) string { return fmt.Sprintf("row%02d-%d", rowIndex, fileIndex) }
	for fileIndex := range fileCount {
		for rowIndex := range rowsPerFile {
			f.setCells(value, formatRow(rowIndex, fileIndex))
		}
		require.NoError(t, f.getReplica("a").WriteCheckpoint())
	}
	f.finishStorageJobs()
	require.Greater(t, f.getReplica("a").Storage.Tree.GetStatus().PartitionCount, 4)

	for rowIndex := range rowsPerFile {
		for fileIndex := range fileCount {
			if row := formatRow(rowIndex, fileIndex); (rowIndex+fileIndex)%5 < 2 {
				f.applyCommand("a", f.newCommit(row, rowcodec.OperationDelete, ""))
			} else {
				expectedVersions = append(expectedVersions, row+"="+value)
			}
		}
	}
	f.advanceSafePoint("a")
	require.NoError(t, f.getReplica("a").WriteCheckpoint())
	return expectedVersions, int64(len(expectedVersions)) * valueBytes * 11 / 10
}

func TestGarbageOfSharedFilesIsFreedOnFullDisk(t *testing.T) {
	f := startFixture(t)
	expectedVersions, maxFileBytes := f.writeGarbageToSharedFiles(t)
	f.setAvailableBytes(30 << 20)
	f.tasks.Go(f.newScheduler().Run)
	f.waitUntil("the deleted values are freed", func() bool { return f.measureRunFiles() < maxFileBytes })

	f.cyclePower()
	require.Subset(t, f.listVersions("a"), expectedVersions)
}

// The reserve is 128 MiB. The live part of each
// file has under 1 MiB.
func TestGarbageIsFreedBelowSixthOfReserve(t *testing.T) {
	f := startFixture(t)
	_, maxFileBytes := f.writeGarbageToSharedFiles(t)
	f.setAvailableBytes(17 << 20)
	f.tasks.Go(f.newScheduler().Run)
	f.waitUntil("the deleted values are freed", func() bool { return f.measureRunFiles() < maxFileBytes })
}

func TestGarbageOfFilesThatTwoShardsShareIsFreedOnExhaustedDisk(t *testing.T) {
	f := startFixture(t)
	_, maxFileBytes := f.writeGarbageToSharedFiles(t)
	f.splitShard("row20", 2)
	f.setAvailableBytes(30 << 20)
	f.tasks.Go(f.newScheduler().Run)
	f.waitUntil("the deleted values are freed", func() bool { return f.measureRunFiles() < maxFileBytes })
}

// A pruning keeps tombstones, so only a collection frees these rows.
func TestTombstonesAreCollectedBelowSixthOfReserve(t *testing.T) {
	f := startFixture(t)
	f.setCells("x", "a")
	for index := range 1000 {
		f.applyCommand("a", f.newCommit(fmt.Sprint("deleted", index), rowcodec.OperationDelete, ""))
	}
	f.advanceSafePoint("a")
	require.NoError(t, f.getReplica("a").WriteCheckpoint())
	f.setAvailableBytes(17 << 20)
	f.finishStorageJobs()
	require.Equal(t, []string{"a=x"}, f.listVersions("a"))
}

func TestDeletionsLeaveSpaceForTheMemtablesAndTheLargestFile(t *testing.T) {
	f := startFixture(t)
	f.setAvailableBytes(25 << 20)
	require.True(t, f.admission.IsAdmitting(admission.Reclaim))
	f.setCells(newIncompressibleValue(2<<20), "a")
	require.False(t, f.admission.IsAdmitting(admission.Reclaim))
	f.finishStorageJobs()
	require.Zero(t, f.engine.Directory.GetMemtableBytes())

	f.cyclePower()
	f.setAvailableBytes(25 << 20)
	require.False(t, f.admission.IsAdmitting(admission.Reclaim))
	f.setAvailableBytes(27 << 20)
	require.True(t, f.admission.IsAdmitting(admission.Reclaim))
}

func TestOutputOfRunningCompactionIsOverhead(t *testing.T) {
	const valueBytes = 256 << 10
	f := startFixture(t)
	f.setCells(newIncompressibleValue(valueBytes), "a", "n")
	f.splitShard("m", 2)
	f.advanceSafePoint("a")
	r := f.getReplica("a")
	require.NoError(t, r.WriteCheckpoint())
	require.Less(t, f.engine.Directory.GetOverheadBytes(), int64(100))

	var overheadBytes int64
	f.injector.Store(new(func(operation errorfs.Op) error {
		if operation.Kind == errorfs.OpFileSyncData && f.disk.PathDir(operation.Path) == runDirectory {
			overheadBytes = f.engine.Directory.GetOverheadBytes()
			return diskspace.ErrNoSpace
		}
		return nil
	}))
	require.ErrorIs(t, r.Storage.CollectPartitions(nil), diskspace.ErrNoSpace)
	require.InEpsilon(t, valueBytes, overheadBytes, 0.05)
	f.waitUntil("the discarded output is no longer counted", func() bool { return f.engine.Directory.GetOverheadBytes() < 100 })
}

// The shard is never idle, and the deletion is a small share of its keys and bytes.
func TestDeletedLargeValueIsCollectedBesideSmallWrites(t *testing.T) {
	requireCollectionBesideSmallWrites(t, 1000<<pb.TimestampCounterBits)
}

// After the oracle's clock has stepped back, only the counter of its timestamps advances.
func TestDeletedLargeValueIsCollectedWhileClockIsBehindTimestamps(t *testing.T) {
	requireCollectionBesideSmallWrites(t, 1000)
}

// requireCollectionBesideSmallWrites advances the timestamps by secondTimestamps in each second.
func requireCollectionBesideSmallWrites(t *testing.T, secondTimestamps uint64) {
	const retentionSeconds = 20
	f := startFixture(t)
	f.lastTimestamp = uint64(2*time.Hour/time.Millisecond) << pb.TimestampCounterBits
	for index := range 1000 {
		f.setCells("x", fmt.Sprint("small", index))
	}
	f.setCells(newIncompressibleValue(5<<18), "large")
	f.advanceSafePoint("a")
	r := f.getReplica("a")
	require.NoError(t, collectGarbage(r))
	f.applyCommand("a", f.newCommit("large", rowcodec.OperationDelete, ""))
	for index := range 4 * retentionSeconds {
		f.lastTimestamp += secondTimestamps
		f.setCells("x", fmt.Sprint("later", index))
		safePoint := f.lastTimestamp - retentionSeconds*secondTimestamps
		f.applyCommand("a", &pb.Command{Effect: &pb.Command_SafePoint{SafePoint: &pb.SafePointCommand{Fence: safePoint, SafePoint: safePoint}}})
		f.finishStorageJobs()
	}
	require.Less(t, r.Storage.Tree.GetStatus().Total.ByteCount, int64(1<<20))
}
