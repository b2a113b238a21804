package diskspace

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"syscall"
	"testing"
	"testing/synctest"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/cutwater/cutwater/test/limiteddisk"
)

// runWithBudget gives test a running budget on a disk with freeBytes.
func runWithBudget(t *testing.T, freeBytes int64, test func(*testing.T, *Budget, *limiteddisk.Disk)) {
	synctest.Test(t, func(t *testing.T) {
		disk := limiteddisk.New(t, freeBytes)
		budget := newTestBudget(disk.WrapFS(vfs.NewMem()), "/")
		go budget.Run(t.Context())
		// Run must end before the temporary directories are removed, since it creates files in them.
		t.Cleanup(synctest.Wait)
		test(t, budget, disk)
	})
}

func newTestBudget(fs vfs.FS, directory string) *Budget {
	return NewBudget(fs, directory, StoreHeadroomBytes, slog.New(slog.DiscardHandler))
}

func writeFile(t *testing.T, budget *Budget, path string, byteCount int) {
	file, err := budget.GetFS().Create(path, vfs.WriteCategoryUnspecified)
	require.NoError(t, err)
	_, err = file.Write(make([]byte, byteCount))
	require.NoError(t, errors.Join(err, file.Close()))
}

func waitForMeasurement() {
	time.Sleep(pollsPerMeasurement * pollInterval)
	synctest.Wait()
}

func TestReserveFollowsCapacityAndNotTheFileSystem(t *testing.T) {
	for capacityBytes, expected := range map[int64]int64{300 << 20: 128 << 20, 1500 << 20: 500 << 20, 100 << 30: standardReserveBytes, 2000 << 30: 100 << 30} {
		runWithBudget(t, capacityBytes, func(t *testing.T, budget *Budget, _ *limiteddisk.Disk) {
			require.Equal(t, expected, budget.GetReserveBytes())
		})
	}
}

func TestUnknownFreeSpaceRejectsNothing(t *testing.T) {
	require.NoError(t, newTestBudget(vfs.NewMem(), "/").CheckSpace(Rebalance, 1<<40))
	require.NoError(t, (*Budget)(nil).CheckSpace(Rebalance, 1<<40))
}

func TestStrayFileDoesNotEnlargeTheHeadroom(t *testing.T) {
	runWithBudget(t, 1<<30, func(t *testing.T, budget *Budget, disk *limiteddisk.Disk) {
		require.NoError(t, budget.GetFS().MkdirAll("/copy", 0o700))
		writeFile(t, budget, "/core", 20<<20)
		writeFile(t, budget, "/copy/large", 20<<20)
		waitForMeasurement()
		require.InDelta(t, StoreHeadroomBytes, disk.GetBallastBytes(), stepBytes)
	})
}

// The identity file takes a block before the capacity is measured.
func TestDiskOfMinimumSizeHasMinimumCapacity(t *testing.T) {
	runWithBudget(t, MinStoreCapacityBytes-4096, func(t *testing.T, budget *Budget, _ *limiteddisk.Disk) {
		require.EqualValues(t, MinStoreCapacityBytes, budget.GetCapacityBytes())
	})
}

func TestHeadroomFollowsTheLargestFile(t *testing.T) {
	runWithBudget(t, MinStoreCapacityBytes, func(t *testing.T, budget *Budget, disk *limiteddisk.Disk) {
		const fileBytes = 40 << 20
		require.NoError(t, budget.GetFS().MkdirAll("/data", 0o700))
		writeFile(t, budget, "/data/large", fileBytes)
		waitForMeasurement()
		disk.SetFreeBytes(0)
		waitForMeasurement()
		require.InDelta(t, StoreHeadroomBytes+fileBytes+fileBytes/fileHeadroomDivisor, budget.GetAvailableBytes(), stepBytes)
		for priority := range Replication {
			require.Less(t, budget.GetSpareBytes(priority), budget.GetSpareBytes(priority+1))
		}
		require.Positive(t, budget.GetSpareBytes(Deletion))
		require.Greater(t, budget.GetSpareBytes(Reclamation)-budget.GetSpareBytes(Deletion), int64(fileBytes))

		require.NoError(t, budget.GetFS().Remove("/data/large"))
		waitForMeasurement()
		require.InDelta(t, StoreHeadroomBytes, disk.GetBallastBytes(), stepBytes)
	})
}

// Failure: the first write releases the whole ballast, and the other program takes that too.
func TestSmallWritesSucceedWhileAnotherProgramTakesAllFreeSpace(t *testing.T) {
	runWithBudget(t, 1<<30, func(t *testing.T, budget *Budget, disk *limiteddisk.Disk) {
		for index := range 100 {
			disk.SetFreeBytes(0)
			writeFile(t, budget, fmt.Sprint("/small", index), 100)
			require.Greater(t, disk.GetBallastBytes(), int64(StoreHeadroomBytes-2<<20))
		}
		disk.SetFreeBytes(1 << 30)
		waitForMeasurement()
		require.GreaterOrEqual(t, disk.GetBallastBytes(), int64(StoreHeadroomBytes))
	})
}

// Failure: each rewrite of a file moves its size from the headroom to the other program.
func TestDeletedFileRefillsTheHeadroomImmediately(t *testing.T) {
	runWithBudget(t, 1<<30, func(t *testing.T, budget *Budget, disk *limiteddisk.Disk) {
		disk.SetFreeBytes(0)
		writeFile(t, budget, "/output", 20<<20)
		require.NoError(t, budget.GetFS().Remove("/output"))
		require.InDelta(t, StoreHeadroomBytes, disk.GetBallastBytes(), stepBytes)
	})
}

// Other nodes on the same disk may have no ballast.
func TestBallastLeavesTheLastFreeSpace(t *testing.T) {
	runWithBudget(t, unallocatedBytes+8<<20, func(t *testing.T, budget *Budget, disk *limiteddisk.Disk) {
		writeFile(t, budget, "/empty", 0)
		require.NoError(t, budget.GetFS().Remove("/empty"))
		require.InDelta(t, unallocatedBytes, disk.GetFreeBytes(), stepBytes)
	})
}

func TestDeletedBallastIsAllocatedAgain(t *testing.T) {
	runWithBudget(t, 1<<30, func(t *testing.T, budget *Budget, disk *limiteddisk.Disk) {
		require.NoError(t, budget.fs.Remove(budget.ballast.path))
		waitForMeasurement()
		require.EqualValues(t, 1<<30, budget.GetAvailableBytes())
		require.InDelta(t, StoreHeadroomBytes, disk.GetBallastBytes(), stepBytes)
	})
}

// Earlier releases allocated 32 MiB in the same way.
func TestSmallerBallastOfEarlierProcessIsUsableOnFullDisk(t *testing.T) {
	disk := limiteddisk.New(t, 1<<30)
	fs := disk.WrapFS(vfs.NewMem())
	NewBudget(fs, "/", 32<<20, slog.New(slog.DiscardHandler))
	disk.SetFreeBytes(0)
	budget := newTestBudget(fs, "/")
	require.NoError(t, budget.CheckSpace(Replication, 20<<20))
	require.ErrorIs(t, budget.CheckSpace(Background, 0), ErrNoSpace)
	writeFile(t, budget, "/segment", 20<<20)
}

func TestWriteWaitsForSpaceAndContinuesWhereItStopped(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		fs, disk := vfs.NewMem(), limiteddisk.New(t, 4)
		budget := newTestBudget(disk.WrapFS(fs), "/")
		ctx, cancel := context.WithCancel(t.Context())
		go budget.Run(ctx)
		file, err := budget.GetFS().OpenReadWrite("/file", vfs.WriteCategoryUnspecified)
		require.NoError(t, err)
		results := make(chan error, 1)
		startWrite := func() {
			go func() {
				_, err := file.Write([]byte("0123456789"))
				results <- err
			}()
			synctest.Wait()
			require.Empty(t, results)
		}
		startWrite()
		disk.SetFreeBytes(6)
		require.NoError(t, <-results)
		content, err := fs.UnsafeGetFileDataBuffer("/file")
		require.NoError(t, err)
		require.Equal(t, "0123456789", string(content))

		startWrite()
		cancel()
		require.ErrorIs(t, <-results, syscall.ENOSPC)
	})
}

// Failure: unmeasured writes, or a flush or relocation beside accepted appends, take the space for votes.
func TestPendingAppendsAndUnmeasuredWritesAreNotSpare(t *testing.T) {
	runWithBudget(t, 20<<20, func(t *testing.T, budget *Budget, _ *limiteddisk.Disk) {
		writeFile(t, budget, "/segment", stepBytes/2)
		require.EqualValues(t, 20<<20-stepBytes/2-replicationFloorBytes, budget.GetSpareBytes(Replication))
		require.NoError(t, budget.CheckSpace(Reclamation, 4<<20))
		require.True(t, budget.HasRelocationSpace(4<<20))
		budget.ReserveForAppends(16 << 20)
		require.ErrorIs(t, budget.CheckSpace(Reclamation, 4<<20), ErrNoSpace)
		require.False(t, budget.HasRelocationSpace(4<<20))
	})
}

// Failure: an append, a flush or a second checkpoint takes the space of a checkpoint that is being written.
func TestReservedCheckpointBytesAreNotSpare(t *testing.T) {
	runWithBudget(t, 20<<20, func(t *testing.T, budget *Budget, _ *limiteddisk.Disk) {
		_, err := budget.ReserveForCheckpoint(20<<20 - replicationFloorBytes/2 + 1)
		require.ErrorIs(t, err, ErrNoSpace)
		release, err := budget.ReserveForCheckpoint(12 << 20)
		require.NoError(t, err)
		require.EqualValues(t, 8<<20-replicationFloorBytes, budget.GetSpareBytes(Replication))
		require.EqualValues(t, 8<<20-reclamationFloorBytes, budget.GetSpareBytes(Reclamation))
		require.True(t, budget.HasRelocationSpace(12<<20))
		_, err = budget.ReserveForCheckpoint(12 << 20)
		require.ErrorIs(t, err, ErrNoSpace)

		startTime := time.Now()
		time.AfterFunc(time.Minute, release)
		_, err = budget.WaitForCheckpointSpace(t.Context(), 12<<20)
		require.NoError(t, err)
		require.GreaterOrEqual(t, time.Since(startTime), time.Minute)
	})
}
