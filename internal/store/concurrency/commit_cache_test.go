package concurrency

import (
	"math/rand/v2"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

// Large commits are indexed in the order of the lookups, which is not that of their timestamps.
func TestCommitCacheFindsTheLastCommitOfEachCell(t *testing.T) {
	const cellCount = 2 * minUnindexedCellCount
	random, lastCommits := rand.New(rand.NewPCG(1, 2)), map[cellHash]uint64{}
	var cache commitCache
	for timestamp := uint64(1); timestamp <= 2000; timestamp++ {
		cells := make([]cellHash, 1+random.IntN(cellCount))
		for index := range cells {
			cells[index] = cellHash(random.IntN(cellCount))
			lastCommits[cells[index]] = timestamp
		}
		if cache.recordCells(timestamp, cells...); timestamp%20 == 0 {
			cache.rotateGenerations(time.Time{})
		}
		for range 20 * (random.IntN(4) / 3) {
			cell, minTimestamp := cellHash(random.IntN(cellCount)), timestamp-random.Uint64N(timestamp-cache.lowWaterMark)
			expected := lastCommits[cell]
			if expected < minTimestamp {
				expected = 0
			}
			require.Equal(t, expected, cache.findSince(cell, minTimestamp), "cell %d since %d at %d", cell, minTimestamp, timestamp)
		}
	}
}

func TestUnindexedCommitsEndAGeneration(t *testing.T) {
	var cache commitCache
	for timestamp := uint64(1); timestamp <= 3; timestamp++ {
		cache.recordCells(timestamp, make([]cellHash, cacheGenerationSize)...)
		require.Zero(t, cache.findSince(0, timestamp+1))
	}
	require.EqualValues(t, 1, cache.lowWaterMark)
	require.Zero(t, cache.current.timestamps.count+cache.previous.timestamps.count)
}
