package linkindex

import (
	"context"
	"fmt"
	"log/slog"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/cutwater/cutwater/client"
	"github.com/cutwater/cutwater/clustertest"
	"github.com/cutwater/cutwater/clustertest/memnet"
	"github.com/cutwater/cutwater/crawl"
	"github.com/cutwater/cutwater/linkindex/internal/blocklist"
	"github.com/cutwater/cutwater/linkindex/internal/indexwait"
	"github.com/cutwater/cutwater/linkindex/internal/schema"
	"github.com/cutwater/cutwater/linkindex/internal/sweep"
)

var spamBlock = Block{Kind: BlockDomain, Pattern: "spam.com"}

const linksToSpam = `"links":["https://ok.com/",{"url":"https://www.spam.com/a","anchor":"offer"},"https://z.com/"]`

func runBlockTest(t *testing.T, test func(*testing.T, *fixture)) {
	clustertest.RunInVirtualTime(t, func(t *testing.T) {
		test(t, newFixtureWithOptions(t, clustertest.Options{Network: new(memnet.Network)}))
	})
}

func (f *fixture) listVerifiedLinks() (links []string) {
	f.t.Helper()
	require.Empty(f.t, f.verifyIndex().Differences)
	for _, link := range f.readViews(f.takeSnapshot()).inlinks {
		links = append(links, link.Source+" "+link.Target)
	}
	return links
}

func (f *fixture) getIndexedKind(url string) crawl.Kind {
	f.t.Helper()
	page, err := GetPage(f.t.Context(), f.takeSnapshot(), url)
	require.NoError(f.t, err)
	require.False(f.t, page.IsPending)
	return page.Indexed.Kind
}

func TestBlockRemovesPagesAndHidesLinksUntilUnblock(t *testing.T) {
	runBlockTest(t, func(t *testing.T, f *fixture) {
		f.startWorker()
		spam, source := parseChange(t, "https://www.spam.com/a", 1, `"content_hash":"h","links":["https://ok.com/"]`), parseChange(t, "https://a.com/", 1, linksToSpam)
		original := f.readViews(f.indexChanges(spam, source))
		require.NoError(t, f.index.AddBlock(t.Context(), spamBlock))
		require.Equal(t, []string{"https://a.com/ https://ok.com/", "https://a.com/ https://z.com/"}, f.listVerifiedLinks())
		require.Equal(t, []bool{false}, f.writeChanges(source).IsWritten, "a replay equals the page with its hidden links")
		f.indexChanges(spam)
		require.Equal(t, crawl.KindDeleted, f.getIndexedKind(spam.URL))

		overlapping := Block{Kind: BlockURL, Pattern: spam.URL}
		require.NoError(t, f.index.AddBlock(t.Context(), overlapping))
		require.NoError(t, f.index.RemoveBlock(t.Context(), spamBlock))
		require.Len(t, f.listVerifiedLinks(), 2)
		require.NoError(t, f.index.RemoveBlock(t.Context(), overlapping))
		require.Len(t, f.listVerifiedLinks(), 3)
		require.Equal(t, original, f.readViews(f.indexChanges(spam)))
	})
}

func TestBlockKindsMatchOnlyTheirURLs(t *testing.T) {
	urls := []string{"https://github.io/a", "https://github.io/a/b", "https://github.io/ab", "http://github.io:8080/a", "https://alice.github.io/a", "https://github.iom/a"}
	for block, matchCount := range map[Block]int{{Kind: BlockURL, Pattern: urls[0]}: 1, {Kind: BlockPrefix, Pattern: urls[0]}: 3, {Kind: BlockDomain, Pattern: "github.io"}: 4} {
		t.Run(string(block.Kind), func(t *testing.T) {
			runBlockTest(t, func(t *testing.T, f *fixture) {
				f.startWorker()
				var expected []string
				for index, url := range urls {
					f.indexChanges(parseChange(t, url, 1, `"links":[]`), parseChange(t, formatSiteURL(index), 1, fmt.Sprintf(`"links":[%q]`, url)))
					expected = append(expected, formatSiteURL(index)+" "+url)
				}
				require.NoError(t, f.index.AddBlock(t.Context(), block))
				require.ElementsMatch(t, expected[matchCount:], f.listVerifiedLinks(), block)
				for index, url := range urls {
					require.Equal(t, index < matchCount, f.getIndexedKind(url) == crawl.KindDeleted, "%v, %s", block, url)
				}
			})
		})
	}
}

func TestInterruptedBlockIsCompletedAcrossBatches(t *testing.T) {
	runBlockTest(t, func(t *testing.T, f *fixture) {
		f.startWorker()
		var changes []*crawl.Change
		for index := range sweep.MaxBatchRows + 2 {
			changes = append(changes, parseChange(t, fmt.Sprint("https://spam.com/", index), 1, `"links":["https://ok.com/"]`))
		}
		f.indexChanges(changes...)
		require.NoError(t, f.index.sweeper.BeginBlockChange(t.Context(), spamBlock, BlockApplying))
		require.Len(t, f.listVerifiedLinks(), len(changes))

		ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
		var group sync.WaitGroup
		defer group.Wait()
		defer cancel()
		for range 2 {
			group.Go(func() { f.index.MaintainBlocks(ctx, slog.Default()) })
		}
		require.NoError(t, indexwait.PollUntil(ctx, time.Second, func() (bool, error) {
			stored, err := blocklist.ReadBlock(ctx, f.takeSnapshot(), spamBlock)
			return stored.State == BlockActive, err
		}))
		require.Empty(t, f.listVerifiedLinks())
		require.True(t, f.index.IsBlocked("https://spam.com/new"))
	})
}

func TestBlockCoversPageIndexedWithCachedList(t *testing.T) {
	runBlockTest(t, func(t *testing.T, f *fixture) {
		f.startWorker()
		f.indexChanges(parseChange(t, "https://ok.com/", 1, `"links":[]`))
		require.NoError(t, f.index.sweeper.BeginBlockChange(t.Context(), spamBlock, BlockApplying))
		f.indexChanges(parseChange(t, "https://spam.com/early", 1, `"links":[]`))
		require.Equal(t, crawl.KindDeleted, f.getIndexedKind("https://spam.com/early"))
		require.NoError(t, f.index.AddBlock(t.Context(), spamBlock))
		require.Equal(t, crawl.KindDeleted, f.getIndexedKind("https://spam.com/early"))

		// This block has no page to sweep, and the worker has cached the list without it.
		require.NoError(t, f.index.AddBlock(t.Context(), Block{Kind: BlockDomain, Pattern: "late.com"}))
		f.indexChanges(parseChange(t, "https://late.com/", 1, `"links":[]`))
		require.Equal(t, crawl.KindDeleted, f.getIndexedKind("https://late.com/"))
	})
}

func TestBlocksAreVerifiedAndRepaired(t *testing.T) {
	runBlockTest(t, func(t *testing.T, f *fixture) {
		stopWorker := f.startWorker()
		f.indexChanges(parseChange(t, "https://spam.com/", 1, `"links":[]`), parseChange(t, "https://a.com/", 1, linksToSpam))
		stopWorker()
		f.writeCells(func(transaction client.ReadWriter) {
			(&blocklist.StoredBlock{BlockStatus: BlockStatus{Block: spamBlock, State: BlockActive}}).WriteCell(transaction)
			transaction.Set(blocklist.BlockListVersionKey, nil)
			transaction.Set(schema.BuildHiddenLinkKey("https://extra.com/"), nil)
		})
		require.NoError(t, f.index.blocks.RefreshBlockList(t.Context()))
		require.Equal(t, []Difference{
			{View: ViewHiddenLinks, Row: "https://extra.com/", Expected: "", Actual: "present"},
			{View: ViewPages, Row: "https://a.com/", Expected: "no blocked URL", Actual: "https://www.spam.com/a"},
			{View: ViewPages, Row: "https://spam.com/", Expected: "no blocked URL", Actual: "https://spam.com/"},
		}, f.verifyIndex().Differences)
		_, err := f.index.Repair(t.Context())
		require.NoError(t, err)
		require.Len(t, f.listVerifiedLinks(), 2)
	})
}
