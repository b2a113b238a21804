package node

import (
	"errors"

	"github.com/cockroachdb/pebble/v2/vfs"
	"golang.org/x/sys/unix"
)

// isUncached is false on a file system without RWF_NOWAIT.
func (f systemFile) isUncached(offset int64) bool {
	if f.Fd() == vfs.InvalidFd {
		return false
	}
	_, err := unix.Preadv2(int(f.Fd()), [][]byte{make([]byte, 1)}, offset, unix.RWF_NOWAIT)
	return errors.Is(err, unix.EAGAIN)
}
