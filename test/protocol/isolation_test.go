package protocol_test

import (
	"context"
	"errors"
	"slices"
	"strings"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/cutwater/cutwater/client"
	"github.com/cutwater/cutwater/clustertest"
	"github.com/cutwater/cutwater/observer"
	"github.com/cutwater/cutwater/proto/pb"
)

// newClientWithOutage returns a client for which the shards from boundary on have
// no leader while isDown is set.
func (f *fixture) newClientWithOutage(boundary string, isDown *atomic.Bool) *client.Client {
	return f.cluster.NewClient(interceptRequests(func(request *pb.Request) responseInterceptor {
		if isDown.Load() && string(request.Start) >= boundary {
			return refuseRequest(request)
		}
		return nil
	}))
}

// Retried without a limit, a failing row would occupy a worker for ever. Dropped,
// it would leave the views wrong.
func TestQuarantinedRowIsShownByWaitAndCuredByNewVersion(t *testing.T) {
	clustertest.RunInVirtualTime(t, func(t *testing.T) {
		f := startFixture(t, clustertest.Options{})
		strict := newRunCounter()
		strict.Observe = func(ctx context.Context, transaction client.ReadWriter, rows []string) error {
			for _, row := range rows {
				if cell, err := transaction.Get(ctx, parseKey("t:"+row)); err != nil {
					return err
				} else if string(cell.Value) == "malformed" {
					return errors.New("value is malformed")
				}
			}
			return newRunCounter().Observe(ctx, transaction, rows)
		}
		f.startWorker(f.client, strict)
		before := f.setCells("valid", "t:a")
		committed := f.setCells("malformed", "t:m")

		_, err := observer.Wait(f.ctx, f.client, strict, committed)
		var blocked *observer.BlockedError
		require.ErrorAs(t, err, &blocked)
		require.NoError(t, f.ctx.Err())
		require.Equal(t, []client.BlockedRow{{Row: "m", Cause: "value is malformed", Quarantined: true, Timestamp: committed}}, blocked.Rows)
		require.EqualError(t, err, `1 rows are blocked: "m" (value is malformed)`)

		// Earlier changes can be waited for, and later ones are processed.
		watermark, err := observer.Wait(f.ctx, f.client, strict, before)
		require.NoError(t, err)
		require.Equal(t, committed-1, watermark.Processed)
		f.setCells("valid", "t:z")
		f.waitUntil("another row is processed", func() bool { return f.getSum("runs:z") == 1 })

		// The correction is a secondary that stays locked until Wait has asked twice.
		correction := f.beginRaw("p:a")
		correction.prewriteEach(newSet("p:a", "x"), newSet("t:m", "valid"))
		correction.commitPrimary()
		var pollCount atomic.Int64
		waitingClient := f.cluster.NewClient(interceptRequests(func(request *pb.Request) responseInterceptor {
			if request.GetProgress() != nil && pollCount.Add(1) == 2 {
				f.enableResolvers()
			}
			return nil
		}))
		watermark, err = observer.Wait(f.ctx, waitingClient, strict, client.Timestamp(correction.commitTimestamp))
		require.NoError(t, err)
		require.Empty(t, watermark.BlockedRows)
		require.EqualValues(t, 1, f.getSum("runs:m"))
	})
}

// Requests to one store share a stream. One that waits must not delay the others,
// however many wait.
func TestBlockedRequestsDelayNoOtherCommit(t *testing.T) {
	clustertest.RunInVirtualTime(t, func(t *testing.T) {
		const readerCount = 200
		f := startFixture(t, clustertest.Options{})
		x := f.beginRaw("t:m")
		x.prewriteEach(newSet("t:m", "x"))
		snapshot := f.openSnapshot(f.allocateTimestamp())
		results := make(chan error, readerCount)
		for range readerCount {
			go func() {
				_, err := snapshot.Get(f.ctx, parseKey("t:m"))
				results <- err
			}()
		}
		f.waitUntil("the readers wait", func() bool { return f.getEventCount("read_lock_waits") >= readerCount })
		f.setCells("x", "t:a", "t:z")
		require.Equal(t, "xx", f.getValue("t:a")+f.getValue("t:z"))
		require.Empty(t, results)
		x.commitPrimary()
		for range readerCount {
			require.NoError(t, <-results)
		}
	})
}

// One row of a batch writes to an unavailable shard. The other rows must commit,
// and that row must wait without being quarantined or dropped.
func TestUnavailableShardDelaysOnlyRowsThatTouchIt(t *testing.T) {
	clustertest.RunInVirtualTime(t, func(t *testing.T) {
		f := startFixture(t, clustertest.Options{})
		f.enableResolvers()
		f.splitAt("z:")
		var isDown atomic.Bool
		isDown.Store(true)
		fanOut := newRunCounter()
		fanOut.Observe = func(ctx context.Context, transaction client.ReadWriter, rows []string) error {
			if slices.Contains(rows, "remote") {
				transaction.Add(parseKey("z:total"), 1)
			}
			return newRunCounter().Observe(ctx, transaction, rows)
		}
		f.subscribe()
		committed := f.setCells("x", "t:a", "t:b", "t:remote", "t:y", "t:z")
		f.waitForAllStable()
		f.startWorker(f.newClientWithOutage("z:", &isDown), fanOut)

		var progress client.Progress
		f.waitUntil("only the blocked row remains", func() bool {
			progress = f.getObserverProgress()
			return progress.Backlog == 0
		})
		require.Len(t, progress.BlockedRows, 1)
		require.Equal(t, "remote", progress.BlockedRows[0].Row)
		require.Contains(t, progress.BlockedRows[0].Cause, client.ErrUnavailable.Error())
		require.Equal(t, committed-1, progress.Processed)
		for row, expected := range map[string]int64{"a": 1, "b": 1, "remote": 0, "y": 1, "z": 1} {
			require.Equal(t, expected, f.getSum("runs:"+row), "row %s", row)
		}
		claimedCount := f.getEventCount("claimed_rows")
		f.waitUntil("the row has been retried repeatedly", func() bool { return f.getEventCount("claimed_rows") >= claimedCount+4 })
		require.False(t, f.getObserverProgress().BlockedRows[0].Quarantined)

		// Wait names the row when its context ends.
		ctx, cancel := context.WithCancel(f.ctx)
		defer cancel()
		var pollCount atomic.Int64
		_, err := observer.Wait(ctx, f.cluster.NewClient(interceptRequests(func(request *pb.Request) responseInterceptor {
			if request.GetProgress() != nil && pollCount.Add(1) == 3 {
				cancel()
			}
			return nil
		})), fanOut, committed)
		require.ErrorIs(t, err, context.Canceled)
		require.ErrorContains(t, err, `"remote"`)

		isDown.Store(false)
		f.waitForObserver(fanOut)
		require.Equal(t, []int64{1, 1}, []int64{f.getSum("runs:remote"), f.getSum("z:total")})
	})
}

// A worker that starts during an outage of one shard of the observed table must
// process the other shards.
func TestWorkerStartsWhileObservedShardIsUnavailable(t *testing.T) {
	clustertest.RunInVirtualTime(t, func(t *testing.T) {
		f := startFixture(t, clustertest.Options{})
		f.splitAt("t:z")
		var isDown atomic.Bool
		isDown.Store(true)
		f.startWorker(f.newClientWithOutage("t:z", &isDown), newRunCounter())
		f.setCells("x", "t:a")
		f.waitUntil("the row of the available shard is processed", func() bool { return f.getSum("runs:a") == 1 })
	})
}

// A data directory of version 4 can have one name for tables that share no shard. A worker
// must not take the rows of the other table for its own.
func TestWorkerIgnoresRowsOfAnotherTable(t *testing.T) {
	clustertest.RunInVirtualTime(t, func(t *testing.T) {
		f := startFixture(t, clustertest.Options{})
		f.splitAt("m:")
		var foreignRow atomic.Pointer[string]
		duplicate := observer.Observer{Name: subscription.Observer, Table: "a_long_table_name", Column: column}
		duplicate.Observe = func(_ context.Context, _ client.ReadWriter, rows []string) error {
			if index := slices.IndexFunc(rows, func(row string) bool { return !strings.HasPrefix(row, "own") }); index >= 0 {
				foreignRow.Store(&rows[index])
			}
			return nil
		}
		f.registerAsVersion4("t:", "t:", 0)
		f.registerAsVersion4(duplicate.Table+":", duplicate.Table+":", 0)
		require.ErrorContains(t, observer.Register(f.ctx, f.client, duplicate), "already registered")
		f.setCells("x", "t:a", "t:"+strings.Repeat("b", 40))
		f.waitForAllStable()
		// The worker runs until its registration is refused, which these failures postpone.
		f.runWorker(f.cluster.NewClient(interceptRequests(func(request *pb.Request) responseInterceptor {
			if request.GetObserve() != nil || request.GetInspect() != nil {
				return refuseRequest(request)
			}
			return nil
		})), duplicate)
		f.setCells("x", duplicate.Table+":own")
		f.waitForObserver(duplicate)
		require.Nil(t, foreignRow.Load())
		require.Equal(t, 2, f.getObserverProgress().Backlog)
	})
}
