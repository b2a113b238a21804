package protocol_test

import (
	"context"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/cutwater/cutwater/client"
	"github.com/cutwater/cutwater/clustertest"
	"github.com/cutwater/cutwater/proto/pb"
)

func isCommit(request *pb.Request) bool {
	return request.GetDecide().GetAction() == pb.DecideRequest_COMMIT
}

// runUndeterminedUpdate sets "t:a" and adds to "t:m" through a client whose context
// ends as loseMessage loses the request or the response of the commit. The client's
// own repetition of the commit fails too.
func (f *fixture) runUndeterminedUpdate(loseMessage requestInterceptor) *client.UndeterminedError {
	f.t.Helper()
	f.splitAt("t:l")
	ctx, cancel := context.WithCancel(f.ctx)
	defer cancel()
	var isRepetitionRefused atomic.Bool
	defer f.waitUntil("the client repeats the commit", isRepetitionRefused.Load)
	c := f.cluster.NewClient(interceptRequests(func(request *pb.Request) responseInterceptor {
		if isCommit(request) && ctx.Err() != nil && !isRepetitionRefused.Swap(true) {
			// The store's own failure could be WRONG_STORE or PENDING, after which the
			// router would send the commit again.
			request.Body = nil
			return func(response *pb.Response) {
				response.Failure = pb.NewFailure(pb.Failure_INVALID, "injected refusal")
			}
		}
		if !isCommit(request) || ctx.Err() != nil {
			return nil
		}
		interceptResponse := loseMessage(request)
		return func(response *pb.Response) {
			interceptResponse(response)
			cancel()
		}
	}))
	runCount := 0
	_, err := c.Update(ctx, func(transaction client.ReadWriter) error {
		runCount++
		transaction.Set(parseKey("t:a"), []byte("x"))
		transaction.Add(parseKey("t:m"), 1)
		return nil
	})
	var undetermined *client.UndeterminedError
	require.ErrorAs(f.t, err, &undetermined)
	require.ErrorIs(f.t, err, client.ErrUndetermined)
	require.NotErrorIs(f.t, err, client.ErrConflict)
	require.NotErrorIs(f.t, err, context.Canceled)
	require.Equal(f.t, 1, runCount)
	return undetermined
}

func loseResponse(*pb.Request) responseInterceptor { return dropResponse }

// Reporting a lost response as a failure would make the caller apply the
// transaction twice.
func TestUndeterminedCommitIsSettledOnce(t *testing.T) {
	t.Parallel()
	for name, loseMessage := range map[string]requestInterceptor{"request lost": dropRequest, "response lost": loseResponse} {
		t.Run(name, func(t *testing.T) {
			clustertest.RunInVirtualTime(t, func(t *testing.T) {
				f := startFixture(t, clustertest.Options{})
				undetermined := f.runUndeterminedUpdate(loseMessage)
				f.restartStores()
				first, err := undetermined.Settle(f.ctx)
				require.NoError(t, err)
				second, err := undetermined.Settle(f.ctx)
				require.NoError(t, err)
				require.Equal(t, first, second)
				require.Equal(t, "x", f.getValueAt("t:a", uint64(first)))
				require.EqualValues(t, 1, f.getSum("t:m"))
			})
		})
	}
}

func TestSettleReportsConflictAfterRollback(t *testing.T) {
	clustertest.RunInVirtualTime(t, func(t *testing.T) {
		f := startFixture(t, clustertest.Options{})
		undetermined := f.runUndeterminedUpdate(dropRequest)
		f.enableResolvers()
		require.Empty(t, f.getValue("t:a"))
		_, err := undetermined.Settle(f.ctx)
		require.ErrorIs(t, err, client.ErrConflict)
		require.Zero(t, f.getSum("t:m"))
	})
}

// Taking a collected outcome record for a rollback would invite a second run.
func TestSettleStaysUndeterminedAfterOutcomeIsCollected(t *testing.T) {
	clustertest.RunInVirtualTime(t, func(t *testing.T) {
		f := startFixture(t, clustertest.Options{})
		undetermined := f.runUndeterminedUpdate(loseResponse)
		f.enableResolvers()
		f.collectGarbage()
		_, err := undetermined.Settle(f.ctx)
		require.ErrorIs(t, err, client.ErrUndetermined)
		require.ErrorContains(t, err, "garbage collection")
		require.EqualValues(t, 1, f.getSum("t:m"))
	})
}

func TestCommitRepeatsRequestsWhoseResponsesAreLost(t *testing.T) {
	clustertest.RunInVirtualTime(t, func(t *testing.T) {
		f := startFixture(t, clustertest.Options{})
		f.splitAt("t:l")
		attemptCounts := map[string]int{}
		c := f.cluster.NewClient(interceptRequests(func(request *pb.Request) responseInterceptor {
			key := (&pb.Request{Start: request.Start, Body: request.Body}).String()
			if attemptCounts[key]++; attemptCounts[key] <= 2 {
				return dropResponse
			}
			return nil
		}))
		runCount := 0
		_, err := c.Update(f.ctx, func(transaction client.ReadWriter) error {
			runCount++
			transaction.Add(parseKey("t:a"), 1)
			transaction.Add(parseKey("t:m"), 1)
			return nil
		})
		require.NoError(t, err)
		require.Equal(t, 1, runCount)
		require.Equal(t, []int64{1, 1}, []int64{f.getSum("t:a"), f.getSum("t:m")})
	})
}

// A commit timestamp allocated before the last lock would change a snapshot that
// has already read that row.
func TestCommitTimestampIsAllocatedAfterEveryLock(t *testing.T) {
	clustertest.RunInVirtualTime(t, func(t *testing.T) {
		f := startFixture(t, clustertest.Options{})
		f.splitAt("t:l")
		var isDelivering, hasRenewed atomic.Bool
		c := f.cluster.NewClient(interceptRequests(func(request *pb.Request) responseInterceptor {
			if request.GetDecide().GetAction() == pb.DecideRequest_KEEP_ALIVE {
				hasRenewed.Store(true)
			}
			if string(request.Start) == "t:m" && !isDelivering.Load() {
				return dropRequest(request)
			}
			return nil
		}))
		result := make(chan error, 1)
		go func() {
			_, err := f.trySetCells(c, "x", "t:a", "t:m")
			result <- err
		}()
		f.waitUntil("the client renews its primary lock", hasRenewed.Load)
		timestamp := f.allocateTimestamp()
		require.Empty(t, f.getValueAt("t:m", timestamp))
		isDelivering.Store(true)
		require.NoError(t, <-result)
		require.Empty(t, f.getValueAt("t:a", timestamp)+f.getValueAt("t:m", timestamp))
		require.Equal(t, "xx", f.getValue("t:a")+f.getValue("t:m"))
	})
}

func TestFailedCommitReleasesItsOwnLocks(t *testing.T) {
	clustertest.RunInVirtualTime(t, func(t *testing.T) {
		f := startFixture(t, clustertest.Options{})
		f.splitAt("t:l", "t:s")
		transaction, err := f.client.Begin(f.ctx)
		require.NoError(t, err)
		f.setCells("winner", "t:m")
		for _, row := range []string{"t:a", "t:b", "t:m", "t:z"} {
			transaction.Set(parseKey(row), []byte("loser"))
		}
		_, err = transaction.Commit(f.ctx)
		require.ErrorIs(t, err, client.ErrConflict)
		f.waitForAllStable()
		require.Equal(t, "winner", f.getValue("t:a")+f.getValue("t:b")+f.getValue("t:m")+f.getValue("t:z"))
	})
}
