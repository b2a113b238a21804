package linkindex

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/cutwater/cutwater/client"
	"github.com/cutwater/cutwater/crawl"
	"github.com/cutwater/cutwater/crawl/domain"
	"github.com/cutwater/cutwater/linkindex/internal/indexer"
	"github.com/cutwater/cutwater/linkindex/internal/schema"
)

func buildPageKey(url, column string) client.Key {
	return client.Key{Table: schema.PageTable, Row: schema.EncodeURLKey(url), Column: column}
}

func TestDeletingSourceCellRemovesPageFromViews(t *testing.T) {
	f := newFixture(t)
	f.startWorker()
	f.indexChanges(parseChange(t, pageURL, 1, `"content_hash":"h","links":["/a"]`))
	timestamp := f.writeCells(func(transaction client.ReadWriter) { transaction.Delete(buildPageKey(pageURL, schema.SourceColumn)) })
	require.Equal(t, views{}, f.readViews(f.waitUntilIndexed(timestamp)))
}

// writeCounter counts writes and drops them, which isolates the cost of the diff.
type writeCounter struct {
	client.ReadWriter
	writeCount int
}

func (w *writeCounter) Set(client.Key, []byte)   { w.writeCount++ }
func (w *writeCounter) Copy(client.Cell, string) { w.writeCount++ }
func (w *writeCounter) Delete(client.Key)        { w.writeCount++ }
func (w *writeCounter) Add(client.Key, ...int64) { w.writeCount++ }

func TestDiffDoesNotAllocatePerLink(t *testing.T) {
	const linkCount = 2000
	var cells [2]client.Cell
	for versionIndex := range cells {
		change := &crawl.Change{URL: pageURL, Kind: crawl.KindLive}
		for index := range linkCount {
			change.Links = append(change.Links, crawl.Link{URL: fmt.Sprintf("https://example.com/%04d/%d", index, versionIndex), Anchor: "anchor"})
		}
		cells[versionIndex] = client.Cell{Value: schema.EncodePage(change), Exists: true}
	}
	domains, err := domain.NewResolver(domain.GetDefaultSuffixList())
	require.NoError(t, err)
	var counter writeCounter
	allocationCount := testing.AllocsPerRun(3, func() {
		counter.writeCount = 0
		err = indexer.NewDiffer(&counter, domains).IndexPage(schema.EncodeURLKey(pageURL), cells[1], cells[0])
	})
	require.NoError(t, err)
	require.Equal(t, 2*2*linkCount+1, counter.writeCount)
	require.Less(t, allocationCount, 0.02*2*linkCount)
}
