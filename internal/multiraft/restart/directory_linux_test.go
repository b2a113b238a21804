package restart

import (
	"fmt"
	"log/slog"
	"os"
	"path/filepath"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/cutwater/cutwater/internal/multiraft/raftlog"
)

// setRuntimeDirectory gives the test a tmpfs directory of its own.
func setRuntimeDirectory(t testing.TB) string {
	base, err := os.MkdirTemp("/dev/shm", "cutwater-test")
	if err != nil {
		t.Skipf("no tmpfs is writable: %v", err)
	}
	t.Cleanup(func() { require.NoError(t, os.RemoveAll(base)) })
	t.Setenv("RUNTIME_DIRECTORY", base)
	return base
}

func TestDirectoryThatAnotherUserCanWriteIsRefused(t *testing.T) {
	userID := os.Geteuid()
	base := setRuntimeDirectory(t)
	directory, err := createUserDirectory(base, userID)
	require.NoError(t, err)

	// This process creates the directory, so it has another owner than the expected one.
	_, err = createUserDirectory(base, userID+1)
	require.ErrorContains(t, err, fmt.Sprintf("is not a directory of user %d", userID+1))

	require.NoError(t, os.Chmod(directory, 0o770))
	_, err = createUserDirectory(base, userID)
	require.ErrorContains(t, err, "with mode 0700")

	require.NoError(t, os.Remove(directory))
	require.NoError(t, os.Symlink(base, directory))
	_, err = createUserDirectory(base, userID)
	require.ErrorContains(t, err, "is not a directory")

	require.NoError(t, os.Chmod(base, 0o777))
	_, err = createUserDirectory(base, userID)
	require.ErrorContains(t, err, "other users can replace")
}

func TestDirectoryOutsideTmpfsIsRefused(t *testing.T) {
	t.Setenv("RUNTIME_DIRECTORY", t.TempDir())
	_, err := PrepareDirectory(1, t.TempDir())
	if isOnTmpfs(t.TempDir()) {
		t.Skip("the temporary directory is on a tmpfs")
	}
	require.ErrorContains(t, err, "is not on a tmpfs")
}

func TestOnlyUnusedRecordOfDeletedDataDirectoryIsRemoved(t *testing.T) {
	setRuntimeDirectory(t)
	prepareDirectory := func(nodeID uint64, dataDirectory string) string {
		directory, err := PrepareDirectory(nodeID, dataDirectory)
		require.NoError(t, err)
		return directory
	}
	missingDirectory := filepath.Join(t.TempDir(), "missing")
	stopped, running := prepareDirectory(1, t.TempDir()), prepareDirectory(2, missingDirectory)
	record, err := Open(vfs.Default, running, slog.New(slog.DiscardHandler))
	require.NoError(t, err)
	defer record.Close()
	obsolete := prepareDirectory(3, missingDirectory)

	// Node 3 may be in another container, whose data directory this process cannot see.
	prepareDirectory(4, t.TempDir())
	require.DirExists(t, obsolete)

	for index := range uint64(maxRetainedRecordCount) {
		prepareDirectory(5+index, t.TempDir())
	}
	require.DirExists(t, stopped)
	require.DirExists(t, running)
	require.NoDirExists(t, obsolete)
}

// BenchmarkRecordTail measures what the record adds to each fsync of a log.
func BenchmarkRecordTail(b *testing.B) {
	record, err := Open(vfs.Default, setRuntimeDirectory(b), slog.New(slog.DiscardHandler))
	require.NoError(b, err)
	defer record.Close()
	recordTail := record.TrackLog(RaftLog)
	b.ReportAllocs()
	for b.Loop() {
		if err := recordTail(raftlog.Tail{Salt: 1, Length: 1}); err != nil {
			b.Fatal(err)
		}
	}
}
