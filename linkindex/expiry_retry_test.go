package linkindex

import (
	"context"
	"errors"
	"fmt"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/cutwater/cutwater/client"
	"github.com/cutwater/cutwater/clustertest"
	"github.com/cutwater/cutwater/clustertest/memnet"
	"github.com/cutwater/cutwater/crawl"
	"github.com/cutwater/cutwater/linkindex/internal/schema"
)

func TestRetriedExpiryWaitsForAndListsItsDeletions(t *testing.T) {
	runBlockTest(t, func(t *testing.T, f *fixture) {
		stopWorker := f.startWorker()
		f.indexChanges(parseChange(t, sourceA, 1, linksToSpam), parseChange(t, sourceB, 1, `"links":[]`))
		stopWorker()
		expiry := Expiry{NotSeenSince: time.Unix(5, 0), PageLimit: 10, RunID: "run"}
		f.writeChanges(parseChange(t, sourceB, 2, `"deleted":true`))
		for range 2 {
			ctx, cancel := context.WithTimeout(t.Context(), time.Second)
			_, err := f.index.ExpirePages(ctx, expiry)
			cancel()
			require.ErrorIs(t, err, context.DeadlineExceeded, "no worker runs")
		}
		f.startWorker()
		result, err := f.index.ExpirePages(t.Context(), expiry)
		require.NoError(t, err)
		require.Equal(t, []string{sourceA}, result.ExpiredURLs)
		require.Empty(t, f.listVerifiedLinks())

		expiry.RunID = "next"
		result, err = f.index.ExpirePages(t.Context(), expiry)
		require.NoError(t, err)
		require.Empty(t, result.ExpiredURLs)
	})
}

func TestRetriedExpiryListsItsDeletionsAfterTheRetention(t *testing.T) {
	clustertest.RunInVirtualTime(t, func(t *testing.T) {
		f := newFixtureWithOptions(t, clustertest.Options{Network: new(memnet.Network), Retention: time.Second})
		f.startWorker()
		f.indexChanges(parseChange(t, sourceA, 1, linksToSpam))
		expiry := Expiry{NotSeenSince: time.Unix(5, 0), PageLimit: 10, RunID: "run"}
		_, err := f.index.ExpirePages(t.Context(), expiry)
		require.NoError(t, err)
		waitUntilSnapshotIsTooOld(t, f, f.takeSnapshot().Timestamp())
		result, err := f.index.ExpirePages(t.Context(), expiry)
		require.NoError(t, err)
		require.Equal(t, []string{sourceA}, result.ExpiredURLs)
	})
}

func TestExpiryFailsIfDeletedPageIsQuarantined(t *testing.T) {
	runBlockTest(t, func(t *testing.T, f *fixture) {
		f.startWorker()
		f.indexChanges(parseChange(t, sourceA, 1, linksToSpam), parseChange(t, sourceB, 1, `"links":[]`))
		f.writeCells(func(transaction client.ReadWriter) {
			transaction.Set(buildPageKey(sourceA, schema.IndexedColumn), []byte("malformed"))
		})
		_, err := f.index.ExpirePages(t.Context(), Expiry{NotSeenSince: time.Unix(5, 0), PageLimit: 10})
		requireQuarantinedPages(t, err, sourceA)
	})
}

// The last page of the step gets an old not-modified record during every attempt that includes it.
func TestExpiryProgressesBesideConflictingWrites(t *testing.T) {
	runBlockTest(t, func(t *testing.T, f *fixture) {
		f.startWorker()
		var changes []*crawl.Change
		for index := range 4 {
			changes = append(changes, parseChange(t, fmt.Sprint(sourceA, index), 1, `"links":[]`))
		}
		f.indexChanges(changes...)
		ctx, cancel := context.WithTimeout(t.Context(), 5*time.Second)
		var writer sync.WaitGroup
		defer writer.Wait()
		defer cancel()
		writer.Go(func() {
			for notModified := (crawl.Change{URL: changes[3].URL, FetchedAt: time.Unix(2, 0), Kind: crawl.KindNotModified}); ctx.Err() == nil; {
				notModified.FetchedAt = notModified.FetchedAt.Add(time.Nanosecond)
				f.index.SubmitPages(ctx, encodeVersions(t, &notModified), func([]PageResult) {})
			}
		})
		result, err := f.index.ExpirePages(ctx, Expiry{NotSeenSince: time.Unix(5, 0), PageLimit: 4})
		require.NoError(t, err)
		require.Equal(t, []string{changes[0].URL, changes[1].URL}, result.ExpiredURLs)
		require.Equal(t, changes[1].URL, result.LastURL)
	})
}

// Parquet and DuckDB keep microseconds, and a live page wins a tie with its tombstone.
func TestExpiryDateIsAWholeMicrosecondUnlessThatFollowsTheCutoff(t *testing.T) {
	for name, c := range map[string]struct{ fetchedAt, cutoff, expected time.Time }{
		"whole second": {time.Unix(1, 0), time.Unix(5, 0), time.Unix(1, 1000)},
		"nanoseconds":  {time.Unix(1, 1234), time.Unix(5, 0), time.Unix(1, 2000)},
		"near cutoff":  {time.Unix(1, 0), time.Unix(1, 7), time.Unix(1, 7)},
	} {
		t.Run(name, func(t *testing.T) {
			runBlockTest(t, func(t *testing.T, f *fixture) {
				f.startWorker()
				page := parseChange(t, sourceA, 1, `"links":[]`)
				page.FetchedAt = c.fetchedAt
				f.indexChanges(page)
				expiry := Expiry{NotSeenSince: c.cutoff, PageLimit: 10, RunID: "run"}
				// The second attempt must return the result of the first.
				for range 2 {
					result, err := f.index.ExpirePages(t.Context(), expiry)
					require.NoError(t, err)
					require.Equal(t, []string{sourceA}, result.ExpiredURLs)
				}
				cell, err := f.takeSnapshot().Get(t.Context(), buildPageKey(sourceA, schema.SourceColumn))
				require.NoError(t, err)
				actual, err := schema.DecodeFetchTime(cell.Value)
				require.NoError(t, err)
				require.Equal(t, c.expected.UnixNano(), actual)
			})
		})
	}
}

func TestRetriedExpiryOmitsDeletionsOfAnotherExpiry(t *testing.T) {
	runBlockTest(t, func(t *testing.T, f *fixture) {
		f.startWorker()
		f.indexChanges(parseChange(t, sourceA, 1, linksToSpam), parseChange(t, sourceB, 3, `"links":[]`))
		expiry := Expiry{NotSeenSince: time.Unix(5, 0), PageLimit: 10, RunID: "run"}
		other := Expiry{NotSeenSince: time.Unix(2, 0), PageLimit: 10, RunID: "other"}
		require.Equal(t, []string{sourceA}, listExpiredURLs(t, f, other))
		for range 2 {
			require.Equal(t, []string{sourceB}, listExpiredURLs(t, f, expiry))
		}
	})
}

func TestRetriedExpiryOmitsIngestedDeletionAfterTheRetention(t *testing.T) {
	clustertest.RunInVirtualTime(t, func(t *testing.T) {
		f := newFixtureWithOptions(t, clustertest.Options{Network: new(memnet.Network), Retention: time.Second})
		f.startWorker()
		f.indexChanges(parseChange(t, sourceA, 1, linksToSpam), parseChange(t, sourceB, 1, `"links":[]`))
		expiry := Expiry{NotSeenSince: time.Unix(5, 0), PageLimit: 10, RunID: "run"}
		f.indexChanges(parseChange(t, sourceB, 2, `"deleted":true`))
		require.Equal(t, []string{sourceA}, listExpiredURLs(t, f, expiry))
		waitUntilSnapshotIsTooOld(t, f, f.takeSnapshot().Timestamp())
		require.Equal(t, []string{sourceA}, listExpiredURLs(t, f, expiry))
	})
}

func TestRetriedExpiryReturnsTheCommittedResultAfterItsPagesChange(t *testing.T) {
	runBlockTest(t, func(t *testing.T, f *fixture) {
		f.startWorker()
		f.indexChanges(parseChange(t, sourceA+"1", 1, `"links":[]`), parseChange(t, sourceA+"2", 1, `"links":[]`))
		expiry := Expiry{NotSeenSince: time.Unix(5, 0), PageLimit: 2, RunID: "run"}
		expected, err := f.index.ExpirePages(t.Context(), expiry)
		require.NoError(t, err)
		require.Len(t, expected.ExpiredURLs, 2)
		f.indexChanges(parseChange(t, sourceA+"0", 1, `"links":[]`), parseChange(t, sourceA+"1", 9, `"links":[]`))

		actual, err := f.index.ExpirePages(t.Context(), expiry)
		require.NoError(t, err)
		require.GreaterOrEqual(t, actual.VisibleTimestamp, expected.VisibleTimestamp)
		actual.Timestamp, actual.VisibleTimestamp = expected.Timestamp, expected.VisibleTimestamp
		require.Equal(t, expected, actual)
		expiry.RunID = "next"
		require.Equal(t, []string{sourceA + "0"}, listExpiredURLs(t, f, expiry))
	})
}

func TestConcurrentAttemptsOfAnExpiryStepHaveOneResult(t *testing.T) {
	runBlockTest(t, func(t *testing.T, f *fixture) {
		f.startWorker()
		f.indexChanges(parseChange(t, sourceA, 1, linksToSpam), parseChange(t, sourceB, 1, `"links":[]`))
		var attempts sync.WaitGroup
		defer attempts.Wait()
		for range 4 {
			attempts.Go(func() {
				result, err := f.index.ExpirePages(t.Context(), Expiry{NotSeenSince: time.Unix(5, 0), PageLimit: 1000, RunID: "run"})
				assert.NoError(t, err)
				assert.Equal(t, []string{sourceA, sourceB}, result.ExpiredURLs)
			})
		}
	})
}

// A delayed attempt of an earlier step must delete nothing, since no caller reads its result.
func TestExpiryRunRejectsOtherStepsAndCutoffs(t *testing.T) {
	runBlockTest(t, func(t *testing.T, f *fixture) {
		f.startWorker()
		f.indexChanges(parseChange(t, sourceA+"1", 9, `"links":[]`))
		first := Expiry{NotSeenSince: time.Unix(5, 0), PageLimit: 1, RunID: "run"}
		require.Empty(t, listExpiredURLs(t, f, first))
		last := first
		last.AfterURL = sourceA + "1"
		require.Empty(t, listExpiredURLs(t, f, last))
		f.indexChanges(parseChange(t, sourceA+"0", 1, `"links":[]`))

		_, err := f.index.ExpirePages(t.Context(), first)
		require.ErrorIs(t, err, ErrExpiryStepUnavailable)
		require.ErrorContains(t, err, last.AfterURL)
		for _, invalid := range []Expiry{
			{NotSeenSince: time.Unix(6, 0), PageLimit: 1, RunID: "run", AfterURL: last.AfterURL},
			{NotSeenSince: time.Unix(5, 0), PageLimit: 1, RunID: "a b"},
			{NotSeenSince: time.Unix(5, 0), PageLimit: 1, RunID: "dry", IsDryRun: true},
		} {
			_, err := f.index.ExpirePages(t.Context(), invalid)
			require.ErrorIs(t, err, ErrInvalidExpiry)
		}
		first.RunID = "next"
		require.Equal(t, []string{sourceA + "0"}, listExpiredURLs(t, f, first))
	})
}

func TestRetriedExpiryFailsOnceItsURLsAreDeleted(t *testing.T) {
	clustertest.RunInVirtualTime(t, func(t *testing.T) {
		var clockOffset atomic.Int64
		f := newFixtureWithOptions(t, clustertest.Options{Network: new(memnet.Network), Clock: func() time.Time { return time.Now().Add(time.Duration(clockOffset.Load())) }})
		f.startWorker()
		f.indexChanges(parseChange(t, sourceA, 1, `"links":[]`))
		expiry := Expiry{NotSeenSince: time.Unix(5, 0), PageLimit: 10, RunID: "run"}
		require.Equal(t, []string{sourceA}, listExpiredURLs(t, f, expiry))
		startOtherRunAfter := func(offset time.Duration) {
			clockOffset.Store(int64(offset))
			minTime := time.Now().Add(offset)
			require.Eventually(t, func() bool { return f.takeSnapshot().Timestamp().Time().After(minTime) }, time.Minute, time.Second)
			require.Empty(t, listExpiredURLs(t, f, Expiry{NotSeenSince: time.Unix(5, 0), PageLimit: 10, RunID: offset.String()}))
		}
		startOtherRunAfter(expiredURLsRetention - time.Hour)
		require.Equal(t, []string{sourceA}, listExpiredURLs(t, f, expiry))
		startOtherRunAfter(expiredURLsRetention + time.Hour)
		_, err := f.index.ExpirePages(t.Context(), expiry)
		require.ErrorIs(t, err, ErrExpiryStepUnavailable)
	})
}

func listExpiredURLs(t *testing.T, f *fixture, expiry Expiry) []string {
	result, err := f.index.ExpirePages(t.Context(), expiry)
	require.NoError(t, err)
	return result.ExpiredURLs
}

func waitUntilSnapshotIsTooOld(t *testing.T, f *fixture, timestamp client.Timestamp) {
	require.Eventually(t, func() bool {
		snapshot, err := f.cluster.NewSnapshotAt(t.Context(), timestamp)
		if err == nil {
			_, err = snapshot.Get(t.Context(), buildPageKey(sourceA, schema.SourceColumn))
		}
		return errors.Is(err, client.ErrSnapshotTooOld)
	}, time.Minute, time.Second)
}
