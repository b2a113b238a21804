package linkindex

import (
	"context"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/cutwater/cutwater/client"
	"github.com/cutwater/cutwater/linkindex/internal/schema"
)

// blockTableOutage is a transaction for which the shard of the block list is unavailable.
type blockTableOutage struct {
	client.ReadWriter
	t *testing.T
	// unavailableRow is a row of schema.PageTable whose shard is unavailable too.
	unavailableRow string
}

func (o blockTableOutage) isUnavailable(key client.Key) bool {
	return key.Table == schema.BlockTable || (key.Table == schema.PageTable && key.Row == o.unavailableRow)
}

func (o blockTableOutage) Get(ctx context.Context, key client.Key) (client.Cell, error) {
	if o.isUnavailable(key) {
		return client.Cell{}, client.ErrUnavailable
	}
	return o.ReadWriter.Get(ctx, key)
}

func (o blockTableOutage) LockForRead(key client.Key) {
	require.False(o.t, o.isUnavailable(key), "the commit needs the shard of %v", key)
	o.ReadWriter.LockForRead(key)
}

// beginRunDuringOutage returns an uncommitted run of workerIndex for the page referrerURL.
func (f *fixture) beginRunDuringOutage(workerIndex *Index, unavailableRow string) (*client.Transaction, error) {
	f.t.Helper()
	transaction, err := f.cluster.Begin(f.t.Context())
	require.NoError(f.t, err)
	return transaction, workerIndex.indexer.IndexPages(f.t.Context(), blockTableOutage{transaction, f.t, unavailableRow}, []string{schema.EncodeURLKey(referrerURL)})
}

func (f *fixture) commitRunDuringOutage(workerIndex *Index, unavailableRow string) {
	f.t.Helper()
	transaction, err := f.beginRunDuringOutage(workerIndex, unavailableRow)
	require.NoError(f.t, err)
	_, err = transaction.Commit(f.t.Context())
	require.NoError(f.t, err)
}

func TestIndexWithoutBlocksDoesNotNeedTheirShard(t *testing.T) {
	runBlockTest(t, func(t *testing.T, f *fixture) {
		require.NoError(t, f.index.blocks.RefreshBlockList(t.Context()))
		f.writeChanges(parseChange(t, referrerURL, 1, linksToSpam))
		f.commitRunDuringOutage(f.index, "com.m")
		require.Len(t, f.listVerifiedLinks(), 3)
	})
}

// pausedBlockTable is a transaction whose reads of the block list get no response.
type pausedBlockTable struct{ blockTableOutage }

func (p pausedBlockTable) Get(ctx context.Context, key client.Key) (client.Cell, error) {
	if key.Table == schema.BlockTable {
		<-ctx.Done()
		return client.Cell{}, ctx.Err()
	}
	return p.ReadWriter.Get(ctx, key)
}

func TestRunDoesNotWaitForPausedStoreOfBlockList(t *testing.T) {
	runBlockTest(t, func(t *testing.T, f *fixture) {
		require.NoError(t, f.index.blocks.RefreshBlockList(t.Context()))
		f.writeChanges(parseChange(t, referrerURL, 1, linksToSpam))
		ctx, cancel := context.WithTimeout(t.Context(), time.Second)
		defer cancel()
		_, err := f.cluster.Update(ctx, func(transaction client.ReadWriter) error {
			paused := pausedBlockTable{blockTableOutage{transaction, t, "none"}}
			return f.index.indexer.IndexPages(ctx, paused, []string{schema.EncodeURLKey(referrerURL)})
		})
		require.NoError(t, err)
		require.Len(t, f.listVerifiedLinks(), 3)
	})
}

func TestIdleWorkerAppliesBlocksWithoutTheirShard(t *testing.T) {
	runBlockTest(t, func(t *testing.T, f *fixture) {
		workerIndex, err := Open(t.Context(), f.cluster)
		require.NoError(t, err)
		go workerIndex.FollowBlockList(t.Context())
		stopWorker := f.startWorker()
		require.NoError(t, f.index.AddBlock(t.Context(), spamBlock))
		stopWorker()
		for index, unavailableRow := range schema.URLKeyBoundaries {
			f.writeChanges(parseChange(t, referrerURL, int64(index+1), linksToSpam))
			f.commitRunDuringOutage(workerIndex, unavailableRow)
			require.Len(t, f.listVerifiedLinks(), 2)
		}
	})
}

func TestOutdatedCachedListCannotCommitDuringOutage(t *testing.T) {
	runBlockTest(t, func(t *testing.T, f *fixture) {
		f.writeChanges(parseChange(t, referrerURL, 1, linksToSpam))
		require.NoError(t, f.index.blocks.RefreshBlockList(t.Context()))
		require.NoError(t, f.index.sweeper.BeginBlockChange(t.Context(), spamBlock, BlockApplying))
		var pausedRuns []*client.Transaction
		for _, unavailableRow := range schema.URLKeyBoundaries {
			run, err := f.beginRunDuringOutage(f.index, unavailableRow)
			require.NoError(t, err)
			pausedRuns = append(pausedRuns, run)
		}
		require.NoError(t, f.index.sweeper.FenceSupersededLists(t.Context()))
		for index, unavailableRow := range schema.URLKeyBoundaries {
			requireConflict(t, pausedRuns[index])
			_, err := f.beginRunDuringOutage(f.index, unavailableRow)
			require.ErrorIs(t, err, client.ErrUnavailable)
		}
	})
}
