package gateway

import (
	"context"
	"log/slog"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/cutwater/cutwater/client"
	"github.com/cutwater/cutwater/client/admin"
	"github.com/cutwater/cutwater/clustertest"
	"github.com/cutwater/cutwater/clustertest/memnet"
	"github.com/cutwater/cutwater/internal/api"
	"github.com/cutwater/cutwater/linkindex"
	"github.com/cutwater/cutwater/test/knownbug"
)

func TestGatewayStartsWhileShardOfMetadataIsUnavailable(t *testing.T) {
	t.Parallel()
	cluster := clustertest.Start(t, clustertest.Options{StoreCount: 1})
	openTestIndex(t, cluster)
	cluster.StoreNodes[0].Stop()
	gateway := launchGateway(t, cluster.Coordinators(), defaultIngestLimits)
	var status *api.StatusResponse
	waitUntil(t, func() bool {
		status, _ = gateway.GetStatus(t.Context())
		return status != nil
	})
	require.Contains(t, status.IndexError, "the index is not open")
	require.NotEmpty(t, status.Cluster.Shards)
	require.False(t, slices.ContainsFunc(status.Cluster.Shards, func(shard admin.ShardStatus) bool { return shard.Available }))
	// No earlier gateway has stored a copy of the metadata.
	require.Error(t, gateway.CheckReady(t.Context()))
}

func TestRestartedGatewayIsReadyWhileShardOfMetadataIsUnavailable(t *testing.T) {
	t.Parallel()
	cluster := clustertest.Start(t, clustertest.Options{StoreCount: 1})
	first := startGateway(t, cluster, defaultIngestLimits)
	waitUntil(t, func() bool {
		probeClient, err := client.Open(client.Config{Coordinators: cluster.Coordinators()})
		if err != nil {
			return false
		}
		defer func() { _ = probeClient.Close() }()
		metadataCopy, _ := admin.New(probeClient).GetMetadataCopy(t.Context())
		return len(metadataCopy) > 0
	})
	first.stop()
	cluster.StoreNodes[0].Stop()
	restarted := launchGateway(t, cluster.Coordinators(), defaultIngestLimits)
	waitUntil(t, func() bool { return restarted.CheckReady(t.Context()) == nil })
}

func TestRestartedGatewayOpensIndexWhileShardOfMetadataIsUnavailable(t *testing.T) {
	clustertest.RunInVirtualTime(t, func(t *testing.T) {
		cluster := clustertest.Start(t, clustertest.Options{Network: new(memnet.Network)})
		ctx, cancel := context.WithTimeout(t.Context(), 2*time.Minute)
		defer cancel()
		firstContext, stopFirst := context.WithCancel(ctx)
		first := startService(firstContext, t, cluster.NewClient())
		// The gateway stores the copy in this time.
		time.Sleep(time.Second)
		expectedState, err := first.index.GetRankingState(ctx)
		require.NoError(t, err)
		require.Equal(t, linkindex.RankingComplete, expectedState.Phase)
		stopFirst()
		// The copy outlasts a timeline.
		rebootNode(cluster.CoordinatorNodes[0])
		_, err = cluster.NewClient().AllocateTimestamp(ctx)
		require.NoError(t, err)
		cluster.StoreNodes[0].Stop()

		restarted := startService(ctx, t, cluster.NewClient())
		require.NoError(t, restarted.index.Refresh(ctx))
		require.Equal(t, first.index.GetCreationTimestamp(), restarted.index.GetCreationTimestamp())
		require.Equal(t, "example.co.uk", restarted.index.GetDomain("www.example.co.uk"))
		state, err := restarted.index.GetRankingState(ctx)
		require.NoError(t, err)
		require.Equal(t, expectedState, state)

		workerContext, cancelWorker := context.WithTimeout(ctx, 20*time.Second)
		defer cancelWorker()
		_, err = linkindex.OpenWhenAvailable(workerContext, cluster.NewClient(), restarted.logger)
		knownbug.ExpectFailure(t, "restarted-worker-needs-metadata-shard", func(t require.TestingT) { require.NoError(t, err) })
	})
}

// Domains would be wrong with the built-in list.
func TestGatewayWaitsForShardOfMetadataWithAnotherSuffixList(t *testing.T) {
	clustertest.RunInVirtualTime(t, func(t *testing.T) {
		cluster := clustertest.Start(t, clustertest.Options{Network: new(memnet.Network)})
		clusterClient, index := openTestIndex(t, cluster)
		_, err := clusterClient.Update(t.Context(), func(transaction client.ReadWriter) error {
			transaction.Set(client.Key{Table: linkindex.MetadataTable, Row: "suffix_list", Column: "v"}, []byte("com\n"))
			return nil
		})
		require.NoError(t, err)
		require.NoError(t, index.StoreMetadataCopy(t.Context()))
		cluster.StoreNodes[0].Stop()
		ctx, cancel := context.WithTimeout(t.Context(), 20*time.Second)
		defer cancel()
		_, err = linkindex.OpenForQueries(ctx, cluster.NewClient(), slog.New(slog.DiscardHandler))
		require.ErrorIs(t, err, context.DeadlineExceeded)
	})
}
