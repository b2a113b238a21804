package health

import (
	"fmt"
	"maps"
	"slices"
	"time"

	"github.com/cutwater/cutwater/internal/protocol/timing"
)

const (
	// A store is slow once a delay of it has exceeded both minSlowDelay and slowDelayFactor
	// times the median of all stores for some time.
	minSlowDelay    = 100 * time.Millisecond
	slowDelayFactor = 5
	// slowDuration is that time for the store's own peak delay, which one stall raises.
	slowDuration = 3 * time.Second
	// slowMeanDuration is that for the mean delay of its links or fsyncs, and spans two heartbeats.
	slowMeanDuration = 2 * timing.PlacementInterval
	// A change waits for about ten fsyncs in turn. So a mean above minLastingSyncDuration, which
	// replaces minSlowDelay, also makes a store slow after slowDuration.
	minLastingSyncDuration = 25 * time.Millisecond
	// Undelayed time counts against that at 1/scoreDecayDivisor, so frequent stalls add up.
	scoreDecayDivisor = 3
	// minSlowBackoff is how long it stays slow afterwards. Without its leaders it may only
	// seem to have recovered.
	minSlowBackoff = 30 * time.Second
	// At most one in slowStoreDivisor stores is slow, so that the others can lead for it.
	slowStoreDivisor = 3
	// minTransferBackoff follows a slow transfer, which may have left its shard without a leader
	// for about 10 s. Uneven leaders cost less than repeating that.
	minTransferBackoff = 2 * time.Minute
	maxStoreBackoff    = 16 * time.Minute
)

// StoreSample is what a store reports in a heartbeat.
type StoreSample struct {
	// Delay is the longest recent log write, disk read, stall, event loop delay or heartbeat call.
	Delay time.Duration
	// MeanSyncDuration is that of the log's fsyncs since the last heartbeat, or zero without any.
	MeanSyncDuration time.Duration
	// AddedHeartbeatDelay is how much longer the heartbeat was on its way than the previous one. It shows
	// a queue on the link a round trip before Delay does, and lasts only if the next heartbeat is late too.
	AddedHeartbeatDelay time.Duration
	// AppendDelaysMicroseconds has the mean delay of the appends to each peer, by node ID.
	AppendDelaysMicroseconds map[uint64]int64
	IsCatchingUp             bool
	// IsOverdue marks an old sample, whose delays are ignored. A delayed link also delays
	// heartbeats, so the peers' samples still count for the store.
	IsOverdue bool
	// FormerSlowCause is a recent StoreStatus.SlowCause from the monitor of an earlier leader.
	FormerSlowCause string
}

// StoreStatus is the result of a ClusterMonitor for one store. Its zero value is a healthy store.
type StoreStatus struct {
	// SlowCause, unless empty, is why the store's followers force elections. As a follower such a
	// store delays nothing, but as a leader it delays every transaction in one of its shards.
	SlowCause string
	// IsBalancingSuspended excludes the store as the target of transfers that only balance leaders.
	IsBalancingSuspended bool
}

// ClusterMonitor compares the stores of a cluster. It is not safe for concurrent use.
type ClusterMonitor struct {
	ownDelays, linkDelays, heartbeatDelays, slowSyncs, lastingSyncs outlierTracker
	// These are keyed by node ID. slowCauses has the slow stores, which are all active in slowStores.
	slowStores, slowTransfers backoffTable
	// overloadedStores are exempt from moderate delays; see shareOverload.
	overloadedStores backoffTable
	slowCauses       map[uint64]string
}

// NewClusterMonitor returns a ClusterMonitor for which all stores are healthy.
func NewClusterMonitor() *ClusterMonitor {
	return &ClusterMonitor{
		ownDelays:        outlierTracker{minDelay: minSlowDelay, maxScore: slowDuration, subject: "its disk, CPU or link to the coordinators"},
		linkDelays:       outlierTracker{minDelay: minSlowDelay, maxScore: slowMeanDuration, subject: "its network link"},
		heartbeatDelays:  outlierTracker{minDelay: minSlowDelay, maxScore: slowMeanDuration, subject: "its link to the coordinators"},
		slowSyncs:        outlierTracker{minDelay: minSlowDelay, maxScore: slowMeanDuration, subject: "its disk", omitsZeros: true},
		lastingSyncs:     outlierTracker{minDelay: minLastingSyncDuration, maxScore: slowDuration, subject: "its disk", omitsZeros: true},
		slowStores:       newBackoffTable(minSlowBackoff, maxStoreBackoff),
		slowTransfers:    newBackoffTable(minTransferBackoff, maxStoreBackoff),
		overloadedStores: newBackoffTable(minOverloadBackoff, maxStoreBackoff),
		slowCauses:       map[uint64]string{},
	}
}

// ObserveStores takes the last sample of each live or suspect store, and returns the statuses by node ID.
func (m *ClusterMonitor) ObserveStores(now time.Time, samples map[uint64]StoreSample) map[uint64]StoreStatus {
	m.slowStores.removeExpired(now)
	m.slowTransfers.removeExpired(now)
	m.overloadedStores.removeExpired(now)
	maps.DeleteFunc(m.slowCauses, func(nodeID uint64, _ string) bool { return !m.slowStores.isActive(now, nodeID) })
	ownDelays, syncDurations, heartbeatDelays := map[uint64]time.Duration{}, map[uint64]time.Duration{}, map[uint64]time.Duration{}
	statuses := map[uint64]StoreStatus{}
	for nodeID, sample := range samples {
		if !sample.IsOverdue {
			ownDelays[nodeID], syncDurations[nodeID], heartbeatDelays[nodeID] = sample.Delay, sample.MeanSyncDuration, sample.AddedHeartbeatDelay
		}
		statuses[nodeID] = StoreStatus{IsBalancingSuspended: sample.IsCatchingUp || m.slowTransfers.isActive(now, nodeID)}
	}
	for _, nodeID := range slices.Sorted(maps.Keys(ownDelays)) {
		if cause := samples[nodeID].FormerSlowCause; cause != "" && !m.slowStores.isActive(now, nodeID) && len(m.slowCauses) < len(ownDelays)/slowStoreDivisor {
			m.slowCauses[nodeID] = cause
			m.slowStores.startBackoff(now, nodeID)
		}
	}
	m.markOutliers(now, samples, &m.linkDelays, computeLinkDelays(samples))
	m.markOutliers(now, samples, &m.heartbeatDelays, heartbeatDelays)
	m.markOutliers(now, samples, &m.slowSyncs, syncDurations)
	m.markOutliers(now, samples, &m.ownDelays, ownDelays)
	m.markOutliers(now, samples, &m.lastingSyncs, syncDurations)
	for nodeID, cause := range m.slowCauses {
		statuses[nodeID] = StoreStatus{SlowCause: cause, IsBalancingSuspended: true}
	}
	return statuses
}

// RecordTransfer takes the duration of a planned leadership transfer, whatever its outcome, in a
// shard that has a replica on nodeID. Any voter may have delayed the election, and if all are
// equally slow, none is an outlier.
func (m *ClusterMonitor) RecordTransfer(now time.Time, nodeID uint64, duration time.Duration) {
	if duration >= timing.TransferTimeout {
		m.slowTransfers.startBackoff(now, nodeID)
	}
}

func (m *ClusterMonitor) markOutliers(now time.Time, samples map[uint64]StoreSample, tracker *outlierTracker, delays map[uint64]time.Duration) {
	for _, nodeID := range tracker.listOutliers(now, delays, m.slowCauses) {
		if m.shareOverload(now, samples, tracker, nodeID) {
			continue
		}
		if m.slowCauses[nodeID] == "" {
			// A displaced store displaces none during its backoff, so that a delay which follows the
			// leaders does not keep them moving.
			if len(m.slowCauses) >= len(delays)/slowStoreDivisor && (m.slowStores.isActive(now, nodeID) || !m.unmarkRecoveredStore()) {
				continue
			}
			m.slowCauses[nodeID] = fmt.Sprintf("%s delayed it by %s", tracker.subject, delays[nodeID].Round(time.Millisecond))
		}
		m.slowStores.startBackoff(now, nodeID)
	}
}

// unmarkRecoveredStore ends the slow status of one store that is no longer an outlier, if there is one.
func (m *ClusterMonitor) unmarkRecoveredStore() bool {
	for _, nodeID := range slices.Sorted(maps.Keys(m.slowCauses)) {
		if !m.ownDelays.records[nodeID].isOutlier && !m.linkDelays.records[nodeID].isOutlier && !m.lastingSyncs.records[nodeID].isOutlier {
			delete(m.slowCauses, nodeID)
			return true
		}
	}
	return false
}

// computeLinkDelays attributes the delays of appends, each of which has two ends, to stores.
// That of a store is what over a third of its peers, and at least two, have in either
// direction. So the peers of a slow store are not slow, and neither are the ends of a single
// slow link, which no quorum needs. A store that is catching up fills its links on purpose.
func computeLinkDelays(samples map[uint64]StoreSample) map[uint64]time.Duration {
	peerDelays := map[uint64]map[uint64]int64{}
	for nodeID, sample := range samples {
		if !sample.IsCatchingUp {
			peerDelays[nodeID] = map[uint64]int64{}
		}
	}
	for senderID, sample := range samples {
		for receiverID, delay := range sample.AppendDelaysMicroseconds {
			if !sample.IsOverdue && peerDelays[senderID] != nil && peerDelays[receiverID] != nil {
				delay = max(delay, peerDelays[senderID][receiverID])
				peerDelays[senderID][receiverID], peerDelays[receiverID][senderID] = delay, delay
			}
		}
	}
	delays := map[uint64]time.Duration{}
	for nodeID, sample := range samples {
		delays[nodeID] = 0
		if sorted := slices.Sorted(maps.Values(peerDelays[nodeID])); len(sorted) >= 2 {
			delays[nodeID] = time.Duration(sorted[len(sorted)-1-max(1, len(sorted)/3)]) * time.Microsecond
		}
		if sample.IsOverdue && delays[nodeID] <= minSlowDelay {
			// The store may be down, and then cannot lead for a slow one.
			delete(delays, nodeID)
		}
	}
	return delays
}
