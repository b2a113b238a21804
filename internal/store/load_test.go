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
			meter := loadMeter{rowsPerSecond: test.rowsPerSecond, windowStart: now, overloadedSince: now.Add(-overloadDuration)}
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
