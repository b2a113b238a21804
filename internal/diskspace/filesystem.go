package diskspace

import (
	"errors"
	"os"
	"syscall"

	"github.com/cockroachdb/pebble/v2/vfs"
)

// GetFS returns the file system for all of the node's writes. It keeps b current, and
// repeats an operation that fails for lack of space until it succeeds or Run ends.
//
// A failed sync is never repeated: the kernel may have dropped the pages.
func (b *Budget) GetFS() vfs.FS { return waitingFS{b.fs, b} }

func (b *Budget) retryWhileFull(operation func() error) error {
	for attempt := 0; ; attempt++ {
		err := operation()
		if !errors.Is(err, syscall.ENOSPC) && !errors.Is(err, syscall.EDQUOT) {
			return err
		}
		switch attempt {
		case 0:
			// This may release the ballast.
			b.refreshAvailable()
			continue
		case 1:
			b.logger.Warn("the disk is full; a write waits for space", "error", err)
		}
		if !b.awaitPoll(nil) {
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
	err := f.budget.retryWhileFull(func() (err error) {
		file.File, err = open()
		return err
	})
	if err != nil {
		return nil, err
	}
	return file, nil
}

func (f waitingFS) Rename(oldName, newName string) error {
	return f.budget.retryWhileFull(func() error { return f.FS.Rename(oldName, newName) })
}

func (f waitingFS) MkdirAll(directory string, permissions os.FileMode) error {
	return f.budget.retryWhileFull(func() error { return f.FS.MkdirAll(directory, permissions) })
}

func (f waitingFS) Remove(name string) error {
	defer f.budget.refreshAvailable()
	return f.FS.Remove(name)
}

type waitingFile struct {
	vfs.File
	budget *Budget
}

func (f waitingFile) Write(data []byte) (int, error) {
	return f.writeAll(func(doneCount int) (int, error) { return f.File.Write(data[doneCount:]) })
}

func (f waitingFile) WriteAt(data []byte, offset int64) (int, error) {
	return f.writeAll(func(doneCount int) (int, error) { return f.File.WriteAt(data[doneCount:], offset+int64(doneCount)) })
}

// writeAll continues after the bytes that a failed write has stored.
func (f waitingFile) writeAll(writeRest func(doneCount int) (int, error)) (doneCount int, err error) {
	err = f.budget.retryWhileFull(func() error {
		count, err := writeRest(doneCount)
		doneCount += count
		return err
	})
	f.budget.recordWrite(doneCount)
	return doneCount, err
}
