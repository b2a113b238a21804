package gateway

import (
	"context"
	"log/slog"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/cutwater/cutwater/client"
	"github.com/cutwater/cutwater/clustertest"
	"github.com/cutwater/cutwater/clustertest/memnet"
	"github.com/cutwater/cutwater/internal/api"
	"github.com/cutwater/cutwater/internal/network/routing"
	"github.com/cutwater/cutwater/internal/network/rpc"
	"github.com/cutwater/cutwater/internal/protocol/rowcodec"
	"github.com/cutwater/cutwater/internal/protocol/timing"
	"github.com/cutwater/cutwater/proto/pb"
)

// holdUndecidedLock locks key until ctx ends.
func holdUndecidedLock(ctx context.Context, t *testing.T, cluster *clustertest.Cluster, key client.Key) {
	row := []byte(key.Table + ":" + key.Row)
	// Keep-alives leave the lock undecided, as the loss of its primary's shard does.
	router, err := routing.New(cluster.Coordinators(), cluster.NewDialOptions())
	require.NoError(t, err)
	t.Cleanup(func() { router.Close() })
	lockTimestamp, err := router.AllocateTimestamp(ctx)
	require.NoError(t, err)
	mutations := rowcodec.Mutations{}.Append(rowcodec.Mutation{Operation: rowcodec.OperationSet, Column: []byte(key.Column), Value: []byte("locked")})
	prewrite := &pb.PrewriteRequest{StartTimestamp: lockTimestamp, PrimaryRow: row, Rows: rowcodec.Batch{}.Append(nil, row, mutations)}
	_, err = router.CallRow(ctx, row, &pb.Request{Body: &pb.Request_Prewrite{Prewrite: prewrite}})
	require.NoError(t, err)
	go rpc.Repeat(ctx, timing.RenewalInterval, func() {
		_, _ = router.Decide(ctx, row, &pb.DecideRequest{Action: pb.DecideRequest_KEEP_ALIVE, StartTimestamp: lockTimestamp})
	})
}

// startService returns the service of a gateway that runs until ctx ends.
func startService(ctx context.Context, t *testing.T, clusterClient *client.Client) *service {
	var current currentService
	go func() {
		_ = current.serveCluster(ctx, ctx, clusterClient, defaultIngestLimits, true, slog.New(slog.DiscardHandler))
	}()
	for current.checkOpen() != nil {
		require.NoError(t, rpc.Sleep(ctx, time.Millisecond))
	}
	return current.Load()
}

// Failure: the query may not read below the gateway's start, and so waits for an older lock.
func TestDefaultQueryWaitsForNoLockThatIsOlderThanTheGateway(t *testing.T) {
	clustertest.RunInVirtualTime(t, func(t *testing.T) {
		cluster := clustertest.Start(t, clustertest.Options{Network: new(memnet.Network)})
		clusterClient, _ := openTestIndex(t, cluster)
		ctx, cancel := context.WithTimeout(t.Context(), 30*time.Second)
		defer cancel()
		key := client.Key{Table: "t", Row: "a", Column: "c"}
		commitTimestamp, err := clusterClient.Update(ctx, func(transaction client.ReadWriter) error {
			transaction.Set(key, []byte("committed"))
			return nil
		})
		require.NoError(t, err)

		holdUndecidedLock(ctx, t, cluster, key)
		time.Sleep(time.Second)
		startTimestamp, err := clusterClient.AllocateTimestamp(ctx)
		require.NoError(t, err)
		s := startService(ctx, t, clusterClient)
		readCell := func(key client.Key) (cell client.Cell, timestamp client.Timestamp) {
			snapshot, err := s.readViews(ctx, api.ReadOptions{}, func(reader client.Reader) (err error) {
				cell, err = reader.Get(ctx, key)
				return err
			})
			require.NoError(t, err)
			return cell, snapshot.Token.Timestamp()
		}
		cell, timestamp := readCell(key)
		require.Equal(t, "committed", string(cell.Value))
		require.GreaterOrEqual(t, timestamp, commitTimestamp)
		_, timestamp = readCell(client.Key{Table: "t", Row: "unlocked", Column: "c"})
		require.GreaterOrEqual(t, timestamp, startTimestamp)
	})
}
