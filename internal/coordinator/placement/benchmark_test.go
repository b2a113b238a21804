package placement

import (
	"slices"
	"testing"

	"github.com/stretchr/testify/require"
)

// BenchmarkPlan plans for 400 stores and 20,000 shards. With unequal domains,
// the replica counts differ permanently although there is nothing to do.
func BenchmarkPlan(b *testing.B) {
	for _, test := range []struct {
		name                            string
		domainCount, extraCount, deaths int
	}{
		{name: "idle", domainCount: 3},
		{name: "idle-without-domains"},
		{name: "idle-unequal-domains", domainCount: 3, extraCount: 40},
		{name: "ten-dead-stores", domainCount: 3, deaths: 10},
	} {
		b.Run(test.name, func(b *testing.B) {
			s := newSimulator(b, 1, 3)
			s.addStores(400-test.extraCount, test.domainCount)
			for range 20000 {
				var stores []uint64
				for domain := range 3 {
					stores = append(stores, uint64(3*s.random.IntN(len(s.stores)/3)+domain+1))
				}
				s.addShards(1, stores...)
				s.shards[len(s.shards)-1].Load = 100 * s.random.ExpFloat64()
			}
			s.addStores(test.extraCount, 1)
			s.runToConvergence()
			for i := range test.deaths {
				s.stores[i].State = StoreDead
			}
			b.ReportAllocs()
			for b.Loop() {
				require.Equal(b, test.deaths > 0, len(Plan(s.stores, s.shards, nil, 3)) > 0)
			}
		})
	}
}

// BenchmarkGrowth doubles a cluster up to 384 stores and 19,200 shards, and
// reports the quality of the result.
func BenchmarkGrowth(b *testing.B) {
	for b.Loop() {
		s := newSimulator(b, 1, 3)
		s.growCluster(384, 50, 3)
		replicaCounts, leaderCounts := s.countPerStore()
		b.ReportMetric(s.computeMeanPeerCount(), "peers")
		b.ReportMetric(float64(s.plannedCounts[MoveReplica]), "moves")
		b.ReportMetric(float64(s.roundCount), "rounds")
		b.ReportMetric(float64(slices.Max(replicaCounts)-slices.Min(replicaCounts)), "replica-spread")
		b.ReportMetric(float64(slices.Max(leaderCounts)-slices.Min(leaderCounts)), "leader-spread")
	}
}

// BenchmarkSpreading spreads the load of a new cluster of 400 stores, and reports
// the quality of the result.
func BenchmarkSpreading(b *testing.B) {
	for b.Loop() {
		s := newSimulator(b, 1, 3)
		s.spreadLoad(400, 0)
		b.ReportMetric(s.computeMeanPeerCount(), "peers")
		b.ReportMetric(float64(s.plannedCounts[MoveReplica]), "moves")
		b.ReportMetric(float64(s.roundCount), "rounds")
		b.ReportMetric(s.getLoadImbalance(), "max/mean-load")
	}
}
