package protocol_test

import (
	"context"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/cutwater/cutwater/client"
	"github.com/cutwater/cutwater/clustertest"
	"github.com/cutwater/cutwater/internal/protocol/rowcodec"
	"github.com/cutwater/cutwater/observer"
	"github.com/cutwater/cutwater/proto/pb"
)

// settleDuration is long enough for each background job of an idle store to run several times.
const settleDuration = 5 * time.Second

// A removal and a later registration reach the right shard first. As in a combine queue, a
// transaction then notifies the left shard, between its removal and its registration.
// Failure: the right shard takes the earlier registration of the left one for its own, and ends its backfill.
func TestBackfillWaitsForShardWithEarlierRegistration(t *testing.T) {
	clustertest.RunInVirtualTime(t, func(t *testing.T) {
		f := startFixture(t, clustertest.Options{})
		f.splitAt("t:l")
		counter := newBackfilledCounter()
		counter.Column, counter.BackfillColumn = "notified", column
		require.NoError(t, observer.Register(f.ctx, f.client, counter))
		f.waitForObserver(counter)

		removal := &pb.RemoveObserverCommand{Observer: counter.Name, Timestamp: f.allocateTimestamp()}
		timestamp := f.allocateTimestamp()
		f.callRow("t:m", &pb.Request{Body: &pb.Request_RemoveObserver{RemoveObserver: removal}})
		f.callRow("t:m", &pb.Request{Body: &pb.Request_Observe{Observe: &pb.ObservedColumn{
			Observer: counter.Name, TablePrefix: []byte("t:"), Column: []byte(counter.Column), BackfillRow: []byte("t:"), BackfillColumn: []byte(column),
			BackfillTimestamp: timestamp, RegistrationTimestamp: timestamp, LastCallTimestamp: timestamp,
		}}})
		time.Sleep(settleDuration)
		f.callRow("t:a", &pb.Request{Body: &pb.Request_RemoveObserver{RemoveObserver: removal}})
		x := f.beginRaw("t:a")
		x.prewriteEach(rowWrite{"t:a", rowcodec.Mutation{Operation: rowcodec.OperationNotify, Column: []byte(counter.Column)}}, newSet("t:m", "x"))
		x.commitPrimary()
		x.resolveRows("t:a", "t:m")

		f.startWorker(f.client, counter)
		f.waitForObserver(counter)
		f.requireRunCounts(1, 1)
	})
}

// Failure: the lock of the secondary row is rolled forward after the registration, and notifies.
func TestObserverWithoutBackfillDoesNotRunForEarlierCommit(t *testing.T) {
	clustertest.RunInVirtualTime(t, func(t *testing.T) {
		f := startFixture(t, clustertest.Options{})
		f.splitAt("t:")
		x := f.beginRaw("s:primary")
		x.prewriteEach(newSet("s:primary", "x"), newSet("t:earlier", "x"))
		x.commitPrimary()
		time.AfterFunc(settleDuration, f.enableResolvers)
		counter := newRunCounter()
		f.startWorker(f.client, counter)
		f.setCells("x", "t:later")
		f.waitForObserver(counter)
		require.Equal(t, []int64{0, 1}, []int64{f.getSum("runs:earlier"), f.getSum("runs:later")})
	})
}

// The client gets a response that was computed before the backfill began, as from a deposed
// leader or from the poll of another caller.
func TestWaitIgnoresProgressFromBeforeItsCall(t *testing.T) {
	clustertest.RunInVirtualTime(t, func(t *testing.T) {
		f := startFixture(t, clustertest.Options{})
		f.setCells("x", "t:a")
		require.NoError(t, observer.Register(f.ctx, f.client, newRunCounter()))
		through := client.Timestamp(f.allocateTimestamp())
		f.waitForObserver(newRunCounter())
		var staleProgress atomic.Pointer[pb.ProgressResponse]
		staleProgress.Store(f.callRow("t:a", &pb.Request{Body: &pb.Request_Progress{Progress: &pb.ProgressRequest{Observer: "count"}}}).Progress)
		waiter := f.cluster.NewClient(interceptRequests(func(request *pb.Request) responseInterceptor {
			if request.GetProgress().GetObserver() == "" {
				return nil
			}
			return func(response *pb.Response) {
				if progress := staleProgress.Swap(nil); progress != nil {
					response.Progress = progress
				}
			}
		}))
		counter := newBackfilledCounter()
		require.NoError(t, observer.Register(f.ctx, f.client, counter))
		ctx, cancel := context.WithTimeout(f.ctx, settleDuration)
		defer cancel()
		_, err := observer.Wait(ctx, waiter, counter, through)
		require.ErrorContains(t, err, "the backfill is incomplete")

		f.runWorker(f.client, counter)
		_, err = observer.Wait(f.ctx, waiter, counter, through)
		require.NoError(t, err)
		f.requireRunCounts(1, 1)
	})
}
