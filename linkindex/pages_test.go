package linkindex

import (
	"context"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/cutwater/cutwater/client"
	"github.com/cutwater/cutwater/crawl"
	"github.com/cutwater/cutwater/linkindex/internal/schema"
)

func TestPageSummariesAgreeWithWholePages(t *testing.T) {
	f := newFixture(t)
	newLivePage := func(url, lastAnchor string) *crawl.Change {
		change := &crawl.Change{
			URL: url, FetchedAt: time.Unix(1, 0).UTC(), Kind: crawl.KindLive,
			ContentHash: strings.Repeat("h", crawl.MaxContentHashBytes), Links: buildLinks(200, "a", 60, 10),
		}
		change.Links[len(change.Links)-1].Anchor = lastAnchor
		return change
	}
	urls := []string{pageURL + "/current", pageURL + "/tied", pageURL + "/redirect", pageURL + "/copied", pageURL + "/absent"}
	stopWorker := f.startWorker()
	f.indexChanges(newLivePage(urls[0], "a"), newLivePage(urls[1], "a"), newLivePage(urls[3], "a"),
		&crawl.Change{URL: urls[2], FetchedAt: time.Unix(1, 0).UTC(), Kind: crawl.KindRedirect, RedirectTo: pageURL + strings.Repeat("r", 1000)})
	stopWorker()
	// This version differs from the indexed one only in its last byte.
	require.Equal(t, []bool{true}, f.writeChanges(newLivePage(urls[1], "b")).IsWritten)
	f.writeCells(func(transaction client.ReadWriter) {
		transaction.Set(buildPageKey(urls[3], schema.IndexedColumn), schema.EncodePage(newLivePage(urls[3], "a")))
	})

	snapshot := f.takeSnapshot()
	summaries, err := GetPageSummaries(t.Context(), snapshot, urls)
	require.NoError(t, err)
	for index, url := range urls {
		expected, err := GetPage(t.Context(), snapshot, url)
		require.NoError(t, err)
		if expected.Indexed != nil {
			expected.Indexed.Links = nil
		}
		require.Equal(t, expected, summaries[index], url)
		require.Equal(t, index == 1, expected.IsPending, url)
	}

	// A page that is up to date needs no second read.
	summaries, err = GetPageSummaries(t.Context(), prefixOnlyReader{snapshot, t}, urls[:1])
	require.NoError(t, err)
	require.Equal(t, 200, summaries[0].LinkCount)
}

// prefixOnlyReader fails the test if it is asked for a whole value.
type prefixOnlyReader struct {
	client.Reader
	t *testing.T
}

func (r prefixOnlyReader) BatchGet(_ context.Context, keys []client.Key) ([]client.Cell, error) {
	require.Empty(r.t, keys)
	return nil, nil
}
