package timeslice

import (
	"math"
	"runtime"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
)

func TestOnlyLongBackgroundTasksPause(t *testing.T) {
	saturated, idle := &Scheduler{func() uint64 { return math.MaxUint64 }}, &Scheduler{func() uint64 { return 0 }}
	for name, test := range map[string]struct {
		task          Task
		sliceCount    int
		expectedPause time.Duration
	}{
		"long":              {Task{Scheduler: saturated, IsBackground: true}, foregroundSliceCount + 3, 3 * maxPauseCount * pauseDuration},
		"short":             {Task{Scheduler: saturated, IsBackground: true}, foregroundSliceCount, 0},
		"foreground":        {Task{Scheduler: saturated}, 100, 0},
		"idle cores":        {Task{Scheduler: idle, IsBackground: true}, 100, 0},
		"without scheduler": {Task{IsBackground: true}, 100, 0},
	} {
		synctest.Test(t, func(t *testing.T) {
			startTime := time.Now()
			for range test.sliceCount {
				time.Sleep(sliceDuration)
				test.task.Yield()
			}
			require.Equal(t, test.expectedPause, time.Since(startTime)-time.Duration(test.sliceCount)*sliceDuration, name)
		})
	}
}

func TestSchedulerDetectsWaitingGoroutines(t *testing.T) {
	defer runtime.GOMAXPROCS(runtime.GOMAXPROCS(1))
	var isStopped atomic.Bool
	var spinners sync.WaitGroup
	defer spinners.Wait()
	defer isStopped.Store(true)
	for range 4 {
		spinners.Go(func() {
			for !isStopped.Load() {
				runtime.Gosched()
			}
		})
	}
	require.True(t, NewScheduler().IsSaturated())
}
