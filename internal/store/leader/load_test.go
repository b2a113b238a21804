package leader

import (
	"fmt"
	"slices"
	"strconv"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/cutwater/cutwater/proto/pb"
)

func TestLoadSamplesFollowTheLoadAndOutlastAPause(t *testing.T) {
	t.Parallel()
	now := time.Unix(100, 0)
	meter := loadMeter{windowStart: now, generationStart: now}
	// runLoad spreads rowsPerSecond over the 1,000 rows from firstRow on, for a minute.
	runLoad := func(rowsPerSecond, firstRow int) {
		for range 60 {
			meter.recordLoad(rowsPerSecond, func(index int) []byte { return fmt.Appendf(nil, "%05d", firstRow+index%1000) })
			now = now.Add(time.Second)
			meter.updateRate(now)
		}
		require.InDelta(t, rowsPerSecond, meter.rowsPerSecond, 0)
	}
	runLoad(500_000, 0)
	runLoad(20_000, 5000)
	runLoad(0, 0)
	quantiles := selectQuantiles(slices.Concat(meter.olderSamples, meter.samples), 4)
	require.Len(t, quantiles, 4)
	for index, quantile := range quantiles {
		row, err := strconv.Atoi(string(quantile))
		require.NoError(t, err)
		require.InDelta(t, 5000+250*index, row, 60)
	}
}

func TestReadOfOldSnapshotIsNoLoad(t *testing.T) {
	t.Parallel()
	const second, stableTimestamp = 1000 << pb.TimestampCounterBits, 100_000 << pb.TimestampCounterBits
	expected := map[uint64]bool{0: true, stableTimestamp - second: true, stableTimestamp - 60*second: false}
	for timestamp, isCounted := range expected {
		meter := newLoadMeter()
		meter.recordRead(&pb.ReadRequest{Timestamp: timestamp}, []byte("t:row"), stableTimestamp)
		require.Equal(t, isCounted, meter.windowLoad > 0, timestamp)
	}
}
