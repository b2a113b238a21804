package admission

import (
	"errors"
	"fmt"
	"log/slog"
	"os"
	"path/filepath"
	"testing"
	"testing/synctest"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/cutwater/cutwater/internal/storage/diskspace"
	"github.com/cutwater/cutwater/proto/pb"
	"github.com/cutwater/cutwater/test/knownbug"
	"github.com/cutwater/cutwater/test/limiteddisk"
)

// The store has 4 GiB of files, so its headroom is 208 MiB, and half its reserve over 700 MiB.
// Failure: the runs of accepted rows are rejected, although the space above the headroom is free.
func TestFullDiskAdmitsIndexingDownToTheHeadroom(t *testing.T) {
	t.Parallel()
	directory := t.TempDir()
	engineDirectory := filepath.Join(directory, diskspace.EngineDirectoryName)
	require.NoError(t, os.Mkdir(engineDirectory, 0o700))
	for index := range 256 {
		path := filepath.Join(engineDirectory, fmt.Sprint(index))
		require.NoError(t, os.WriteFile(path, nil, 0o600))
		require.NoError(t, os.Truncate(path, 16<<20))
	}
	for availableMebibytes, expected := range map[int64]string{220: "admitted", 200: "disk full"} {
		c, fs := newTestController(0), limiteddisk.New(t, availableMebibytes<<20).WrapFS(vfs.Default)
		c.Disk = diskspace.NewBudget(fs, directory, diskspace.StoreHeadroomBytes, slog.New(slog.DiscardHandler))
		require.Equal(t, expected, c.describeAdmission(Request{Class: Indexing, ByteCount: 1 << 20}))
		require.Equal(t, "disk full", c.describeAdmission(Request{Class: Normal, ByteCount: 1}))
		require.Equal(t, "admitted", c.describeAdmission(Request{Class: Reclaim, ByteCount: 1 << 20}))
	}
}

func TestBacklogReservationShrinksOnlyWithFileGrowthOrEndOfBacklog(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var reservation backlogReservation
		require.EqualValues(t, 100, reservation.updateBytes(true, 100, 1000))
		require.EqualValues(t, 100, reservation.updateBytes(false, 0, 1000))
		time.Sleep(time.Hour)
		require.EqualValues(t, 100, reservation.updateBytes(true, 10, 1000))
		require.EqualValues(t, 40, reservation.updateBytes(true, 10, 1060))
		require.EqualValues(t, 10, reservation.updateBytes(true, 10, 2000))
		require.EqualValues(t, 100, reservation.updateBytes(true, 10, 1000), "a compaction has deleted its input")
		require.EqualValues(t, 100, reservation.updateBytes(false, 0, 1000))
		time.Sleep(backlogReleaseDelay)
		require.Zero(t, reservation.updateBytes(false, 0, 1000))
	})
}

// The store sees its own files and the free space, which the two other stores use at the same rate.
// Failure: each store keeps the half reserve of the empty disk, and together they take all free space.
func TestBacklogReservationsLeaveSharedDiskFreeSpace(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const diskBytes, fileBytes, storeCount = 3 << 30, 16 << 20, 3
		directory, disk := t.TempDir(), limiteddisk.New(t, diskBytes)
		engineDirectory := filepath.Join(directory, diskspace.EngineDirectoryName)
		require.NoError(t, os.Mkdir(engineDirectory, 0o700))
		c := newTestController(0)
		c.Disk = diskspace.NewBudget(disk.WrapFS(vfs.Default), directory, diskspace.StoreHeadroomBytes, slog.New(slog.DiscardHandler))
		go c.Disk.Run(t.Context())
		// Run must end before the temporary directories are removed, since it creates files in them.
		t.Cleanup(synctest.Wait)
		for index := range int64(32) {
			path := filepath.Join(engineDirectory, fmt.Sprint(index))
			require.NoError(t, os.WriteFile(path, nil, 0o600))
			require.NoError(t, os.Truncate(path, fileBytes))
			time.Sleep(3 * time.Second)
			c.SetDiskQuota(&pb.DiskQuota{BacklogBytes: diskBytes})
			time.Sleep(3 * time.Second)
			freeBytes := diskBytes - storeCount*((index+1)*fileBytes+disk.GetBallastBytes())
			require.Greater(t, freeBytes, int64(diskBytes/8), "after %d files", index+1)
			disk.SetFreeBytes(freeBytes)
		}
	})
}

// Admission accepts this backlog. Failure: the space beyond the limit is not preallocated.
func TestReservationCoversAcceptedBacklog(t *testing.T) {
	t.Parallel()
	const diskBytes, backlogBytes = 3 << 30, 1 << 30
	c, fs := newTestController(0), limiteddisk.New(t, diskBytes).WrapFS(vfs.Default)
	c.Disk = diskspace.NewBudget(fs, t.TempDir(), diskspace.StoreHeadroomBytes, slog.New(slog.DiscardHandler))
	require.Greater(t, c.getLocalSpareBytes(Normal), int64(backlogBytes))
	c.SetDiskQuota(&pb.DiskQuota{BacklogBytes: backlogBytes})
	require.GreaterOrEqual(t, c.Disk.GetBacklogBytes(), c.Disk.GetReserveBytes()/2)
	knownbug.ExpectFailure(t, "backlog-stalls-on-externally-filled-disk", func(t require.TestingT) {
		require.GreaterOrEqual(t, c.Disk.GetBacklogBytes(), int64(backlogBytes))
	})
}

// Below half the reserve no merge runs, so the lag ends only once deletions have freed space.
func TestLaggingCompactionsRejectDeletionOnlyIfMergesHaveSpace(t *testing.T) {
	deletion := Request{Class: Reclaim, ByteCount: 1, Notifications: Notifications{MemoryBytes: 1}}
	for availableMebibytes, isAdmitted := range map[uint64]bool{60: true, 70: false} {
		c := newTestController(availableMebibytes)
		c.Engine = emptyEngine{isLagging: true}
		if _, err := c.Admit(deletion); isAdmitted {
			require.NoError(t, err)
		} else {
			require.ErrorContains(t, err, "are lagging")
		}
	}
}

// newControllerWithFreeBytes returns the controller of an empty store.
func newControllerWithFreeBytes(t *testing.T, freeBytes int64) *Controller {
	c, fs := newTestController(0), limiteddisk.New(t, freeBytes).WrapFS(vfs.NewMem())
	c.Disk = diskspace.NewBudget(fs, "/", diskspace.StoreHeadroomBytes, slog.New(slog.DiscardHandler))
	return c
}

// Failure: the rows of an observer that does not throttle writes have no preallocated space, or reject a write.
func TestUnthrottledBacklogIsReportedAndLimitsNoWrite(t *testing.T) {
	c := newControllerWithFreeBytes(t, 300<<20)
	require.Equal(t, "admitted", c.describeAdmission(Request{Class: Normal, ByteCount: 1 << 20, Notifications: Notifications{UnthrottledCount: 1}}))
	c.SetBacklogs(nil, 1000)
	require.GreaterOrEqual(t, c.GetDiskStatus().BacklogBytes, int64(indexingFactor*1000<<20))
	require.Equal(t, "admitted", c.describeAdmission(Request{Class: Normal, ByteCount: 1, Notifications: Notifications{ThrottledCounts: map[string]int64{"links": 1}}}))
	c.SetBacklogs(nil, 0)
	require.Zero(t, c.GetDiskStatus().BacklogBytes)
}

// Failure: the ballasts take the space of other programs. The expected values do not follow the constants.
func TestBacklogReservationIsLimitedToHalfOfReserveAndFifthOfFreeSpace(t *testing.T) {
	for name, test := range map[string]struct{ freeBytes, expectedBytes int64 }{
		"half of the reserve of 8 GiB":          {100 << 30, 4 << 30},
		"fifth of the space above the headroom": {164 << 20, 20 << 20},
	} {
		c := newControllerWithFreeBytes(t, test.freeBytes)
		c.SetDiskQuota(&pb.DiskQuota{BacklogBytes: 1 << 40})
		require.Equal(t, test.expectedBytes, c.Disk.GetBacklogBytes(), name)
	}
}

// Failure: the space is released before a new leader has counted its rows.
func TestBacklogReservationEndsTenSecondsAfterBacklog(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const backlogBytes = 10 << 20
		c := newControllerWithFreeBytes(t, 3<<30)
		c.SetDiskQuota(&pb.DiskQuota{BacklogBytes: backlogBytes})
		for elapsedSeconds := range 10 {
			c.SetDiskQuota(&pb.DiskQuota{})
			require.EqualValues(t, backlogBytes, c.Disk.GetBacklogBytes(), "after %d s", elapsedSeconds)
			time.Sleep(time.Second)
		}
		c.SetDiskQuota(&pb.DiskQuota{})
		require.Zero(t, c.Disk.GetBacklogBytes())
	})
}

// Failure: a store drops the log of its followers during deletions, or although no backlog needs the space.
func TestBufferSpaceEndsAtHeadroomOnlyWhileBacklogIsStalled(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const aboveHeadroomBytes, deletionBytes = 6 << 20, 54 << 20
		c := newControllerWithFreeBytes(t, diskspace.StoreHeadroomBytes+aboveHeadroomBytes)
		waiting := &pb.DiskQuota{IsIndexingRejected: true}
		requireBufferSpace := func(quota *pb.DiskQuota, expectedLaterBytes int64) {
			t.Helper()
			c.SetDiskQuota(quota)
			require.InDelta(t, deletionBytes, c.Disk.GetBufferSpaceBytes(), 2<<20)
			time.Sleep(backlogStallDelay)
			c.SetDiskQuota(quota)
			require.InDelta(t, expectedLaterBytes, c.Disk.GetBufferSpaceBytes(), 2<<20)
		}
		requireBufferSpace(waiting, aboveHeadroomBytes)
		requireBufferSpace(&pb.DiskQuota{LimitingDisk: &pb.DiskStatus{Level: pb.DiskStatus_FULL}, BacklogBytes: 1 << 20}, deletionBytes)
		requireBufferSpace(waiting, aboveHeadroomBytes)

		file, err := c.Disk.GetFS().Create("/written", vfs.WriteCategoryUnspecified)
		require.NoError(t, err)
		_, err = file.Write(make([]byte, backlogProgressBytes))
		require.NoError(t, errors.Join(err, file.Close()))
		requireBufferSpace(waiting, aboveHeadroomBytes)
	})
}

func TestDiskStatusReportsOnlyRecentRejectionsOfIndexing(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := newControllerWithFreeBytes(t, diskspace.StoreHeadroomBytes-1<<20)
		require.Equal(t, "disk full", c.describeAdmission(Request{Class: Normal, ByteCount: 1}))
		require.False(t, c.IsAdmitting(Indexing))
		require.False(t, c.GetDiskStatus().IsIndexingRejected)
		require.Equal(t, "disk full", c.describeAdmission(Request{Class: Indexing, ByteCount: 1}))
		require.True(t, c.GetDiskStatus().IsIndexingRejected)
		time.Sleep(indexingRejectionPeriod)
		require.False(t, c.GetDiskStatus().IsIndexingRejected)
	})
}
