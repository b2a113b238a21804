package placement

import (
	"fmt"
	"testing"
)

// BenchmarkScenarios reports the cost and the result of each change to a cluster.
func BenchmarkScenarios(b *testing.B) {
	for _, scenario := range []struct {
		name    string
		isEmpty bool
		start   func(*simulator)
	}{
		{"first-load", true, (*simulator).startFirstLoad},
		{"steady-crawl", true, func(s *simulator) {
			s.startFirstLoad()
			s.runToConvergence()
			s.resetCounts()
			s.startSteadyCrawl()
		}},
		{"upgrade", true, func(s *simulator) { s.startUpgrade(min(100*len(s.stores), 5000)) }},
		{"add-1", false, func(s *simulator) { s.addStores(1, 0) }},
		{"add-3", false, func(s *simulator) { s.addStores(3, 0) }},
		{"double", false, func(s *simulator) { s.addStores(len(s.stores), 0) }},
		{"lose-1", false, func(s *simulator) { s.stores[1].State = StoreDead }},
		{"replace-1", false, func(s *simulator) {
			s.stores[1].State = StoreDead
			s.addStores(1, 0)
		}},
	} {
		for _, storeCount := range []int{3, 12, 24, 48, 400} {
			b.Run(fmt.Sprint(scenario.name, "/", storeCount), func(b *testing.B) {
				for b.Loop() {
					newCluster := newCrawlingSimulator
					if scenario.isEmpty {
						newCluster = newEmptySimulator
					}
					s := newCluster(b, 1, storeCount, 0)
					scenario.start(s)
					b.ReportMetric(s.runToConvergence().Seconds(), "simulated-s")
					s.reportMetrics(b)
				}
			})
		}
	}
}

func (s *simulator) reportMetrics(b *testing.B) {
	b.Helper()
	q := s.measureQuality()
	for unit, value := range map[string]float64{
		"layouts": float64(s.layoutCount), "moved-stores": s.getMovedStoreCount(), "shards/store": q.shardsPerStore,
		"load-peak": q.loadPeak, "byte-peak": q.bytePeak, "leader-peak": q.leaderPeak, "peers": q.meanPeerCount, "max-peers": float64(q.maxPeerCount),
	} {
		b.ReportMetric(value, unit)
	}
}
