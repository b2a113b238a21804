package notification

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/cutwater/cutwater/test/knownbug"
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

// Failure: an observer that does not throttle writes spills by the number of its rows alone.
func TestLongRowKeysAreSpilledByTheirSize(t *testing.T) {
	t.Parallel()
	s := newTestShard(t)
	s.maxBacklog = defaultBacklog
	s.notifyLongRows(2 * minKeyBytesLimit / longKeyBytes)
	s.runSpills()
	knownbug.ExpectFailure(t, "memory-budget-omits-notifications", func(t require.TestingT) {
		require.LessOrEqual(t, s.byObserver[testObserver].keyBytes, minKeyBytesLimit)
	})
}
