package diskspace

import (
	"context"
	"log/slog"
	"sync/atomic"
	"syscall"
	"testing"
	"testing/synctest"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"
)

// limitedFS has freeBytes for appends and the ballast. A write stores what fits.
type limitedFS struct {
	*vfs.MemFS
	freeBytes atomic.Int64
}

func newLimitedFS(freeBytes int64) *limitedFS {
	fs := &limitedFS{MemFS: vfs.NewMem()}
	fs.freeBytes.Store(freeBytes)
	return fs
}

func (f *limitedFS) newBudget() *Budget { return NewBudget(f, "/", slog.New(slog.DiscardHandler)) }

func (f *limitedFS) GetDiskUsage(string) (vfs.DiskUsage, error) {
	return vfs.DiskUsage{AvailBytes: uint64(f.freeBytes.Load()), TotalBytes: 1 << 50}, nil
}

func (f *limitedFS) OpenReadWrite(name string, category vfs.DiskWriteCategory, options ...vfs.OpenOption) (vfs.File, error) {
	file, err := f.MemFS.OpenReadWrite(name, category, options...)
	return limitedFile{file, f}, err
}

// Remove is called only for the ballast.
func (f *limitedFS) Remove(name string) error {
	err := f.MemFS.Remove(name)
	if err == nil {
		f.freeBytes.Add(ballastBytes)
	}
	return err
}

type limitedFile struct {
	vfs.File
	fs *limitedFS
}

func (f limitedFile) Preallocate(_, length int64) error {
	f.fs.freeBytes.Add(-length)
	return nil
}

func (f limitedFile) Write(data []byte) (int, error) {
	count, err := f.File.Write(data[:min(int64(len(data)), f.fs.freeBytes.Load())])
	if f.fs.freeBytes.Add(-int64(count)); count < len(data) {
		err = syscall.ENOSPC
	}
	return count, err
}

func TestReserveFollowsCapacityAndNotTheFileSystem(t *testing.T) {
	for capacityBytes, expected := range map[int64]int64{300 << 20: minReserveBytes, 1500 << 20: 500 << 20, 100 << 30: standardReserveBytes, 2000 << 30: 100 << 30} {
		require.Equal(t, expected, newLimitedFS(capacityBytes+ballastBytes).newBudget().GetReserveBytes())
	}
}

func TestUnknownFreeSpaceRefusesNothing(t *testing.T) {
	require.NoError(t, NewBudget(vfs.NewMem(), "/", nil).CheckSpace(Growth, 1<<40))
	require.NoError(t, (*Budget)(nil).CheckSpace(Growth, 1<<40))
}

func TestBallastLetsANodeStartOnAFullDisk(t *testing.T) {
	fs := newLimitedFS(1 << 30)
	fs.newBudget()
	fs.freeBytes.Store(0)
	budget := fs.newBudget()
	require.NoError(t, budget.CheckSpace(Control, 1<<20))
	require.ErrorIs(t, budget.CheckSpace(AcceptedWork, 0), ErrNoSpace)

	fs.freeBytes.Store(1 << 30)
	budget.refreshAvailable()
	require.EqualValues(t, 1<<30-ballastBytes, budget.GetAvailableBytes())
}

func TestFlushTakesTheBallastThatABacklogCannot(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		fs := newLimitedFS(1 << 30)
		fs.newBudget()
		fs.freeBytes.Store(12 << 20)
		budget := fs.newBudget()
		ctx, cancel := context.WithTimeout(t.Context(), pollInterval/2)
		defer cancel()
		require.NoError(t, budget.AwaitSpace(ctx, Flush, 1<<20))
		require.ErrorIs(t, budget.CheckSpace(AcceptedWork, 0), ErrNoSpace)
	})
}

func TestWriteWaitsForSpaceAndContinuesWhereItStopped(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		fs := newLimitedFS(4)
		budget := fs.newBudget()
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
		fs.freeBytes.Store(6)
		require.NoError(t, <-results)
		content, err := fs.UnsafeGetFileDataBuffer("/file")
		require.NoError(t, err)
		require.Equal(t, "0123456789", string(content))

		startWrite()
		cancel()
		require.ErrorIs(t, <-results, syscall.ENOSPC)
	})
}
