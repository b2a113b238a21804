package cli

import (
	"runtime/debug"
	"strings"
	"unsafe"

	"golang.org/x/sys/unix"
)

// requestHugePages has the kernel back the next byteCount of the heap with transparent huge pages, which
// most distributions do only on request. The runtime maps an untouched allocation, and reuses its
// addresses first. See journal/decisions/wake-ups.md.
func requestHugePages(byteCount int) {
	var region strings.Builder
	region.Grow(byteCount)
	region.WriteByte(0)
	// A kernel that refuses only lacks the gain.
	_ = unix.Madvise(unsafe.Slice(unsafe.StringData(region.String()), byteCount), unix.MADV_HUGEPAGE)
	region.Reset()
	debug.FreeOSMemory()
}
