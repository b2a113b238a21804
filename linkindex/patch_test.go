package linkindex

import (
	"context"
	"errors"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/cutwater/cutwater/client"
	"github.com/cutwater/cutwater/client/admin"
	"github.com/cutwater/cutwater/clustertest"
	"github.com/cutwater/cutwater/clustertest/memnet"
	"github.com/cutwater/cutwater/crawl"
	"github.com/cutwater/cutwater/observer"
)

// The stores keep the second and the later versions as patches.
func TestQuarantinedPageKeepsItsIndexedPatchBelowTheSafePoint(t *testing.T) {
	clustertest.RunInVirtualTime(t, func(t *testing.T) {
		f := newFixtureWithOptions(t, clustertest.Options{Network: new(memnet.Network), StoreCount: 3, Retention: 5 * time.Second})
		var isFailing atomic.Bool
		indexer := f.index.Observer()
		indexer.Observe = func(ctx context.Context, transaction client.ReadWriter, rows []string) error {
			if isFailing.Load() {
				return assert.AnError
			}
			return f.index.Observer().Observe(ctx, transaction, rows)
		}
		var worker sync.WaitGroup
		t.Cleanup(worker.Wait)
		worker.Go(func() { assert.NoError(t, observer.Run(t.Context(), f.cluster, observer.Options{}, indexer)) })

		links := buildLinks(60, "host", 60, 20)
		buildVersion := func(number int) *crawl.Change {
			return &crawl.Change{URL: pageURL, FetchedAt: time.Unix(int64(number), 0).UTC(), Kind: crawl.KindLive, Links: links[number : number+50]}
		}
		submitVersion := func(number int) client.Timestamp {
			result := f.submitChanges(buildVersion(number))[0]
			require.NoError(t, result.Err)
			return result.Timestamp
		}
		requireIndexedVersion := func(number int) {
			page, err := GetPage(t.Context(), f.takeSnapshot(), pageURL)
			require.NoError(t, err)
			require.Equal(t, buildVersion(number), page.Indexed)
			require.Empty(t, f.verifyIndex().Differences)
			mismatches, err := admin.New(f.cluster).CompareReplicas(t.Context())
			require.NoError(t, err)
			require.Empty(t, mismatches)
		}
		getCollectedKeyCount := func() uint64 {
			status, err := admin.New(f.cluster).GetStatus(t.Context())
			require.NoError(t, err)
			return status.Events["collected_keys"]
		}

		submitVersion(1)
		submitVersion(2)
		f.waitUntilIndexed(submitVersion(3))
		isFailing.Store(true)
		unindexed := submitVersion(4)
		f.waitForProgress(func(progress client.Progress) bool { return progress.QuarantinedCount == 1 })
		require.Eventually(t, func() bool {
			snapshot, err := f.cluster.NewSnapshotAt(t.Context(), unindexed)
			if err == nil {
				_, err = GetPage(t.Context(), snapshot, pageURL)
			}
			return errors.Is(err, client.ErrSnapshotTooOld) && getCollectedKeyCount() > 0
		}, time.Minute, time.Second)
		requireIndexedVersion(3)

		isFailing.Store(false)
		last := submitVersion(5)
		f.waitForProgress(func(progress client.Progress) bool { return progress.QuarantinedCount == 0 })
		f.waitUntilIndexed(last)
		requireIndexedVersion(5)
	})
}
