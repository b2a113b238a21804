//go:build linux || darwin

package diskspace

import (
	"syscall"

	"github.com/cockroachdb/pebble/v2/vfs"
)

// countFreeInodes is an inodeCounter. Btrfs reports no inodes, and a directory in memory has no descriptor.
func countFreeInodes(fs vfs.FS, directory string) (freeCount int64, isLimited bool) {
	handle, err := fs.OpenDir(directory)
	if err != nil {
		return 0, false
	}
	defer func() { _ = handle.Close() }()
	var stat syscall.Statfs_t
	if handle.Fd() == vfs.InvalidFd || syscall.Fstatfs(int(handle.Fd()), &stat) != nil || stat.Files == 0 {
		return 0, false
	}
	return int64(min(stat.Ffree, unknownBytes)), true
}
