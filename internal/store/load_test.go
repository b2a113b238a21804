package store

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestSplitRowsCutLoadIntoEqualPieces(t *testing.T) {
	t.Parallel()
	const splitLoad = 1000
	for name, test := range map[string]struct {
		rowsPerSecond float64
		// The samples from hotStart up to hotEnd are all the row at hotStart.
		hotStart, hotEnd int
		expected         []int
	}{
		"halves":             {rowsPerSecond: 1100, expected: []int{128}},
		"quarters":           {rowsPerSecond: 3500, expected: []int{64, 128, 192}},
		"most pieces":        {rowsPerSecond: 1e6, expected: []int{32, 64, 96, 128, 160, 192, 224}},
		"one row":            {rowsPerSecond: 1e6, hotEnd: 250},
		"hot row at the end": {rowsPerSecond: 1100, hotStart: 100, hotEnd: 256, expected: []int{100}},
		"hot row first":      {rowsPerSecond: 1100, hotEnd: 150, expected: []int{150}},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			formatRow := func(index int) []byte { return fmt.Appendf(nil, "%03d", index) }
			now := time.Unix(100, 0)
			meter := loadMeter{rowsPerSecond: test.rowsPerSecond, sustainedLoad: splitLoad, windowStart: now, overloadedSince: now.Add(-overloadDuration)}
			for index := range loadSampleCount {
				if index > test.hotStart && index < test.hotEnd {
					index = test.hotStart
				}
				meter.samples = append(meter.samples, formatRow(index))
			}
			var expected [][]byte
			for _, index := range test.expected {
				expected = append(expected, formatRow(index))
			}
			require.Equal(t, expected, meter.findSplitRows(now, splitLoad))
			require.Empty(t, meter.findSplitRows(now, splitLoad), "the next try waits for another overload")
		})
	}
}

func TestOnlySustainedLoadSplitsShard(t *testing.T) {
	t.Parallel()
	const splitLoad = 1000.0
	for name, test := range map[string]struct {
		getLoad func(second int) int
		// expectedSecond is the time of the first split, or zero for none.
		expectedSecond int
	}{
		"bursts of 4 s in 20 s": {func(second int) int { return []int{2000, 300, 300, 300, 300}[second/4%5] }, 0},
		"twice the split load":  {func(int) int { return 2000 }, 7},
		"far above":             {func(int) int { return 50_000 }, 2},
	} {
		s := &store{}
		s.splitLoad.Store(new(splitLoad))
		startTime := time.Unix(100, 0)
		meter, splitSecond := loadMeter{windowStart: startTime, overloadedSince: startTime}, 0
		for second := 1; second <= 100 && splitSecond == 0; second++ {
			now := startTime.Add(time.Duration(second) * time.Second)
			meter.record(test.getLoad(second), func(index int) []byte { return fmt.Appendf(nil, "%05d", index) })
			if meter.update(now, 0, s); meter.findSplitRows(now, splitLoad) != nil {
				splitSecond = second
			}
		}
		require.Equal(t, test.expectedSecond, splitSecond, name)
	}
}
