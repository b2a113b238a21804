package linkindex

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/cutwater/cutwater/client"
	"github.com/cutwater/cutwater/crawl"
	"github.com/cutwater/cutwater/linkindex/internal/schema"
)

func TestInitialLoadFindsErasedVersionInAnotherBatch(t *testing.T) {
	f := newFixture(t)
	f.enableRankingViews()
	good, bad := parseChange(t, pageURL, 1, `"content_hash":"good","links":[]`), parseChange(t, pageURL, 2, `"content_hash":"bad","links":[]`)
	reverted := *good
	reverted.Revoke(bad)
	tombstone, err := schema.BuildBlockTombstone(pageURL, schema.EncodePage(&reverted))
	require.NoError(t, err)

	load := f.index.NewInitialLoad(client.Partition{})
	_, err = load.Advance(t.Context(), "")
	require.NoError(t, err)
	for _, change := range []*crawl.Change{good, bad, tombstone} {
		require.NoError(t, load.ImportPages(t.Context(), encodeVersions(t, change)))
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
	require.Equal(t, []*crawl.Change{&reverted}, f.readViews(f.takeSnapshot()).pages)
}
