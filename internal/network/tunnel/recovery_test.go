package tunnel_test

import (
	"context"
	"fmt"
	"net"
	"slices"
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
	"github.com/cutwater/cutwater/proto/pb"
	"github.com/cutwater/cutwater/test/knownbug"
)

// requireFreshWithin repeats observeChange until it succeeds.
func requireFreshWithin(t *testing.T, c *client.Client, timeout time.Duration) {
	t.Helper()
	for deadline := time.Now().Add(timeout); time.Now().Before(deadline) && observeChange(t.Context(), c) != nil; {
		time.Sleep(100 * time.Millisecond)
	}
	require.NoError(t, observeChange(t.Context(), c))
}

func TestSearchesReachTheOnlyPeerThatCanForward(t *testing.T) {
	const peerCount, searchInterval = 20, 4 * time.Second
	for name, test := range map[string]struct {
		coordinatorCount int
		timeout          time.Duration
	}{
		"sole coordinator": {1, rerouteTimeout}, "one of six coordinators": {6, 2 * 6 * searchInterval}, "store": {0, peerCount * searchInterval},
	} {
		t.Run(name, func(t *testing.T) {
			clustertest.RunInVirtualTime(t, func(t *testing.T) {
				f := startFixture(t, peerCount, nil, nil)
				peers := f.members.Stores
				f.table.SetMembers(tunnel.Members{Stores: peers[test.coordinatorCount:], Coordinators: append([]string{targetAddress}, peers[:test.coordinatorCount]...)})
				f.network.Block(append([]string{clientName}, peers[1:]...), []string{targetAddress})
				require.NoError(t, f.callTargetFor(test.timeout))
				require.Equal(t, peers[0], f.requireRerouted())
			})
		})
	}
}

func TestFollowerCoordinatorForwardsToStores(t *testing.T) {
	clustertest.RunInVirtualTime(t, func(t *testing.T) {
		network := &memnet.Network{}
		cluster := clustertest.Start(t, clustertest.Options{CoordinatorCount: 3, StoreCount: 3, Network: network})
		cluster.StartWorker(runCounter)
		c := cluster.NewClient()
		requireFreshWithin(t, c, recoveryDuration)
		stores := []string{"store-1", "store-2", "store-3"}
		for index := range cluster.Coordinators() {
			coordinators := []string{"coordinator-1", "coordinator-2", "coordinator-3"}
			unblock := network.Block([]string{clientName}, append(slices.Delete(coordinators, index, index+1), stores...))
			requireFreshWithin(t, c, 4*recoveryDuration)
			unblock()
			time.Sleep(2 * recoveryDuration)
		}
	})
}

func TestRestartedStoreReachesCoordinatorsThroughPeer(t *testing.T) {
	clustertest.RunInVirtualTime(t, func(t *testing.T) {
		network := &memnet.Network{}
		cluster := clustertest.Start(t, clustertest.Options{CoordinatorCount: 1, StoreCount: 3, Network: network})
		c, node := cluster.NewClient(), cluster.StoreNodes[0]
		time.Sleep(recoveryDuration)
		node.Stop()
		ends := []string{node.Name, "coordinator-1"}
		network.Block(ends, ends)
		node.Start()
		time.Sleep(4 * recoveryDuration)
		status, err := admin.New(c).GetStatus(t.Context())
		require.NoError(t, err)
		for _, store := range status.Stores {
			require.Equal(t, "live", store.State, store.Name)
		}
	})
}

// Failure: probes use new connections, and so confirm the path on which every call times out.
func TestSlowConnectionIsReplaced(t *testing.T) {
	for _, slowNames := range [][]string{{"coordinator-1"}, {"store-1", "store-2", "store-3"}} {
		for _, delay := range []time.Duration{2 * time.Second, 5 * time.Second} {
			t.Run(fmt.Sprint(slowNames, delay), func(t *testing.T) {
				clustertest.RunInVirtualTime(t, func(t *testing.T) {
					network := &memnet.Network{}
					cluster := clustertest.Start(t, clustertest.Options{CoordinatorCount: 1, StoreCount: 3, Network: network})
					cluster.StartWorker(runCounter)
					// The hosts stand for two routes of the same client.
					var route atomic.Pointer[memnet.Host]
					route.Store(network.NewHost("congested"))
					c := cluster.NewClient(tunnel.WithDialer(func(ctx context.Context, address string) (net.Conn, error) { return route.Load().Dial(ctx, address) }))
					requireFreshWithin(t, c, recoveryDuration)
					route.Store(network.NewHost("uncongested"))
					network.AddDelay(slowNames, []string{"congested"}, delay)
					requireFreshWithin(t, c, 2*recoveryDuration)
				})
			})
		}
	}
}

// Failure: no call of a Raft connection times out, so it stays on the congested route.
func TestSlowRaftConnectionIsReplaced(t *testing.T) {
	for _, names := range [][]string{{"coordinator-1", "coordinator-2", "coordinator-3"}, {"store-1", "store-2", "store-3"}} {
		t.Run(names[0], func(t *testing.T) {
			clustertest.RunInVirtualTime(t, func(t *testing.T) {
				network := &memnet.Network{}
				// The hosts stand for two routes of each node.
				var route atomic.Pointer[memnet.Host]
				route.Store(network.NewHost("congested"))
				cluster := clustertest.Start(t, clustertest.Options{CoordinatorCount: 3, StoreCount: 3, Network: network, GetDialOptions: func(name string) []grpc.DialOption {
					if !slices.Contains(names, name) {
						return nil
					}
					return []grpc.DialOption{tunnel.WithDialer(func(ctx context.Context, address string) (net.Conn, error) { return route.Load().Dial(ctx, address) })}
				}})
				// The last packets of the closed connections must arrive before the virtual time ends.
				t.Cleanup(func() { time.Sleep(4 * time.Second) })
				cluster.StartWorker(runCounter)
				c := cluster.NewClient()
				requireFreshWithin(t, c, recoveryDuration)
				route.Store(network.NewHost("uncongested"))
				network.AddDelay([]string{"congested"}, names, 2*time.Second)
				time.Sleep(40 * time.Second)
				for range 5 {
					require.NoError(t, observeChange(t.Context(), c))
				}
			})
		})
	}
}

// A new store knows only the addresses of the coordinators, so no peer can forward its first call.
func TestNewStoreReachesCoordinatorsThroughPeer(t *testing.T) {
	clustertest.RunInVirtualTime(t, func(t *testing.T) {
		network := &memnet.Network{}
		cluster := clustertest.Start(t, clustertest.Options{CoordinatorCount: 1, StoreCount: 3, Network: network})
		c, ends := cluster.NewClient(), []string{"store-4", "coordinator-1"}
		countStoresAfterDelay := func() int {
			time.Sleep(4 * recoveryDuration)
			status, err := admin.New(c).GetStatus(t.Context())
			require.NoError(t, err)
			return len(status.Stores)
		}
		unblock := network.Block(ends, ends)
		cluster.AddStore()
		storeCount := countStoresAfterDelay()
		unblock()
		require.Equal(t, 4, countStoresAfterDelay())
		knownbug.ExpectFailure(t, "new-node-needs-direct-coordinator", func(t require.TestingT) { require.Equal(t, 4, storeCount) })
	})
}

// throttledConnection transfers packetBytes in each packetInterval, in each direction.
type throttledConnection struct{ net.Conn }

const packetBytes, packetInterval = 1400, 20 * time.Millisecond

func (c throttledConnection) Read(buffer []byte) (int, error) {
	byteCount, err := c.Conn.Read(buffer[:min(len(buffer), packetBytes)])
	time.Sleep(packetInterval * time.Duration(byteCount) / packetBytes)
	return byteCount, err
}

func (c throttledConnection) Write(data []byte) (int, error) {
	time.Sleep(packetInterval * time.Duration(len(data)) / packetBytes)
	return c.Conn.Write(data)
}

// Failure: the ping waits behind a large message, so a probe overtakes it, and the message is lost.
func TestBusyConnectionIsNotReplaced(t *testing.T) {
	for name, request := range map[string]*pb.IdentifyResponse{"download": {}, "upload": {FounderNodeIds: make([]uint64, 40_000)}} {
		t.Run(name, func(t *testing.T) {
			clustertest.RunInVirtualTime(t, func(t *testing.T) {
				f := startFixture(t, 0, nil, nil)
				// The last packets of the closed connections must leave before the virtual time ends.
				t.Cleanup(func() { time.Sleep(time.Second) })
				host := f.network.NewHost("throttled")
				f.table = f.newTable(nil, tunnel.WithDialer(func(ctx context.Context, address string) (net.Conn, error) {
					connection, err := host.Dial(ctx, address)
					if err != nil {
						return nil, err
					}
					return throttledConnection{connection}, nil
				}))
				connection := f.dialNode(targetAddress)
				time.AfterFunc(time.Second, func() { f.table.CheckConnection(connection) })
				// The server ignores the fields of request.
				require.NoError(t, connection.Invoke(t.Context(), pb.Coordinator_Identify_FullMethodName, request, &pb.IdentifyResponse{}))
			})
		})
	}
}
