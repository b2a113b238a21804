package protocol_test

import (
	"context"
	"errors"
	"fmt"
	"iter"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/cutwater/cutwater/client"
	"github.com/cutwater/cutwater/clustertest"
	"github.com/cutwater/cutwater/internal/protocol/rowcodec"
	"github.com/cutwater/cutwater/internal/protocol/workerclient"
	"github.com/cutwater/cutwater/observer"
	"github.com/cutwater/cutwater/proto/pb"
)

func newBackfilledCounter() observer.Observer {
	counter := newRunCounter()
	counter.Backfill = true
	return counter
}

// setNumberedRows sets rowCount cells in the rows from prefix on.
func (f *fixture) setNumberedRows(prefix string, rowCount int) client.Timestamp {
	f.t.Helper()
	rows := make([]string, rowCount)
	for index := range rows {
		rows[index] = fmt.Sprintf("%s%05d", prefix, index)
	}
	return f.setCells("x", rows...)
}

func collectResults[Result any](t *testing.T, scan iter.Seq2[Result, error]) (results []Result) {
	t.Helper()
	for result, err := range scan {
		require.NoError(t, err)
		results = append(results, result)
	}
	return results
}

// requireRunCounts checks that the counter has run runCount times for each of rowCount rows.
func (f *fixture) requireRunCounts(rowCount int, runCount int64) {
	f.t.Helper()
	counters := collectResults(f.t, f.openSnapshot(f.allocateTimestamp()).ScanCounters(f.ctx, client.Range{Table: "runs"}))
	require.Equal(f.t, rowCount, len(counters))
	for _, counter := range counters {
		require.Equal(f.t, runCount, counter.GetValue(0), "runs of row %q", counter.Row)
	}
}

// waitForBackfillRow waits until the shard of row has notified some rows, or all.
func (f *fixture) waitForBackfillRow(row string) {
	f.t.Helper()
	f.waitUntil("the backfill has advanced", func() bool {
		columns := f.callRow(row, &pb.Request{Body: &pb.Request_Inspect{Inspect: &pb.InspectRequest{}}}).Inspect.ObservedColumns
		return string(columns[0].BackfillRow) != "t:"
	})
}

func TestBackfillResumesAndRunsOnceForEachRow(t *testing.T) {
	t.Parallel()
	forEachLeaderChange(t, func(t *testing.T, f *fixture, changeLeader func()) {
		f.enableResolvers()
		f.setNumberedRows("t:a", 10)
		f.setNumberedRows("t:m", 1500)
		f.setNumberedRows("t:p", 100)
		f.setCells("x", "s:other table", "u:other table", "t:n deleted")
		_, err := f.client.Update(f.ctx, func(transaction client.ReadWriter) error {
			transaction.Delete(parseKey("t:n deleted"))
			transaction.Set(client.Key{Table: "t", Row: "n", Column: "other column"}, nil)
			return nil
		})
		require.NoError(t, err)
		f.waitForAllStable()
		require.NoError(t, observer.Register(f.ctx, f.client, newBackfilledCounter()))
		f.waitForBackfillRow("t:m")
		changeLeader()
		f.startWorker(f.client, newBackfilledCounter())
		require.False(t, f.waitForObserver(newBackfilledCounter()).IsBackfilling)
		f.requireRunCounts(1610, 1)

		// A finished backfill stays finished.
		changeLeader()
		require.NoError(t, observer.Register(f.ctx, f.client, newBackfilledCounter()))
		require.False(t, f.getObserverProgress().IsBackfilling)
	})
}

// The backlog limit of 4 makes the backfill notify one row at a time, so its queue is
// empty after each report, and it has listed all rows before the last.
func TestWatermarkIsZeroUntilBackfillIsProcessed(t *testing.T) {
	clustertest.RunInVirtualTime(t, func(t *testing.T) {
		f := startFixture(t, clustertest.Options{MaxBacklog: 4})
		f.setNumberedRows("t:", 3)
		f.waitForAllStable()
		require.NoError(t, observer.Register(f.ctx, f.client, newBackfilledCounter()))
		f.waitForAllStable()
		requireIncomplete := func() {
			progress := f.getObserverProgress()
			require.True(t, progress.IsBackfilling)
			require.Zero(t, progress.Processed+progress.ProcessedExceptQuarantined)
		}
		for range 3 {
			requireIncomplete()
			claim := f.claimRows(10)
			require.Len(t, claim.Rows, 1)
			requireIncomplete()
			f.reportResult(claim, workerclient.RowResult{Row: claim.Rows[0].Row, ProcessedThrough: claim.Rows[0].Timestamp})
		}
		f.waitForObserver(newBackfilledCounter())
	})
}

func TestBackfillLeavesRoomForWrites(t *testing.T) {
	clustertest.RunInVirtualTime(t, func(t *testing.T) {
		f := startFixture(t, clustertest.Options{MaxBacklog: 40})
		f.setNumberedRows("t:a", 100)
		f.waitForAllStable()
		counter := newThrottlingCounter()
		counter.Backfill = true
		require.NoError(t, observer.Register(f.ctx, f.client, counter))
		f.waitForBackfillRow("t:a")
		for index := range 10 {
			f.setCells("x", fmt.Sprint("t:b", index))
			f.waitForStable("t:a")
		}
		require.Equal(t, 20, f.getObserverProgress().Backlog)
	})
}

// A merge copies the column to rows that the registration has yet to reach.
func TestMergeDuringRegistrationBackfillsBothSides(t *testing.T) {
	t.Parallel()
	for _, registeredRow := range []string{"t:a", "t:m"} {
		t.Run(registeredRow, func(t *testing.T) {
			clustertest.RunInVirtualTime(t, func(t *testing.T) {
				f := startFixture(t, clustertest.Options{})
				f.splitAt("t:l")
				f.setCells("x", "t:a", "t:m")
				f.waitForAllStable()
				observed := &pb.ObservedColumn{Observer: "count", TablePrefix: []byte("t:"), Column: []byte(column), BackfillTimestamp: f.allocateTimestamp(), BackfillRow: []byte("t:")}
				f.callRow(registeredRow, &pb.Request{Body: &pb.Request_Observe{Observe: observed}})
				f.waitForBackfillRow(registeredRow)
				f.mergeAt("t:a", "t:l")
				f.startWorker(f.client, newBackfilledCounter())
				f.waitForObserver(newBackfilledCounter())
				f.requireRunCounts(2, 1)
			})
		})
	}
}

// As in a combine queue, a transaction notifies one shard and writes the backfill column
// in another. The first is not yet registered, so only the backfill can find the change.
func TestBackfillFindsCellWhoseNotificationPrecededRegistration(t *testing.T) {
	t.Parallel()
	counter := newBackfilledCounter()
	counter.Column, counter.BackfillColumn = "notified", column
	commitChange := func(f *fixture) *rawTransaction {
		x := f.beginRaw("s:primary")
		x.prewriteEach(newSet("s:primary", "x"), rowWrite{"t:a", rowcodec.Mutation{Operation: rowcodec.OperationNotify, Column: []byte(counter.Column)}}, newSet("t:m", "x"))
		x.commitPrimary()
		x.resolveRows("t:a")
		return x
	}
	for name, interleave := range map[string]func(*fixture){
		"the cell is locked": func(f *fixture) {
			x := commitChange(f)
			require.NoError(f.t, observer.Register(f.ctx, f.client, counter))
			f.waitForBackfillRow("t:a")
			f.waitForStable("t:a")
			x.resolveRows("t:m")
		},
		"the cell's shard is registered first": func(f *fixture) {
			f.callRow("t:m", &pb.Request{Body: &pb.Request_Observe{Observe: &pb.ObservedColumn{
				Observer: counter.Name, TablePrefix: []byte("t:"), Column: []byte(counter.Column),
				BackfillTimestamp: f.allocateTimestamp(), BackfillRow: []byte("t:"), BackfillColumn: []byte(column),
			}}})
			// This backfill starts no earlier than the other could.
			witness := observer.Observer{Name: "witness", Table: "u", Column: column, Backfill: true}
			require.NoError(f.t, observer.Register(f.ctx, f.client, witness))
			f.waitForObserver(witness)
			commitChange(f).resolveRows("t:m")
		},
	} {
		t.Run(name, func(t *testing.T) {
			clustertest.RunInVirtualTime(t, func(t *testing.T) {
				f := startFixture(t, clustertest.Options{})
				f.splitAt("t:l", "u:")
				interleave(f)
				f.startWorker(f.client, counter)
				f.waitForObserver(counter)
				f.requireRunCounts(1, 1)
			})
		})
	}
}

// A backup that lists a backfill as finished before and after its first pass does not restart it.
func TestPartlyRegisteredBackfillIsListedAsUnfinished(t *testing.T) {
	clustertest.RunInVirtualTime(t, func(t *testing.T) {
		f := startFixture(t, clustertest.Options{})
		f.splitAt("t:", "t:l", "u:")
		isBackfilling := func() bool {
			subscriptions, err := f.client.ListSubscriptions(f.ctx)
			require.NoError(t, err)
			require.Len(t, subscriptions, 1)
			return subscriptions[0].IsBackfilling
		}
		observed := &pb.ObservedColumn{Observer: "count", TablePrefix: []byte("t:"), Column: []byte(column), BackfillTimestamp: f.allocateTimestamp(), BackfillRow: []byte("t:")}
		for _, step := range []struct {
			row      string
			expected bool
		}{{"t:a", true}, {"t:m", false}} {
			f.callRow(step.row, &pb.Request{Body: &pb.Request_Observe{Observe: observed}})
			f.waitForBackfillRow(step.row)
			require.Equal(t, step.expected, isBackfilling(), "after the registration in the shard of %q", step.row)
		}
	})
}

func TestMergeWithOtherTableDoesNotRepeatBackfill(t *testing.T) {
	clustertest.RunInVirtualTime(t, func(t *testing.T) {
		f := startFixture(t, clustertest.Options{})
		f.splitAt("t:")
		f.setCells("x", "t:a")
		weak := newBackfilledCounter()
		weak.Weak = true
		f.startWorker(f.client, weak)
		f.waitForObserver(weak)
		f.mergeAt("s:a", "t:")
		f.waitForObserver(weak)
		f.requireRunCounts(1, 1)
	})
}

func TestBackfillRunsDespiteAcksOfEarlierRegistration(t *testing.T) {
	clustertest.RunInVirtualTime(t, func(t *testing.T) {
		f := startFixture(t, clustertest.Options{})
		f.startWorker(f.client, newRunCounter())
		f.setCells("x", "t:a")
		f.waitForObserver(newRunCounter())
		require.NoError(t, observer.Unregister(f.ctx, f.client, newRunCounter()))
		require.NoError(t, observer.Register(f.ctx, f.client, newBackfilledCounter()))
		f.waitForObserver(newBackfilledCounter())
		f.requireRunCounts(1, 2)
	})
}

func TestWaitNamesQuarantinedRowOfBackfill(t *testing.T) {
	clustertest.RunInVirtualTime(t, func(t *testing.T) {
		f := startFixture(t, clustertest.Options{})
		committed := f.setCells("x", "t:a")
		failing := newBackfilledCounter()
		failing.Observe = func(context.Context, client.ReadWriter, []string) error { return errors.New("injected failure") }
		f.startWorker(f.client, failing)
		_, err := observer.Wait(f.ctx, f.client, failing, committed)
		require.EqualError(t, err, `1 rows are blocked: "a" (injected failure)`)
	})
}

func TestUnregisterEndsBackpressureAndKeepsOtherObservers(t *testing.T) {
	clustertest.RunInVirtualTime(t, func(t *testing.T) {
		f := startFixture(t, clustertest.Options{StoreCount: 3, MaxBacklog: 5})
		abandoned := observer.Observer{Name: "abandoned", Table: "t", Column: column, ThrottlesWrites: true}
		require.NoError(t, observer.Register(f.ctx, f.client, abandoned))
		f.setNumberedRows("t:m", 4)
		f.waitForAllStable()
		f.subscribe()
		f.setCells("x", "t:n")
		_, err := f.trySetCells(f.client, "x", "t:o")
		require.ErrorIs(t, err, client.ErrOverloaded)
		// The first of these shards has no row of the table, and inherits its observers.
		f.splitAt("t:")

		expected := subscription
		expected.RegistrationTimestamp = f.listSubscriptions()[1].RegistrationTimestamp
		require.NoError(t, observer.Unregister(f.ctx, f.client, abandoned))
		f.setCells("x", "t:o")
		for _, changeLeader := range []func(){func() {}, func() { f.rotateLeader("t:m") }, func() { f.mergeAt("s:", "t:") }, f.restartStores} {
			changeLeader()
			subscriptions, err := f.client.ListSubscriptions(f.ctx)
			require.NoError(t, err)
			require.Equal(t, []client.Subscription{expected}, subscriptions)
			require.Len(t, collectResults(t, f.client.ScanNotifications(f.ctx, client.Range{Table: "t"})), 2)
		}
		_, err = observer.GetProgress(f.ctx, f.client, abandoned)
		require.EqualError(t, err, `observer "abandoned" is not registered`)
	})
}

// The downstream observer has no notification until the upstream one has run, so its own
// watermark passes the change while nothing reflects it.
func TestWaitFollowsUpstreamObservers(t *testing.T) {
	clustertest.RunInVirtualTime(t, func(t *testing.T) {
		f := startFixture(t, clustertest.Options{})
		upstream := observer.Observer{Name: "copy", Table: "s", Column: column, Observe: func(_ context.Context, transaction client.ReadWriter, rows []string) error {
			transaction.Set(parseKey("t:"+rows[0]), nil)
			return nil
		}}
		downstream := newRunCounter()
		downstream.Upstream = []observer.Observer{upstream}
		require.NoError(t, observer.Register(f.ctx, f.client, upstream, downstream))
		committed := f.setCells("x", "s:a")
		f.waitForAllStable()

		var upstreamPollCount, downstreamPollCount atomic.Int64
		waitingClient := f.cluster.NewClient(interceptRequests(func(request *pb.Request) responseInterceptor {
			switch request.GetProgress().GetObserver() {
			case upstream.Name:
				upstreamPollCount.Add(1)
			case downstream.Name:
				downstreamPollCount.Add(1)
			}
			return nil
		}))
		result := make(chan error, 1)
		go func() {
			_, err := observer.Wait(f.ctx, waitingClient, downstream, committed)
			result <- err
		}()
		for index, pollCount := range []*atomic.Int64{&upstreamPollCount, &downstreamPollCount} {
			f.waitUntil("Wait polls again or returns", func() bool { return pollCount.Load() > 2 || len(result) > 0 })
			require.Empty(t, result, "Wait returned before observer %d ran", index)
			f.startWorker(f.client, []observer.Observer{upstream, downstream}[index])
		}
		require.NoError(t, <-result)
		f.requireRunCounts(1, 1)
	})
}

func TestScansListLocksAndNotificationsAcrossShards(t *testing.T) {
	clustertest.RunInVirtualTime(t, func(t *testing.T) {
		f := startFixture(t, clustertest.Options{})
		f.splitAt("t:l")
		f.subscribe()
		const pagedRowCount = 9000
		first := f.setCells("x", "t:a")
		claim := f.claimRows(1)
		defer claim.Finish()
		second := f.setNumberedRows("t:m", pagedRowCount)
		f.waitForAllStable()
		notifications := collectResults(t, f.client.ScanNotifications(f.ctx, client.Range{Table: "t"}))
		require.Equal(t, 1+pagedRowCount, len(notifications))
		require.Equal(t, []client.Notification{
			{Key: parseKey("t:a"), Observer: "count", Timestamp: first, State: "claimed"},
			{Key: parseKey("t:m00000"), Observer: "count", Timestamp: second, State: "ready"},
		}, notifications[:2])
		require.Equal(t, notifications[2:5], collectResults(t, f.client.ScanNotifications(f.ctx, client.Range{Table: "t", Start: "m00001", Limit: 3})))
		require.Empty(t, collectResults(t, f.client.ScanNotifications(f.ctx, client.Range{Table: "t", Column: "other"})))

		x := f.beginRaw("t:b")
		x.prewriteEach(newSet("t:b", "x"))
		require.NoError(t, x.tryPrewrite(newReadLock("t:n"), newAdd("t:o", 1), newSet("u:a", "x")))
		var expected []client.Lock
		for _, lock := range [][2]string{{"t:b", "set"}, {"t:n", "read"}, {"t:o", "add"}} {
			expected = append(expected, client.Lock{Key: parseKey(lock[0]), Operation: lock[1], StartTimestamp: client.Timestamp(x.startTimestamp), Primary: client.Key{Table: "t", Row: "b"}})
		}
		require.Equal(t, expected, collectResults(t, f.client.ScanLocks(f.ctx, client.Range{Table: "t"})))
	})
}
