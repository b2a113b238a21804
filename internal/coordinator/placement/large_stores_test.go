package placement

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

const fullSizeBytes = 320e9

var membershipChanges = map[string]func(*simulator){
	"loss":                     func(s *simulator) { s.stores[10].State = StoreDead },
	"drain":                    func(s *simulator) { s.stores[10].State = StoreDraining },
	"addition":                 func(s *simulator) { s.addStores(1, 3) },
	"loss beside a slow store": func(s *simulator) { s.stores[10].State, s.stores[20].IsSlow = StoreDead, true },
}

// measureMembershipChange returns the bytes that change moves, in multiples of the changed store's.
func measureMembershipChange(t require.TestingT, seed uint64, storeCount int, change func(*simulator)) (float64, quality) {
	s := newSimulator(t, seed, 3)
	s.workload = newWorkload(s.random, 100*storeCount)
	s.addStores(storeCount, 3)
	s.createShards(1, s.chooseInitialStores)
	s.workload.setLoad(6250*float64(storeCount), steadyCrawlWeights)
	s.workload.setBytes(float64(storeCount) * fullSizeBytes / 3)
	s.runToConvergence()
	s.resetCounts()
	change(s)
	s.runToConvergence()
	return s.movedBytes / fullSizeBytes, s.measureQuality()
}

func TestMembershipChangeMovesLittleMoreThanOneLargeStore(t *testing.T) {
	t.Parallel()
	for name, change := range membershipChanges {
		movedStores, q := measureMembershipChange(t, 1, 60, change)
		require.InDelta(t, 1, movedStores, 0.3, name)
		require.Less(t, q.bytePeak, 1.25, name)
	}
}

func BenchmarkMembershipChanges(b *testing.B) {
	for name, change := range membershipChanges {
		for seed := range uint64(3) {
			b.Run(fmt.Sprint(name, "/", seed), func(b *testing.B) {
				for b.Loop() {
					movedStores, q := measureMembershipChange(b, seed, 400, change)
					b.ReportMetric(movedStores, "moved-stores")
					b.ReportMetric(q.bytePeak, "byte-peak")
					b.ReportMetric(float64(q.maxPeerCount), "max-peers")
				}
			})
		}
	}
}

func TestRebuildDelayFollowsSilentBytesOfDomain(t *testing.T) {
	t.Parallel()
	shards := []Shard{newShard(1, 1, 3, 5), newShard(2, 2, 4, 6)}
	shards[0].DiskBytes, shards[1].DiskBytes = 60*rebuildBytesPerSecond, 120*rebuildBytesPerSecond
	silentStores := []Store{{ID: 1, FailureDomain: "a"}, {ID: 2, FailureDomain: "a"}, {ID: 3, FailureDomain: "b"}, {ID: 5}, {ID: 6}}
	expected := map[uint64]time.Duration{1: 3 * time.Minute, 2: 3 * time.Minute, 3: time.Minute, 5: time.Minute, 6: 2 * time.Minute}
	require.Equal(t, expected, ComputeRebuildDelays(silentStores, shards))
}
