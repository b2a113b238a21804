package protocol_test

import (
	"encoding/binary"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/cutwater/cutwater/client"
	"github.com/cutwater/cutwater/clustertest"
	"github.com/cutwater/cutwater/internal/protocol/workerclient"
	"github.com/cutwater/cutwater/observer"
	"github.com/cutwater/cutwater/proto/pb"
)

// newPartitionedClient returns a client whose registrations and removals fail in the shards from firstRow on.
func (f *fixture) newPartitionedClient(firstRow string) *client.Client {
	return f.cluster.NewClient(interceptRequests(func(request *pb.Request) responseInterceptor {
		if string(request.Start) >= firstRow && (request.GetObserve() != nil || request.GetRemoveObserver() != nil) {
			request.Body = nil
		}
		return nil
	}))
}

func (f *fixture) listSubscriptions() []client.Subscription {
	f.t.Helper()
	subscriptions, err := f.client.ListSubscriptions(f.ctx)
	require.NoError(f.t, err)
	return subscriptions
}

// runClaimedRow does what a worker of newRunCounter does for the next claimed row.
func (f *fixture) runClaimedRow() {
	f.t.Helper()
	claim := f.claimRows(1)
	result := workerclient.RowResult{Row: claim.Rows[0].Row}
	_, err := f.client.Update(f.ctx, func(transaction client.ReadWriter) error {
		result.ProcessedThrough = transaction.StartTimestamp()
		transaction.Set(client.Key{Table: "t", Row: result.Row, Column: "\xffcount"}, binary.BigEndian.AppendUint64(nil, uint64(result.ProcessedThrough)))
		return newRunCounter().Observe(f.ctx, transaction, []string{result.Row})
	})
	require.NoError(f.t, err)
	f.reportResult(claim, result)
}

// The first registration reaches only the left shard, where one row runs. The second has a
// later timestamp than that run. The merge makes the backfill notify the row again.
func TestMergeOfShardsFromTwoRegistrationCallsRunsEachRowOnce(t *testing.T) {
	clustertest.RunInVirtualTime(t, func(t *testing.T) {
		f := startFixture(t, clustertest.Options{MaxBacklog: 4})
		f.splitAt("t:l")
		f.setCells("x", "t:a", "t:b", "t:c", "t:d", "t:z")
		f.waitForAllStable()
		require.Error(t, observer.Register(f.ctx, f.newPartitionedClient("t:l"), newBackfilledCounter()))
		f.setCells("y", "t:d")
		for f.getSum("runs:d") == 0 {
			f.runClaimedRow()
		}
		require.NoError(t, observer.Register(f.ctx, f.client, newBackfilledCounter()))
		f.mergeAt("t:a", "t:l")
		f.startWorker(f.client, newBackfilledCounter())
		f.waitForObserver(newBackfilledCounter())
		f.requireRunCounts(5, 1)
	})
}

func TestAddingBackfillDoesNotRepeatProcessedChange(t *testing.T) {
	clustertest.RunInVirtualTime(t, func(t *testing.T) {
		f := startFixture(t, clustertest.Options{})
		f.setCells("x", "t:before")
		f.waitForAllStable()
		f.startWorker(f.client, newRunCounter())
		f.setCells("x", "t:after")
		f.waitForObserver(newRunCounter())
		require.NoError(t, observer.Register(f.ctx, f.client, newBackfilledCounter()))
		f.waitForObserver(newBackfilledCounter())
		f.requireRunCounts(2, 1)
	})
}

// Between the removal's requests to two shards, those merge and split again.
func TestUnregisterSurvivesMergeAndSplit(t *testing.T) {
	clustertest.RunInVirtualTime(t, func(t *testing.T) {
		f := startFixture(t, clustertest.Options{})
		f.splitAt("t:l")
		f.subscribe()
		f.setCells("x", "t:a", "t:m")
		f.waitForAllStable()
		var isDelaying atomic.Bool
		isDelaying.Store(true)
		c := f.cluster.NewClient(interceptRequests(func(request *pb.Request) responseInterceptor {
			if request.GetRemoveObserver() != nil && string(request.Start) == "t:l" && isDelaying.Load() {
				return dropRequest(request)
			}
			return nil
		}))
		result := make(chan error, 1)
		go func() { result <- observer.Unregister(f.ctx, c, newRunCounter()) }()
		f.waitUntil("the left shard has removed the observer", func() bool {
			return len(f.callRow("t:a", &pb.Request{Body: &pb.Request_Inspect{Inspect: &pb.InspectRequest{}}}).Inspect.ObservedColumns) == 0
		})
		f.mergeAt("t:a", "t:l")
		require.Empty(t, collectResults(t, f.client.ScanNotifications(f.ctx, client.Range{Table: "t"})))
		f.splitAt("t:l")
		isDelaying.Store(false)
		require.NoError(t, <-result)
		require.Empty(t, f.listSubscriptions())
	})
}

// The removal reaches only a shard outside the table. It must not end the next registration
// when that shard merges with the table's.
func TestRegisterSupersedesUnfinishedRemoval(t *testing.T) {
	clustertest.RunInVirtualTime(t, func(t *testing.T) {
		f := startFixture(t, clustertest.Options{})
		f.splitAt("t:")
		f.startWorker(f.client, newBackfilledCounter())
		f.waitForObserver(newBackfilledCounter())
		require.Error(t, observer.Unregister(f.ctx, f.newPartitionedClient("t:"), newBackfilledCounter()))
		require.True(t, f.listSubscriptions()[0].IsRemoving)

		require.NoError(t, observer.Register(f.ctx, f.client, newBackfilledCounter()))
		require.False(t, f.listSubscriptions()[0].IsRemoving)
		f.mergeAt("s:", "t:")
		f.setCells("x", "t:a")
		f.waitForObserver(newBackfilledCounter())
		f.requireRunCounts(1, 1)
	})
}

// The subscription has the backfill timestamp of a registration that precedes the removal.
func TestListedSubscriptionIsRecreatedAfterRemoval(t *testing.T) {
	clustertest.RunInVirtualTime(t, func(t *testing.T) {
		f := startFixture(t, clustertest.Options{})
		require.NoError(t, observer.Register(f.ctx, f.client, newBackfilledCounter()))
		listed := f.listSubscriptions()[0]
		require.NoError(t, observer.Unregister(f.ctx, f.client, newBackfilledCounter()))
		require.NoError(t, f.client.Subscribe(f.ctx, listed))
		commitTimestamp := f.setCells("x", "t:a")
		require.Equal(t, []workerclient.NotifiedRow{{Row: "a", Timestamp: commitTimestamp}}, f.claimRows(1).Rows)
	})
}

// The network delivers a first attempt of a call after that call and the next have returned.
func TestLateRegistrationRequestsHaveNoEffect(t *testing.T) {
	clustertest.RunInVirtualTime(t, func(t *testing.T) {
		f := startFixture(t, clustertest.Options{})
		var lastRequest atomic.Pointer[pb.Request]
		c := f.cluster.NewClient(interceptRequests(func(request *pb.Request) responseInterceptor {
			lastRequest.Store(&pb.Request{Body: request.CloneVT().Body})
			return nil
		}))
		require.NoError(t, c.Subscribe(f.ctx, subscription))
		registration := lastRequest.Load()
		require.NoError(t, c.Unsubscribe(f.ctx, subscription.Observer))
		f.restartStores()
		f.callRow("t:a", registration)
		require.Empty(t, f.listSubscriptions())

		f.subscribe()
		f.setCells("x", "t:a")
		f.callRow("t:a", lastRequest.Load())
		require.Equal(t, 1, f.getObserverProgress().Backlog)
	})
}

// The requests of a removal that has timed out arrive after the next registration has returned.
func TestOvertakenRemovalHasNoEffect(t *testing.T) {
	for name, firstRow := range map[string]string{"it had reached no shard": "", "it had reached another shard": "s:"} {
		t.Run(name, func(t *testing.T) {
			clustertest.RunInVirtualTime(t, func(t *testing.T) {
				f := startFixture(t, clustertest.Options{})
				f.splitAt("t:")
				f.subscribe()
				removal := &pb.Request{Body: &pb.Request_RemoveObserver{RemoveObserver: &pb.RemoveObserverCommand{Observer: subscription.Observer, Timestamp: f.allocateTimestamp()}}}
				if firstRow != "" {
					f.callRow(firstRow, removal.CloneVT())
				}
				f.subscribe()
				f.setCells("x", "t:a")
				f.restartStores()
				f.callRow("s:", removal.CloneVT())
				f.callRow("t:", removal.CloneVT())
				f.mergeAt("s:", "t:")
				f.waitForAllStable()
				require.Equal(t, 1, f.getObserverProgress().Backlog)
			})
		})
	}
}

// Two first calls have each reached one shard.
func TestEarliestOfConflictingRegistrationsTakesPrecedence(t *testing.T) {
	clustertest.RunInVirtualTime(t, func(t *testing.T) {
		f := startFixture(t, clustertest.Options{})
		f.splitAt("t:l")
		other := subscription
		other.Column = "other"
		require.Error(t, f.newPartitionedClient("t:l").Subscribe(f.ctx, subscription))
		f.callRow("t:m", &pb.Request{Body: &pb.Request_Observe{Observe: &pb.ObservedColumn{
			Observer: other.Observer, TablePrefix: []byte("t:"), Column: []byte(other.Column), RegistrationTimestamp: f.allocateTimestamp(),
		}}})
		_, err := f.client.Update(f.ctx, func(transaction client.ReadWriter) error {
			transaction.Set(client.Key{Table: "t", Row: "z", Column: other.Column}, nil)
			return nil
		})
		require.NoError(t, err)
		f.waitForAllStable()

		require.ErrorContains(t, f.client.Subscribe(f.ctx, other), "already registered")
		f.startWorker(f.client, newRunCounter())
		require.Len(t, f.listSubscriptions(), 1)
		f.setCells("x", "t:a", "t:m")
		f.waitForObserver(newRunCounter())
		f.requireRunCounts(2, 1)
	})
}
