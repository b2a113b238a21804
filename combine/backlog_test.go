package combine

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/cutwater/cutwater/client"
	"github.com/cutwater/cutwater/clustertest"
	"github.com/cutwater/cutwater/clustertest/memnet"
	"github.com/cutwater/cutwater/observer"
)

func TestOldestSegmentCompletesBesideBacklogOfLaterOnes(t *testing.T) {
	clustertest.RunInVirtualTime(t, func(t *testing.T) {
		ctx, cluster := t.Context(), clustertest.Start(t, clustertest.Options{StoreCount: 1, Network: &memnet.Network{}}).NewClient()
		queue := Queue[int]{Name: "sums", Codec: JSON[int]{}, Combine: func(values []int) (int, bool) { return len(values), true }}
		addUpdates := func(bucketCount int, updates map[string]int) {
			queue.BucketCount = bucketCount
			_, err := cluster.Update(ctx, func(transaction client.ReadWriter) error { return queue.Add(transaction, updates) })
			require.NoError(t, err)
		}
		// The oldest update has the last key and the last bucket.
		addUpdates(1000, map[string]int{"z": 1})
		time.Sleep(segmentDuration)
		backlog := map[string]int{}
		for index := range maxRunKeys + 1 {
			backlog[fmt.Sprint(index)] = 1
		}
		addUpdates(1, backlog)

		run, err := cluster.Begin(ctx)
		require.NoError(t, err)
		var segments []string
		for cell, err := range run.Scan(ctx, client.Range{Table: queue.Name + updateTableSuffix}) {
			require.NoError(t, err)
			segments = append(segments, getSegment(cell.Row))
		}
		var incomplete *observer.IncompleteError
		require.ErrorAs(t, queue.applySegments(ctx, run, slices.Clone(segments)), &incomplete)
		require.Equal(t, map[string]client.Timestamp{segments[0]: 0}, incomplete.ProcessedThrough)
		_, exists, err := queue.Get(ctx, run, "z")
		require.NoError(t, err)
		require.True(t, exists)
	})
}
