package node

import (
	"runtime"
	"sync/atomic"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
)

const (
	// The kernel may cut a larger readahead short.
	maxReadAheadBytes = 128 << 10
	// A read polls the page cache after delays that double between these.
	minPollDelay, maxPollDelay = 100 * time.Microsecond, 4 * time.Millisecond
)

// cachedFile is a file that the operating system's page cache may hold.
type cachedFile interface {
	ReadAt(buffer []byte, offset int64) (int, error)
	// startReadAhead reports whether it has started to read a range into the cache. It does not wait.
	startReadAhead(offset, length int64) bool
	// isUncached reports whether a read of the byte at offset would wait for the disk.
	isUncached(offset int64) bool
}

// systemFile implements cachedFile.
type systemFile struct{ vfs.File }

// readScheduler keeps reads from occupying all of Go's processors. The runtime takes a processor from
// a system call only after a millisecond or two, which is ten reads of an SSD. Without it, a store with
// four cores has a queue depth of four, and seems short of CPU while it is mostly idle.
type readScheduler struct{ blockingCount atomic.Int64 }

// readAt blocks its processor unless a quarter of them are in other reads. It then sleeps until the range is cached.
func (s *readScheduler) readAt(file cachedFile, buffer []byte, offset int64) (int, error) {
	length := int64(len(buffer))
	if s.blockingCount.Load() >= int64(runtime.GOMAXPROCS(0)/4) && length > 0 && length <= maxReadAheadBytes && file.startReadAhead(offset, length) {
		for delay := minPollDelay; delay <= maxPollDelay && file.isUncached(offset+length-1); delay *= 2 {
			time.Sleep(delay)
		}
	}
	s.blockingCount.Add(1)
	defer s.blockingCount.Add(-1)
	return file.ReadAt(buffer, offset)
}
