package oracle

import (
	"context"
	"fmt"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"google.golang.org/grpc"

	"github.com/cutwater/cutwater/clustertest"
	"github.com/cutwater/cutwater/internal/network/rpc"
	"github.com/cutwater/cutwater/proto/pb"
	"github.com/cutwater/cutwater/test/replication/fixture"
)

// startRelayFixture returns a cluster whose oracle measures the load of a large one.
func startRelayFixture(t *testing.T, dialOptions ...grpc.DialOption) *fixture.Fixture {
	t.Helper()
	f := fixture.Start(t, clustertest.Options{CoordinatorCount: 3, Clock: new(fixture.ManualClock).GetTime}, dialOptions...)
	f.AddFilter(func(m fixture.Message) bool {
		if m.Timestamps != nil && strings.HasPrefix(m.To, "coordinator") {
			m.Timestamps.RequestCount, m.Timestamps.ClientCount = 1e6, 1e6
		}
		return false
	})
	return f
}

// findRelay allocates timestamps until the router requests one from a store other
// than excluded, which may be nil.
func findRelay(f *fixture.Fixture, excluded *clustertest.Node) *clustertest.Node {
	f.T.Helper()
	var relay atomic.Pointer[clustertest.Node]
	defer f.AddFilter(func(m fixture.Message) bool {
		index := slices.IndexFunc(f.StoreNodes, func(node *clustertest.Node) bool { return node.Name == m.To })
		if m.Timestamps != nil && m.From == "router" && index >= 0 && f.StoreNodes[index] != excluded {
			relay.Store(f.StoreNodes[index])
		}
		return false
	})()
	f.WaitUntil("the router uses a relay", func() bool {
		f.AllocateTimestamp()
		return relay.Load() != nil
	})
	return relay.Load()
}

// startOrderCheck allocates timestamps from several clients until the test ends, and
// fails it if one repeats or is not above all that were returned before its request.
// The result waits until every caller has received another timestamp.
func startOrderCheck(f *fixture.Fixture) (waitForProgress func()) {
	const clientCount, callersPerClient = 4, 3
	var mutex sync.Mutex
	var greatest uint64
	returned, counts := map[uint64]bool{}, make([]int, clientCount*callersPerClient)
	for clientIndex := range clientCount {
		c := f.NewClient(f.GetDialOptions("checker")...)
		for callerIndex := range callersPerClient {
			f.StartTask(func(ctx context.Context) {
				for {
					mutex.Lock()
					lowerBound := greatest
					mutex.Unlock()
					timestamp, err := c.AllocateTimestamp(ctx)
					if ctx.Err() != nil {
						return
					}
					mutex.Lock()
					isRepeated := returned[uint64(timestamp)]
					returned[uint64(timestamp)], greatest = true, max(greatest, uint64(timestamp))
					counts[clientIndex*callersPerClient+callerIndex]++
					mutex.Unlock()
					if err != nil || isRepeated || uint64(timestamp) <= lowerBound {
						f.T.Errorf("timestamp %d: lower bound %d, repeated %t, error %v", timestamp, lowerBound, isRepeated, err)
						return
					}
				}
			})
		}
	}
	return func() {
		mutex.Lock()
		initialCounts := slices.Clone(counts)
		mutex.Unlock()
		for index, initialCount := range initialCounts {
			f.WaitUntil("every caller has a new timestamp", func() bool {
				mutex.Lock()
				defer mutex.Unlock()
				return counts[index] > initialCount+1 || f.T.Failed()
			})
		}
	}
}

func TestTimestampOrderHoldsThroughRelayAndLeaderFailures(t *testing.T) {
	clustertest.RunInVirtualTime(t, func(t *testing.T) {
		f := startRelayFixture(t)
		waitForProgress := startOrderCheck(f)
		waitForRelayedProgress := func() {
			f.WaitForMessages("the callers use relays", 20, func(m fixture.Message) bool {
				return m.Timestamps != nil && m.From == "checker" && strings.HasPrefix(m.To, "store")
			})
			waitForProgress()
		}
		waitForRelayedProgress()

		stopped := findRelay(f, nil)
		stopped.Stop()
		waitForRelayedProgress()
		stopped.Start()

		// The blocked relay's requests reach the oracle only after later ones are answered.
		blocked, unblocked := findRelay(f, stopped), make(chan struct{})
		unblock := sync.OnceFunc(func() { close(unblocked) })
		t.Cleanup(unblock)
		f.AddFilter(func(m fixture.Message) bool {
			if m.Timestamps != nil && m.From == blocked.Name {
				<-unblocked
			}
			return false
		})
		findRelay(f, blocked)
		waitForRelayedProgress()
		unblock()

		_, reconnect := f.DeposeLeader(fixture.CoordinatorGroupID, f.CoordinatorNodes)
		waitForRelayedProgress()
		reconnect()

		f.FindLeader(fixture.CoordinatorGroupID, f.CoordinatorNodes).Stop()
		waitForRelayedProgress()
	})
}

func TestClientWithoutAnyReachableRelayAsksOracle(t *testing.T) {
	clustertest.RunInVirtualTime(t, func(t *testing.T) {
		f := startRelayFixture(t)
		findRelay(f, nil)
		for _, node := range f.StoreNodes {
			node.Stop()
		}
		for last, count := f.AllocateTimestamp(), 0; count < 10; count++ {
			next := f.AllocateTimestamp()
			require.Greater(t, next, last)
			last = next
		}
	})
}

// Failure: a relay's address passes to a store of another cluster, whose timestamps
// have no order with this one's.
func TestRelayRefusesInvalidRequest(t *testing.T) {
	clustertest.RunInVirtualTime(t, func(t *testing.T) {
		f := fixture.Start(t, clustertest.Options{StoreCount: 1})
		store := f.StoreNodes[0]
		nodeID := f.GetStoreID(store)
		exchange := func(request *pb.TimestampRequest) (*pb.TimestampResponse, error) {
			stream, err := pb.NewStoreClient(f.DialNode(store)).AllocateTimestamps(f.Ctx)
			require.NoError(t, err)
			require.NoError(t, stream.Send(request))
			return stream.Recv()
		}
		_, err := exchange(&pb.TimestampRequest{Count: 1, RelayNodeId: nodeID + 1})
		require.ErrorContains(t, err, "reached node")
		_, err = exchange(&pb.TimestampRequest{Count: 1 << 63, RelayNodeId: nodeID})
		require.ErrorContains(t, err, "timestamp count")

		before := f.AllocateTimestamp()
		response, err := exchange(&pb.TimestampRequest{Count: 1000, RelayNodeId: nodeID})
		require.NoError(t, err)
		require.Greater(t, response.First, before)
		require.GreaterOrEqual(t, f.AllocateTimestamp(), response.First+1000)
	})
}

// Failure: the relay's clients wait for their timeout of 200 ms.
func TestPausedRelayDelaysNoTimestampOrRegistration(t *testing.T) {
	clustertest.RunInVirtualTime(t, func(t *testing.T) {
		f := startRelayFixture(t)
		var pausedName atomic.Pointer[string]
		// The first store that gets a request is paused.
		isPaused := func(name string) bool {
			pausedName.CompareAndSwap(nil, &name)
			return *pausedName.Load() == name
		}
		router := newRelayedRouter(f, f.Coordinators(), interceptCalls(func(ctx context.Context, request any) error {
			if call, _ := request.(*pb.RelayRegistrationsRequest); call != nil && isPaused(fmt.Sprint(call.RelayNodeId)) {
				<-ctx.Done()
			}
			return ctx.Err()
		}))
		f.AddFilter(func(m fixture.Message) bool {
			if m.From == "caller" && m.Timestamps.GetRelayNodeId() != 0 {
				isPaused(m.To)
			} else if name := pausedName.Load(); m.Timestamps != nil && name != nil && *name == m.From {
				_ = rpc.Sleep(f.Ctx, time.Second)
			}
			return false
		})
		for name, call := range map[string]func(){
			"registration": func() { require.Len(t, registerTerm(f, router, 1, unusedShardID), 1) },
			"timestamp": func() {
				_, err := router.AllocateTimestamp(f.Ctx)
				require.NoError(t, err)
			},
		} {
			pausedName.Store(nil)
			startTime := time.Now()
			call()
			require.NotNil(t, pausedName.Load(), name)
			require.Less(t, time.Since(startTime), 50*time.Millisecond, name)
		}
	})
}
