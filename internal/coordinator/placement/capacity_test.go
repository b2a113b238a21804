package placement

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

const (
	smallStoreBytes = 30e6
	// overloadFactor times testStoreLoad is about twice what the unequal machines can serve.
	overloadFactor = 2.0
)

// newUnequalSimulator returns unequal machines in three zones, with an index of storeBytes for each, in the
// layout of a forecast. No load has run, so their speeds are unknown.
func newUnequalSimulator(t require.TestingT, seed uint64, storeCount int, storeBytes float64) *simulator {
	s := newSimulator(t, seed, 3)
	s.addStores(storeCount, 3)
	s.workload = newCrawlWorkload(2000 + 100*storeCount)
	s.applyForecast()
	s.drawUnequalMachines()
	s.workload.setBytes(float64(storeCount) * storeBytes)
	s.runFor(5 * time.Second)
	s.resetCounts()
	return s
}

func (s *simulator) offerLoad(factor float64) {
	s.workload.setLoad(factor*float64(len(s.stores))*testStoreLoad, steadyCrawlWeights)
}

// runAndMeasure returns the mean of measureSaturatedUtilization over duration.
func (s *simulator) runAndMeasure(duration time.Duration) (mean float64) {
	for range duration / roundInterval {
		s.runRound()
		mean += s.measureSaturatedUtilization() / float64(duration/roundInterval)
	}
	return mean
}

func TestLoadFollowsCapacityAndThenStays(t *testing.T) {
	runForStoreCounts(t, []int{24, 96}, func(t *testing.T, storeCount int) {
		s := newUnequalSimulator(t, 1, storeCount, smallStoreBytes)
		s.offerLoad(overloadFactor)
		require.Less(t, s.measureSaturatedUtilization(), 0.75)
		s.runFor(75 * time.Second)
		require.Greater(t, s.runAndMeasure(30*time.Second), 0.82)
		s.runFor(5 * time.Minute)
		s.requireStable(3 * time.Minute)
		require.Greater(t, s.measureSaturatedUtilization(), 0.9)

		// The overload ends, and returns.
		s.offerLoad(overloadFactor / 8)
		s.requireStable(2 * time.Minute)
		s.offerLoad(overloadFactor)
		require.Greater(t, s.runAndMeasure(30*time.Second), 0.88)
	})
}

func TestLargeIndexFollowsCapacityWithFewBytes(t *testing.T) {
	t.Parallel()
	s := newUnequalSimulator(t, 1, 24, testStoreBytes)
	s.offerLoad(overloadFactor)
	s.runFor(maxBudgetDuration + 5*time.Minute)
	require.Greater(t, s.measureSaturatedUtilization(), 0.85)
	require.Less(t, s.getMovedStoreCount()/24, 0.05)
	require.Less(t, s.measureQuality().bytePeak, 1.17)
}

func TestStoreThatBarelyFollowsLeadsNothing(t *testing.T) {
	t.Parallel()
	s := newUnequalSimulator(t, 1, 12, smallStoreBytes)
	s.machines = slices.Repeat([]machine{{speed: 1}}, 12)
	s.machines[0].stolenCores = 1.6
	s.offerLoad(overloadFactor)
	s.runFor(2 * time.Minute)
	require.Greater(t, s.measureSaturatedUtilization(), 0.75)
	require.False(t, slices.ContainsFunc(s.shards, func(shard Shard) bool {
		return shard.Leader == 1 && shard.Load > testStoreLoad/20
	}))
}

// measureMovingRanges returns the mean utilization at saturation while four fifths of the load are in two
// narrow ranges each of the pages and the links, which move every burstDuration.
func (s *simulator) measureMovingRanges(burstDuration time.Duration, burstCount int) (mean float64) {
	rowsPerTable := len(s.workload.rows) / len(tableWeights{})
	for range burstCount {
		s.offerLoad(overloadFactor / 5)
		for range 2 {
			first, load := s.random.IntN(rowsPerTable*99/100), overloadFactor/5*testStoreLoad*float64(len(s.stores))
			s.workload.addLoad(load, 3*rowsPerTable+first, rowsPerTable/100)
			s.workload.addLoad(load, 4*rowsPerTable+first, rowsPerTable/100)
		}
		mean += s.runAndMeasure(burstDuration) / float64(burstCount)
	}
	return mean
}

func TestMovingRangesAreFollowedWithBoundedShards(t *testing.T) {
	t.Parallel()
	s := newUnequalSimulator(t, 1, 24, 1.5e9)
	require.Greater(t, s.measureMovingRanges(2*time.Minute, 4), 0.4)
	require.Less(t, s.measureQuality().shardsPerStore, 6.0)
}

func BenchmarkMovingRanges(b *testing.B) {
	for _, storeCount := range []int{24, 96} {
		for _, burstDuration := range []time.Duration{5 * time.Second, 30 * time.Second, 2 * time.Minute} {
			b.Run(fmt.Sprint(storeCount, "/", burstDuration), func(b *testing.B) {
				for b.Loop() {
					s := newUnequalSimulator(b, 1, storeCount, 1.5e9)
					b.ReportMetric(s.measureMovingRanges(burstDuration, 10), "busy")
					b.ReportMetric(s.movedBytes/3/s.workload.byteSums[len(s.workload.rows)], "moved-fraction")
					b.ReportMetric(s.measureQuality().shardsPerStore, "shards/store")
					b.ReportMetric(float64(s.layoutCount), "surveys")
				}
			})
		}
	}
}

// BenchmarkUnequalMachines reports the mean utilization at saturation, in the periods after an overload
// begins, and the operations of its last 10 minutes.
func BenchmarkUnequalMachines(b *testing.B) {
	for _, storeCount := range []int{24, 96, 399} {
		for _, storeBytes := range []float64{smallStoreBytes, 1.5e9, testStoreBytes} {
			for seed := range uint64(3) {
				b.Run(fmt.Sprint(storeCount, "/", storeBytes, "/", seed), func(b *testing.B) {
					for b.Loop() {
						newUnequalSimulator(b, seed, storeCount, storeBytes).reportOverload(b)
					}
				})
			}
		}
	}
}

func (s *simulator) reportOverload(b *testing.B) {
	b.Helper()
	s.offerLoad(overloadFactor)
	b.ReportMetric(s.measureSaturatedUtilization(), "busy-0000s")
	startSeconds := 0
	for _, endSeconds := range []int{15, 30, 60, 120, 300, 900, 1500} {
		clear(s.plannedCounts)
		utilization := s.runAndMeasure(time.Duration(endSeconds-startSeconds) * time.Second)
		b.ReportMetric(utilization, fmt.Sprintf("busy-%04ds", endSeconds))
		startSeconds = endSeconds
	}
	b.ReportMetric(float64(s.plannedCounts[TransferLeader]), "late-transfers")
	b.ReportMetric(float64(s.plannedCounts[Relocate]), "late-moves")
	b.ReportMetric(s.movedBytes/3/s.workload.byteSums[len(s.workload.rows)], "moved-fraction")
	b.ReportMetric(s.measureQuality().bytePeak, "byte-peak")
	b.ReportMetric(s.measureQuality().shardsPerStore, "shards/store")
}
