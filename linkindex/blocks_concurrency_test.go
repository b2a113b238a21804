package linkindex

import (
	"context"
	"fmt"
	"log/slog"
	"sync"
	"sync/atomic"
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
	"github.com/cutwater/cutwater/observer"
)

const spamURL, referrerURL = "https://www.spam.com/a", "https://a.com/"

// beginPausedRun returns the uncommitted run of another worker for the page url.
func (f *fixture) beginPausedRun(url string) *client.Transaction {
	f.t.Helper()
	workerIndex, err := Open(f.t.Context(), f.cluster)
	require.NoError(f.t, err)
	transaction, err := f.cluster.Begin(f.t.Context())
	require.NoError(f.t, err)
	require.NoError(f.t, workerIndex.indexer.IndexPages(f.t.Context(), transaction, []string{schema.EncodeURLKey(url)}))
	return transaction
}

func requireConflict(t *testing.T, transaction *client.Transaction) {
	t.Helper()
	_, err := transaction.Commit(t.Context())
	require.ErrorIs(t, err, client.ErrConflict)
}

// startMaintenance runs MaintainBlocks until the test ends.
func (f *fixture) startMaintenance() {
	var group sync.WaitGroup
	group.Go(func() { f.index.MaintainBlocks(f.t.Context(), slog.New(slog.DiscardHandler)) })
	f.t.Cleanup(group.Wait)
}

func (f *fixture) waitForBlockState(block Block, expected BlockState) {
	f.t.Helper()
	ctx, cancel := context.WithTimeout(f.t.Context(), time.Minute)
	defer cancel()
	require.NoError(f.t, indexwait.PollUntil(ctx, 100*time.Millisecond, func() (bool, error) {
		stored, err := blocklist.ReadBlock(ctx, f.takeSnapshot(), block)
		return stored.State == expected, err
	}))
}

// addBlockAndBeginRemoval leaves the links of block hidden, and no page notified.
func (f *fixture) addBlockAndBeginRemoval(block Block) {
	f.t.Helper()
	require.NoError(f.t, f.index.AddBlock(f.t.Context(), block))
	// A run that rewrites a page notifies it again.
	f.waitUntilIndexed(f.takeSnapshot().Timestamp())
	require.NoError(f.t, f.index.sweeper.BeginBlockChange(f.t.Context(), block, BlockRemoving))
}

func TestPausedRunCannotDeletePageAfterUnblock(t *testing.T) {
	runBlockTest(t, func(t *testing.T, f *fixture) {
		f.startWorker()
		f.indexChanges(parseChange(t, spamURL, 1, `"links":[]`), parseChange(t, referrerURL, 1, linksToSpam))
		require.NoError(t, f.index.sweeper.BeginBlockChange(t.Context(), spamBlock, BlockApplying))
		deletingRun, hidingRun := f.beginPausedRun(spamURL), f.beginPausedRun(referrerURL)
		// Another change lies between the runs' list and the unblock.
		require.NoError(t, f.index.sweeper.BeginBlockChange(t.Context(), Block{Kind: BlockDomain, Pattern: "other.com"}, BlockApplying))
		require.NoError(t, f.index.RemoveBlock(t.Context(), spamBlock))
		requireConflict(t, deletingRun)
		requireConflict(t, hidingRun)
		require.Equal(t, crawl.KindLive, f.getIndexedKind(spamURL))
		require.Len(t, f.listVerifiedLinks(), 3)
	})
}

func TestPausedRunCannotRevivePageAfterBlock(t *testing.T) {
	runBlockTest(t, func(t *testing.T, f *fixture) {
		stopWorker, page := f.startWorker(), parseChange(t, spamURL, 1, `"links":["https://ok.com/"]`)
		f.indexChanges(page)
		require.NoError(t, f.index.AddBlock(t.Context(), spamBlock))
		require.NoError(t, f.index.RemoveBlock(t.Context(), spamBlock))
		stopWorker()
		f.writeChanges(page)
		revivingRun := f.beginPausedRun(spamURL)
		require.NoError(t, f.index.sweeper.BeginBlockChange(t.Context(), spamBlock, BlockApplying))
		f.startWorker()
		require.NoError(t, f.index.AddBlock(t.Context(), spamBlock))
		requireConflict(t, revivingRun)
		require.Empty(t, f.listVerifiedLinks())
	})
}

func TestPausedRunCannotShowLinksAfterBlock(t *testing.T) {
	runBlockTest(t, func(t *testing.T, f *fixture) {
		f.startWorker()
		f.indexChanges(parseChange(t, referrerURL, 1, linksToSpam))
		f.addBlockAndBeginRemoval(spamBlock)
		showingRun := f.beginPausedRun(referrerURL)
		require.NoError(t, f.index.AddBlock(t.Context(), spamBlock))
		requireConflict(t, showingRun)
		require.Len(t, f.listVerifiedLinks(), 2)
	})
}

// At every instant some run holds the read lock of the block list.
func TestBlockChangeCompletesBesideOverlappingRuns(t *testing.T) {
	runBlockTest(t, func(t *testing.T, f *fixture) {
		f.startWorker()
		ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
		var group sync.WaitGroup
		defer group.Wait()
		defer cancel()
		for index := range 3 {
			group.Go(func() {
				for ctx.Err() == nil {
					_, _ = f.cluster.Update(ctx, func(transaction client.ReadWriter) error {
						transaction.Set(client.Key{Table: "other", Row: fmt.Sprint(index), Column: schema.ValueColumn}, nil)
						return f.index.indexer.IndexPages(ctx, transaction, nil)
					})
				}
			})
		}
		require.NoError(t, f.index.sweeper.BeginBlockChange(ctx, spamBlock, BlockApplying))
		require.NoError(t, f.index.sweeper.FenceSupersededLists(ctx))
	})
}

func TestBlockChangesCompleteWhileOracleTimeStandsStill(t *testing.T) {
	clustertest.RunInVirtualTime(t, func(t *testing.T) {
		var clockOffset atomic.Int64
		f := newFixtureWithOptions(t, clustertest.Options{Network: new(memnet.Network), Clock: func() time.Time { return time.Now().Add(time.Duration(clockOffset.Load())) }})
		f.startWorker()
		f.indexChanges(parseChange(t, spamURL, 1, `"links":[]`))
		clockOffset.Store(int64(time.Hour))
		f.takeSnapshot()
		clockOffset.Store(0)

		ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
		defer cancel()
		require.NoError(t, f.index.AddBlock(ctx, spamBlock))
		require.Equal(t, crawl.KindDeleted, f.getIndexedKind(spamURL))
		require.NoError(t, f.index.sweeper.BeginBlockChange(ctx, spamBlock, BlockRemoving))
		f.startMaintenance()
		f.waitForBlockState(spamBlock, "")
	})
}

func TestOvertakenBlockChangeFails(t *testing.T) {
	runBlockTest(t, func(t *testing.T, f *fixture) {
		f.startWorker()
		runOverlapping := func(first, second func(context.Context, Block) error, firstState BlockState) {
			firstResult := make(chan error, 1)
			go func() { firstResult <- first(t.Context(), spamBlock) }()
			f.waitForBlockState(spamBlock, firstState)
			require.NoError(t, second(t.Context(), spamBlock))
			require.ErrorIs(t, <-firstResult, ErrBlockSuperseded)
		}
		runOverlapping(f.index.AddBlock, f.index.RemoveBlock, BlockApplying)
		require.NoError(t, f.index.AddBlock(t.Context(), spamBlock))
		runOverlapping(f.index.RemoveBlock, f.index.AddBlock, BlockRemoving)
	})
}

func (f *fixture) quarantinePages(urls ...string) {
	f.t.Helper()
	f.writeCells(func(transaction client.ReadWriter) {
		for _, url := range urls {
			transaction.Set(buildPageKey(url, schema.SourceColumn), []byte("malformed"))
		}
	})
	f.waitForProgress(func(progress client.Progress) bool { return progress.QuarantinedCount == len(urls) })
}

func requireQuarantinedPages(t *testing.T, err error, expectedURLs ...string) {
	t.Helper()
	var failure *observer.BlockedError
	require.ErrorAs(t, err, &failure)
	var urls []string
	for _, row := range failure.Rows {
		urls = append(urls, GetRowURL(row.Row))
	}
	require.ElementsMatch(t, expectedURLs, urls)
}

func TestBlockChangeFailsOnlyForAffectedQuarantinedPages(t *testing.T) {
	runBlockTest(t, func(t *testing.T, f *fixture) {
		f.startWorker()
		f.indexChanges(parseChange(t, spamURL, 1, `"links":["https://ok.com/"]`), parseChange(t, referrerURL, 1, linksToSpam))
		f.quarantinePages(spamURL, referrerURL)
		unrelated := Block{Kind: BlockDomain, Pattern: "other.com"}
		require.NoError(t, f.index.AddBlock(t.Context(), unrelated))
		requireQuarantinedPages(t, f.index.AddBlock(t.Context(), spamBlock), spamURL, referrerURL)
		f.waitForBlockState(spamBlock, BlockApplying)
		_, err := f.index.Repair(t.Context())
		require.NoError(t, err)
		f.startMaintenance()
		f.waitForBlockState(spamBlock, BlockActive)
		require.Len(t, f.listVerifiedLinks(), 2)

		f.quarantinePages(referrerURL)
		require.NoError(t, f.index.RemoveBlock(t.Context(), unrelated))
		requireQuarantinedPages(t, f.index.RemoveBlock(t.Context(), spamBlock), referrerURL)
	})
}

func TestLinkHiddenWithoutBlockIsVerifiedAndRepaired(t *testing.T) {
	runBlockTest(t, func(t *testing.T, f *fixture) {
		f.startWorker()
		f.indexChanges(parseChange(t, referrerURL, 1, linksToSpam))
		f.addBlockAndBeginRemoval(spamBlock)
		require.Len(t, f.listVerifiedLinks(), 2, "a block that is being removed may still hide links")
		f.writeCells(func(transaction client.ReadWriter) { transaction.Delete(schema.BuildHiddenLinkKey(referrerURL)) })
		require.NoError(t, f.index.RemoveBlock(t.Context(), spamBlock))
		require.Contains(t, f.verifyIndex().Differences, Difference{View: ViewPages, Row: referrerURL, Expected: "no hidden link without a block", Actual: spamURL})
		f.repairIndex()
		require.Len(t, f.listVerifiedLinks(), 3)
	})
}
