package cli

import (
	"regexp"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/cutwater/cutwater/client"
	"github.com/cutwater/cutwater/clustertest"
)

func TestStatusNamesAPinUntilItYieldsToAFillingDisk(t *testing.T) {
	t.Parallel()
	system := startSystem(t, clustertest.Options{Retention: 2 * time.Second})
	snapshot := system.takeSnapshot(t)
	release, err := snapshot.Pin(client.WithPinPurpose(t.Context(), "a report"))
	require.NoError(t, err)
	defer release()
	waitForStatus := func(pattern string) {
		matches := regexp.MustCompile(pattern).MatchString
		require.Eventually(t, func() bool { return matches(system.requireSuccess(t, "status").stdout) }, time.Minute, 50*time.Millisecond, pattern)
	}
	readSnapshot := func() error {
		_, err := snapshot.Get(t.Context(), client.Key{Table: "t", Row: "r", Column: "c"})
		return err
	}
	// Only a pin from before the disk was first reported as low yields, and that time is approximate.
	waitForStatus(`pinned +` + snapshot.Timestamp().String())
	disk := system.cluster.StoreNodes[0].Disk
	disk.TestingSetDiskUsage(vfs.DiskUsage{AvailBytes: 180 << 20, TotalBytes: 1 << 40})
	waitForStatus(`pinned +` + snapshot.Timestamp().String() + ` .* by a report, in .*process \d+.*\ndisk low +store-1 has 180 MiB available, and a reserve of 128 MiB`)
	require.NoError(t, readSnapshot())

	disk.TestingSetDiskUsage(vfs.DiskUsage{AvailBytes: 160 << 20, TotalBytes: 1 << 40})
	require.Eventually(t, func() bool { return readSnapshot() != nil }, time.Minute, 50*time.Millisecond)
	require.ErrorIs(t, readSnapshot(), client.ErrSnapshotTooOld)
	require.NotContains(t, system.requireSuccess(t, "status").stdout, "pinned")
}
