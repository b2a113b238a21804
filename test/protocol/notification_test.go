package protocol_test

import (
	"context"
	"errors"
	"fmt"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/cutwater/cutwater/client"
	"github.com/cutwater/cutwater/clustertest"
	"github.com/cutwater/cutwater/internal/protocol/workerclient"
	"github.com/cutwater/cutwater/observer"
	"github.com/cutwater/cutwater/proto/pb"
)

// subscription is that of newRunCounter.
var subscription = client.Subscription{Observer: "count", Table: "t", Column: column}

func (f *fixture) subscribe() {
	f.t.Helper()
	require.NoError(f.t, f.client.Subscribe(f.ctx, subscription))
}

// claimRows returns the next claim from any store.
func (f *fixture) claimRows(maxRowCount int) (claim *workerclient.Claim) {
	f.t.Helper()
	f.waitUntil("rows are claimed", func() bool {
		storeIDs, _ := workerclient.New(f.client).ListStores(f.ctx)
		for _, storeID := range storeIDs {
			if claim, _ = workerclient.New(f.client).ClaimRows(f.ctx, storeID, subscription, maxRowCount); claim != nil {
				return true
			}
		}
		return false
	})
	return claim
}

func (f *fixture) reportResult(claim *workerclient.Claim, result workerclient.RowResult) {
	f.t.Helper()
	require.NoError(f.t, claim.Report(f.ctx, []workerclient.RowResult{result}))
	claim.Finish()
}

func (f *fixture) getObserverProgress() client.Progress {
	f.t.Helper()
	progress, err := f.client.GetProgress(f.ctx, subscription)
	require.NoError(f.t, err)
	return progress
}

// The writer dies after its commit point, and nobody reads the locked row. Unless
// the leader sweeps the lock and notifies, the change is never observed.
func TestStrandedLockIsSweptAndNotifies(t *testing.T) {
	t.Parallel()
	forEachLeaderChange(t, func(t *testing.T, f *fixture, changeLeader func()) {
		f.splitAt("u:")
		f.subscribe()
		x := f.beginRaw("p:a")
		x.prewriteEach(newSet("p:a", "x"), newSet("t:m", "x"))
		x.commitPrimary()
		changeLeader()
		f.waitForStable("u:")
		require.Less(t, uint64(f.getObserverProgress().Processed), x.commitTimestamp)
		f.enableResolvers()
		require.Equal(t, []workerclient.NotifiedRow{{Row: "m", Timestamp: client.Timestamp(x.commitTimestamp)}}, f.claimRows(10).Rows)
	})
}

// A change that starts before a run and commits after it is unseen by that run, so
// the run's result must not clear its notification.
func TestClearingKeepsNewerNotification(t *testing.T) {
	t.Parallel()
	forEachLeaderChange(t, func(t *testing.T, f *fixture, changeLeader func()) {
		f.subscribe()
		first := f.setCells("1", "t:m")
		x := f.beginRaw("t:m")
		claim := f.claimRows(10)
		runStart := client.Timestamp(f.allocateTimestamp())
		x.prewriteEach(newSet("t:m", "2"))
		x.commitPrimary()
		f.waitForAllStable()
		require.Equal(t, first-1, f.getObserverProgress().Processed)

		f.reportResult(claim, workerclient.RowResult{Row: "m", ProcessedThrough: runStart})
		changeLeader()
		f.waitForAllStable()
		second := client.Timestamp(x.commitTimestamp)
		progress := f.getObserverProgress()
		require.Equal(t, second-1, progress.Processed)
		require.Equal(t, 1, progress.Backlog)
		require.Equal(t, []workerclient.NotifiedRow{{Row: "m", Timestamp: second}}, f.claimRows(10).Rows)
	})
}

// A claim that never expired would stall its rows after its worker died.
func TestAbandonedClaimExpires(t *testing.T) {
	clustertest.RunInVirtualTime(t, func(t *testing.T) {
		f := startFixture(t, clustertest.Options{})
		f.subscribe()
		committed := f.setCells("x", "t:m")
		abandoned := f.claimRows(10)
		abandoned.Finish()
		claim := f.claimRows(10)
		require.Equal(t, abandoned.Rows, claim.Rows)
		// The failure of an expired claim does not block the row of the current one.
		f.reportResult(abandoned, workerclient.RowResult{Row: "m", Err: errors.New("stale result")})
		require.Empty(t, f.getObserverProgress().BlockedRows)
		f.reportResult(claim, workerclient.RowResult{Row: "m", ProcessedThrough: committed})
		require.Zero(t, f.getObserverProgress().Backlog)
	})
}

// No commit follows the change of leader, so only that change can wake the
// workers. A claim that is no longer renewed must not hold the rows either.
func TestNotifiedRowsAreOfferedAfterLeaderChange(t *testing.T) {
	t.Parallel()
	forEachLeaderChange(t, func(t *testing.T, f *fixture, changeLeader func()) {
		f.subscribe()
		f.setCells("x", "t:m", "t:n", "t:p")
		f.waitForAllStable()
		abandoned := f.claimRows(10)
		require.Len(t, abandoned.Rows, 3)
		abandoned.Finish()
		changeLeader()
		f.startWorker(f.client, newRunCounter())
		f.waitForObserver(newRunCounter())
		require.Equal(t, []int64{1, 1, 1}, []int64{f.getSum("runs:m"), f.getSum("runs:n"), f.getSum("runs:p")})
	})
}

// Cleared notifications that stayed in the engine would be loaded by every leader.
func TestClearedNotificationsAreDeleted(t *testing.T) {
	t.Parallel()
	forEachLeaderChange(t, func(t *testing.T, f *fixture, changeLeader func()) {
		f.subscribe()
		var committed client.Timestamp
		for range 20 {
			committed = f.setCells("x", "t:m")
		}
		f.reportResult(f.claimRows(10), workerclient.RowResult{Row: "m", ProcessedThrough: committed})
		changeLeader()
		f.waitForAllStable()
		progress := f.getObserverProgress()
		require.Zero(t, progress.Backlog)
		require.Greater(t, progress.Processed, committed)
	})
}

// The observer's run has committed and cleared the notification, but its write to
// a view is still locked. A wait that returned now would be followed by a stale read.
func TestWaitCoversLockedSecondariesOfTheRun(t *testing.T) {
	clustertest.RunInVirtualTime(t, func(t *testing.T) {
		f := startFixture(t, clustertest.Options{})
		f.splitAt("t:")
		f.startWorker(f.cluster.NewClient(interceptRequests(func(request *pb.Request) responseInterceptor {
			if request.GetResolve() != nil {
				return dropRequest(request)
			}
			return nil
		})), newRunCounter())
		committed := f.setCells("x", "t:m")
		var watermark observer.Watermark
		f.waitUntil("the change is processed", func() bool {
			watermark, _ = observer.GetWatermark(f.ctx, f.client, newRunCounter())
			return watermark.Processed >= committed
		})
		require.EqualValues(t, 1, f.getProgress("runs:m").LockedRowCount)

		// The lock can be resolved only once Wait has asked its shard twice.
		var pollCount atomic.Int64
		waitingClient := f.cluster.NewClient(interceptRequests(func(request *pb.Request) responseInterceptor {
			if request.GetProgress() != nil && len(request.Start) == 0 && pollCount.Add(1) == 2 {
				f.enableResolvers()
			}
			return nil
		}))
		_, err := observer.Wait(f.ctx, waitingClient, newRunCounter(), committed)
		require.NoError(t, err)
		var counter client.Counter
		_, err = f.client.View(f.ctx, 0, func(reader client.Reader) (err error) {
			counter, err = reader.Sum(f.ctx, parseKey("runs:m"))
			return err
		})
		require.NoError(t, err)
		require.EqualValues(t, 1, counter.GetValue(0))
		require.EqualValues(t, 1, f.getSumAt("runs:m", uint64(watermark.Visible)))
	})
}

// A worker stalls in a run, its claim expires, and another worker processes the
// same change. The ack cell lets only one of the runs commit.
func TestConcurrentRunsOfOneChangeCommitOnce(t *testing.T) {
	clustertest.RunInVirtualTime(t, func(t *testing.T) {
		f := startFixture(t, clustertest.Options{})
		var runCount, reportCount atomic.Int64
		resume := make(chan struct{})
		stalling := newRunCounter()
		stalling.Observe = func(ctx context.Context, transaction client.ReadWriter, rows []string) error {
			if runCount.Add(1) == 1 {
				select {
				case <-resume:
				case <-ctx.Done():
				}
			}
			return newRunCounter().Observe(ctx, transaction, rows)
		}
		f.startWorker(f.cluster.NewClient(interceptRequests(func(request *pb.Request) responseInterceptor {
			if request.GetRenewClaim() != nil {
				return dropRequest(request)
			} else if request.GetFinishClaim() != nil {
				reportCount.Add(1)
			}
			return nil
		})), stalling)
		f.setCells("x", "t:m")
		f.waitForObserver(stalling)
		previousCount := reportCount.Load()
		close(resume)
		f.waitUntil("the stalled run has reported", func() bool { return reportCount.Load() > previousCount })
		require.EqualValues(t, 1, f.getSum("runs:m"))
	})
}

// The result of a committed run is lost, so the row is claimed again. The ack cell
// makes the second run skip it.
func TestChangeIsSkippedAfterLostResult(t *testing.T) {
	clustertest.RunInVirtualTime(t, func(t *testing.T) {
		f := startFixture(t, clustertest.Options{})
		var reportCount atomic.Int64
		f.startWorker(f.cluster.NewClient(interceptRequests(func(request *pb.Request) responseInterceptor {
			if request.GetFinishClaim() != nil && reportCount.Add(1) == 1 {
				request.Body = nil
			}
			return nil
		})), newRunCounter())
		f.setCells("x", "t:m")
		f.waitForObserver(newRunCounter())
		require.GreaterOrEqual(t, reportCount.Load(), int64(2))
		require.EqualValues(t, 1, f.getSum("runs:m"))
	})
}

func newThrottlingCounter() observer.Observer {
	counter := newRunCounter()
	counter.ThrottlesWrites = true
	return counter
}

// A backlog without a limit would exhaust the leader's memory.
func TestBackpressureCountsBacklogAndIgnoresBlockedRows(t *testing.T) {
	clustertest.RunInVirtualTime(t, func(t *testing.T) {
		const maxBacklog = 4
		f := startFixture(t, clustertest.Options{MaxBacklog: maxBacklog})
		require.NoError(t, observer.Register(f.ctx, f.client, newThrottlingCounter()))
		rowCount, isBlocked := 0, map[string]bool{}
		fillBacklog := func() {
			for range maxBacklog {
				rowCount++
				f.setCells("x", fmt.Sprintf("t:%d", rowCount))
			}
			_, err := f.trySetCells(f.client, "x", "other:a", "t:refused")
			require.ErrorIs(t, err, client.ErrOverloaded)
			require.ErrorContains(t, err, `observer "count"`)
			require.Empty(t, f.getValue("other:a")+f.getValue("t:refused"))
			// Writes that notify nobody are accepted.
			f.setCells("x", "other:b")
			f.addToCounter("t:1", 1)
		}
		for _, failure := range []error{errors.New("row is malformed"), client.ErrUnavailable} {
			fillBacklog()
			for f.getObserverProgress().Backlog > 0 {
				claim := f.claimRows(1)
				require.Len(t, claim.Rows, 1)
				// Retries of blocked rows stay claimed, so that they are not offered again.
				if row := claim.Rows[0].Row; !isBlocked[row] {
					isBlocked[row] = true
					f.reportResult(claim, workerclient.RowResult{Row: row, Err: failure})
				}
			}
		}
		fillBacklog()
		require.Len(t, f.getObserverProgress().BlockedRows, 2*maxBacklog)
	})
}

// Blocked rows have a limit of their own, or an observer that fails on every row
// would let them exhaust the leader's memory.
func TestBlockedRowsAreBounded(t *testing.T) {
	clustertest.RunInVirtualTime(t, func(t *testing.T) {
		f := startFixture(t, clustertest.Options{MaxBacklog: 1})
		failing := newThrottlingCounter()
		failing.Observe = func(context.Context, client.ReadWriter, []string) error { return errors.New("row is malformed") }
		f.startWorker(f.client, failing)
		var err error
		for index := 0; err == nil && index < 20; index++ {
			f.waitUntil("every row is blocked", func() bool { return f.getObserverProgress().Backlog == 0 })
			_, err = f.trySetCells(f.client, "x", fmt.Sprintf("t:%d", index))
		}
		require.ErrorIs(t, err, client.ErrOverloaded)
		require.Regexp(t, "blocked on 10 rows.*row is malformed", err.Error())
		require.Len(t, f.getObserverProgress().BlockedRows, 10)
	})
}

// A row is claimed for a change that is already acknowledged, and changes again
// before the run starts. The run skips it, and so must not clear the new change.
func TestSkippedRunKeepsChangeAfterItsClaim(t *testing.T) {
	clustertest.RunInVirtualTime(t, func(t *testing.T) {
		f := startFixture(t, clustertest.Options{})
		var reportCount, claimCount atomic.Int64
		secondChange := make(chan error, 1)
		f.startWorker(f.cluster.NewClient(interceptRequests(func(request *pb.Request) responseInterceptor {
			if request.GetFinishClaim() != nil && reportCount.Add(1) == 1 {
				request.Body = nil
			}
			return func(response *pb.Response) {
				if len(response.GetClaim().GetRows()) > 0 && claimCount.Add(1) == 2 {
					_, err := f.trySetCells(f.client, "2", "t:m")
					secondChange <- err
				}
			}
		})), newRunCounter())
		f.setCells("1", "t:m")
		f.waitUntil("the row is claimed again", func() bool { return len(secondChange) > 0 })
		require.NoError(t, <-secondChange)
		f.waitForObserver(newRunCounter())
		require.EqualValues(t, 2, f.getSum("runs:m"))
	})
}
