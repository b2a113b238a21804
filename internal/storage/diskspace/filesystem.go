package diskspace

import (
	"errors"
	"log/slog"
	"os"
	"syscall"

	"github.com/cockroachdb/pebble/v2/vfs"
)

// minReleaseBytes covers the metadata of a write, and the blocks that it fills in part.
const minReleaseBytes = 16 << 10

// GetFS returns the file system for all of the node's writes. It keeps b current. An operation
// that fails for lack of space is repeated with space from the headroom, and without that until
// it succeeds or Run ends.
//
// A failed sync is never repeated: the kernel may have dropped the pages.
func (b *Budget) GetFS() vfs.FS { return waitingFS{b.fs, b} }

// RetryWithHeadroom repeats write, a small one of another process, with space and inodes from the headroom of the
// node in directory, until that is used up. The node may be running, since it measures its headroom at every poll.
func RetryWithHeadroom(directory string, write func() error) error {
	b := newUnmeasuredBudget(vfs.Default, directory, slog.New(slog.DiscardHandler), countFreeInodes)
	b.ballast.measureAllocation()
	b.inodes.countFiles()
	close(b.closed)
	return b.retryWhileFull(0, write)
}

func isOutOfSpace(err error) bool {
	return errors.Is(err, syscall.ENOSPC) || errors.Is(err, syscall.EDQUOT)
}

// retryWhileFull releases little more than the byteCount that operation writes, since a program
// that continues to fill the disk takes the rest. An operation without bytes changes a directory,
// and may need an inode.
func (b *Budget) retryWhileFull(byteCount int, operation func() error) error {
	releaseBytes, hasWaited := int64(byteCount+minReleaseBytes), false
	for {
		err := operation()
		if !isOutOfSpace(err) {
			return err
		}
		var isInodeReleased, needsInode bool
		if byteCount == 0 {
			isInodeReleased, needsInode = b.releaseInode()
		}
		if isInodeReleased {
			continue
		}
		if !needsInode && b.releaseHeadroom(releaseBytes) {
			releaseBytes = min(2*releaseBytes, unknownBytes)
			continue
		}
		if !hasWaited {
			b.logger.Warn("the disk is full; a write waits for space", "error", err)
		}
		if hasWaited = true; !b.waitForPoll(nil) {
			return err
		}
	}
}

type waitingFS struct {
	vfs.FS
	budget *Budget
}

func (f waitingFS) Create(name string, category vfs.DiskWriteCategory) (vfs.File, error) {
	return f.openFile(func() (vfs.File, error) { return f.FS.Create(name, category) })
}

func (f waitingFS) OpenReadWrite(name string, category vfs.DiskWriteCategory, options ...vfs.OpenOption) (vfs.File, error) {
	return f.openFile(func() (vfs.File, error) { return f.FS.OpenReadWrite(name, category, options...) })
}

func (f waitingFS) openFile(open func() (vfs.File, error)) (vfs.File, error) {
	file := waitingFile{budget: f.budget}
	err := f.budget.retryWhileFull(0, func() (err error) {
		file.File, err = open()
		return err
	})
	if err != nil {
		return nil, err
	}
	return file, nil
}

// Rename refills the spare inodes from a file that it replaces.
func (f waitingFS) Rename(oldName, newName string) error {
	defer f.budget.refillInode()
	return f.budget.retryWhileFull(0, func() error { return f.FS.Rename(oldName, newName) })
}

func (f waitingFS) MkdirAll(directory string, permissions os.FileMode) error {
	return f.budget.retryWhileFull(0, func() error { return f.FS.MkdirAll(directory, permissions) })
}

// Remove refills the headroom from the space of the file, before another program takes it.
func (f waitingFS) Remove(name string) error {
	usage, _ := f.GetDiskUsage(f.budget.directory)
	defer f.budget.adjustBallast(int64(min(usage.AvailBytes, unallocatedBytes)))
	defer f.budget.refillInode()
	return f.FS.Remove(name)
}

type waitingFile struct {
	vfs.File
	budget *Budget
}

func (f waitingFile) Write(data []byte) (int, error) {
	return f.writeAll(len(data), func(doneCount int) (int, error) { return f.File.Write(data[doneCount:]) })
}

func (f waitingFile) WriteAt(data []byte, offset int64) (int, error) {
	return f.writeAll(len(data), func(doneCount int) (int, error) { return f.File.WriteAt(data[doneCount:], offset+int64(doneCount)) })
}

// writeAll continues after the bytes that a failed write has stored.
func (f waitingFile) writeAll(byteCount int, writeRest func(doneCount int) (int, error)) (doneCount int, err error) {
	err = f.budget.retryWhileFull(byteCount, func() error {
		count, err := writeRest(doneCount)
		doneCount += count
		return err
	})
	f.budget.recordWrite(doneCount)
	return doneCount, err
}
