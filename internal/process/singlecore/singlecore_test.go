package singlecore

import (
	"os"
	"runtime"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
)

// measureStay returns the time until c changes its state under a steady load, or a minute.
func measureStay(c *controller, load float64, waitingCount int64, delay time.Duration) (elapsed time.Duration) {
	for initial := c.isSingleCore; c.isSingleCore == initial && elapsed < time.Minute; {
		duration := c.getSampleInterval() + delay
		c.recordSample(sample{duration, time.Duration(load * float64(duration)), waitingCount})
		elapsed += duration
	}
	return elapsed
}

func TestProcessLeavesOneCoreOnceThatIsTooLittle(t *testing.T) {
	for name, test := range map[string]struct {
		load            float64
		waitingCount    int64
		delay, expected time.Duration
	}{
		"light load":         {0.5, 1, 0, time.Minute},
		"idle":               {0, 0, 0, time.Second},
		"heavy load":         {0.8, 0, 0, time.Second},
		"saturation":         {1, 0, 0, 75 * time.Millisecond},
		"shared core":        {0.3, 50, 0, 300 * time.Millisecond},
		"task without yield": {1, 1, 15 * time.Millisecond, 40 * time.Millisecond},
	} {
		require.Equal(t, test.expected, measureStay(&controller{isSingleCore: true}, test.load, test.waitingCount, test.delay), name)
	}
}

func TestFailedAttemptsBecomeRare(t *testing.T) {
	var c controller
	require.Equal(t, time.Minute, measureStay(&c, 0, 0, 0))
	require.Equal(t, time.Minute, measureStay(&c, 1.5, 0, 0))
	for _, expectedSeconds := range []float64{1, 1, 2, 4, 8, 16, 16} {
		require.InDelta(t, expectedSeconds, measureStay(&c, 0.8, 0, 0).Seconds(), 0)
		measureStay(&c, 0.8, 0, 0)
	}
	measureStay(&c, 0.5, 0, 0)
	require.Equal(t, time.Minute, measureStay(&c, 0.4, 0, 0))
	measureStay(&c, 1, 0, 0)
	require.Equal(t, time.Second, measureStay(&c, 0.5, 0, 0))
}

func TestYieldingGoroutinesLetAReadyReaderRun(t *testing.T) {
	defer runtime.GOMAXPROCS(runtime.GOMAXPROCS(1))
	poller, err := newPollerPipe()
	require.NoError(t, err)
	reader, writer, err := os.Pipe()
	require.NoError(t, err)
	defer reader.Close()
	var readCount atomic.Int64
	var readers, writers sync.WaitGroup
	readers.Go(func() {
		for buffer, err := make([]byte, 1024), error(nil); err == nil; readCount.Add(1) {
			_, err = reader.Read(buffer)
		}
	})
	const writeCount = 100
	for range 3 {
		writers.Go(func() {
			for range writeCount {
				_, _ = writer.WriteString("a")
				poller.waitForPoll()
			}
		})
	}
	writers.Wait()
	require.NoError(t, writer.Close())
	readers.Wait()
	require.Greater(t, readCount.Load(), int64(writeCount/2))
}

func TestBurstsAddCoresUntilTheLastEnds(t *testing.T) {
	defer runtime.GOMAXPROCS(runtime.GOMAXPROCS(1))
	synctest.Test(t, func(t *testing.T) {
		AllowBurst(time.Second)
		require.Equal(t, 1, runtime.GOMAXPROCS(0), "FollowLoad has not limited the process")

		activePoller.Store(new(pollerPipe))
		defer activePoller.Store(nil)
		AllowBurst(time.Second)
		AllowBurst(3 * time.Second)
		time.Sleep(2 * time.Second)
		require.Equal(t, min(burstCoreCount, coreCount), runtime.GOMAXPROCS(0))
		time.Sleep(2 * time.Second)
		require.Equal(t, 1, runtime.GOMAXPROCS(0))
	})
}
