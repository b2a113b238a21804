package cli

import (
	"context"
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/cutwater/cutwater/client"
	"github.com/cutwater/cutwater/client/admin"
	"github.com/cutwater/cutwater/clustertest"
	"github.com/cutwater/cutwater/internal/api"
	"github.com/cutwater/cutwater/internal/jobs/loader"
)

func TestPresplitCutsTheLargeTablesAndStoresNoPage(t *testing.T) {
	t.Parallel()
	const storeCount = 4
	target := startSystem(t, clustertest.Options{StoreCount: storeCount, ReplicaCount: 1})
	files, err := loader.Open(t.Context(), loader.Config{Paths: []string{writeLoadInput(t, 400)}, Concurrency: 1})
	require.NoError(t, err)
	require.InDelta(t, 400<<10, len(files.ReadSample(t.Context(), 512<<10)), 112<<10)
	gateway := loader.Gateway{Client: target.newAPIClient(t), Retry: func(ctx context.Context, attempt func(context.Context) error) error { return attempt(ctx) }}
	require.Eventually(t, func() bool {
		status, err := gateway.GetPresplitStatus(t.Context())
		return err == nil && status.StoreCount == storeCount
	}, conditionTimeout, 10*time.Millisecond)
	countShards := func(table string) int {
		ranges, err := target.cluster.NewClient().ListRanges(t.Context(), table)
		require.NoError(t, err)
		return len(ranges)
	}
	initialCount := countShards("pg")
	// Starting processes read as much as this, and the cluster is still empty.
	reader, keys := target.cluster.NewClient(), make([]client.Key, 1000)
	for index := range keys {
		keys[index] = client.Key{Table: "settings", Row: fmt.Sprint(index), Column: "value"}
	}
	require.Eventually(t, func() bool {
		_, readErr := reader.Update(t.Context(), func(transaction client.ReadWriter) error {
			_, err := transaction.BatchGet(t.Context(), keys)
			return err
		})
		status, err := admin.New(reader).GetStatus(t.Context())
		isLoaded := func(shard admin.ShardStatus) bool { return shard.RowsPerSecond > 20_000 }
		return readErr == nil && err == nil && slices.ContainsFunc(status.Shards, isLoaded)
	}, conditionTimeout, time.Millisecond)

	require.NoError(t, loader.Presplit(t.Context(), gateway, files.ReadSample))
	for _, table := range []string{"pg", "ln"} {
		require.Greater(t, countShards(table), initialCount, table)
	}
	require.Zero(t, decodeResult[api.VerifyResponse](t, target.requireSuccess(t, "verify", "--json")).RowCounts.Pages)
	require.NoError(t, loader.Presplit(t.Context(), gateway, func(context.Context, int) []byte {
		t.Error("a second load has read a sample")
		return nil
	}))
}

func TestSampleCoversAllOfASortedFile(t *testing.T) {
	t.Parallel()
	var lines []string
	for index := range 20_000 {
		lines = append(lines, formatPageLine(fmt.Sprintf("https://host%d.example/%d", index/5000, index)))
	}
	files, err := loader.Open(t.Context(), loader.Config{Paths: []string{writeInputFile(t, "sorted.jsonl", strings.Join(lines, "\n"))}, Concurrency: 1})
	require.NoError(t, err)
	sample := string(files.ReadSample(t.Context(), 600<<10))
	for host := range 4 {
		require.Contains(t, sample, fmt.Sprint("//host", host))
	}
}
