package replication

import (
	"context"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/cutwater/cutwater/clustertest"
	"github.com/cutwater/cutwater/proto/pb"
)

// startRelayFixture returns a cluster whose oracle measures the load of a large one.
func startRelayFixture(t *testing.T) *fixture {
	t.Helper()
	f := startFixture(t, clustertest.Options{CoordinatorCount: 3, Clock: new(manualClock).getTime})
	f.addFilter(func(m message) bool {
		if m.timestamps != nil && strings.HasPrefix(m.to, "coordinator") {
			m.timestamps.RequestCount, m.timestamps.ClientCount = 1e6, 1e6
		}
		return false
	})
	return f
}

// findRelay allocates timestamps until the router requests one from a store other
// than excluded, which may be nil.
func (f *fixture) findRelay(excluded *clustertest.Node) *clustertest.Node {
	f.t.Helper()
	var relay atomic.Pointer[clustertest.Node]
	defer f.addFilter(func(m message) bool {
		index := slices.IndexFunc(f.StoreNodes, func(node *clustertest.Node) bool { return node.Name == m.to })
		if m.timestamps != nil && m.from == "router" && index >= 0 && f.StoreNodes[index] != excluded {
			relay.Store(f.StoreNodes[index])
		}
		return false
	})()
	f.waitUntil("the router uses a relay", func() bool {
		f.allocateTimestamp()
		return relay.Load() != nil
	})
	return relay.Load()
}

// startOrderCheck allocates timestamps from several clients until the test ends, and
// fails it if one repeats or is not above all that were returned before its request.
// The result waits until every caller has received another timestamp.
func (f *fixture) startOrderCheck() (waitForProgress func()) {
	const clientCount, callersPerClient = 4, 3
	var mutex sync.Mutex
	var greatest uint64
	returned, counts := map[uint64]bool{}, make([]int, clientCount*callersPerClient)
	for clientIndex := range clientCount {
		c := f.NewClient(f.getDialOptions("checker")...)
		for callerIndex := range callersPerClient {
			f.startTask(func(ctx context.Context) {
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
						f.t.Errorf("timestamp %d: lower bound %d, repeated %t, error %v", timestamp, lowerBound, isRepeated, err)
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
			f.waitUntil("every caller has a new timestamp", func() bool {
				mutex.Lock()
				defer mutex.Unlock()
				return counts[index] > initialCount+1 || f.t.Failed()
			})
		}
	}
}

func TestTimestampOrderHoldsThroughRelayAndLeaderFailures(t *testing.T) {
	clustertest.RunInVirtualTime(t, func(t *testing.T) {
		f := startRelayFixture(t)
		waitForProgress := f.startOrderCheck()
		waitForRelayedProgress := func() {
			f.waitForMessages("the callers use relays", 20, func(m message) bool {
				return m.timestamps != nil && m.from == "checker" && strings.HasPrefix(m.to, "store")
			})
			waitForProgress()
		}
		waitForRelayedProgress()

		stopped := f.findRelay(nil)
		stopped.Stop()
		waitForRelayedProgress()
		stopped.Start()

		// The blocked relay's requests reach the oracle only after later ones are answered.
		blocked, unblocked := f.findRelay(stopped), make(chan struct{})
		unblock := sync.OnceFunc(func() { close(unblocked) })
		t.Cleanup(unblock)
		f.addFilter(func(m message) bool {
			if m.timestamps != nil && m.from == blocked.Name {
				<-unblocked
			}
			return false
		})
		f.findRelay(blocked)
		waitForRelayedProgress()
		unblock()

		_, reconnect := f.deposeLeader(coordinatorGroupID, f.CoordinatorNodes)
		waitForRelayedProgress()
		reconnect()

		f.findLeader(coordinatorGroupID, f.CoordinatorNodes).Stop()
		waitForRelayedProgress()
	})
}

func TestClientWithoutAnyReachableRelayAsksOracle(t *testing.T) {
	clustertest.RunInVirtualTime(t, func(t *testing.T) {
		f := startRelayFixture(t)
		f.findRelay(nil)
		for _, node := range f.StoreNodes {
			node.Stop()
		}
		for last, count := f.allocateTimestamp(), 0; count < 10; count++ {
			next := f.allocateTimestamp()
			require.Greater(t, next, last)
			last = next
		}
	})
}

// Failure: a relay's address passes to a store of another cluster, whose timestamps
// have no order with this one's.
func TestRelayRefusesInvalidRequest(t *testing.T) {
	clustertest.RunInVirtualTime(t, func(t *testing.T) {
		f := startFixture(t, clustertest.Options{StoreCount: 1})
		store := f.StoreNodes[0]
		nodeID := f.getStoreID(store)
		exchange := func(request *pb.TimestampRequest) (*pb.TimestampResponse, error) {
			stream, err := pb.NewStoreClient(f.dialNode(store)).AllocateTimestamps(f.ctx)
			require.NoError(t, err)
			require.NoError(t, stream.Send(request))
			return stream.Recv()
		}
		_, err := exchange(&pb.TimestampRequest{Count: 1, RelayNodeId: nodeID + 1})
		require.ErrorContains(t, err, "reached node")
		_, err = exchange(&pb.TimestampRequest{Count: 1 << 63, RelayNodeId: nodeID})
		require.ErrorContains(t, err, "timestamp count")

		before := f.allocateTimestamp()
		response, err := exchange(&pb.TimestampRequest{Count: 1000, RelayNodeId: nodeID})
		require.NoError(t, err)
		require.Greater(t, response.First, before)
		require.GreaterOrEqual(t, f.allocateTimestamp(), response.First+1000)
	})
}
