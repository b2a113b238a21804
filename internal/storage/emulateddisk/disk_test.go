package emulateddisk

import (
	"path/filepath"
	"testing"
	"testing/synctest"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

func createFile(t *testing.T, disk *Disk, name string, byteCount int) vfs.File {
	t.Helper()
	created, err := disk.Create(name, vfs.WriteCategoryUnspecified)
	require.NoError(t, err)
	_, err = created.Write(make([]byte, byteCount))
	require.NoError(t, err)
	return created
}

func TestSyncWaitsForEarlierSyncs(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		disk := New(vfs.NewMem(), Profile{SyncDelay: time.Millisecond, WriteBytesPerSecond: 1000})
		large, small := createFile(t, disk, "large", 3000), createFile(t, disk, "small", 500)
		startTime := time.Now()
		go func() { assert.NoError(t, large.Sync()) }()
		synctest.Wait()
		require.NoError(t, small.SyncData())
		require.Equal(t, 3501*time.Millisecond, time.Since(startTime))
	})
}

func TestOnlyRandomReadsAreDelayed(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		created, startTime := createFile(t, New(vfs.NewMem(), Profile{ReadDelay: time.Second}), "file", 100), time.Now()
		for _, offset := range []int64{0, 10, 20, 50} {
			_, err := created.ReadAt(make([]byte, 10), offset)
			require.NoError(t, err)
		}
		require.Equal(t, 2*time.Second, time.Since(startTime))
	})
}

func TestDiskFollowsProfileFile(t *testing.T) {
	path := filepath.Join(t.TempDir(), "profile.json")
	_, err := FollowFile(t.Context(), path)
	require.ErrorContains(t, err, path)
	require.NoError(t, Profile{}.WriteFile(path))
	disk, err := FollowFile(t.Context(), path)
	require.NoError(t, err)
	require.NoError(t, Profile{SyncDelay: time.Hour}.WriteFile(path))
	require.Eventually(t, func() bool { return disk.enqueueSync(0) == time.Hour }, time.Minute, reloadInterval)
}
