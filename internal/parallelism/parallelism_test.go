package parallelism

import (
	"math"
	"runtime/metrics"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestProcessIsSerialOnlyWithoutLoadOrTasks(t *testing.T) {
	isSerial := false
	c := &controller{setSerial: func(value bool) { isSerial = value }}
	requireSerialAfterLowLoadSamples := func(count int) {
		t.Helper()
		for range count {
			require.False(t, isSerial)
			c.recordSample(maxSerialCPUTime, 0)
		}
		require.True(t, isSerial)
	}
	requireSerialAfterLowLoadSamples(minLowLoadSampleCount)
	c.recordSample(maxSerialCPUTime+1, 0)
	requireSerialAfterLowLoadSamples(minLowLoadSampleCount)
	c.recordSample(0, 1)
	requireSerialAfterLowLoadSamples(minLowLoadSampleCount)

	c.addTasks(1)
	require.False(t, isSerial)
	c.recordSample(0, 0)
	require.False(t, isSerial)
	c.addTasks(-1)
	c.recordSample(sampleInterval, 0)
	requireSerialAfterLowLoadSamples(1)
}

func TestOnlyLongWaitsAreCounted(t *testing.T) {
	waits := &metrics.Float64Histogram{Counts: []uint64{100, 2, 1}, Buckets: []float64{math.Inf(-1), maxSerialWait.Seconds(), 1, math.Inf(1)}}
	require.EqualValues(t, 3, countLongWaits(waits))
}
