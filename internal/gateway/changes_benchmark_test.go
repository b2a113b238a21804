package gateway

import (
	"context"
	"io"
	"iter"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/cutwater/cutwater/clustertest"
	"github.com/cutwater/cutwater/crawl/synthetic"
	"github.com/cutwater/cutwater/internal/api"
	"github.com/cutwater/cutwater/internal/gateway/changefeed"
	"github.com/cutwater/cutwater/linkindex"
	"github.com/cutwater/cutwater/observer"
)

// BenchmarkChangeBatch scans and encodes a batch of 30,000 page changes in one process.
func BenchmarkChangeBatch(b *testing.B) {
	const changeCount, transactionSize = 30_000, 500
	cluster := clustertest.Start(b, clustertest.Options{})
	startWorker(b, cluster)
	clusterClient, index := openTestIndex(b, cluster)
	since, err := clusterClient.AllocateTimestamp(b.Context())
	require.NoError(b, err)
	generator := synthetic.New(1)
	for first := 0; first < changeCount; first += transactionSize {
		versions := make([]linkindex.Version, transactionSize)
		for offset := range versions {
			versions[offset], err = linkindex.NewVersion(new(generator.GetChange(int64(first + offset))))
			require.NoError(b, err)
		}
		result, err := index.WritePages(b.Context(), versions)
		require.NoError(b, err)
		_, err = observer.Wait(b.Context(), clusterClient, index.Observer(), result.Timestamp)
		require.NoError(b, err)
	}
	until, err := clusterClient.NewSnapshot(b.Context())
	require.NoError(b, err)
	query := buildChangeQuery(api.ChangeOptions{Views: []string{api.FeedInlinks, api.FeedInlinkCounts, api.FeedClusters, api.FeedDomains}})
	var eventCount int64
	for b.Loop() {
		eventCount, err = changefeed.WriteEvents(b.Context(), io.Discard, nil, func(ctx context.Context) iter.Seq2[linkindex.ChangePart, error] {
			return index.SplitChanges(ctx, until, since, query)
		}, changefeed.Format{})
		require.NoError(b, err)
	}
	b.ReportMetric(float64(eventCount), "events/op")
	b.ReportMetric(float64(b.Elapsed().Nanoseconds())/float64(int64(b.N)*eventCount), "ns/event")
}
