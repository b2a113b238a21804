package node

import (
	"errors"

	"github.com/cockroachdb/pebble/v2/vfs"
	"golang.org/x/sys/unix"
)

// startReadAhead cannot use vfs.File.Prefetch, which returns errno 0 as an error.
func (f systemFile) startReadAhead(offset, length int64) bool {
	return f.Fd() != vfs.InvalidFd && unix.Fadvise(int(f.Fd()), offset, length, unix.FADV_WILLNEED) == nil
}

// isUncached is false on a file system without RWF_NOWAIT.
func (f systemFile) isUncached(offset int64) bool {
	_, err := unix.Preadv2(int(f.Fd()), [][]byte{make([]byte, 1)}, offset, unix.RWF_NOWAIT)
	return errors.Is(err, unix.EAGAIN)
}
