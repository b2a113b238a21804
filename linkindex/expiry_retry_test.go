package linkindex

import (
	"context"
	"errors"
	"fmt"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/cutwater/cutwater/client"
	"github.com/cutwater/cutwater/clustertest"
	"github.com/cutwater/cutwater/clustertest/memnet"
	"github.com/cutwater/cutwater/crawl"
	"github.com/cutwater/cutwater/test/knownbug"
)

func TestRetriedExpiryWaitsForAndListsItsDeletions(t *testing.T) {
	runBlockTest(t, func(t *testing.T, f *fixture) {
		stopWorker := f.startWorker()
		f.indexChanges(parseChange(t, sourceA, 1, linksToSpam), parseChange(t, sourceB, 1, `"links":[]`))
		stopWorker()
		expiry := Expiry{NotSeenSince: time.Unix(5, 0), PageLimit: 10, Since: f.takeSnapshot().Timestamp()}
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

		expiry.Since = result.Timestamp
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
		expiry := Expiry{NotSeenSince: time.Unix(5, 0), PageLimit: 10, Since: f.takeSnapshot().Timestamp()}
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
			transaction.Set(buildPageKey(sourceA, indexedColumn), []byte("malformed"))
		})
		_, err := f.index.ExpirePages(t.Context(), Expiry{NotSeenSince: time.Unix(5, 0), PageLimit: 10})
		requireQuarantinedPages(t, err, sourceA)
	})
}

// The last page of the step gets an old sighting during every attempt that includes it.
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
			for sighting := (crawl.Change{URL: changes[3].URL, FetchedAt: time.Unix(2, 0), Kind: crawl.KindNotModified}); ctx.Err() == nil; {
				sighting.FetchedAt = sighting.FetchedAt.Add(time.Nanosecond)
				f.index.SubmitPages(ctx, encodeVersions(t, &sighting), func([]PageResult) {})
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
				expiry := Expiry{NotSeenSince: c.cutoff, PageLimit: 10, Since: f.indexChanges(page).Timestamp()}
				// The second attempt must recognize the tombstone of the first.
				for range 2 {
					result, err := f.index.ExpirePages(t.Context(), expiry)
					require.NoError(t, err)
					require.Equal(t, []string{sourceA}, result.ExpiredURLs)
				}
				cell, err := f.takeSnapshot().Get(t.Context(), buildPageKey(sourceA, sourceColumn))
				require.NoError(t, err)
				actual, err := decodeFetchTime(cell.Value)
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
		expiry := Expiry{NotSeenSince: time.Unix(5, 0), PageLimit: 10, Since: f.takeSnapshot().Timestamp()}
		other := Expiry{NotSeenSince: time.Unix(2, 0), PageLimit: 10, Since: f.takeSnapshot().Timestamp()}
		require.Equal(t, []string{sourceA}, listExpiredURLs(t, f, other))
		require.Contains(t, listExpiredURLs(t, f, expiry), sourceB)
		requireRetryListsOnly(t, f, expiry, sourceB)
	})
}

func TestRetriedExpiryOmitsIngestedDeletionAfterTheRetention(t *testing.T) {
	clustertest.RunInVirtualTime(t, func(t *testing.T) {
		f := newFixtureWithOptions(t, clustertest.Options{Network: new(memnet.Network), Retention: time.Second})
		f.startWorker()
		f.indexChanges(parseChange(t, sourceA, 1, linksToSpam), parseChange(t, sourceB, 1, `"links":[]`))
		expiry := Expiry{NotSeenSince: time.Unix(5, 0), PageLimit: 10, Since: f.takeSnapshot().Timestamp()}
		f.indexChanges(parseChange(t, sourceB, 2, `"deleted":true`))
		require.Equal(t, []string{sourceA}, listExpiredURLs(t, f, expiry))
		waitUntilSnapshotIsTooOld(t, f, f.takeSnapshot().Timestamp())
		requireRetryListsOnly(t, f, expiry, sourceA)
	})
}

func TestRetriedExpiryListsDeletionsOfAttemptWithoutSince(t *testing.T) {
	runBlockTest(t, func(t *testing.T, f *fixture) {
		f.startWorker()
		since := f.indexChanges(parseChange(t, sourceA, 1, linksToSpam)).Timestamp()
		for _, attemptSince := range []client.Timestamp{0, since} {
			require.Equal(t, []string{sourceA}, listExpiredURLs(t, f, Expiry{NotSeenSince: time.Unix(5, 0), PageLimit: 10, Since: attemptSince}))
		}
	})
}

func requireRetryListsOnly(t *testing.T, f *fixture, expiry Expiry, expectedURL string) {
	actualURLs := listExpiredURLs(t, f, expiry)
	require.Contains(t, actualURLs, expectedURL)
	knownbug.ExpectFailure(t, "expire-lists-concurrent-deletions", func(t require.TestingT) {
		require.Equal(t, []string{expectedURL}, actualURLs)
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
			_, err = snapshot.Get(t.Context(), buildPageKey(sourceA, sourceColumn))
		}
		return errors.Is(err, client.ErrSnapshotTooOld)
	}, time.Minute, time.Second)
}
