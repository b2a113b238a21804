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

// Failure: a new leader knows neither the step nor the failures, and counts each backfilled row as backlog.
func TestNewLeaderCountsOnlyWrittenRowsAsBacklog(t *testing.T) {
	t.Parallel()
	s, _ := newFailedBackfill(t)
	s.changeLeader()
	// The rows are written during the run that clears the notifications of the backfill.
	claim := s.claimRows(testBacklog - 1)
	for _, row := range claim.rows {
		s.notifyRow(string(row.Row))
	}
	s.finishClaim(claim, "")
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
		// Only the rows of the step fail, which are at the end of the queue. The claim of the others expires.
		q := s.byObserver[testObserver]
		s.claimRows(len(q.ready) - len(q.backfillStep.pendingRows))
		s.finishClaim(s.claimRows(100*testBacklog), "the external service is unavailable")
		require.False(t, s.IsFull(testObserver), "%d backfilled rows cause a refused write", listedCount)
	}
}
