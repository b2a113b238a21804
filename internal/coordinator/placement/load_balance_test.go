package placement

import (
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestSplitLoadGrowsWithSurplusLoadedShards(t *testing.T) {
	const totalLoad = 20 * 8000
	for name, test := range map[string]struct {
		states              string
		shardCount          int
		shardLoad, expected float64
	}{
		"no spare store":   {"lllx", 100, 2000, 0},
		"two per store":    {strings.Repeat("l", 13), 26, 2000, 8000},
		"three per store":  {strings.Repeat("l", 13), 39, 2000, 18000},
		"ten per store":    {strings.Repeat("l", 13), 130, 1200, 24000},
		"many idle shards": {strings.Repeat("l", 13), 1000, 160, 8000},
		"least split load": {strings.Repeat("l", 400), 80, 2000, minSplitLoad},
	} {
		shards := slices.Repeat([]Shard{{Load: test.shardLoad}}, test.shardCount)
		require.Equal(t, test.expected, ComputeSplitLoad(newStores(test.states), shards, totalLoad, 3), name)
	}
}

// Every shard has requestLoad, however narrow it is.
func TestSplitsEndWhenRequestsDominateLoad(t *testing.T) {
	const storeCount, rowLoad, requestLoad = 400, 1_000_000, 3500
	stores, shards := newStores(strings.Repeat("l", storeCount)), []Shard{{Load: rowLoad + requestLoad}}
	// The shards are in descending order of load.
	for totalLoad := shards[0].Load; shards[0].Load >= ComputeSplitLoad(stores, shards, totalLoad, 3); totalLoad += requestLoad {
		half := Shard{Load: (shards[0].Load + requestLoad) / 2}
		shards = append(shards[1:], half, half)
		require.Less(t, len(shards), 5*storeCount/2)
	}
	require.Greater(t, len(shards), storeCount)
}
