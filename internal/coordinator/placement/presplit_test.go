package placement

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

// presplitTable pins count shards of 10 rows each, from the row at index first on.
func (s *simulator) presplitTable(first, count int) {
	for index := range count {
		row := s.workload.rows[first+10*index]
		shardIndex := slices.IndexFunc(s.shards, func(shard Shard) bool { return s.workload.findRow(shard.End) > first+10*index })
		if !slices.Equal(s.shards[shardIndex].Start, row) {
			s.splitShard(shardIndex, [][]byte{row})
			shardIndex++
		}
		s.shards[shardIndex].IsStartPinned = true
	}
}

// clearRows removes the bytes and the load of rowCount rows, from the index first on.
func (w *workload) clearRows(first, rowCount int) {
	for _, sums := range [][]float64{w.byteSums, w.loadSums} {
		before := slices.Clone(sums)
		for index := first; index < len(sums); index++ {
			sums[index] -= before[min(index, first+rowCount)] - before[first]
		}
	}
}

// countPresplitReplicas returns the most shards that start in those rows and have a replica on one store.
func (s *simulator) countPresplitReplicas(first, rowCount int) int {
	counts := make([]int, len(s.stores))
	for _, shard := range s.shards {
		if index := s.workload.findRow(shard.Start); first <= index && index < first+rowCount {
			for _, voter := range listVoters(&shard) {
				counts[voter-1]++
			}
		}
	}
	return slices.Max(counts)
}

func TestTableThatIsSplitInAdvanceSpreadsInClusterWithData(t *testing.T) {
	const first, shardCount, rowCount = 100, 24, 240
	for name, load := range map[string]float64{"idle": 0, "loaded": 4 * testStoreLoad} {
		t.Run(name, func(t *testing.T) {
			s := newCrawlingSimulator(t, 1, 12, 3)
			s.workload.clearRows(first, rowCount)
			s.runToConvergence()
			s.resetCounts()
			// The program is interrupted, and so splits its table in two steps.
			s.presplitTable(first, shardCount/2)
			s.runFor(5 * time.Second)
			s.presplitTable(first, shardCount)
			require.GreaterOrEqual(t, s.countPresplitReplicas(first, rowCount), shardCount/2)
			s.workload.addLoad(load, first, rowCount)
			s.runFor(45 * time.Second)
			require.LessOrEqual(t, s.countPresplitReplicas(first, rowCount), shardCount/3)
			require.Less(t, s.getMovedStoreCount(), 0.01)
			s.runToConvergence()
			s.checkFinalPlacement()
			s.requireStable(15 * time.Minute)
		})
	}
}
