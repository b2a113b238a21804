package gateway

import (
	"context"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/cutwater/cutwater/client"
	"github.com/cutwater/cutwater/clustertest"
	"github.com/cutwater/cutwater/clustertest/memnet"
	"github.com/cutwater/cutwater/internal/base/sealed"
	"github.com/cutwater/cutwater/internal/network/routing"
	"github.com/cutwater/cutwater/proto/pb"
)

var probeKey = client.Key{Table: "t", Row: "m", Column: "c"}

func writeProbeCell(ctx context.Context, clusterClient *client.Client) error {
	ctx, cancel := context.WithTimeout(ctx, time.Minute)
	defer cancel()
	_, err := clusterClient.Update(ctx, func(transaction client.ReadWriter) error {
		transaction.Set(probeKey, []byte("value"))
		return nil
	})
	return err
}

// viewProbeCell allocates no timestamp.
func viewProbeCell(ctx context.Context, clusterClient *client.Client) error {
	ctx, cancel := context.WithTimeout(ctx, time.Minute)
	defer cancel()
	_, err := clusterClient.View(ctx, 0, func(reader client.Reader) error {
		_, err := reader.Get(ctx, probeKey)
		return err
	})
	return err
}

// startClientOfLostHistory returns a client that knows a history which a rollback of cluster has lost.
func startClientOfLostHistory(t *testing.T) (*clustertest.Cluster, *client.Client) {
	cluster := clustertest.Start(t, clustertest.Options{Network: new(memnet.Network)})
	staleClient := cluster.NewClient()
	require.NoError(t, writeProbeCell(t.Context(), staleClient))
	rollBack := copyCluster(cluster)
	router := sealed.GetContent(staleClient).GetRouter()
	historyStart, err := router.AllocateTimestamp(t.Context())
	require.NoError(t, err)
	_, err = routing.CallCoordinator(t.Context(), router, pb.CoordinatorClient.StartHistory, &pb.StartHistoryRequest{Timestamp: historyStart})
	require.NoError(t, err)
	require.NoError(t, writeProbeCell(t.Context(), staleClient))
	require.NotZero(t, staleClient.GetHistoryStart())
	time.Sleep(time.Minute)
	rollBack()
	time.Sleep(time.Minute)
	return cluster, staleClient
}

// Failure: the store adopts the lost history, and all its clients wait for the directory of that history.
func TestClientOfLostHistoryDoesNotAffectOtherClients(t *testing.T) {
	clustertest.RunInVirtualTime(t, func(t *testing.T) {
		cluster, staleClient := startClientOfLostHistory(t)
		staleErr := viewProbeCell(t.Context(), staleClient)
		newClient := cluster.NewClient()
		require.NoError(t, writeProbeCell(t.Context(), newClient))
		require.Zero(t, newClient.GetHistoryStart())
		require.ErrorIs(t, staleErr, client.ErrClusterReplaced)
	})
}

func TestClientOfLostHistoryEndsWithItsNextTimestamp(t *testing.T) {
	clustertest.RunInVirtualTime(t, func(t *testing.T) {
		_, staleClient := startClientOfLostHistory(t)
		require.ErrorIs(t, writeProbeCell(t.Context(), staleClient), client.ErrClusterReplaced)
	})
}

// Failure: the cached descriptors have greater epochs than that of the copy, and are never replaced.
func TestRunningClientDropsRoutesOfLostTimeline(t *testing.T) {
	clustertest.RunInVirtualTime(t, func(t *testing.T) {
		cluster := clustertest.Start(t, clustertest.Options{Network: new(memnet.Network)})
		running := cluster.NewClient()
		router := sealed.GetContent(running).GetRouter()
		require.NoError(t, writeProbeCell(t.Context(), running))
		rollBack := copyCluster(cluster)
		lostStore := cluster.AddStore()
		require.NoError(t, running.Split(t.Context(), probeKey.Table, "g"))
		time.Sleep(10 * time.Second)
		require.NoError(t, router.Refresh(t.Context(), nil))
		require.Len(t, router.GetDirectory().Stores, 2)
		row := []byte(probeKey.Table + ":" + probeKey.Row)
		require.NotEqual(t, router.FindCachedShardID(nil), router.FindCachedShardID(row))
		lostStore.Stop()
		rollBack()
		require.NoError(t, writeProbeCell(t.Context(), running))
		// The lookup in the background finishes in this time.
		time.Sleep(time.Second)
		require.Equal(t, router.FindCachedShardID(nil), router.FindCachedShardID(row))
		require.Len(t, router.GetDirectory().Stores, 1)
	})
}
