package notification

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"
)

const longKeyBytes, defaultBacklog = 4096, 20_000

func (s *testShard) notifyLongRows(rowCount int) {
	for range rowCount {
		s.notifyRow(fmt.Sprintf("%0*d", longKeyBytes, s.state.MaxTimestamp))
	}
}

func (s *testShard) finishAllRows(cause string) {
	for s.getProgress().Backlog > 0 {
		s.finishClaim(s.claimRows(defaultBacklog), cause)
	}
}

func TestLongRowKeysFillTheBacklogByTheirSize(t *testing.T) {
	t.Parallel()
	const limitRowCount = minKeyBytesLimit / longKeyBytes
	s := newTestShard(t)
	s.maxBacklog = defaultBacklog
	s.notifyLongRows(limitRowCount - 1)
	require.False(t, s.IsFull(testObserver))
	s.notifyLongRows(1)
	require.True(t, s.IsFull(testObserver))
	require.Contains(t, s.DescribeBacklog(testObserver), "bytes of row keys")
	s.finishAllRows("")
	require.Zero(t, s.byObserver[testObserver].keyBytes)

	for range blockedBacklogFactor {
		require.False(t, s.IsFull(testObserver))
		s.notifyLongRows(limitRowCount)
		s.finishAllRows("shard is unavailable")
	}
	require.True(t, s.IsFull(testObserver))
	require.Contains(t, s.DescribeBacklog(testObserver), "shard is unavailable")
	for _, row := range s.byObserver[testObserver].rows {
		s.byObserver[testObserver].remove(row, append([]uint64(nil), row.timestamps...))
	}
	require.False(t, s.IsFull(testObserver))
}

func TestLongRowKeysAreSpilledByTheirSize(t *testing.T) {
	t.Parallel()
	s := newTestShard(t)
	s.maxBacklog = defaultBacklog
	s.notifyLongRows(2 * minKeyBytesLimit / longKeyBytes)
	s.runSpills()
	require.LessOrEqual(t, s.byObserver[testObserver].keyBytes, minKeyBytesLimit)
}

// The rows first all fail, and then all succeed.
func TestSpillsAndReloadsStayWithinMemoryLimit(t *testing.T) {
	t.Parallel()
	for _, keyBytes := range []int{8, longKeyBytes} {
		s := newTestShard(t)
		s.maxBacklog = defaultBacklog
		s.SetMemoryLimit(memoryPerWeight * minWeightLimit)
		rowCount := 3 * minWeightLimit / (keyBytes + notificationOverhead)
		for index := range 2 * rowCount {
			s.notifyRow(fmt.Sprintf("%0*d", keyBytes, index/2))
		}
		q := s.byObserver[testObserver]
		for range 20 {
			s.runSpills()
			require.LessOrEqual(t, q.weight, minWeightLimit)
			s.finishAllRows("shard is unavailable")
		}
		s.runSpills()
		processedRows := map[string]bool{}
		for round := 0; len(processedRows) < rowCount; round++ {
			require.Less(t, round, 1000)
			s.advanceTime(maxWaitingRetryDelay)
			claim := s.claimRows(defaultBacklog)
			for _, row := range claim.rows {
				processedRows[string(row.Row)] = true
			}
			s.finishClaim(claim, "")
			// Without a worker, the reloads end and cause no spill.
			for range 4 {
				for _, step := range s.PlanSpills() {
					require.Empty(t, step.Rows)
				}
				s.runSpills()
			}
		}
		require.Zero(t, q.weight)
	}
}

func TestMemoryLimitFillsBacklogBelowItsRowLimit(t *testing.T) {
	t.Parallel()
	const limitRowCount = minWeightLimit / (longKeyBytes + notificationOverhead)
	s := newTestShard(t)
	s.maxBacklog = defaultBacklog
	s.SetMemoryLimit(memoryPerWeight * minWeightLimit)
	s.notifyLongRows(limitRowCount)
	require.False(t, s.IsFull(testObserver))
	s.notifyLongRows(1)
	require.True(t, s.IsFull(testObserver))
	require.Contains(t, s.DescribeBacklog(testObserver), "--memory")
	s.finishAllRows("shard is unavailable")
	require.True(t, s.IsFull(testObserver), "blocked rows count")
}
