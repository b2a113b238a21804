package linkindex

import (
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/cutwater/cutwater/client"
	"github.com/cutwater/cutwater/crawl"
	"github.com/cutwater/cutwater/linkindex/internal/schema"
)

// Each case replaces every link of a page that is at the limits, and every target
// has its own domain. A target is written twice and a source once, so the cases
// cover long targets, the link count, and the longest row.
func TestWorstCaseDiffFitsOneTransaction(t *testing.T) {
	const shortLength = 16
	for name, shape := range map[string]struct{ sourceLength, targetLength, anchorLength int }{
		"longest targets": {shortLength, crawl.MaxURLBytes, 0},
		"most links":      {shortLength, crawl.MaxLinkBytesPerPage/crawl.MaxLinksPerPage - shortLength, 0},
		"longest rows":    {crawl.MaxURLBytes, crawl.MaxURLBytes, crawl.MaxAnchorBytes},
	} {
		t.Run(name, func(t *testing.T) {
			f := newFixture(t)
			url := "http://s.com/" + strings.Repeat("s", shape.sourceLength-len("http://s.com/"))
			linkCount := min(crawl.MaxLinksPerPage, crawl.MaxLinkBytesPerPage/(shape.sourceLength+shape.targetLength+shape.anchorLength))
			for versionIndex, letter := range []string{"a", "b"} {
				f.writeChanges(&crawl.Change{
					URL: url, FetchedAt: time.Unix(int64(versionIndex), 0), Kind: crawl.KindLive,
					ContentHash: strings.Repeat("\x00", crawl.MaxContentHashBytes-1) + letter,
					Links:       buildLinks(linkCount, strings.Repeat(letter, 58), shape.targetLength, shape.anchorLength),
				})
				_, err := f.cluster.Update(t.Context(), func(transaction client.ReadWriter) error {
					return f.index.indexer.IndexPages(t.Context(), transaction, []string{schema.EncodeURLKey(url)})
				})
				require.NoError(t, err)
			}
			report := f.verifyIndex()
			require.Empty(t, report.Differences)
			require.Equal(t, RowCounts{
				Pages: 1, Inlinks: int64(linkCount), InlinkCounts: int64(linkCount), Clusters: 1, Domains: int64(linkCount) + 1,
			}, report.RowCounts)
		})
	}
}

func TestWorstCaseDiffWithBlockedLinkFitsOneTransaction(t *testing.T) {
	f := newFixture(t)
	require.NoError(t, f.index.ConfigureRankingViews(t.Context(), true))
	stopWorker := f.startWorker()
	require.NoError(t, f.index.AddBlock(t.Context(), Block{Kind: BlockDomain, Pattern: "b00000" + strings.Repeat("h", 57) + ".com"}))
	stopWorker()
	const url = "http://s.com/"
	for versionIndex, letter := range []string{"a", "b"} {
		links := make([]crawl.Link, crawl.MaxLinksPerPage)
		for index := range links {
			// Consecutive targets share only a short prefix, so the page is stored at nearly its full size.
			origin := fmt.Sprintf("http://%s%05d%s.com/", letter, index, strings.Repeat("h", 57))
			links[index].URL = origin + strings.Repeat("p", crawl.MaxLinkBytesPerPage/crawl.MaxLinksPerPage-len(url)-len(origin))
		}
		f.writeChanges(&crawl.Change{URL: url, FetchedAt: time.Unix(int64(versionIndex), 0), Kind: crawl.KindLive, Links: links})
		_, err := f.cluster.Update(t.Context(), func(transaction client.ReadWriter) error {
			return f.index.indexer.IndexPages(t.Context(), transaction, []string{schema.EncodeURLKey(url)})
		})
		require.NoError(t, err)
	}
}

func TestBatchOfPagesThatExpandIsBisected(t *testing.T) {
	f := newFixture(t)
	const linkCount = 2000
	prefix := "http://t.com/" + strings.Repeat("p", crawl.MaxURLBytes-20)
	links := make([]crawl.Link, linkCount)
	for index := range links {
		links[index].URL = fmt.Sprintf("%s%04d", prefix, index)
	}
	var changes []*crawl.Change
	var rows []string
	for index := range 4 {
		url := fmt.Sprintf("http://s.com/%d", index)
		changes = append(changes, &crawl.Change{URL: url, FetchedAt: time.Unix(1, 0), Kind: crawl.KindLive, Links: links})
		rows = append(rows, schema.EncodeURLKey(url))
	}
	timestamp := f.writeChanges(changes...).Timestamp
	_, err := f.cluster.Update(t.Context(), func(transaction client.ReadWriter) error {
		return f.index.indexer.IndexPages(t.Context(), transaction, rows)
	})
	require.ErrorIs(t, err, client.ErrTooLarge)

	f.startWorker()
	counts, err := CountInlinks(t.Context(), f.waitUntilIndexed(timestamp), []string{links[0].URL, links[linkCount-1].URL})
	require.NoError(t, err)
	require.Equal(t, []int64{4, 4}, counts)
}

// discardingWriter reads like its ReadWriter, and drops the writes of links.
type discardingWriter struct{ client.ReadWriter }

func (discardingWriter) Set(client.Key, []byte)   {}
func (discardingWriter) Add(client.Key, ...int64) {}

func TestBatchNeedsNoMoreMemoryThanOneLargestPage(t *testing.T) {
	runBlockTest(t, func(t *testing.T, f *fixture) {
		indexCells := func(cells ...client.Cell) error {
			transaction, err := f.cluster.Begin(t.Context())
			require.NoError(t, err)
			var rows []string
			for pair := range slices.Chunk(cells, 2) {
				rows = append(rows, pair[0].Row)
			}
			return f.index.indexer.IndexVersions(t.Context(), discardingWriter{transaction}, rows, cells)
		}
		newVersion := func(hostPrefix string) client.Cell {
			page := &crawl.Change{URL: sourceA, FetchedAt: time.Unix(1, 0), Kind: crawl.KindLive, Links: buildLinks(15_000, hostPrefix, 800, 200)}
			return client.Cell{Key: client.Key{Table: schema.PageTable, Row: schema.EncodeURLKey(sourceA), Column: schema.SourceColumn}, Value: schema.EncodePage(page), Exists: true}
		}
		first, second := newVersion("a"), newVersion("b")
		require.NoError(t, indexCells(second, first))
		require.ErrorIs(t, indexCells(first, first, second, first), client.ErrTooLarge, "the last page exceeds the limit of writes")
		require.ErrorIs(t, indexCells(slices.Repeat([]client.Cell{first}, 6)...), client.ErrTooLarge, "unchanged pages exceed the limit of versions")
	})
}
