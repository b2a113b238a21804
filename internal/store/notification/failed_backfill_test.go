package notification

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

// newFailedBackfill returns a shard with listedCount backfilled rows on which the observer has failed.
func newFailedBackfill(t *testing.T) (s *testShard, listedCount int) {
	s = newTestShard(t)
	s.Columns[0].BackfillRow, s.Columns[0].BackfillTimestamp, s.Columns[0].ThrottlesWrites = []byte("backfilled"), s.allocateTimestamp(), true
	for range 2 * testBacklog {
		listedCount = s.applyBackfillSteps(listedCount)
		s.finishClaim(s.claimRows(100*testBacklog), "the external service is unavailable")
		require.False(t, s.IsFull(testObserver), "failed rows cause a refused write")
	}
	require.GreaterOrEqual(t, listedCount, 2*testBacklog)
	return s, listedCount
}

// Failure: failed rows leave their backfill step, and count as backlog once an incomplete retry unblocks them.
func TestIncompleteRetriesOfFailedBackfillDoNotFillBacklog(t *testing.T) {
	t.Parallel()
	s, listedCount := newFailedBackfill(t)
	for range listedCount {
		s.advanceTime(time.Hour)
		s.runWithIncompleteBackfill()
		require.False(t, s.IsFull(testObserver), "the retries of %d backfilled rows cause a refused write", listedCount)
	}
	require.EqualValues(t, listedCount, s.getProgress().Backlog)
}

// Failure: the rows of a backfill fill the window of bulk writes.
func TestBackfilledRowsAreNoBacklogForBulkWrites(t *testing.T) {
	t.Parallel()
	s := newTestShard(t)
	s.Columns[0].BackfillRow, s.Columns[0].BackfillTimestamp, s.Columns[0].ThrottlesWrites = []byte("backfilled"), s.allocateTimestamp(), true
	require.Positive(t, s.applyBackfillSteps(0))
	s.advanceTime(time.Minute)
	s.notifyRow("written")
	s.advanceTime(time.Second)
	require.Equal(t, Backlog{RowCount: 1, MaxAge: time.Second}, s.MeasureBacklog(testObserver, s.now))
}

// Failure: the queue of a throttling observer never spills, but reloads all that it had spilled before.
func TestThrottlingObserverReloadsBoundedNumberOfFailedRows(t *testing.T) {
	t.Parallel()
	const maxRowCount = 2 * blockedBacklogFactor * testBacklog
	s := newTestShard(t)
	for index := range 2 * maxRowCount {
		s.notifyRow(fmt.Sprint("row", index))
		s.runSpills()
	}
	s.Columns[0].ThrottlesWrites = true
	for range 2 * maxRowCount {
		s.finishClaim(s.claimRows(100*testBacklog), "the external service is unavailable")
		s.runSpills()
		if s.Spills.GetByObserver()[testObserver] == nil {
			break
		}
	}
	require.LessOrEqual(t, len(s.byObserver[testObserver].rows), maxRowCount)

	processedRows := map[string]bool{}
	for range 2 * maxRowCount {
		s.advanceTime(time.Hour)
		if claim := s.claimRows(100 * testBacklog); claim != nil {
			for _, row := range claim.rows {
				processedRows[string(row.Row)] = true
			}
			s.finishClaim(claim, "")
		}
		s.runSpills()
	}
	require.Len(t, processedRows, 2*maxRowCount, "rows of the corrected observer")
}

// Failure: a new leader knows neither the step nor the failures, and counts each backfilled row as backlog.
func TestNewLeaderCountsOnlyWrittenRowsAsBacklog(t *testing.T) {
	t.Parallel()
	s, _ := newFailedBackfill(t)
	s.changeLeader()
	// The rows are written during the run that clears the notifications of the backfill.
	for isWritten := map[string]bool{}; len(isWritten) < testBacklog-1; {
		claim := s.claimRows(1)
		row := string(claim.rows[0].Row)
		s.notifyRow(row)
		s.finishClaim(claim, "")
		isWritten[row] = true
	}
	require.False(t, s.IsFull(testObserver), "the backfill causes a refused write")
	s.notifyRow("written")
	require.True(t, s.IsFull(testObserver), "%d written rows do not fill the backlog", testBacklog)
}

// Failure: a backfill adds steps beside the rows that an incomplete retry has unblocked, until their memory refuses writes.
func TestIncompleteRetriesOfFailedBackfillStayWithinMemoryLimit(t *testing.T) {
	t.Parallel()
	s, listedCount := newFailedBackfill(t)
	s.maxWeight = 3 * testBacklog * 2 * (len(fmt.Sprint("backfilled", listedCount)) + notificationOverhead)
	for range blockedBacklogFactor * testBacklog {
		s.advanceTime(time.Hour)
		s.runWithIncompleteBackfill()
		listedCount = s.applyBackfillSteps(listedCount)
		// Only the rows of the step fail.
		for q := s.byObserver[testObserver]; len(q.backfillStep.pendingRows) > 0; {
			if claim := s.claimRows(1); q.findRow(claim.rows[0].Row).step != nil {
				s.finishClaim(claim, "the external service is unavailable")
			} else {
				s.finishWithIncompleteBackfill(claim)
			}
		}
		require.False(t, s.IsFull(testObserver), "%d backfilled rows cause a refused write", listedCount)
	}
}

// Failure: written rows queue behind all rows of the backfill, until they fill the backlog.
func TestWrittenRowsDoNotWaitForAllRetriesOfFailedBackfill(t *testing.T) {
	t.Parallel()
	for name, unblockRows := range map[string]func(*testShard){
		"incomplete retries": func(s *testShard) {
			s.advanceTime(time.Hour)
			s.runWithIncompleteBackfill()
		},
		"new leader": func(s *testShard) { s.changeLeader() },
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			s, listedCount := newFailedBackfill(t)
			unblockRows(s)
			// The writes take a third of the worker's capacity.
			retriedRows := map[string]bool{}
			for index := range 2 * listedCount {
				require.False(t, s.IsFull(testObserver), "write %d is refused", index)
				s.notifyRow(fmt.Sprint("written", index))
				claim := s.claimRows(3)
				require.Len(t, claim.rows, 3)
				for _, row := range claim.rows {
					retriedRows[string(row.Row)] = true
				}
				s.finishWithIncompleteBackfill(claim)
			}
			for index := range listedCount {
				require.Contains(t, retriedRows, fmt.Sprint("backfilled", index))
			}

			for s.getProgress().Backlog > 0 {
				claim := s.claimRows(3)
				require.NotEmpty(t, claim.rows, "the queue offers none of its rows")
				s.finishClaim(claim, "")
			}
		})
	}
}

// Failure: a row that a new leader has deferred is also in a claim that its worker has restored.
func TestRestoredClaimKeepsDeferredRows(t *testing.T) {
	t.Parallel()
	s, listedCount := newFailedBackfill(t)
	s.advanceTime(time.Hour)
	claim := s.claimRows(listedCount)
	require.Len(t, claim.rows, listedCount)
	s.changeLeader(claim)
	claim.rows = claim.rows[:testBacklog]
	s.finishClaim(claim, "")
	require.Empty(t, s.claimRows(listedCount).rows)
	s.advanceTime(time.Hour)
	for claim = s.claimRows(listedCount); len(claim.rows) > 0; claim = s.claimRows(listedCount) {
		s.finishClaim(claim, "")
	}
	require.Zero(t, s.getProgress().Backlog)
}
