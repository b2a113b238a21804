package notification

import (
	"cmp"
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/cutwater/cutwater/internal/protocol/rowcodec"
	"github.com/cutwater/cutwater/internal/storage/mvcc"
	"github.com/cutwater/cutwater/proto/pb"
)

// scanProgress computes the progress of the rows in [start, end) without the totals.
func (s *testShard) scanProgress(start, end []byte) *pb.ProgressResponse {
	stable := s.state.MaxTimestamp
	expected := &pb.ProgressResponse{
		StableTimestamp: stable, ProcessedTimestamp: stable, ProcessedExceptQuarantined: stable,
	}
	for row := range s.byObserver[testObserver].listRows(start, end) {
		oldest := slices.Min(row.timestamps)
		expected.ProcessedTimestamp = min(expected.ProcessedTimestamp, oldest-1)
		if row.blockage == nil {
			expected.Backlog++
		} else {
			expected.BlockedCount++
			expected.BlockedRows = append(expected.BlockedRows, &pb.BlockedRow{
				Row: []byte(row.key), Cause: row.blockage.cause, Timestamp: oldest,
				IsQuarantined: row.isQuarantined(), UntriedTimestamp: row.findUntriedTimestamp(),
			})
		}
		if row.isQuarantined() {
			expected.QuarantinedCount++
			oldest = cmp.Or(row.findUntriedTimestamp(), noTimestamp)
		}
		expected.ProcessedExceptQuarantined = min(expected.ProcessedExceptQuarantined, oldest-1)
	}
	slices.SortFunc(expected.BlockedRows, func(first, second *pb.BlockedRow) int {
		return cmp.Compare(first.Timestamp, second.Timestamp)
	})
	expected.BlockedRows = expected.BlockedRows[:min(len(expected.BlockedRows), maxReportedBlocked)]
	return expected
}

func TestTotalsEqualScanOfRows(t *testing.T) {
	t.Parallel()
	for seed := range uint64(20) {
		random, s := rand.New(rand.NewPCG(seed, 0)), newTestShard(t)
		rowCount, maxQuarantinedCount := 2+random.IntN(60), uint64(0)
		for range 600 {
			switch choice := random.IntN(10); {
			case choice < 4:
				s.notifyRow(fmt.Sprint(random.IntN(rowCount)))
			case choice < 7:
				s.finishClaim(s.claimRows(1+random.IntN(8)), "row is malformed")
			case choice < 8:
				s.finishClaim(s.claimRows(1), "")
			default:
				s.advanceTime(maxQuarantineDelay)
			}
			var backlog Backlog
			for row := range s.byObserver[testObserver].listRows(nil, rowcodec.MaxRow) {
				if !row.isQuarantined() {
					backlog.RowCount, backlog.MaxAge = backlog.RowCount+1, max(backlog.MaxAge, s.now.Sub(row.queuedAt))
				}
			}
			require.Equal(t, backlog, s.MeasureBacklog(testObserver, s.now), "seed %d", seed)
			for _, end := range [][]byte{rowcodec.MaxRow, []byte("3")} {
				expected := s.scanProgress(nil, end)
				actual := s.GetProgress(s.Columns[0], nil, end, s.state.MaxTimestamp)
				if !expected.EqualVT(actual) {
					require.FailNow(t, "progress differs", "seed %d: expected %v, actual %v", seed, expected, actual)
				}
				maxQuarantinedCount = max(maxQuarantinedCount, actual.QuarantinedCount)
			}
		}
		require.Positive(t, maxQuarantinedCount, "seed %d", seed)
	}
}

func BenchmarkGetProgress(b *testing.B) {
	for _, rowCount := range []int{100, 20_000} {
		b.Run(fmt.Sprint(rowCount), func(b *testing.B) {
			column := &pb.ObservedColumn{Observer: testObserver}
			queues := NewQueues(&pb.ShardState{}, rowCount, func(string) func() { return func() {} })
			for index := range rowCount {
				row, timestamp := fmt.Append(nil, index), uint64(1+index/50)
				queues.Add([]mvcc.Notification{{Observer: testObserver, Row: row, Timestamp: timestamp}}, time.Time{})
			}
			for b.Loop() {
				queues.GetProgress(column, nil, rowcodec.MaxRow, uint64(rowCount))
			}
		})
	}
}
