package health

import (
	"math"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/cutwater/cutwater/internal/protocol/timing"
)

const (
	simulatedStoreCount = 402
	copysetSize         = 3
	// followerCostRatio is the CPU cost of a follower, relative to its leader.
	followerCostRatio = 0.35
)

// simulatedCluster has copysets of stores whose speeds differ by a factor of up to three. The leaders of a
// slow store pass to its peers, so that a wrong mark raises their delays. Its slices are indexed by node ID.
type simulatedCluster struct {
	random  *rand.Rand
	monitor *ClusterMonitor
	now     time.Time
	speeds  []float64
	// load is the utilization of a store of speed 1 with an even share of the leaders.
	load float64
	// syncFaults and linkFaults are added to the fsyncs and to the round trips of a store.
	syncFaults, linkFaults []time.Duration
	// omitsLoopDelay hides the scheduling delays from the monitor.
	omitsLoopDelay bool
	// loopDelays is as of the last heartbeat.
	loopDelays  []time.Duration
	slowNodeIDs []uint64
}

func newSimulatedCluster(seed uint64, load float64) *simulatedCluster {
	c := &simulatedCluster{
		random: rand.New(rand.NewPCG(seed, 0)), monitor: NewClusterMonitor(), now: time.Unix(1, 0), load: load,
		syncFaults: make([]time.Duration, simulatedStoreCount), linkFaults: make([]time.Duration, simulatedStoreCount),
		loopDelays: make([]time.Duration, simulatedStoreCount),
	}
	for range simulatedStoreCount {
		c.speeds = append(c.speeds, min(0.33+c.random.Float64(), 1))
	}
	return c
}

func listCopyset(nodeID uint64) []uint64 {
	firstID := nodeID / copysetSize * copysetSize
	return []uint64{firstID, firstID + 1, firstID + 2}
}

// computeRunQueueDelay returns the typical wait of the store for its CPU, which is 80 ms at saturation.
func (c *simulatedCluster) computeRunQueueDelay(nodeID uint64) time.Duration {
	isSlow := func(nodeID uint64) bool { return slices.Contains(c.slowNodeIDs, nodeID) }
	leaderShare := 0.0
	if !isSlow(nodeID) {
		leaderShare = 1 / float64(len(slices.DeleteFunc(listCopyset(nodeID), isSlow)))
	}
	cost := func(leaderShare float64) float64 { return leaderShare + (1-leaderShare)*followerCostRatio }
	utilization := c.load * cost(leaderShare) / cost(1.0/copysetSize) / c.speeds[nodeID]
	return time.Duration(float64(time.Millisecond) / max(1-utilization, 1.0/80))
}

// drawDelay returns a log-normal delay around median.
func (c *simulatedCluster) drawDelay(median time.Duration, sigma float64) time.Duration {
	return time.Duration(float64(median) * math.Exp(sigma*c.random.NormFloat64()))
}

// drawSamples approximates the heartbeats of real stores whose cores another process shares. At saturation,
// those had mean fsyncs of 60 to 110 ms, writes of up to 1.8 s, and ticks that were up to 500 ms late.
func (c *simulatedCluster) drawSamples() map[uint64]StoreSample {
	waits, samples := make([]time.Duration, simulatedStoreCount), map[uint64]StoreSample{}
	for nodeID := range uint64(simulatedStoreCount) {
		waits[nodeID] = c.drawDelay(c.computeRunQueueDelay(nodeID), 0.5)
	}
	for nodeID := range uint64(simulatedStoreCount) {
		wait, previousLoopDelay := waits[nodeID], c.loopDelays[nodeID]
		c.loopDelays[nodeID] = c.drawDelay(wait, 0.6)
		sample := StoreSample{
			MeanSyncDuration:         time.Millisecond + c.drawDelay(wait, 0.5) + c.syncFaults[nodeID],
			PeakDiskDelay:            time.Millisecond + c.drawDelay(2*wait, 0.6) + c.syncFaults[nodeID],
			RoundTrip:                2*time.Millisecond + c.drawDelay(wait, 0.7) + c.linkFaults[nodeID],
			AppendDelaysMicroseconds: map[uint64]int64{},
		}
		if !c.omitsLoopDelay {
			sample.PeakLoopDelay = max(c.loopDelays[nodeID], previousLoopDelay)
		}
		for _, peerID := range listCopyset(nodeID) {
			if peerID != nodeID {
				delay := c.drawDelay((wait+waits[peerID])/2, 0.6) + c.linkFaults[nodeID] + c.linkFaults[peerID]
				sample.AppendDelaysMicroseconds[peerID] = delay.Microseconds()
			}
		}
		samples[nodeID] = sample
	}
	return samples
}

// runFor returns the stores that were slow at any time during duration, in ascending order.
func (c *simulatedCluster) runFor(duration time.Duration) (nodeIDs []uint64) {
	for end := c.now.Add(duration); c.now.Before(end); c.now = c.now.Add(timing.PlacementInterval) {
		c.slowNodeIDs = listSlowStores(c.monitor, c.now, c.drawSamples())
		nodeIDs = append(nodeIDs, c.slowNodeIDs...)
	}
	slices.Sort(nodeIDs)
	return slices.Compact(nodeIDs)
}

// At the lower loads only the slowest machines are saturated, which makes them outliers.
func TestOverloadMakesNoStoreSlow(t *testing.T) {
	t.Parallel()
	for seed, load := range []float64{0.4, 0.6, 2} {
		c := newSimulatedCluster(uint64(seed), load)
		require.Empty(t, c.runFor(time.Minute), "load %g", load)
	}
	c := newSimulatedCluster(0, 0.6)
	c.omitsLoopDelay = true
	require.NotEmpty(t, c.runFor(10*time.Second), "the delays alone look like faults")
}

// The peers of the faulty stores are saturated once they have all leaders.
func TestOnlyFaultyStoresAreSlowUnderLoadUntilTheyRecover(t *testing.T) {
	t.Parallel()
	c := newSimulatedCluster(1, 0.3)
	require.Empty(t, c.runFor(10*time.Second))
	c.syncFaults[10], c.syncFaults[100], c.linkFaults[200] = 500*time.Millisecond, 150*time.Millisecond, time.Second
	expectedNodeIDs := []uint64{10, 100, 200}
	require.Equal(t, expectedNodeIDs, c.runFor(meanDelayDuration+timing.PlacementInterval))
	c.load = 0.6
	for range 40 {
		require.Equal(t, expectedNodeIDs, c.runFor(time.Second))
	}
	clear(c.syncFaults)
	clear(c.linkFaults)
	require.Equal(t, expectedNodeIDs, c.runFor(minSlowBackoff+time.Second))
	require.Empty(t, c.runFor(10*time.Second))
}
