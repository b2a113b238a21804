package gc

import (
	"cmp"
	"slices"
	"sync"

	"github.com/cutwater/cutwater/proto/pb"
)

type sample = pb.CollectorState_Sample

// interpolateSample estimates the sample at timestamp from its neighbors, and sorts samples.
// Outside their range it has the values of the nearest one.
func interpolateSample(samples []*sample, timestamp uint64) *sample {
	slices.SortFunc(samples, func(first, second *sample) int { return cmp.Compare(first.Timestamp, second.Timestamp) })
	index, _ := slices.BinarySearchFunc(samples, timestamp, func(other *sample, timestamp uint64) int { return cmp.Compare(other.Timestamp, timestamp) })
	lower, upper := samples[max(index-1, 0)], samples[min(index, len(samples)-1)]
	var fraction float64
	if lower != upper {
		fraction = float64(timestamp-lower.Timestamp) / float64(upper.Timestamp-lower.Timestamp)
	}
	interpolateValue := func(low, high int64) int64 { return low + int64(fraction*float64(high-low)) }
	return &sample{
		Timestamp: timestamp, ElapsedNs: interpolateValue(lower.ElapsedNs, upper.ElapsedNs), FlushedBytes: interpolateValue(lower.FlushedBytes, upper.FlushedBytes),
	}
}

// flushMeter sums the increases of the stores' totals of flushed bytes. It is safe for concurrent use.
type flushMeter struct {
	mutex         sync.Mutex
	totalByNodeID map[uint64]uint64
	increaseBytes uint64
}

// recordTotal does not count the first total of a store, or a lower one, which follows a restart.
func (m *flushMeter) recordTotal(nodeID, totalBytes uint64) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	if previousBytes, isKnown := m.totalByNodeID[nodeID]; isKnown && totalBytes > previousBytes {
		m.increaseBytes += totalBytes - previousBytes
	}
	m.totalByNodeID[nodeID] = totalBytes
}

// takeIncrease returns the bytes since the last call.
func (m *flushMeter) takeIncrease() int64 {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	increaseBytes := m.increaseBytes
	m.increaseBytes = 0
	return int64(increaseBytes)
}
