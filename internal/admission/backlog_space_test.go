package admission

import (
	"fmt"
	"log/slog"
	"os"
	"path/filepath"
	"testing"
	"testing/synctest"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/cutwater/cutwater/internal/diskspace"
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

func TestBacklogReservationFollowsPeakAndOutlastsItsGrowthLimit(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var reservation backlogReservation
		require.EqualValues(t, 100, reservation.updateBytes(500, 100))
		require.EqualValues(t, 100, reservation.updateBytes(0, 100))
		time.Sleep(backlogReservationPeriod)
		require.EqualValues(t, 100, reservation.updateBytes(500, 10))
		time.Sleep(backlogReservationPeriod)
		require.Zero(t, reservation.updateBytes(0, 100))
	})
}
