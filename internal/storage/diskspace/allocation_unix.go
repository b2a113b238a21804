//go:build unix

package diskspace

import (
	"io/fs"
	"syscall"

	"github.com/cockroachdb/pebble/v2/vfs"
)

// statBlockBytes is the unit of st_blocks.
const statBlockBytes = 512

// getAllocatedBytes returns the disk space of a file. An in-memory file system does not report it.
func getAllocatedBytes(info fs.FileInfo) (byteCount int64, isKnown bool) {
	stat, isKnown := info.Sys().(*syscall.Stat_t)
	if !isKnown {
		return 0, false
	}
	return stat.Blocks * statBlockBytes, true
}

func truncateFile(file vfs.File, byteCount int64) error {
	return syscall.Ftruncate(int(file.Fd()), byteCount)
}
