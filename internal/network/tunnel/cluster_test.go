package tunnel_test

import (
	"context"
	"net"
	"net/http"
	"net/http/httptest"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"google.golang.org/grpc"

	"github.com/cutwater/cutwater/client"
	"github.com/cutwater/cutwater/client/admin"
	"github.com/cutwater/cutwater/clustertest"
	"github.com/cutwater/cutwater/clustertest/memnet"
	"github.com/cutwater/cutwater/internal/network/tunnel"
	"github.com/cutwater/cutwater/observer"
)

const (
	recoveryDuration = 5 * time.Second
	maxFreshness     = 2 * time.Second
)

var (
	sourceKey = client.Key{Table: "source", Row: "row", Column: "value"}
	runsKey   = client.Key{Table: "view", Row: "row", Column: "runs"}

	runCounter = observer.Observer{
		Name: "runs", Table: sourceKey.Table, Column: sourceKey.Column,
		Observe: func(_ context.Context, transaction client.ReadWriter, _ []string) error {
			transaction.Add(runsKey, 1)
			return nil
		},
	}
)

// observeChange writes a cell, and waits up to maxFreshness for its observer.
func observeChange(ctx context.Context, c *client.Client) error {
	ctx, cancel := context.WithTimeout(ctx, maxFreshness)
	defer cancel()
	timestamp, err := c.Update(ctx, func(transaction client.ReadWriter) error {
		transaction.Set(sourceKey, nil)
		return nil
	})
	if err == nil {
		_, err = observer.Wait(ctx, c, runCounter, timestamp)
	}
	return err
}

func TestClusterStaysFreshWhileAnyLinkIsCut(t *testing.T) {
	clustertest.RunInVirtualTime(t, func(t *testing.T) {
		network := &memnet.Network{}
		cluster := clustertest.Start(t, clustertest.Options{CoordinatorCount: 3, StoreCount: 3, Network: network})
		cluster.StartWorker(runCounter)
		c := cluster.NewClient()
		names := []string{clientName, "store-1", "store-2", "store-3", "coordinator-1", "coordinator-2", "coordinator-3"}
		for index, first := range names {
			for _, second := range names[index+1:] {
				unblock := network.Block([]string{first, second}, []string{first, second})
				for startTime := time.Now(); time.Since(startTime) < recoveryDuration-maxFreshness; time.Sleep(500 * time.Millisecond) {
					_ = observeChange(t.Context(), c)
				}
				require.NoError(t, observeChange(t.Context(), c), "%s is cut off from %s", first, second)
				status, err := admin.New(c).GetStatus(t.Context())
				require.NoError(t, err)
				for _, store := range status.Stores {
					require.Equal(t, "live", store.State, "%s is cut off from %s", first, second)
				}
				unblock()
				time.Sleep(2 * recoveryDuration)
				status, err = admin.New(c).GetStatus(t.Context())
				require.NoError(t, err)
				require.Empty(t, status.LinkFaults)
			}
		}
	})
}

// The delay grows as that of a queue does, so no follower times its leader out. It then
// exceeds the time that Raft allows for a transfer.
func TestFollowersTakeOverFromStoreWithSlowLink(t *testing.T) {
	clustertest.RunInVirtualTime(t, func(t *testing.T) {
		network := &memnet.Network{}
		cluster := clustertest.Start(t, clustertest.Options{StoreCount: 3, Network: network})
		cluster.StartWorker(runCounter)
		c := cluster.NewClient()
		time.Sleep(recoveryDuration)
		status, err := admin.New(c).GetStatus(t.Context())
		require.NoError(t, err)
		slowName := status.Shards[0].Leader
		for range recoveryDuration / (100 * time.Millisecond) {
			network.AddDelay([]string{slowName}, []string{"store-1", "store-2", "store-3"}, 50*time.Millisecond)
			go func() { _ = observeChange(t.Context(), c) }()
			time.Sleep(100 * time.Millisecond)
		}
		require.NoError(t, observeChange(t.Context(), c))
		status, err = admin.New(c).GetStatus(t.Context())
		require.NoError(t, err)
		for _, store := range status.Stores {
			require.Equal(t, store.Name == slowName, strings.Contains(store.SlowCause, "network link"), "%+v", store)
		}
		require.NotEqual(t, slowName, status.Shards[0].Leader)
	})
}

// Raft messages are answered on another connection than the one that carried them.
func TestHealthyClusterProbesNoLink(t *testing.T) {
	clustertest.RunInVirtualTime(t, func(t *testing.T) {
		network := &memnet.Network{}
		var dialCount atomic.Int64
		cluster := clustertest.Start(t, clustertest.Options{CoordinatorCount: 3, StoreCount: 3, Network: network, GetDialOptions: func(nodeName string) []grpc.DialOption {
			host := network.NewHost(nodeName)
			return []grpc.DialOption{tunnel.WithDialer(func(ctx context.Context, address string) (net.Conn, error) {
				dialCount.Add(1)
				return host.Dial(ctx, address)
			})}
		}})
		cluster.StartWorker(runCounter)
		c := cluster.NewClient()
		// The first pass opens the connections.
		for range 2 {
			dialCount.Store(0)
			require.NoError(t, observeChange(t.Context(), c))
			time.Sleep(20 * time.Second)
		}
		require.Zero(t, dialCount.Load())
	})
}

func TestMetricsReportNodeThatReachesNoCoordinator(t *testing.T) {
	clustertest.RunInVirtualTime(t, func(t *testing.T) {
		network := &memnet.Network{}
		cluster := clustertest.Start(t, clustertest.Options{CoordinatorCount: 3, StoreCount: 3, Network: network})
		node := cluster.StoreNodes[0]
		node.Stop()
		node.MonitorRoutes = http.NewServeMux()
		node.Start()
		requireIsolation := func(expectedValue string) {
			time.Sleep(4 * recoveryDuration)
			response := httptest.NewRecorder()
			node.MonitorRoutes.ServeHTTP(response, httptest.NewRequestWithContext(t.Context(), http.MethodGet, "/metrics", nil))
			require.Contains(t, response.Body.String(), "cutwater_node_isolated "+expectedValue+"\n")
		}
		requireIsolation("0")
		defer network.Block([]string{node.Name}, []string{"coordinator-1", "coordinator-2", "coordinator-3"})()
		requireIsolation("0") // The other stores forward its requests.
		unblockStores := network.Block([]string{node.Name}, []string{"store-2", "store-3"})
		requireIsolation("1")
		unblockStores()
		requireIsolation("0")
	})
}
