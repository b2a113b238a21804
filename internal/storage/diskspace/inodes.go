package diskspace

import (
	"context"
	"fmt"
	"strconv"

	"github.com/cockroachdb/pebble/v2/vfs"
)

const (
	spareInodeDirectoryName = "SPARE_INODES"
	// A node keeps minSpareInodeCount inodes for its log segments, flushes and small files, and one
	// more for each filesPerSpareInode of its files.
	minSpareInodeCount, filesPerSpareInode = 128, 8
	// unallocatedInodeCount is the number of free inodes that new spare files leave to other processes.
	unallocatedInodeCount = 32
	// Run files leave runFileFloorInodeCount inodes to the log and to the small files that are replaced.
	runFileFloorInodeCount = 16
)

// inodeCounter returns the number of free inodes under directory, unless its file system has no such limit.
type inodeCounter func(fs vfs.FS, directory string) (freeCount int64, isLimited bool)

// spareInodes is the ballast for inodes: empty files whose names count from zero. It is not safe
// for concurrent use.
type spareInodes struct {
	fs                     vfs.FS
	directory              string
	fileCount, targetCount int64
}

func (s *spareInodes) getPath(index int64) string {
	return s.fs.PathJoin(s.directory, strconv.FormatInt(index, 10))
}

// countFiles adopts the files of an earlier process, and notices those that an operator has deleted.
func (s *spareInodes) countFiles() {
	names, _ := s.fs.List(s.directory)
	s.fileCount = 0
	for _, name := range names {
		if index, err := strconv.ParseInt(name, 10, 32); err == nil {
			s.fileCount = max(s.fileCount, index+1)
		}
	}
}

// addFiles creates up to maxCount of the missing files. It stops at the first error.
func (s *spareInodes) addFiles(maxCount int64) {
	endIndex := min(s.fileCount+maxCount, s.targetCount)
	if s.fileCount >= endIndex || s.fs.MkdirAll(s.directory, 0o700) != nil {
		return
	}
	for ; s.fileCount < endIndex; s.fileCount++ {
		file, err := s.fs.Create(s.getPath(s.fileCount), vfs.WriteCategoryUnspecified)
		if err != nil || file.Close() != nil {
			return
		}
	}
}

// removeFile frees one inode. It returns false if no file was left.
func (s *spareInodes) removeFile() bool {
	for s.fileCount > 0 {
		s.fileCount--
		if s.fs.Remove(s.getPath(s.fileCount)) == nil {
			return true
		}
	}
	return false
}

// refreshInodes creates the spare files that fit. The disk is full unless as many inodes again are free.
// The caller holds the mutex.
func (b *Budget) refreshInodes(fileCount int64) {
	freeCount, isLimited := b.countFreeInodes(b.fs, b.directory)
	if !isLimited {
		return
	}
	b.inodes.targetCount = minSpareInodeCount + fileCount/filesPerSpareInode
	b.inodes.countFiles()
	b.setShortage(fewInodes, freeCount+b.inodes.fileCount < 2*b.inodes.targetCount, "free_inodes", freeCount)
	b.inodes.addFiles(freeCount - unallocatedInodeCount)
}

// releaseInode frees a spare inode if the file system has none.
func (b *Budget) releaseInode() (isReleased, needsInode bool) {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	freeCount, isLimited := b.countFreeInodes(b.fs, b.directory)
	if needsInode = isLimited && freeCount == 0; needsInode {
		b.setShortage(fewInodes, true, "free_inodes", freeCount)
	}
	return needsInode && b.inodes.removeFile(), needsInode
}

// refillInode takes back the inode of a deleted file, before another program takes it.
func (b *Budget) refillInode() {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	b.inodes.addFiles(1)
}

// HasFewInodes reports whether the disk is full for lack of inodes. It does no I/O.
func (b *Budget) HasFewInodes() bool {
	return b != nil && shortage(b.shortages.Load())&fewInodes != 0
}

// CheckInode returns an error that wraps ErrNoSpace unless a run file may be created.
func (b *Budget) CheckInode() error {
	if !b.HasFewInodes() {
		return nil
	}
	b.mutex.Lock()
	defer b.mutex.Unlock()
	freeCount, isLimited := b.countFreeInodes(b.fs, b.directory)
	if availableCount := freeCount + b.inodes.fileCount; isLimited && availableCount <= runFileFloorInodeCount {
		return fmt.Errorf("%w: %d inodes are available, and %d are reserved for the log", ErrNoSpace, availableCount, runFileFloorInodeCount)
	}
	return nil
}

// WaitForInode returns nil once CheckInode does, and context.Canceled if ctx or Run ends first.
func (b *Budget) WaitForInode(ctx context.Context) error {
	for b.CheckInode() != nil {
		if !b.waitForPoll(ctx.Done()) {
			return context.Canceled
		}
	}
	return nil
}
