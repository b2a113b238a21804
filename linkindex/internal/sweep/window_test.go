package sweep

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/cutwater/cutwater/client"
)

// simulateSweep runs for a minute against workers that process rowsPerSecond, and report each batch after
// a further latency. It returns the rate and the longest queueing delay of the second half.
func simulateSweep(storeCount, rowsPerSecond int, latency time.Duration) (rate float64, maxDelay time.Duration) {
	const tick, duration = 20 * time.Millisecond, time.Minute
	w, startTime := newWindow(storeCount), time.Unix(0, 0)
	var endTimes []time.Duration
	var queueEnd time.Duration
	processedCount := 0
	for now := tick; now < duration; now += tick {
		for processedCount < len(endTimes) && endTimes[processedCount]+latency <= now {
			processedCount++
		}
		w.recordProgress(client.Timestamp(processedCount), startTime.Add(now))
		for rowCount := w.tryBeginBatch(); rowCount > 0; rowCount = w.tryBeginBatch() {
			queueEnd = max(queueEnd, now) + time.Duration(rowCount)*time.Second/time.Duration(rowsPerSecond)
			endTimes = append(endTimes, queueEnd)
			rowsByShard := map[int]int{len(endTimes) % storeCount: rowCount}
			w.endBatch(rowCount, batch{rowsByShard, client.Timestamp(len(endTimes)), startTime.Add(now)})
			if now >= duration/2 {
				rate, maxDelay = rate+float64(rowCount)/(duration/2).Seconds(), max(maxDelay, queueEnd-now)
			}
		}
	}
	return rate, maxDelay
}

func TestWindowUsesSpareCapacityOfAnyClusterNearTargetDelay(t *testing.T) {
	for _, storeCount := range []int{3, 24, 400} {
		capacity := 1500 * storeCount
		rate, maxDelay := simulateSweep(storeCount, capacity, 300*time.Millisecond)
		require.InEpsilon(t, capacity, rate, 0.05, "%d stores", storeCount)
		require.LessOrEqual(t, maxDelay, targetDelay*5/4, "%d stores", storeCount)
	}
}

func TestWindowKeepsSweepMovingUnderSteadyOverload(t *testing.T) {
	rate, _ := simulateSweep(400, 1_000_000, 3*targetDelay)
	require.InEpsilon(t, 400*minWindowRowsPerStore/3, rate, 0.15)
}

func TestWindowBoundsOneShardAndGrowsOnlyWhileItIsTheLimit(t *testing.T) {
	w, now := newWindow(400), time.Unix(0, 0)
	initialSize := w.size
	for range 100 {
		pendingRows := 0
		for rowCount := w.tryBeginBatch(); rowCount > 0; rowCount = w.tryBeginBatch() {
			w.endBatch(rowCount, batch{map[int]int{7: rowCount}, 1, now})
			pendingRows += rowCount
		}
		require.Equal(t, maxShardRows, pendingRows)
		now = now.Add(targetDelay / 10)
		w.recordProgress(1, now)
	}
	require.InDelta(t, initialSize, w.size, 0)
}
