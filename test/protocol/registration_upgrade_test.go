package protocol_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/cutwater/cutwater/client"
	"github.com/cutwater/cutwater/clustertest"
	"github.com/cutwater/cutwater/observer"
	"github.com/cutwater/cutwater/proto/pb"
)

// registerAsVersion4 gives the shard of row the column that a data directory of version 4 has.
func (f *fixture) registerAsVersion4(row, tablePrefix string, backfillTimestamp uint64) {
	observed := &pb.ObservedColumn{Observer: subscription.Observer, TablePrefix: []byte(tablePrefix), Column: []byte(column), BackfillTimestamp: backfillTimestamp}
	if backfillTimestamp != 0 {
		observed.BackfillRow = observed.TablePrefix
	}
	f.callRow(row, &pb.Request{Body: &pb.Request_Observe{Observe: observed}})
}

func TestRefusedRegistrationAfterUpgradeHasNoEffect(t *testing.T) {
	clustertest.RunInVirtualTime(t, func(t *testing.T) {
		f := startFixture(t, clustertest.Options{})
		f.splitAt("t:", "u:")
		f.registerAsVersion4("t:", "t:", 0)
		f.setCells("x", "t:a")
		for _, other := range []client.Subscription{{Table: "t", Column: "other"}, {Table: "u", Column: column}} {
			other.Observer = subscription.Observer
			require.ErrorContains(t, f.client.Subscribe(f.ctx, other), "already registered")
			require.Equal(t, []client.Subscription{subscription}, f.listSubscriptions())
		}
		f.startWorker(f.client, newRunCounter())
		f.waitForObserver(newRunCounter())
		f.requireRunCounts(1, 1)
	})
}

// The call for another column cannot see the conflict, so a shard outside the table stores it.
func TestUpgradedObserverSurvivesConflictingRegistrationDuringOutage(t *testing.T) {
	clustertest.RunInVirtualTime(t, func(t *testing.T) {
		f := startFixture(t, clustertest.Options{})
		f.splitAt("t:")
		f.registerAsVersion4("t:", "t:", 0)
		f.setCells("x", "t:a")
		c := f.cluster.NewClient(interceptRequests(func(request *pb.Request) responseInterceptor {
			if request.GetInspect() != nil && string(request.Start) >= "t:" {
				return refuseRequest(request)
			}
			return nil
		}))
		require.ErrorContains(t, c.Subscribe(f.ctx, client.Subscription{Observer: subscription.Observer, Table: "t", Column: "other"}), "already registered")
		f.startWorker(f.client, newRunCounter())
		require.Len(t, f.listSubscriptions(), 1)
		f.waitForObserver(newRunCounter())
		f.requireRunCounts(1, 1)
	})
}

func TestAddingBackfillAfterUpgradeDoesNotRepeatProcessedChange(t *testing.T) {
	clustertest.RunInVirtualTime(t, func(t *testing.T) {
		f := startFixture(t, clustertest.Options{})
		f.splitAt("t:")
		f.setCells("x", "t:before")
		f.waitForAllStable()
		f.registerAsVersion4("t:", "t:", 0)
		f.setCells("x", "t:after")
		f.runClaimedRow()
		f.startWorker(f.client, newRunCounter())
		backfilled := newBackfilledCounter()
		backfilled.AssumesNameNotReused = true
		require.NoError(t, observer.Register(f.ctx, f.client, backfilled))
		require.NoError(t, observer.Register(f.ctx, f.client, newBackfilledCounter()))
		f.waitForObserver(newBackfilledCounter())
		f.requireRunCounts(2, 1)
	})
}

// The right shard has the backfill timestamp of a second call, which is above the ack of "d".
// No call of Register precedes the listing, which a backup stores, or the merge.
func TestUpgradedShardsFromTwoRegistrationCallsRunEachRowOnce(t *testing.T) {
	clustertest.RunInVirtualTime(t, func(t *testing.T) {
		f := startFixture(t, clustertest.Options{MaxBacklog: 4})
		f.splitAt("t:l")
		f.setCells("x", "t:a", "t:b", "t:c", "t:d", "t:z")
		f.waitForAllStable()
		firstTimestamp := f.allocateTimestamp()
		f.registerAsVersion4("t:a", "t:", firstTimestamp)
		f.setCells("y", "t:d")
		for f.getSum("runs:d") == 0 {
			f.runClaimedRow()
		}
		f.registerAsVersion4("t:z", "t:", f.allocateTimestamp())
		listed := f.listSubscriptions()[0]
		f.mergeAt("t:a", "t:l")
		f.startWorker(f.client, newBackfilledCounter())
		f.waitForObserver(newBackfilledCounter())
		f.requireRunCounts(5, 1)
		require.Equal(t, client.Timestamp(firstTimestamp), listed.BackfillTimestamp)
	})
}

// Version 4 stores no timestamp for a removal or a registration, so the ack of the removed
// observer counts as one of its successor.
func TestAddingBackfillAfterUpgradeRunsRowOfRemovedObserver(t *testing.T) {
	clustertest.RunInVirtualTime(t, func(t *testing.T) {
		f := startFixture(t, clustertest.Options{})
		f.splitAt("t:")
		f.registerAsVersion4("t:", "t:", 0)
		f.setCells("x", "t:a")
		f.runClaimedRow()
		f.waitForAllStable()
		f.requireRunCounts(1, 1)
		f.callRow("t:", &pb.Request{Body: &pb.Request_RemoveObserver{RemoveObserver: &pb.RemoveObserverCommand{Observer: subscription.Observer}}})
		require.Empty(t, f.listSubscriptions())
		f.registerAsVersion4("t:", "t:", 0)
		// A worker's registration in between does not resolve the ambiguity.
		for range 2 {
			err := observer.Register(f.ctx, f.client, newBackfilledCounter())
			require.ErrorIs(t, err, observer.ErrAmbiguousBackfill)
			require.ErrorContains(t, err, "remove-observer")
			require.NoError(t, observer.Register(f.ctx, f.client, newRunCounter()))
		}
		require.ErrorIs(t, observer.Run(f.ctx, f.client, observer.Options{}, newBackfilledCounter()), observer.ErrAmbiguousBackfill)
		require.Zero(t, f.listSubscriptions()[0].BackfillTimestamp)

		require.NoError(t, observer.Unregister(f.ctx, f.client, newRunCounter()))
		require.NoError(t, observer.Register(f.ctx, f.client, newBackfilledCounter()))
		f.startWorker(f.client, newBackfilledCounter())
		f.waitForObserver(newBackfilledCounter())
		require.EqualValues(t, 2, f.getSum("runs:a"), "expected one run for each registration")
	})
}

// A weak observer has no acks.
func TestAddingBackfillToWeakObserverAfterUpgradeSucceeds(t *testing.T) {
	clustertest.RunInVirtualTime(t, func(t *testing.T) {
		f := startFixture(t, clustertest.Options{})
		f.splitAt("t:")
		f.registerAsVersion4("t:", "t:", 0)
		weak := newBackfilledCounter()
		weak.Weak = true
		require.NoError(t, observer.Register(f.ctx, f.client, weak))
	})
}
