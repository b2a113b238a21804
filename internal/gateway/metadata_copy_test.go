package gateway

import (
	"context"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/cutwater/cutwater/client"
	"github.com/cutwater/cutwater/client/admin"
	"github.com/cutwater/cutwater/clustertest"
	"github.com/cutwater/cutwater/clustertest/memnet"
	"github.com/cutwater/cutwater/linkindex"
)

// checkPartitionedFeed makes the checks that precede a partition's feed, which depend on the metadata.
func checkPartitionedFeed(ctx context.Context, index *linkindex.Index, snapshot *client.Snapshot) error {
	query := linkindex.ChangeQuery{Views: linkindex.ReferrerCountChanges, Partition: client.Partition{Count: 2}}
	return index.CheckChanges(ctx, snapshot, snapshot.Timestamp(), query)
}

func requirePartitionedFeed(t *testing.T, gateway *service) {
	t.Helper()
	ctx, cancel := context.WithTimeout(t.Context(), 20*time.Second)
	defer cancel()
	snapshot, err := gateway.cluster.NewSnapshot(ctx)
	require.NoError(t, err)
	require.NoError(t, checkPartitionedFeed(ctx, gateway.index, snapshot))
}

func TestPartitionedFeedNeedsNoShardOfMetadata(t *testing.T) {
	clustertest.RunInVirtualTime(t, func(t *testing.T) {
		cluster := clustertest.Start(t, clustertest.Options{Network: new(memnet.Network)})
		running := startService(t.Context(), t, cluster.NewClient())
		// The gateway stores the copy of the metadata in this time.
		time.Sleep(time.Second)
		cluster.StoreNodes[0].Stop()
		requirePartitionedFeed(t, running)
		requirePartitionedFeed(t, startService(t.Context(), t, cluster.NewClient()))
	})
}

func TestFeedOfRankingViewNeedsNoShardOfMetadata(t *testing.T) {
	clustertest.RunInVirtualTime(t, func(t *testing.T) {
		cluster := clustertest.Start(t, clustertest.Options{Network: new(memnet.Network)})
		gateway := startService(t.Context(), t, cluster.NewClient())
		time.Sleep(time.Second)
		ctx, cancel := context.WithTimeout(t.Context(), 20*time.Second)
		defer cancel()
		snapshot, err := gateway.cluster.NewSnapshot(ctx)
		require.NoError(t, err)
		query := linkindex.ChangeQuery{Views: linkindex.ReferrerCountChanges}
		require.NoError(t, gateway.index.CheckChanges(ctx, snapshot, snapshot.Timestamp(), query))
		cluster.StoreNodes[0].Stop()
		// CheckChanges precedes the first batch of a feed, and reads no row of a view.
		require.NoError(t, gateway.index.CheckChanges(ctx, snapshot, snapshot.Timestamp(),
			linkindex.ChangeQuery{Views: linkindex.PageChanges}))
		require.NoError(t, gateway.index.CheckChanges(ctx, snapshot, snapshot.Timestamp(), query))
	})
}

func TestPartitionedFeedNeedsNoShardOfMetadataAfterCoordinatorReboot(t *testing.T) {
	clustertest.RunInVirtualTime(t, func(t *testing.T) {
		cluster := clustertest.Start(t, clustertest.Options{Network: new(memnet.Network)})
		ctx, cancel := context.WithTimeout(t.Context(), 2*time.Minute)
		defer cancel()
		clusterClient, index := openTestIndex(t, cluster)
		require.NoError(t, index.ConfigureRankingViews(ctx, true))
		require.NoError(t, index.StoreMetadataCopy(ctx))
		// Each kind of read must refill its cache by itself.
		rankingIndex, err := linkindex.Open(ctx, clusterClient)
		require.NoError(t, err)
		expectedState, err := rankingIndex.GetRankingState(ctx)
		require.NoError(t, err)
		require.Equal(t, linkindex.RankingComplete, expectedState.Phase)
		rebootNode(cluster.CoordinatorNodes[0])
		// The new timeline needs the only store for its first timestamp.
		snapshot, err := clusterClient.NewSnapshot(ctx)
		require.NoError(t, err)
		cluster.StoreNodes[0].Stop()
		// A restarted gateway reads the copy of the metadata.
		requirePartitionedFeed(t, startService(ctx, t, cluster.NewClient()))

		require.NoError(t, checkPartitionedFeed(ctx, index, snapshot))
		state, err := rankingIndex.GetRankingState(ctx)
		require.NoError(t, err)
		require.Equal(t, expectedState, state)
	})
}

// Failure: the fallback uses the metadata of the lost timeline, which has cells that the rollback has removed.
func TestMetadataCopyOfLostTimelineDoesNotReplaceUnavailableShard(t *testing.T) {
	clustertest.RunInVirtualTime(t, func(t *testing.T) {
		cluster := clustertest.Start(t, clustertest.Options{Network: new(memnet.Network)})
		ctx, cancel := context.WithTimeout(t.Context(), 5*time.Minute)
		defer cancel()
		_, firstIndex := openTestIndex(t, cluster)
		rollBack := copyCluster(cluster)
		require.NoError(t, firstIndex.ConfigureRankingViews(ctx, true))
		require.NoError(t, firstIndex.StoreMetadataCopy(ctx))
		// A new client receives the copy with its first timestamp.
		clusterClient, index := openTestIndex(t, cluster)
		metadataCopy, err := admin.New(clusterClient).GetMetadataCopy(ctx)
		require.NoError(t, err)
		require.NotEmpty(t, metadataCopy)

		rollBack()
		snapshot, err := clusterClient.NewSnapshot(ctx)
		require.NoError(t, err)
		cluster.StoreNodes[0].Stop()
		require.ErrorIs(t, checkPartitionedFeed(ctx, index, snapshot), client.ErrUnavailable)
		_, err = index.GetRankingState(ctx)
		require.ErrorIs(t, err, client.ErrUnavailable)
	})
}
