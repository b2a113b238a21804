package notification

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/cutwater/cutwater/test/knownbug"
)

// Failure: failed rows leave their backfill step, and count as backlog once an incomplete retry unblocks them.
func TestIncompleteRetriesOfFailedBackfillDoNotFillBacklog(t *testing.T) {
	t.Parallel()
	s, listedCount := newTestShard(t), 0
	s.Columns[0].BackfillRow, s.Columns[0].BackfillTimestamp, s.Columns[0].ThrottlesWrites = []byte("backfilled"), s.allocateTimestamp(), true
	for range 2 * testBacklog {
		listedCount = s.applyBackfillSteps(listedCount)
		s.finishClaim(s.claimRows(100*testBacklog), "the external service is unavailable")
		require.False(t, s.IsFull(testObserver), "failed rows cause a refused write")
	}
	require.GreaterOrEqual(t, listedCount, 2*testBacklog)

	isFull := false
	for range listedCount {
		s.advanceTime(time.Hour)
		s.runWithIncompleteBackfill()
		isFull = isFull || s.IsFull(testObserver)
	}
	knownbug.ExpectFailure(t, "backfill-after-failures-refuses-writes", func(t require.TestingT) {
		require.False(t, isFull, "the retries of %d backfilled rows cause a refused write", listedCount)
	})
}
