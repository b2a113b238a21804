package node

import (
	"slices"
	"sync"
	"sync/atomic"
	"time"
)

// readTimer finds the longest read of a node's files, without a lock on the path of a read.
// It is safe for concurrent use.
type readTimer struct {
	longestDuration atomic.Int64
	current         atomic.Pointer[readInterval]

	mutex sync.Mutex
	// ended has the intervals that may have a pending read, the oldest first.
	ended []*readInterval
}

// readInterval counts the pending reads that began between two calls of takeLongestRead.
type readInterval struct {
	pendingCount atomic.Int64
	endTime      time.Time
}

func newReadTimer() *readTimer {
	t := &readTimer{}
	t.current.Store(&readInterval{})
	return t
}

// timeRead may lose a sample to a concurrent one.
func (t *readTimer) timeRead(read func() (int, error)) (int, error) {
	interval, startTime := t.current.Load(), time.Now()
	interval.pendingCount.Add(1)
	byteCount, err := read()
	interval.pendingCount.Add(-1)
	if duration := int64(time.Since(startTime)); duration > t.longestDuration.Load() {
		t.longestDuration.Store(duration)
	}
	return byteCount, err
}

// takeLongestRead returns the duration of the longest read that has finished since the last
// call, or a lower bound on the age of the oldest pending one.
func (t *readTimer) takeLongestRead() time.Duration {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	t.ended = slices.DeleteFunc(t.ended, func(interval *readInterval) bool { return interval.pendingCount.Load() == 0 })
	now, last := time.Now(), t.current.Swap(&readInterval{})
	last.endTime, t.ended = now, append(t.ended, last)
	return max(now.Sub(t.ended[0].endTime), time.Duration(t.longestDuration.Swap(0)))
}
