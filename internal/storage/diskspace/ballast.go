package diskspace

import (
	"errors"
	"log/slog"
	"syscall"

	"github.com/cockroachdb/pebble/v2/vfs"
)

const ballastFileName = "BALLAST"

// ballast holds a node's headroom in a file with allocated blocks and no content. Other programs
// can take the free space, but not that. It is not safe for concurrent use.
type ballast struct {
	fs     vfs.FS
	path   string
	logger *slog.Logger
	// allocatedBytes is measured, since the size of the file does not show it: a copy has no blocks.
	allocatedBytes int64
	// isUnsupported is set once the file system has failed to preallocate for another cause than space.
	isUnsupported bool
}

// measureAllocation updates allocatedBytes. It returns false for a file that does not report its blocks.
func (b *ballast) measureAllocation() (isKnown bool) {
	b.allocatedBytes, isKnown = 0, true
	if info, err := b.fs.Stat(b.path); err == nil {
		b.allocatedBytes, isKnown = getAllocatedBytes(info)
	}
	return isKnown
}

func (b *ballast) editFile(edit func(vfs.File) error) error {
	file, err := b.fs.OpenReadWrite(b.path, vfs.WriteCategoryUnspecified)
	if err != nil {
		return err
	}
	return errors.Join(edit(file), file.Close())
}

// growTo allocates the first byteCount bytes.
func (b *ballast) growTo(byteCount int64) error {
	if b.isUnsupported {
		return nil
	}
	err := b.editFile(func(file vfs.File) error { return file.Preallocate(0, byteCount) })
	isKnown := b.measureAllocation()
	if b.isUnsupported = b.allocatedBytes < byteCount && !isOutOfSpace(err) && !errors.Is(err, syscall.EINTR); b.isUnsupported && isKnown {
		b.logger.Warn("the ballast is not allocated; on a full disk, the node waits for space instead of starting or voting",
			"path", b.path, "allocated_bytes", b.allocatedBytes, "expected_bytes", byteCount, "error", err)
	}
	return err
}

// shrinkTo frees the blocks after the first byteCount bytes, or all blocks if that fails.
func (b *ballast) shrinkTo(byteCount int64) {
	// Only a truncation that lowers the size frees blocks, and growTo does not raise the size.
	truncate := func(file vfs.File) error {
		return errors.Join(truncateFile(file, b.allocatedBytes), truncateFile(file, byteCount))
	}
	if byteCount <= 0 || b.editFile(truncate) != nil {
		_ = b.fs.Remove(b.path)
	}
	b.measureAllocation()
}
