package coordinator

import (
	"math"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/cutwater/cutwater/proto/pb"
)

func buildTimestamp(millisecond, counter uint64) uint64 {
	return millisecond<<pb.TimestampCounterBits + counter
}

func TestEpochsRecognizeForeignTimestamps(t *testing.T) {
	const tag, tagged = 0x10, pb.AllocatedCounterCount
	epochs := epochList{
		{StartTimestamp: buildTimestamp(20, 0), PreviousCeiling: buildTimestamp(10, 0), FirstCounter: 100, CounterCount: 64, TagMask: 1, LastCheckpoint: buildTimestamp(25, tagged+0x11)},
		{StartTimestamp: buildTimestamp(40, 0), PreviousCeiling: buildTimestamp(30, 0), FirstCounter: 500, CounterCount: 64, TagMask: 2, LastCheckpoint: buildTimestamp(45, tagged+0x12)},
	}
	for name, test := range map[string]struct {
		millisecond, counter uint64
		isForeign            bool
	}{
		"allocated by an earlier release":    {5, 7, false},
		"checkpoint of an earlier release":   {5, tagged + tag, false},
		"earlier checkpoint of other index":  {5, tagged + tag + 1, true},
		"lost checkpoint of earlier release": {15, tagged + tag, true},
		"allocated":                          {25, 163, false},
		"predecessor":                        {25, 99, false},
		"successor":                          {25, 164, false},
		"other counter":                      {25, 165, true},
		"above the ceiling":                  {35, 100, true},
		"computed from a time":               {35, 0, false},
		"counter of a lost term":             {42, 100, true},
		"last checkpoint":                    {25, tagged + 0x11, false},
		"lost checkpoint below the ceiling":  {26, tagged + 0x11, true},
		"lost checkpoint in a later term":    {42, tagged + 0x11, true},
		"checkpoint of the later term":       {42, tagged + 0x12, false},
	} {
		require.Equal(t, test.isForeign, epochs.isForeign(buildTimestamp(test.millisecond, test.counter), tag), name)
	}
}

// Failure: a narrow range makes the timestamps run ahead of the clock.
func TestEpochsWidenWithLoad(t *testing.T) {
	for _, countPerMillisecond := range []uint64{1, 30, 100, 5000} {
		synctest.Test(t, func(t *testing.T) {
			var planner epochPlanner
			var last uint64
			for millisecond := range uint64(300) {
				for range countPerMillisecond {
					minimum := max(last+1, buildTimestamp(millisecond+1, 0))
					epoch := planner.selectEpoch(minimum, 1, math.MaxUint64)
					last = epoch.FindRange(minimum, 1)
					planner.recordAllocation(1)
				}
				time.Sleep(time.Millisecond)
			}
			require.LessOrEqual(t, last, buildTimestamp(302, 0))
			require.LessOrEqual(t, uint64(planner.current.CounterCount), max(minCounterCount, 4*countPerMillisecond))
		})
	}
}

// Two random ranges overlap, neighbors included, with a probability of 1 in 1,000.
func TestFirstEpochsOfTwoClustersRarelyOverlap(t *testing.T) {
	const pairCount = 100_000
	overlapCount := 0
	for range pairCount {
		first, second := new(epochPlanner).selectEpoch(1, 1, math.MaxUint64), new(epochPlanner).selectEpoch(1, 1, math.MaxUint64)
		require.EqualValues(t, 64, first.CounterCount)
		if max(first.FirstCounter, second.FirstCounter)-min(first.FirstCounter, second.FirstCounter) <= first.CounterCount {
			overlapCount++
		}
	}
	// That is 10 standard deviations above the mean.
	require.Less(t, overlapCount, pairCount/500)
}

func TestComputedCheckpointsEvictTheOldest(t *testing.T) {
	r := &replica{state: &pb.CoordinatorState{OracleEpochs: epochList{{StartTimestamp: 1, FirstCounter: 100, CounterCount: 64}}}}
	for index := range uint64(maxComputedCheckpointCount + 1) {
		r.applyComputedCheckpoint(buildTimestamp(index, 500))
	}
	require.Len(t, r.state.ComputedCheckpoints, maxComputedCheckpointCount)
	require.True(t, r.isForeign(buildTimestamp(0, 500), 0))
	require.False(t, r.isForeign(buildTimestamp(1, 500), 0))
	require.False(t, r.isForeign(buildTimestamp(maxComputedCheckpointCount, 500), 0))
}
