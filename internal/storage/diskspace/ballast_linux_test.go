package diskspace

import (
	"log/slog"
	"os"
	"path/filepath"
	"strings"
	"syscall"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"
)

// noPreallocationFS is a real file system that cannot preallocate, and reports availableBytes.
type noPreallocationFS struct {
	vfs.FS
	availableBytes uint64
}

func (f noPreallocationFS) GetDiskUsage(string) (vfs.DiskUsage, error) {
	return vfs.DiskUsage{AvailBytes: f.availableBytes, TotalBytes: 1 << 40}, nil
}

func (f noPreallocationFS) OpenReadWrite(name string, category vfs.DiskWriteCategory, options ...vfs.OpenOption) (vfs.File, error) {
	file, err := f.FS.OpenReadWrite(name, category, options...)
	return noPreallocationFile{file}, err
}

type noPreallocationFile struct{ vfs.File }

func (noPreallocationFile) Preallocate(int64, int64) error { return syscall.EOPNOTSUPP }

func TestCopiedBallastAddsNoAvailableBytes(t *testing.T) {
	const availableBytes = 9 << 20
	directory := t.TempDir()
	require.NoError(t, os.WriteFile(filepath.Join(directory, ballastFileName), nil, 0o600))
	budget := NewBudget(noPreallocationFS{vfs.Default, availableBytes}, directory, StoreHeadroomBytes, slog.New(slog.DiscardHandler))
	require.EqualValues(t, availableBytes, budget.GetAvailableBytes())
}

func TestFailedPreallocationIsLoggedOnceAndAddsNoAvailableBytes(t *testing.T) {
	const availableBytes = 1 << 30
	var log strings.Builder
	budget := NewBudget(noPreallocationFS{vfs.Default, availableBytes}, t.TempDir(), StoreHeadroomBytes, slog.New(slog.NewTextHandler(&log, nil)))
	budget.refreshAvailable()
	require.EqualValues(t, availableBytes, budget.GetAvailableBytes())
	require.Equal(t, 1, strings.Count(log.String(), "the ballast is not allocated"))
	require.Contains(t, log.String(), syscall.EOPNOTSUPP.Error())
}
