package placement

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

// applyForecast runs the layout for a sample of a first load, and leaves the cluster idle.
func (s *simulator) applyForecast() {
	s.createShards(1, s.chooseInitialStores)
	s.workload.setLoad(1e6, firstLoadWeights)
	s.workload.setBytes(1e12)
	s.workload.measureShard(&s.shards[0])
	forecast := s.workload.sampleShard(s.random, &s.shards[0], 100*len(s.stores))
	s.workload.setLoad(0, firstLoadWeights)
	s.workload.setBytes(0)

	s.planner.SetForecast(s.getTime(), forecast)
	for s.planner.HasForecast() {
		s.runRound()
	}
}

// newForecastSimulator returns an empty cluster that has reached the layout of a forecast.
func newForecastSimulator(t *testing.T, storeCount int) *simulator {
	t.Helper()
	s := newEmptySimulator(t, 1, storeCount, 0)
	s.workload = newCrawlWorkload(2000 + 100*storeCount)
	s.applyForecast()
	return s
}

func TestForecastSpreadsEachLargeTableBeforeItsLoad(t *testing.T) {
	runForStoreCounts(t, []int{4, 5, 6, 30, 96, 400}, func(t *testing.T, storeCount int) {
		s := newForecastSimulator(t, storeCount)
		require.LessOrEqual(t, s.measureQuality().shardsPerStore, maxShardFactor*shardsPerStore)
		s.workload.setBytes(1e6)
		require.Less(t, s.measureQuality().bytePeak, 1.15)
		for _, weights := range []tableWeights{{3: 1}, {4: 1}, firstLoadWeights} {
			s.workload.setLoad(10_000*float64(storeCount), weights)
			q := s.measureQuality()
			require.Less(t, q.loadPeak, 1.35, weights)
			// Among 400 leaders, one popular row is more than a fair part.
			require.True(t, q.leaderPeak < 1.6 || storeCount == 400, "%v: %+v", weights, q)
		}
		s.runFor(time.Minute)
		require.Zero(t, s.layoutCount)
	})
}

func TestForecastOutlastsPassingLoadsAndSpareStores(t *testing.T) {
	s := newEmptySimulator(t, 1, 396, 3)
	// These make one zone 3% larger, so no layout uses all its stores.
	s.addStores(4, 1)
	s.applyForecast()
	s.workload.setBytes(400 * 60e6)
	for table := range len(tableWeights{}) {
		s.workload.setLoad(0, firstLoadWeights)
		// A tenth of one table, and so at most a few dozen stores, get all the load.
		rowCount := len(s.workload.rows) / len(tableWeights{})
		s.workload.addLoad(testStoreLoad/2, table*rowCount, rowCount/10)
		s.runFor(30 * time.Second)
	}
	require.Zero(t, s.layoutCount)
}

func TestForecastSpreadsTableThatItUnderrates(t *testing.T) {
	s := newEmptySimulator(t, 1, 96, 3)
	s.createShards(1, s.chooseInitialStores)
	var rows [][]byte
	for table, rowCount := range []int{30, 10_000, 10_000} {
		for index := range rowCount {
			rows = append(rows, fmt.Appendf(nil, "t%d:%05d", table, index))
		}
	}
	s.planner.SetForecast(s.getTime(), Sample{LoadRows: rows, ByteRows: rows})
	s.runRound()
	shardCount, _ := s.planner.target.findStart([]byte("t1:"))
	require.GreaterOrEqual(t, shardCount, 4)
}

func TestForecastOfManyLargeTablesHasNoSurplusOfShards(t *testing.T) {
	const storeCount, tableCount, rowsPerTable = 30, 8, 1000
	s := newEmptySimulator(t, 1, storeCount, 0)
	s.createShards(1, s.chooseInitialStores)
	var rows [][]byte
	for index := range tableCount * rowsPerTable {
		rows = append(rows, fmt.Appendf(nil, "t%d:%05d", index/rowsPerTable, index))
	}
	s.planner.SetForecast(s.getTime(), Sample{LoadRows: rows, ByteRows: rows})
	s.runRound()
	shardCount := len(s.planner.target)
	require.GreaterOrEqual(t, shardCount, shardsPerStore*storeCount)
	require.LessOrEqual(t, float64(shardCount), maxShardFactor*shardsPerStore*storeCount)
}
