package ranking

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/cutwater/cutwater/client"
	"github.com/cutwater/cutwater/crawl/domain"
	"github.com/cutwater/cutwater/test/knownbug"
)

// countReadsPerLink indexes a link to each of targetCount targets. It returns the cells that
// the second stage reads from the stores for each further link to the first 100.
func countReadsPerLink(t *testing.T, targetCount int) float64 {
	t.Helper()
	const changedCount, cacheBytes = 100, 256 << 10
	domains, err := domain.NewResolver(domain.GetDefaultSuffixList())
	require.NoError(t, err)
	store := &countingStore{cells: map[client.Key]map[string][]byte{}, totals: map[string]int{}}
	var batches batchPool
	var caches [bucketCount]*cellCache
	for bucket := range caches {
		caches[bucket] = &cellCache{capacityBytes: cacheBytes}
		caches[bucket].resize(cacheBytes)
	}
	addLinks := func(firstIndex, endIndex int) {
		updates := NewUpdates(store)
		for index := firstIndex; index < endIndex; index++ {
			updates.AddLink("source.example", "target.example", fmt.Append(nil, "https://target.example/", index), nil, 0, 1)
		}
		updates.Flush()
		changes := batches.acquireBatch(store, domains)
		changes.caches = caches
		for _, cell := range store.queued {
			require.NoError(t, decodeUpdates(cell, changes))
		}
		require.NoError(t, changes.computeWrites(t.Context()))
		changes.writeTo(store)
		store.queued = nil
	}
	addLinks(0, changedCount)
	addLinks(changedCount, targetCount)
	clear(store.totals)
	addLinks(0, changedCount)
	readCount := 0
	for _, table := range Tables {
		readCount += store.totals[table+"-reads"]
	}
	return float64(readCount) / changedCount
}

// Once the index exceeds the worker's cache, each update reads the cells that it changes. With cold data, each is a disk read.
func TestReadsPerLinkDoNotGrowWithTheIndex(t *testing.T) {
	t.Parallel()
	smallCount, largeCount := countReadsPerLink(t, 200), countReadsPerLink(t, 10_000)
	knownbug.ExpectFailure(t, "ranking-views-lag-with-cold-data", func(t require.TestingT) {
		require.LessOrEqual(t, largeCount, smallCount+0.5, "reads for each link in a large index, against %.2f in a small one", smallCount)
	})
}
