package notification

import (
	"fmt"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/cutwater/cutwater/proto/pb"
)

// applyBackfillSteps applies the planned steps to rows numbered from listedCount, and returns the next number.
func (s *testShard) applyBackfillSteps(listedCount int) int {
	for _, step := range s.PlanBackfills() {
		command := &pb.BackfillCommand{Column: step.Column, NextRow: []byte("backfilled")}
		for range step.MaxRowCount {
			command.Rows, listedCount = append(command.Rows, fmt.Append(nil, "backfilled", listedCount)), listedCount+1
		}
		_, added := ApplyBackfill(s.Columns, s.writer, command)
		s.FollowBackfill(testObserver, added, s.now)
	}
	return listedCount
}

// runWithIncompleteBackfill runs all ready rows once. The runs of backfilled rows clear no
// notification, as with observer.ErrIncomplete.
func (s *testShard) runWithIncompleteBackfill() {
	s.finishWithIncompleteBackfill(s.claimRows(100 * testBacklog))
}

func (s *testShard) finishWithIncompleteBackfill(claim *Claim) {
	request := &pb.FinishClaimRequest{Observer: testObserver, ClaimId: claim.id}
	claim.rows = slices.DeleteFunc(claim.rows, func(row *pb.NotifiedRow) bool {
		isIncomplete := strings.HasPrefix(string(row.Row), "backfilled")
		if isIncomplete {
			request.Rows = append(request.Rows, &pb.NotifiedRow{Row: row.Row})
		}
		return isIncomplete
	})
	s.Finish(request, s.ListProcessed(request, 0), s.now)
	s.finishClaim(claim, "")
}

func TestIncompleteRunsDoNotAdvanceBackfill(t *testing.T) {
	t.Parallel()
	const stepRowCount = testBacklog / backfillBacklogDivisor
	s, listedCount := newTestShard(t), 0
	s.Columns[0].BackfillRow, s.Columns[0].BackfillTimestamp, s.Columns[0].ThrottlesWrites = []byte("backfilled"), s.allocateTimestamp(), true
	for stepCount := 1; stepCount <= 3; stepCount++ {
		for range 30 {
			listedCount = s.applyBackfillSteps(listedCount)
			require.False(t, s.IsFull(testObserver), "the backfill causes a refused write")
			s.runWithIncompleteBackfill()
		}
		require.Equal(t, stepCount*stepRowCount, listedCount)
		s.runWithHotRows(testBacklog-1, func() {})
	}
}

func TestIncompleteBackfillDoesNotStopReloads(t *testing.T) {
	t.Parallel()
	s := newSpilledShard(t)
	s.Columns[0].BackfillRow, s.Columns[0].BackfillTimestamp = []byte("backfilled"), s.allocateTimestamp()
	listedCount := s.applyBackfillSteps(0)
	require.Positive(t, listedCount)
	for range 6 * testBacklog {
		s.runSpills()
		s.runWithIncompleteBackfill()
	}
	require.False(t, s.getProgress().IsSpilled)
}
