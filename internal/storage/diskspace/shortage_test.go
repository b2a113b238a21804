package diskspace

import (
	"fmt"
	"log/slog"
	"syscall"
	"testing"
	"testing/synctest"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/cutwater/cutwater/test/limiteddisk"
)

// failingFS injects the errors that are not nil, and has at most maxFileCount spare and top-level files.
type failingFS struct {
	vfs.FS
	usageError, preallocationError error
	maxFileCount                   int64
}

func newFailingFS(t *testing.T) *failingFS {
	return &failingFS{FS: limiteddisk.New(t, 1<<30).WrapFS(vfs.NewMem()), maxFileCount: 10_000}
}

func (f *failingFS) newBudget() *Budget {
	return newBudget(f, "/", StoreHeadroomBytes, slog.New(slog.DiscardHandler), func(vfs.FS, string) (int64, bool) { return f.countFreeInodes(), true })
}

func (f *failingFS) countFreeInodes() int64 {
	names, _ := f.List("/")
	spareNames, _ := f.List("/" + spareInodeDirectoryName)
	return f.maxFileCount - int64(len(names)+len(spareNames))
}

func (f *failingFS) takeFreeInodes() { f.maxFileCount -= f.countFreeInodes() }

func (f *failingFS) Create(name string, category vfs.DiskWriteCategory) (vfs.File, error) {
	if f.countFreeInodes() == 0 {
		return nil, syscall.ENOSPC
	}
	return f.FS.Create(name, category)
}

func (f *failingFS) OpenReadWrite(name string, category vfs.DiskWriteCategory, options ...vfs.OpenOption) (vfs.File, error) {
	if f.preallocationError != nil {
		return nil, f.preallocationError
	}
	return f.FS.OpenReadWrite(name, category, options...)
}

func (f *failingFS) GetDiskUsage(path string) (vfs.DiskUsage, error) {
	if f.usageError != nil {
		return vfs.DiskUsage{}, f.usageError
	}
	return f.FS.GetDiskUsage(path)
}

// requireShortageUntil checks that budget rejects only clients' writes, until endShortage is called.
func requireShortageUntil(t *testing.T, budget *Budget, expected shortage, endShortage func()) {
	budget.measureCapacity()
	require.Equal(t, expected.String(), budget.GetShortage())
	require.ErrorIs(t, budget.CheckSpace(ClientWrite, 0), ErrNoSpace)
	require.NoError(t, budget.CheckSpace(Deletion, 1<<20))
	require.LessOrEqual(t, budget.GetAvailableBytes(), int64(1<<30))
	endShortage()
	budget.measureCapacity()
	require.NoError(t, budget.CheckSpace(Rebalance, 1<<20))
}

func TestDiskWithoutFreeInodesIsFull(t *testing.T) {
	fs := newFailingFS(t)
	budget := fs.newBudget()
	fs.takeFreeInodes()
	requireShortageUntil(t, budget, fewInodes, func() { fs.maxFileCount += 1000 })
}

func TestDiskWithUnreadableFreeSpaceIsFull(t *testing.T) {
	fs := newFailingFS(t)
	budget := fs.newBudget()
	fs.usageError = syscall.EIO
	requireShortageUntil(t, budget, unknownFreeSpace, func() { fs.usageError = nil })
}

func TestDiskWithExceededQuotaIsFull(t *testing.T) {
	fs := newFailingFS(t)
	budget := fs.newBudget()
	require.True(t, budget.releaseHeadroom(2*stepBytes))
	fs.preallocationError = syscall.EDQUOT
	requireShortageUntil(t, budget, exceededQuota, func() { fs.preallocationError = nil })
}

// The files are created by a restarted node, and outnumber its spare inodes.
func TestFilesAreReplacedWhileAnotherProgramTakesAllFreeInodes(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		fs := newFailingFS(t)
		fs.newBudget()
		fs.takeFreeInodes()
		budget := fs.newBudget()
		// A write that would wait fails instead.
		close(budget.closed)
		for index := range 2 * minSpareInodeCount {
			name := fmt.Sprint("/segment", index)
			for _, path := range []string{name, "/state.tmp"} {
				writeFile(t, budget, path, 100)
			}
			require.NoError(t, budget.GetFS().Rename("/state.tmp", "/state"))
			fs.takeFreeInodes()
			require.NoError(t, budget.GetFS().Remove(name))
			fs.takeFreeInodes()
		}
		require.GreaterOrEqual(t, budget.ballast.allocatedBytes, int64(StoreHeadroomBytes))
	})
}
