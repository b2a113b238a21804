package linkindex

import (
	"bytes"
	"context"
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/cutwater/cutwater/client"
	"github.com/cutwater/cutwater/crawl"
	"github.com/cutwater/cutwater/linkindex/internal/schema"
)

func TestExportedPageDoesNotReplaceHiddenLinks(t *testing.T) {
	runBlockTest(t, func(t *testing.T, f *fixture) {
		f.startWorker()
		f.indexChanges(parseChange(t, referrerURL, 1, linksToSpam))
		require.NoError(t, f.index.AddBlock(t.Context(), spamBlock))
		exported := f.readViews(f.takeSnapshot()).pages
		// The export has a link that is hidden by the time of its replay.
		laterBlock := Block{Kind: BlockDomain, Pattern: "ok.com"}
		require.NoError(t, f.index.AddBlock(t.Context(), laterBlock))
		require.Equal(t, []bool{false}, f.writeChanges(exported...).IsWritten)
		// The exports of earlier releases have no mark.
		exported[0].OmitsLinks = false
		require.Equal(t, []bool{false}, f.writeChanges(exported...).IsWritten)
		require.NoError(t, f.index.RemoveBlock(t.Context(), spamBlock))
		require.Len(t, f.listVerifiedLinks(), 2)
		require.Equal(t, []bool{true}, f.writeChanges(parseChange(t, referrerURL, 1, `"links":["https://zz.com/"]`)).IsWritten, "another version still wins the tie")
	})
}

// measuringReader records the size of the largest read.
type measuringReader struct {
	client.Reader
	maxByteCount int
}

func (r *measuringReader) recordRead(cells []client.Cell, err error) ([]client.Cell, error) {
	byteCount := 0
	for _, cell := range cells {
		byteCount += len(cell.Value)
	}
	r.maxByteCount = max(r.maxByteCount, byteCount)
	return cells, err
}

func (r *measuringReader) BatchGet(ctx context.Context, keys []client.Key) ([]client.Cell, error) {
	return r.recordRead(r.Reader.BatchGet(ctx, keys))
}

func (r *measuringReader) BatchGetPrefixes(ctx context.Context, keys []client.Key, maxValueBytes int) ([]client.Cell, error) {
	return r.recordRead(r.Reader.BatchGetPrefixes(ctx, keys, maxValueBytes))
}

// The pages have both versions as values, as a change of a block leaves them.
func TestSummariesOfRewrittenPagesAreReadInBoundedParts(t *testing.T) {
	runBlockTest(t, func(t *testing.T, f *fixture) {
		const pageCount, pendingIndex, maxReadBytes = 20, 17, 8 << 20
		var urls []string
		for index := range pageCount {
			urls = append(urls, fmt.Sprint(referrerURL, index))
			value := schema.EncodePage(&crawl.Change{URL: urls[index], FetchedAt: time.Unix(1, 0), Kind: crawl.KindLive, Links: buildLinks(300, "a", 1000, 10)})
			require.Greater(t, 2*pageCount*len(value), maxReadBytes)
			f.writeCells(func(transaction client.ReadWriter) {
				transaction.Set(buildPageKey(urls[index], schema.IndexedColumn), value)
				if index == pendingIndex {
					value = append(bytes.Clone(value[:len(value)-1]), 'b')
				}
				transaction.Set(buildPageKey(urls[index], schema.SourceColumn), value)
			})
		}
		reader := &measuringReader{Reader: f.takeSnapshot()}
		pages, err := GetPageSummaries(t.Context(), reader, urls)
		require.NoError(t, err)
		for index, page := range pages {
			require.Equal(t, 300, page.LinkCount)
			require.Equal(t, index == pendingIndex, page.IsPending, index)
		}
		require.LessOrEqual(t, reader.maxByteCount, maxReadBytes)
	})
}

func TestExportFromDuringBlockKeepsLinksAfterUnblock(t *testing.T) {
	runBlockTest(t, func(t *testing.T, f *fixture) {
		f.startWorker()
		f.indexChanges(parseChange(t, referrerURL, 1, linksToSpam))
		require.NoError(t, f.index.AddBlock(t.Context(), spamBlock))
		exported := f.readViews(f.takeSnapshot()).pages
		require.NoError(t, f.index.RemoveBlock(t.Context(), spamBlock))
		f.indexChanges(exported...)
		require.Len(t, f.listVerifiedLinks(), 3)
	})
}

func TestVersionWithMoreOfThePageLinksWinsOverExportedLine(t *testing.T) {
	runBlockTest(t, func(t *testing.T, f *fixture) {
		f.startWorker()
		original := parseChange(t, referrerURL, 1, linksToSpam)
		omitFirstLinks := func(omittedCount int) *crawl.Change {
			exported := original.Clone()
			exported.Links, exported.OmitsLinks = exported.Links[omittedCount:], true
			return &exported
		}
		f.indexChanges(omitFirstLinks(2))
		require.Len(t, f.listVerifiedLinks(), 1)
		f.indexChanges(omitFirstLinks(1))
		// The rewrites of a block keep the mark.
		require.NoError(t, f.index.AddBlock(t.Context(), spamBlock))
		require.NoError(t, f.index.RemoveBlock(t.Context(), spamBlock))
		require.Equal(t, []*crawl.Change{omitFirstLinks(1)}, f.readViews(f.takeSnapshot()).pages)
		f.indexChanges(omitFirstLinks(2))
		require.Len(t, f.listVerifiedLinks(), 2)
		f.indexChanges(original)
		require.Len(t, f.listVerifiedLinks(), 3)
		require.Equal(t, []*crawl.Change{original}, f.readViews(f.takeSnapshot()).pages)
	})
}
