package routing

import (
	"context"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/cutwater/cutwater/internal/base/queue"
	"github.com/cutwater/cutwater/internal/network/rpc"
)

// On a fake clock, a waiter arrives every 700 µs for a second.
func TestBatcherBoundsLatencyAndBatchCount(t *testing.T) {
	const waiterCount, arrivalInterval = 1400, 700 * time.Microsecond
	for name, test := range map[string]struct {
		batcher                    requestBatcher[time.Time]
		roundTrip, expectedLatency time.Duration
		expectedBatchCount         int
	}{
		"a fast client delays nothing":       {requestBatcher[time.Time]{laneCount: 3, overlapDelay: 6 * time.Millisecond}, time.Millisecond / 2, time.Millisecond / 2, waiterCount},
		"one lane costs two round trips":     {requestBatcher[time.Time]{laneCount: 1}, 12 * time.Millisecond, 24 * time.Millisecond, 83},
		"more lanes cost the overlap delay":  {requestBatcher[time.Time]{laneCount: 3, overlapDelay: 6 * time.Millisecond}, 12 * time.Millisecond, 18 * time.Millisecond, 165},
		"a relay keeps its minimum interval": {requestBatcher[time.Time]{laneCount: 3, minInterval: 4 * time.Millisecond}, time.Millisecond, 5 * time.Millisecond, 246},
	} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				ctx, cancel := context.WithCancel(t.Context())
				defer cancel()
				batcher, batchSizes := test.batcher, make(chan int, waiterCount)
				batcher.waiters = queue.New[time.Time]()
				go batcher.run(ctx, func(_ int, arrivalTimes []time.Time) {
					assert.NoError(t, rpc.Sleep(ctx, test.roundTrip))
					assert.LessOrEqual(t, time.Since(arrivalTimes[0]), test.expectedLatency)
					batchSizes <- len(arrivalTimes)
				})
				for range waiterCount {
					batcher.waiters.Push(time.Now())
					time.Sleep(arrivalInterval)
				}
				batchCount := 0
				for handledCount := 0; handledCount < waiterCount; batchCount++ {
					handledCount += <-batchSizes
				}
				require.InDelta(t, test.expectedBatchCount, batchCount, 1)
			})
		})
	}
}
