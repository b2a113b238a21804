package node

import (
	"runtime"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

// coldFile is cached from latency after its first access on. It counts the calls of ReadAt that wait for that.
type coldFile struct {
	latency      time.Duration
	cachedTime   time.Time
	blockedCount *atomic.Int64
}

func (f *coldFile) startReadAhead(_, _ int64) bool {
	if f.cachedTime.IsZero() {
		f.cachedTime = time.Now().Add(f.latency)
	}
	return true
}

func (f *coldFile) isUncached(int64) bool {
	return f.cachedTime.IsZero() || time.Now().Before(f.cachedTime)
}

func (f *coldFile) ReadAt(buffer []byte, offset int64) (int, error) {
	if f.startReadAhead(offset, 0); f.isUncached(offset) {
		f.blockedCount.Add(1)
		time.Sleep(time.Until(f.cachedTime))
	}
	return len(buffer), nil
}

func TestColdReadsBlockFewProcessorsUnlessTheDiskIsVerySlow(t *testing.T) {
	readCount, maxBlockingCount := int64(runtime.GOMAXPROCS(0)+8), int64(runtime.GOMAXPROCS(0)/4)
	for latency, expectedBlockedCount := range map[time.Duration]int64{0: 0, 200 * time.Microsecond: maxBlockingCount, 2 * time.Millisecond: maxBlockingCount, time.Second: readCount} {
		synctest.Test(t, func(t *testing.T) {
			var scheduler readScheduler
			var blockedCount atomic.Int64
			var readers sync.WaitGroup
			startTime := time.Now()
			for range readCount {
				readers.Go(func() {
					byteCount, err := scheduler.readAt(&coldFile{latency: latency, blockedCount: &blockedCount}, make([]byte, 100), 0)
					assert.NoError(t, err)
					assert.Equal(t, 100, byteCount)
				})
				synctest.Wait()
			}
			readers.Wait()
			require.Equal(t, expectedBlockedCount, blockedCount.Load(), "latency %s", latency)
			require.WithinRange(t, time.Now(), startTime.Add(latency), startTime.Add(2*latency), "latency %s", latency)
		})
	}
}
