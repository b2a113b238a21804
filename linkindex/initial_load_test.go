package linkindex

import (
	"fmt"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/cutwater/cutwater/client"
	"github.com/cutwater/cutwater/clustertest"
	"github.com/cutwater/cutwater/crawl"
	"github.com/cutwater/cutwater/linkindex/internal/schema"
	"github.com/cutwater/cutwater/proto/pb"
)

// loadBatches runs an initial load with one call of ImportPages for each of batches.
func (f *fixture) loadBatches(batches ...[]*crawl.Change) {
	t := f.t
	f.enableRankingViews()
	load := f.index.NewInitialLoad(client.Partition{})
	_, err := load.Advance(t.Context(), "")
	require.NoError(t, err)
	for _, batch := range batches {
		require.NoError(t, load.ImportPages(t.Context(), encodeVersions(t, batch...)))
	}
	status, err := load.Advance(t.Context(), "input")
	require.NoError(t, err)
	for _, start := range status.Cursors {
		for cursor := &start; cursor != nil; {
			cursor, _, err = load.DeriveViews(t.Context(), *cursor)
			require.NoError(t, err)
		}
	}
	_, err = load.Advance(t.Context(), "input")
	require.NoError(t, err)
}

// buildErasedVersions returns a good and a bad version, the good one after a revert, and its tombstone under a block.
func buildErasedVersions(t *testing.T, url string) (good, bad, reverted, tombstone *crawl.Change) {
	good, bad = parseChange(t, url, 1, `"content_hash":"good","links":[]`), parseChange(t, url, 2, `"content_hash":"bad","links":[]`)
	reverted = new(*good)
	reverted.Revoke(bad)
	tombstone, err := schema.BuildBlockTombstone(url, schema.EncodePage(reverted))
	require.NoError(t, err)
	return good, bad, reverted, tombstone
}

func TestInitialLoadFindsErasedVersionInAnotherBatch(t *testing.T) {
	good, bad, reverted, tombstone := buildErasedVersions(t, pageURL)
	// These losers exceed what a derivation keeps in memory.
	var largeLosers []*crawl.Change
	for index := range 8 {
		loser := parseChange(t, pageURL, 1, `"links":[]`)
		loser.Links = buildLinks(400, fmt.Sprint("host", index), 2000, 0)
		largeLosers = append(largeLosers, loser)
	}
	for name, batches := range map[string][][]*crawl.Change{
		"separate batches":           {{good}, {bad}, {tombstone}},
		"one batch":                  {{good, bad, tombstone}},
		"batch with revoked version": {{tombstone}, {good, bad}},
		"large losers":               {{tombstone}, largeLosers, {good}},
	} {
		t.Run(name, func(t *testing.T) {
			f := newFixture(t)
			f.loadBatches(batches...)
			require.Equal(t, []*crawl.Change{reverted}, f.readViews(f.takeSnapshot()).pages)
		})
	}
}

func TestInitialLoadSendsNoScanForEachTombstone(t *testing.T) {
	const pageCount = 200
	nodes := clustertest.Start(t, clustertest.Options{})
	f := openFixture(t, nodes)
	var scanCount atomic.Int64
	f.index = openHookedIndex(t, nodes, func(message any) {
		batch, _ := message.(*pb.RequestBatch)
		for _, request := range batch.GetRequests() {
			if request.GetReadCandidates() != nil {
				scanCount.Add(1)
			}
		}
	})
	var pages, tombstones, expected []*crawl.Change
	for index := range pageCount {
		good, _, reverted, tombstone := buildErasedVersions(t, getModelURL(index))
		pages, tombstones, expected = append(pages, good), append(tombstones, tombstone), append(expected, reverted)
	}
	f.loadBatches(tombstones, pages)
	require.Positive(t, scanCount.Load())
	require.Less(t, scanCount.Load(), int64(pageCount/2))
	f = openFixture(t, nodes)
	require.Equal(t, expected, f.readViews(f.takeSnapshot()).pages)
}

func TestInitialLoadImportsVersionsOfOnePageConcurrently(t *testing.T) {
	runInVirtualTime(t, func(t *testing.T, f *fixture) {
		var changes []*crawl.Change
		for fetchSecond := range int64(2000) {
			changes = append(changes, parseChange(t, pageURL, fetchSecond+1, `"links":[]`))
		}
		load := f.index.NewInitialLoad(client.Partition{})
		_, err := load.Advance(t.Context(), "")
		require.NoError(t, err)
		startTime := time.Now()
		require.NoError(t, load.ImportPages(t.Context(), encodeVersions(t, changes...)))
		require.Less(t, time.Since(startTime), time.Second)
	})
}
