package gateway

import (
	"context"
	"log/slog"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"google.golang.org/grpc"

	"github.com/cutwater/cutwater/client"
	"github.com/cutwater/cutwater/client/admin"
	"github.com/cutwater/cutwater/clustertest"
	"github.com/cutwater/cutwater/clustertest/memnet"
	"github.com/cutwater/cutwater/internal/protocol/migration"
	"github.com/cutwater/cutwater/linkindex"
	"github.com/cutwater/cutwater/proto/pb"
)

func requireVersion8Snapshot(t *testing.T, gateway *service) {
	t.Helper()
	ctx, cancel := context.WithTimeout(t.Context(), 20*time.Second)
	defer cancel()
	snapshot, err := gateway.cluster.NewSnapshot(ctx)
	require.NoError(t, err)
	isVersion8, err := gateway.index.IsVersion8Snapshot(ctx, snapshot)
	require.NoError(t, err)
	require.True(t, isVersion8)
}

func TestPageFieldsNeedNoShardOfMetadata(t *testing.T) {
	clustertest.RunInVirtualTime(t, func(t *testing.T) {
		cluster := clustertest.Start(t, clustertest.Options{Network: new(memnet.Network)})
		running := startService(t.Context(), t, cluster.NewClient())
		// The gateway stores the copy of the metadata in this time.
		time.Sleep(time.Second)
		cluster.StoreNodes[0].Stop()
		requireVersion8Snapshot(t, running)
		requireVersion8Snapshot(t, startService(t.Context(), t, cluster.NewClient()))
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
		require.NoError(t, gateway.index.CheckChanges(ctx, snapshot, snapshot.Timestamp(), linkindex.ChangeQuery{Views: linkindex.PageChanges}))
		require.NoError(t, gateway.index.CheckChanges(ctx, snapshot, snapshot.Timestamp(), query))
	})
}

// startVersion7Cluster returns a cluster that can be finalized once isUpgraded is set.
func startVersion7Cluster(t *testing.T) (_ *clustertest.Cluster, isUpgraded *atomic.Bool) {
	isUpgraded = new(atomic.Bool)
	limitVersion := grpc.WithChainUnaryInterceptor(func(
		ctx context.Context, method string, request, response any, connection *grpc.ClientConn, invoke grpc.UnaryInvoker, options ...grpc.CallOption,
	) error {
		err := invoke(ctx, method, request, response, connection, options...)
		if identity, _ := response.(*pb.IdentifyResponse); identity.GetUsage().GetBuild() != nil && !isUpgraded.Load() {
			identity.Usage.Build.MaxClusterVersion = migration.FirstClusterVersion
		}
		return err
	})
	cluster := clustertest.Start(t, clustertest.Options{
		Network: new(memnet.Network), CoordinatorCount: 3, GetDialOptions: func(string) []grpc.DialOption { return []grpc.DialOption{limitVersion} },
	})
	return cluster, isUpgraded
}

func TestPageFieldsOfVersion8StartDuringRankingFill(t *testing.T) {
	clustertest.RunInVirtualTime(t, func(t *testing.T) {
		cluster, isUpgraded := startVersion7Cluster(t)
		// With a page and no worker, the fill does not end.
		clusterClient, _ := openTestIndex(t, cluster)
		_, err := clusterClient.Update(t.Context(), func(transaction client.ReadWriter) error {
			transaction.Set(client.Key{Table: linkindex.PageTable, Row: "com.example/", Column: linkindex.SourceColumn}, []byte("page"))
			return nil
		})
		require.NoError(t, err)
		gateway := startService(t.Context(), t, cluster.NewClient())
		time.Sleep(time.Second)
		require.EqualValues(t, migration.FirstClusterVersion, gateway.cluster.GetClusterVersion())

		isUpgraded.Store(true)
		time.Sleep(10 * time.Second)
		_, err = admin.New(clusterClient).FinalizeUpgrade(t.Context())
		require.NoError(t, err)
		time.Sleep(10 * time.Second)
		state, err := gateway.index.GetRankingState(t.Context())
		require.NoError(t, err)
		require.Equal(t, linkindex.RankingFilling, state.Phase)
		requireVersion8Snapshot(t, gateway)
	})
}

func TestRunningGatewayReturnsToVersion7AfterRollback(t *testing.T) {
	clustertest.RunInVirtualTime(t, func(t *testing.T) {
		cluster, isUpgraded := startVersion7Cluster(t)
		var current currentService
		go func() {
			config := client.Config{Coordinators: cluster.Coordinators(), DialOptions: cluster.NewDialOptions()}
			_ = client.RunWithClient(t.Context(), config, func(ctx context.Context, clusterClient *client.Client) error {
				return current.serveCluster(ctx, t.Context(), clusterClient, defaultIngestLimits, true, slog.New(slog.DiscardHandler))
			})
		}()
		time.Sleep(10 * time.Second)
		require.NoError(t, current.checkOpen())
		gateway := current.Load()
		rollBack := copyCluster(cluster)
		isUpgraded.Store(true)
		time.Sleep(20 * time.Second)
		_, err := admin.New(gateway.cluster).FinalizeUpgrade(t.Context())
		require.NoError(t, err)
		time.Sleep(10 * time.Second)
		requireVersion8Snapshot(t, gateway)

		rollBack()
		_, err = gateway.cluster.NewSnapshot(t.Context())
		require.ErrorIs(t, err, client.ErrClusterReplaced)
		// The gateway opens a new client and repeats its schema upgrade in this time.
		time.Sleep(20 * time.Second)
		gateway = current.Load()
		snapshot, err := gateway.cluster.NewSnapshot(t.Context())
		require.NoError(t, err)
		isVersion8, err := gateway.index.IsVersion8Snapshot(t.Context(), snapshot)
		require.NoError(t, err)
		require.False(t, isVersion8)
		require.EqualValues(t, migration.FirstClusterVersion, gateway.cluster.GetClusterVersion())
	})
}

// The copy has cluster version 8, so the client stays open, and only its timeline invalidates the cache.
func TestCachedVersion8StartEndsWithRollbackToCopyAfterFinalize(t *testing.T) {
	clustertest.RunInVirtualTime(t, func(t *testing.T) {
		cluster, isUpgraded := startVersion7Cluster(t)
		clusterClient, index := openTestIndex(t, cluster)
		isVersion8Snapshot := func() bool {
			snapshot, err := clusterClient.NewSnapshot(t.Context())
			require.NoError(t, err)
			isVersion8, err := index.IsVersion8Snapshot(t.Context(), snapshot)
			require.NoError(t, err)
			return isVersion8
		}
		isUpgraded.Store(true)
		time.Sleep(20 * time.Second)
		_, err := admin.New(clusterClient).FinalizeUpgrade(t.Context())
		require.NoError(t, err)
		time.Sleep(10 * time.Second)
		require.False(t, isVersion8Snapshot())
		rollBack := copyCluster(cluster)
		require.NoError(t, index.ConfigureRankingViews(t.Context(), true))
		require.True(t, isVersion8Snapshot())

		rollBack()
		time.Sleep(20 * time.Second)
		require.False(t, isVersion8Snapshot())
	})
}

func TestPageFieldsNeedNoShardOfMetadataAfterCoordinatorReboot(t *testing.T) {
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
		requireVersion8Snapshot(t, startService(ctx, t, cluster.NewClient()))

		isVersion8, err := index.IsVersion8Snapshot(ctx, snapshot)
		require.NoError(t, err)
		require.True(t, isVersion8)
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
		_, err = index.IsVersion8Snapshot(ctx, snapshot)
		require.ErrorIs(t, err, client.ErrUnavailable)
		_, err = index.GetRankingState(ctx)
		require.ErrorIs(t, err, client.ErrUnavailable)
	})
}
