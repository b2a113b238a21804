package linkindex

import (
	"context"
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/cutwater/cutwater/client"
	"github.com/cutwater/cutwater/clustertest"
	"github.com/cutwater/cutwater/clustertest/memnet"
	"github.com/cutwater/cutwater/crawl"
	"github.com/cutwater/cutwater/linkindex/internal/indexwait"
	"github.com/cutwater/cutwater/linkindex/internal/schema"
	"github.com/cutwater/cutwater/linkindex/internal/sweep"
	"github.com/cutwater/cutwater/observer"
)

// fullBlockedRowCount is the number of blocked rows that fill a backlog whose limit is 1.
const fullBlockedRowCount = 10

func (f *fixture) waitForProgress(isExpected func(client.Progress) bool) {
	f.t.Helper()
	ctx, cancel := context.WithTimeout(f.t.Context(), time.Minute)
	defer cancel()
	require.NoError(f.t, indexwait.PollUntil(ctx, 100*time.Millisecond, func() (bool, error) {
		progress, err := observer.GetProgress(ctx, f.cluster, f.index.Observer())
		return isExpected(progress), err
	}))
}

func runSmallBacklogTest(t *testing.T, test func(*testing.T, *fixture)) {
	clustertest.RunInVirtualTime(t, func(t *testing.T) {
		test(t, newFixtureWithOptions(t, clustertest.Options{Network: new(memnet.Network), MaxBacklog: 1}))
	})
}

func TestFullBacklogAdmitsRewritesOfBlockedLinks(t *testing.T) {
	runSmallBacklogTest(t, func(t *testing.T, f *fixture) {
		require.NoError(t, f.index.sweeper.BeginBlockChange(t.Context(), spamBlock, BlockApplying))
		var changes []*crawl.Change
		for index := range fullBlockedRowCount {
			changes = append(changes, parseChange(t, fmt.Sprint("https://a.com/", index), 1, linksToSpam))
		}
		timestamp := f.writeChanges(changes...).Timestamp
		f.startWorker()
		f.waitForProgress(func(progress client.Progress) bool { return progress.Processed >= timestamp })
		require.Len(t, f.listVerifiedLinks(), 2*len(changes))
	})
}

func TestRepairReleasesQuarantinedPagesThatFillTheBacklog(t *testing.T) {
	runSmallBacklogTest(t, func(t *testing.T, f *fixture) {
		f.startWorker()
		for index := range fullBlockedRowCount {
			f.writeCells(func(transaction client.ReadWriter) {
				transaction.Set(buildPageKey(fmt.Sprint("https://a.com/", index), schema.SourceColumn), []byte("malformed"))
			})
			f.waitForProgress(func(progress client.Progress) bool { return progress.QuarantinedCount > index })
		}
		_, err := f.index.WritePages(t.Context(), encodeVersions(t, parseChange(t, "https://a.com/", 1, `"links":[]`)))
		require.ErrorIs(t, err, client.ErrOverloaded)
		f.repairIndex()
		f.waitForProgress(func(progress client.Progress) bool { return progress.BlockedCount == 0 })
	})
}

// The first batch of the sweep fills the backlog before the second is committed.
func TestFullBacklogAdmitsTheSweepOfABlock(t *testing.T) {
	runSmallBacklogTest(t, func(t *testing.T, f *fixture) {
		f.startWorker()
		var changes []*crawl.Change
		for index := range 2*sweep.MaxBatchRows + 1 {
			changes = append(changes, parseChange(t, fmt.Sprint(spamURL, index), 1, `"links":["https://ok.com/"]`))
		}
		f.indexChanges(changes...)
		require.NoError(t, f.index.AddBlock(t.Context(), spamBlock))
		require.Empty(t, f.listVerifiedLinks())
	})
}
