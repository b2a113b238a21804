//go:build unix

package endtoend

import (
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/cutwater/cutwater/internal/api"
)

// TestRealCrawlIsIngestedQueriedAndVerified expects figures that were computed from
// the file with Python's html.parser and urllib.parse.
func TestRealCrawlIsIngestedQueriedAndVerified(t *testing.T) {
	t.Parallel()
	corpusDirectory := os.Getenv("CUTWATER_CORPUS_DIR")
	if corpusDirectory == "" {
		t.Skip("CUTWATER_CORPUS_DIR is not set")
	}
	// The documents are 36 of text/plain and 9 of text/xml.
	const livePageCount, deletionCount, redirectCount, documentCount = 92, 40, 9, 45
	const target, source, inlinkCount = "http://www.archive.org/about/faqs.php", "http://www.archive.org/about/credits.php", 80
	c := startCluster(t)
	result := decodeJSON[ingestResult](t, c.runClient(t, nil, "ingest", filepath.Join(corpusDirectory, "heritrix-blackbook.warc.gz")))
	require.Equal(t, ingestResult{Committed: livePageCount + deletionCount + redirectCount + documentCount}, result)
	c.runClient(t, nil, "wait")

	require.EqualValues(t, inlinkCount, decodeJSON[api.CountResponse](t, c.runClient(t, nil, "count", "HTTP://WWW.archive.org:80/about/faqs.php#top")).Count)
	var sources []string
	for _, inlink := range decodeJSON[api.InlinksResponse](t, c.runClient(t, nil, "inlinks", target)).Inlinks {
		sources = append(sources, inlink.Source)
	}
	require.Len(t, sources, inlinkCount)
	require.Contains(t, sources, source)
	require.EqualValues(t, 90, decodeJSON[api.DomainResponse](t, c.runClient(t, nil, "domain", "archive.org")).Pages)
	require.Equal(t, api.StateLive, decodeJSON[api.PageResponse](t, c.runClient(t, nil, "page", source)).State)
	require.Contains(t, decodeJSON[api.DuplicatesResponse](t, c.runClient(t, nil, "duplicates", source)).Members, source)

	require.Equal(t, result.Committed, c.requireVerified(t).RowCounts.Pages)
	requireConsistentExport(t, c.exportViews(t))
	c.requireRestartCount(t, 0)
}
