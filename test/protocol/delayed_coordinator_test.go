package protocol_test

import (
	"context"
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"google.golang.org/grpc"

	"github.com/cutwater/cutwater/client"
	"github.com/cutwater/cutwater/clustertest"
	"github.com/cutwater/cutwater/internal/network/tunnel"
	"github.com/cutwater/cutwater/internal/protocol/workerclient"
	"github.com/cutwater/cutwater/proto/pb"
)

const delayedHost = "delayed-client"

var coordinatorHosts = []string{"coordinator-1", "coordinator-2", "coordinator-3"}

func (f *fixture) newDelayedClient() *client.Client {
	return f.cluster.NewClient(tunnel.WithDialer(f.network.NewHost(delayedHost).Dial))
}

func (f *fixture) delayResponses(hosts []string, delay time.Duration) {
	f.network.AddDelay(hosts, []string{delayedHost}, delay)
	// The last packets of the closed connections must arrive before the virtual time ends.
	f.t.Cleanup(func() { time.Sleep(2 * delay) })
}

func (f *fixture) measureBegin(c *client.Client) time.Duration {
	startTime := time.Now()
	_, err := c.Begin(f.ctx)
	require.NoError(f.t, err)
	return time.Since(startTime)
}

// Failure: each attempt times out before its response arrives, and the next one has no longer.
func TestTimestampPassesDelayedCoordinatorLink(t *testing.T) {
	for _, delay := range []time.Duration{600 * time.Millisecond, 1200 * time.Millisecond, 1600 * time.Millisecond, 2500 * time.Millisecond} {
		t.Run(delay.String(), func(t *testing.T) {
			clustertest.RunInVirtualTime(t, func(t *testing.T) {
				f := startFixture(t, clustertest.Options{CoordinatorCount: 3, StoreCount: 3})
				delayedClient := f.newDelayedClient()
				f.measureBegin(delayedClient)
				f.delayResponses(coordinatorHosts, delay)
				require.Less(t, f.measureBegin(delayedClient), 10*time.Second)
				for range 3 {
					require.Less(t, f.measureBegin(delayedClient), 2*delay)
				}
			})
		})
	}
}

// Failure: the client's connections, its calls of the coordinators or its streams to the
// stores time out in every attempt.
func TestClientWhoseLinksAreAllDelayedConnectsAndReads(t *testing.T) {
	for _, delay := range []time.Duration{1600 * time.Millisecond, 2200 * time.Millisecond} {
		t.Run(delay.String(), func(t *testing.T) {
			clustertest.RunInVirtualTime(t, func(t *testing.T) {
				f := startFixture(t, clustertest.Options{CoordinatorCount: 3, StoreCount: 3})
				f.setCells("expected", "t:a")
				hosts := append([]string{}, coordinatorHosts...)
				for index := range 3 {
					hosts = append(hosts, fmt.Sprintf("store-%d", index+1))
				}
				f.delayResponses(hosts, delay)
				delayedClient := f.newDelayedClient()
				var cell client.Cell
				f.waitUntil("the client reads the cell", func() bool {
					snapshot, err := delayedClient.NewSnapshot(f.ctx)
					if err == nil {
						cell, err = snapshot.Get(f.ctx, parseKey("t:a"))
					}
					return err == nil
				})
				require.Equal(t, "expected", string(cell.Value))
			})
		})
	}
}

// Failure: the store gives each allocation up after a second, and the retry starts another.
func TestConditionalWritePassesDelayedLinkBetweenStoreAndCoordinator(t *testing.T) {
	clustertest.RunInVirtualTime(t, func(t *testing.T) {
		const delay = 1200 * time.Millisecond
		f := startFixture(t, clustertest.Options{StoreCount: 3})
		f.waitUntil("the shard has 3 voters", func() bool { return f.findShard("t:a").Membership.CountVoters() == 3 })
		f.network.AddDelay(coordinatorHosts, []string{"store-1", "store-2", "store-3"}, delay)
		t.Cleanup(func() { time.Sleep(2 * delay) })
		f.requireSetOutcome(client.SetWritten, f.startSetIfNewer(f.client, encodeVersioned(1), "t:a"))
	})
}

func TestWorkerReportsDelayedStoreAsUnreachable(t *testing.T) {
	clustertest.RunInVirtualTime(t, func(t *testing.T) {
		f := startFixture(t, clustertest.Options{})
		var reported []string
		worker := f.cluster.NewClient(tunnel.WithDialer(f.network.NewHost(delayedHost).Dial), grpc.WithChainUnaryInterceptor(func(
			ctx context.Context, method string, request, response any, connection *grpc.ClientConn, invoke grpc.UnaryInvoker, options ...grpc.CallOption,
		) error {
			if assignment, isAssignment := request.(*pb.AssignmentRequest); isAssignment {
				reported = assignment.UnreachableAddresses
			}
			return invoke(ctx, method, request, response, connection, options...)
		}))
		f.delayResponses([]string{"coordinator-1", "store-1"}, 1100*time.Millisecond)
		for range 3 {
			_, err := f.trySetCells(worker, "x", "t:a")
			require.NoError(t, err)
		}
		report := workerclient.WorkerReport{WorkerID: 1, Observer: "count"}
		_, err := workerclient.New(worker).RequestAssignment(f.ctx, report)
		require.NoError(t, err)
		require.NoError(t, f.router.Refresh(f.ctx, []byte("t:a")))
		require.Contains(t, reported, f.router.GetDirectory().Stores[f.findShard("t:a").Membership.Members[0].NodeId].Address)
	})
}
