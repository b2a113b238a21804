package notification

import (
	"fmt"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
)

// newSpilledShard returns a shard with spilled rows and an empty queue.
func newSpilledShard(t *testing.T) *testShard {
	s := newTestShard(t)
	for index := range 4 * testBacklog {
		s.notifyRow(fmt.Sprint("cold", index))
	}
	s.runSpills()
	s.finishAllRows("")
	require.True(t, s.getProgress().IsSpilled)
	return s
}

func TestWritesToClaimedRowDoNotStopReloads(t *testing.T) {
	t.Parallel()
	for _, writeCount := range []int{testBacklog / 2, 4 * testBacklog} {
		s := newSpilledShard(t)
		s.notifyRow("hot")
		s.claimRows(1)
		for range writeCount {
			s.notifyRow("hot")
		}
		for range 4 * testBacklog {
			s.runSpills()
			for _, step := range s.PlanSpills() {
				require.Empty(t, step.Rows, "a reload has caused a spill")
			}
			s.finishClaim(s.claimRows(testBacklog), "")
		}
		require.False(t, s.getProgress().IsSpilled, "writeCount %d", writeCount)
	}
}

func TestWritesToClaimedLongRowDoNotStopBackfill(t *testing.T) {
	t.Parallel()
	s, hotRow := newTestShard(t), strings.Repeat("r", longKeyBytes)
	s.SetMemoryLimit(memoryPerWeight * minWeightLimit)
	s.Columns[0].BackfillRow = []byte("a")
	s.notifyRow(hotRow)
	s.claimRows(1)
	for range minWeightLimit / 4 / longKeyBytes {
		s.notifyRow(hotRow)
	}
	require.Len(t, s.PlanBackfills(), 1)
}

func (s *testShard) notifyHotRows(rowCount int) {
	for index := range rowCount {
		s.notifyRow(fmt.Sprint("hot", index))
	}
}

// runWithHotRows runs all ready rows once, and writes hotRowCount rows meanwhile. It calls
// runMaintenance during the run and after it.
func (s *testShard) runWithHotRows(hotRowCount int, runMaintenance func()) *Claim {
	claim := s.claimRows(100 * testBacklog)
	s.notifyHotRows(hotRowCount)
	runMaintenance()
	s.finishClaim(claim, "")
	runMaintenance()
	return claim
}

func TestManyClaimedRowsDoNotStopReloads(t *testing.T) {
	t.Parallel()
	for _, hotRowCount := range []int{testBacklog/reloadDivisor + 1, testBacklog / 2, testBacklog, 3 * testBacklog} {
		s := newSpilledShard(t)
		for range 3 {
			through := s.state.MaxTimestamp
			for range 6 * testBacklog {
				s.runWithHotRows(hotRowCount, s.runSpills)
			}
			require.GreaterOrEqual(t, s.getProgress().ProcessedTimestamp, through, "hotRowCount %d", hotRowCount)
		}
		// More hot rows may exceed the limit, and be spilled themselves.
		if hotRowCount <= testBacklog/2 {
			require.False(t, s.getProgress().IsSpilled, "hotRowCount %d", hotRowCount)
		}
	}
}

// The worker takes one row at a time, so the hot rows are mostly unclaimed.
func TestManyReadyHotRowsDoNotStopReloads(t *testing.T) {
	t.Parallel()
	for _, hotRowCount := range []int{testBacklog / 2, testBacklog, 3 * testBacklog} {
		s := newSpilledShard(t)
		for range 3 {
			through := s.state.MaxTimestamp
			for range 40 * testBacklog {
				s.notifyHotRows(hotRowCount)
				s.runSpills()
				require.LessOrEqual(t, len(s.writer.ListNotifications()), testBacklog)
				s.finishClaim(s.claimRows(1), "")
			}
			require.GreaterOrEqual(t, s.getProgress().ProcessedTimestamp, through, "hotRowCount %d", hotRowCount)
		}
	}
}

func TestManyClaimedRowsDoNotStopBackfill(t *testing.T) {
	t.Parallel()
	const hotRowCount, runCount = testBacklog - 1, 10
	s, listedCount := newTestShard(t), 0
	s.Columns[0].BackfillRow, s.Columns[0].BackfillTimestamp, s.Columns[0].ThrottlesWrites = []byte("cold"), s.allocateTimestamp(), true
	runBackfill := func() {
		listedCount = s.applyBackfillSteps(listedCount)
		require.False(t, s.IsFull(testObserver), "the backfill causes a refused write")
	}
	s.notifyHotRows(hotRowCount)
	for range runCount {
		s.runWithHotRows(hotRowCount, runBackfill)
	}
	const stepRowCount = testBacklog / backfillBacklogDivisor
	require.Equal(t, runCount*stepRowCount, listedCount)
	require.Empty(t, s.PlanBackfills(), "the last step has not been run")
}
