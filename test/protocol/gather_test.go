package protocol_test

import (
	"bytes"
	"context"
	"fmt"
	"log/slog"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/cutwater/cutwater/client"
	"github.com/cutwater/cutwater/client/admin"
	"github.com/cutwater/cutwater/clustertest"
	"github.com/cutwater/cutwater/internal/protocol/rowcodec"
	"github.com/cutwater/cutwater/observer"
	"github.com/cutwater/cutwater/proto/pb"
)

// startNamedWorker runs a worker with one slot until stop is called or the test ends.
func (f *fixture) startNamedWorker(c *client.Client, name string, o observer.Observer) (stop func()) {
	ctx, stop := context.WithCancel(f.ctx)
	result := make(chan error, 1)
	go func() {
		result <- observer.Run(ctx, c, observer.Options{Name: name, Concurrency: 1, Logger: slog.New(slog.DiscardHandler)}, o)
	}()
	f.t.Cleanup(func() { require.NoError(f.t, <-result) })
	f.waitUntil("the worker is listed", func() bool {
		status, err := admin.New(f.client).GetStatus(f.ctx)
		return err == nil && slices.ContainsFunc(status.Workers, func(worker admin.WorkerStatus) bool { return worker.Name == name })
	})
	return stop
}

// A transaction per store would multiply the messages by the number of stores.
func TestRowsOfSeveralStoresShareTransaction(t *testing.T) {
	clustertest.RunInVirtualTime(t, func(t *testing.T) {
		f := startFixture(t, clustertest.Options{StoreCount: 2})
		f.splitAt("t:m")
		var isShared atomic.Bool
		recording := newRunCounter()
		recording.Observe = func(_ context.Context, _ client.ReadWriter, rows []string) error {
			isShared.CompareAndSwap(false, slices.Equal(rows, []string{"a", "z"}))
			return nil
		}
		f.startWorker(f.client, recording)
		f.subscribe()
		members := f.findShard("t:a").Membership.Members
		f.waitUntil("a batch has the rows of both stores", func() bool {
			for index, row := range []string{"t:a", "t:z"} {
				transfer := &pb.TransferLeaderRequest{ToNodeId: members[index].NodeId}
				if _, err := f.router.CallRow(f.ctx, []byte(row), &pb.Request{Body: &pb.Request_TransferLeader{TransferLeader: transfer}}); err != nil {
					return false
				}
			}
			isShared.Store(false)
			for range 3 {
				f.setCells("x", "t:a", "t:z")
			}
			f.waitForObserver(recording)
			return isShared.Load()
		})
	})
}

// Failure: the rows of one store wait for the late claim of another, or those of the late one for the next round.
func TestLateClaimDelaysNoRow(t *testing.T) {
	clustertest.RunInVirtualTime(t, func(t *testing.T) {
		const claimDelay, maxWait, rowCount = 300 * time.Millisecond, 100 * time.Millisecond, 100
		f := startFixture(t, clustertest.Options{StoreCount: 2, ReplicaCount: 1})
		f.splitAt("t:m")
		if f.findShard("t:a").Membership.Members[0].NodeId == f.findShard("t:z").Membership.Members[0].NodeId {
			f.moveOnlyReplica("t:z")
		}
		var arrivalTimes sync.Map
		var lateCount atomic.Int64
		worker := f.cluster.NewClient(interceptRequests(func(request *pb.Request) responseInterceptor {
			if request.GetClaim().GetTimestamp() == 0 {
				return nil
			}
			return func(response *pb.Response) {
				rows := response.Claim.GetRows()
				if len(rows) > 0 && bytes.Compare(rows[0].Row, rowcodec.EncodeRowKey("t", "m")) > 0 {
					lateCount.Add(1)
					time.Sleep(claimDelay)
				}
				for _, row := range rows {
					arrivalTimes.Store(string(row.Row), time.Now())
				}
			}
		}))
		timer := observer.Observer{Name: "timer", Table: "t", Column: column, Weak: true}
		timer.Observe = func(_ context.Context, _ client.ReadWriter, rows []string) error {
			for _, row := range rows {
				if arrivalTime, exists := arrivalTimes.Load(string(rowcodec.EncodeRowKey("t", row))); exists {
					assert.Less(t, time.Since(arrivalTime.(time.Time)), maxWait, row)
				}
			}
			return nil
		}
		f.startWorker(worker, timer)
		for index := range rowCount {
			f.setCells("x", fmt.Sprint("t:a", index), fmt.Sprint("t:z", index))
			time.Sleep(40 * time.Millisecond)
		}
		f.waitForObserver(timer)
		require.Greater(t, lateCount.Load(), int64(3))
	})
}

// Otherwise the stores' connections and polls would grow with the number of workers.
func TestStandbyWorkerSendsNoRequestUntilItTakesOver(t *testing.T) {
	clustertest.RunInVirtualTime(t, func(t *testing.T) {
		f := startFixture(t, clustertest.Options{})
		f.subscribe()
		stopActive := f.startNamedWorker(f.client, "active", newRunCounter())
		var requestCount atomic.Int64
		f.startNamedWorker(f.cluster.NewClient(interceptRequests(func(*pb.Request) responseInterceptor {
			requestCount.Add(1)
			return nil
		})), "standby", newRunCounter())
		f.setCells("1", "t:m")
		f.waitForObserver(newRunCounter())
		require.Zero(t, requestCount.Load())

		stopActive()
		f.setCells("2", "t:m")
		f.waitForObserver(newRunCounter())
		require.EqualValues(t, 2, f.getSum("runs:m"))
	})
}

// The first worker renews its assignment while its only slot is stuck.
func TestSaturatedWorkerIsRelieved(t *testing.T) {
	clustertest.RunInVirtualTime(t, func(t *testing.T) {
		f := startFixture(t, clustertest.Options{})
		f.subscribe()
		stuck := newRunCounter()
		stuck.MaxBatchRows = 1
		stuck.Observe = func(ctx context.Context, _ client.ReadWriter, _ []string) error {
			<-ctx.Done()
			return ctx.Err()
		}
		f.startNamedWorker(f.client, "stuck", stuck)
		f.startNamedWorker(f.client, "standby", newRunCounter())
		for index := range 5 {
			f.setCells("x", fmt.Sprintf("t:%d", index))
		}
		f.waitUntil("only the stuck row is left", func() bool { return f.getObserverProgress().Backlog == 1 })
	})
}

// Observer transactions overlap in every shard. If each inherited the bound of the one
// before, default queries would also lag by the time that it spent before its prewrite.
func TestLockDoesNotInheritBoundOfOlderLock(t *testing.T) {
	clustertest.RunInVirtualTime(t, func(t *testing.T) {
		f := startFixture(t, clustertest.Options{})
		f.splitAt("u:")
		older, newer := f.beginRaw("t:a"), f.beginRaw("t:b")
		older.prewriteEach(newSet("t:a", "x"))
		beforePrewrite := f.allocateTimestamp()
		f.waitForStable("u:")
		newer.prewriteEach(newSet("t:b", "x"))
		older.commitPrimary()
		f.waitUntil("the stable timestamp passes the start of the newer lock", func() bool { return f.getProgress("t:a").StableTimestamp >= beforePrewrite })
		require.EqualValues(t, 1, f.getProgress("t:a").LockedRowCount)
	})
}
