package health

import "time"

// Load delays a store too. If that made stores slow in turn, their last peer would lead all their
// shards, and never catch up. So a moderate delay makes no store slow beside a slow peer.

const (
	// minSevereDelay is the peak delay from which a store is slow whatever its peers.
	minSevereDelay = 2 * time.Second
	// minOverloadBackoff is how long stores that have passed a delay to each other then share their leaders.
	minOverloadBackoff = 2 * time.Minute
)

// isSeverelyDelayed reports a delay that load does not cause.
func (m *ClusterMonitor) isSeverelyDelayed(nodeID uint64, sample StoreSample) bool {
	return sample.Delay >= minSevereDelay || sample.IsOverdue || m.linkDelays.records[nodeID].hasExceededThreshold ||
		m.heartbeatDelays.records[nodeID].hasExceededThreshold || m.slowSyncs.records[nodeID].hasExceededThreshold
}

// shareOverload reports whether the outlier nodeID is to keep its leaders. It then ends the slow status
// of those of its followers that could take some.
func (m *ClusterMonitor) shareOverload(now time.Time, samples map[uint64]StoreSample, tracker *outlierTracker, nodeID uint64) (isShared bool) {
	if m.isSeverelyDelayed(nodeID, samples[nodeID]) {
		return false
	}
	isShared = m.overloadedStores.isActive(now, nodeID)
	// Lasting slow fsyncs that no peer shares are the fault of the disk, so their exemption expires.
	renewsExemption := tracker != &m.lastingSyncs
	for peerID := range samples[nodeID].AppendDelaysMicroseconds {
		renewsExemption = renewsExemption || tracker.records[peerID].isOutlier || m.slowCauses[peerID] != ""
		if m.slowCauses[peerID] == "" {
			continue
		}
		if isShared = true; !m.isSeverelyDelayed(peerID, samples[peerID]) {
			delete(m.slowCauses, peerID)
			m.overloadedStores.startBackoff(now, peerID)
		}
	}
	if isShared {
		delete(m.slowCauses, nodeID)
	}
	if isShared && renewsExemption {
		m.overloadedStores.startBackoff(now, nodeID)
	}
	return isShared
}
