package health

import (
	"fmt"
	"maps"
	"slices"
	"time"

	"github.com/cutwater/cutwater/internal/protocol/timing"
)

const (
	// minSlowBackoff is how long a store stays slow after its last symptom. Without its leaders it
	// may only seem to have recovered.
	minSlowBackoff = 30 * time.Second
	// At most one in slowStoreDivisor stores is slow, so that the others can lead for it.
	slowStoreDivisor = 3
	// minTransferBackoff follows a slow transfer, which may have left its shard without a leader
	// for about 10 s. Uneven leaders cost less than repeating that.
	minTransferBackoff = 2 * time.Minute
	// minSharingBackoff is how long peers that were both delayed then share their leaders.
	minSharingBackoff = 2 * time.Minute
	maxStoreBackoff   = 16 * time.Minute
)

// StoreStatus is the result of a ClusterMonitor for one store. Its zero value is a healthy store.
type StoreStatus struct {
	// SlowCause, unless empty, is why the store's followers force elections. As a follower such a
	// store delays nothing, but as a leader it delays every transaction in one of its shards.
	SlowCause string
	// IsBalancingSuspended excludes the store as the target of transfers that only balance leaders.
	IsBalancingSuspended bool
}

// slowMark is why a store is slow, with the greatest severity of its symptoms since it has been.
type slowMark struct {
	cause    string
	severity severity
}

// ClusterMonitor finds the stores whose disks or links are much slower than the others'. It leaves
// those that lack CPU to the balancer. It is not safe for concurrent use.
type ClusterMonitor struct {
	trackers []*outlierTracker
	passTime time.Time
	// The remaining fields are keyed by node ID. stores is as of passTime.
	stores map[uint64]storeDelays
	// marks has the slow stores, each of which has an active backoff in slowStores.
	marks                                    map[uint64]slowMark
	slowStores, slowTransfers, sharingStores backoffTable
}

// NewClusterMonitor returns a ClusterMonitor for which all stores are healthy.
func NewClusterMonitor() *ClusterMonitor {
	m := &ClusterMonitor{
		marks:         map[uint64]slowMark{},
		slowStores:    newBackoffTable(minSlowBackoff, maxStoreBackoff),
		slowTransfers: newBackoffTable(minTransferBackoff, maxStoreBackoff),
		sharingStores: newBackoffTable(minSharingBackoff, maxStoreBackoff),
	}
	for _, symptom := range symptoms {
		m.trackers = append(m.trackers, &outlierTracker{symptom: symptom})
	}
	return m
}

// ObserveStores takes the last sample of each live or suspect store, and returns the statuses by node ID.
func (m *ClusterMonitor) ObserveStores(now time.Time, samples map[uint64]StoreSample) map[uint64]StoreStatus {
	m.slowStores.removeExpired(now)
	m.slowTransfers.removeExpired(now)
	m.sharingStores.removeExpired(now)
	maps.DeleteFunc(m.marks, func(nodeID uint64, _ slowMark) bool { return !m.slowStores.isActive(now, nodeID) })
	m.stores, m.passTime = updateDelays(m.stores, now.Sub(m.passTime), samples), now
	statuses := map[uint64]StoreStatus{}
	for _, nodeID := range slices.Sorted(maps.Keys(samples)) {
		store := m.stores[nodeID]
		if store.FormerSlowCause != "" && !m.slowStores.isActive(now, nodeID) && !m.isAtLimit(nodeID) {
			m.markSlow(nodeID, slowMark{cause: store.FormerSlowCause})
		}
		store.isSlow = m.isSlow(nodeID)
		m.stores[nodeID] = store
		statuses[nodeID] = StoreStatus{IsBalancingSuspended: store.IsCatchingUp || m.slowTransfers.isActive(now, nodeID)}
	}
	for _, tracker := range m.trackers {
		for _, nodeID := range tracker.listOutliers(now, m.stores) {
			if !m.shareLeaders(tracker, nodeID) {
				delay := tracker.records[nodeID].delay.Round(time.Millisecond)
				m.markSlow(nodeID, slowMark{fmt.Sprintf("%s delayed it by %s", tracker.subject, delay), tracker.severity})
			}
		}
	}
	for nodeID, mark := range m.marks {
		statuses[nodeID] = StoreStatus{SlowCause: mark.cause, IsBalancingSuspended: true}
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

func (m *ClusterMonitor) isSlow(nodeID uint64) bool { return m.marks[nodeID].cause != "" }

// markSlow starts or extends the slow status of a store, unless too many others have it.
func (m *ClusterMonitor) markSlow(nodeID uint64, mark slowMark) {
	if m.isSlow(nodeID) {
		mark = slowMark{m.marks[nodeID].cause, max(m.marks[nodeID].severity, mark.severity)}
	} else if m.isAtLimit(nodeID) {
		// A displaced store displaces none during its backoff, so that a delay which follows the
		// leaders does not keep them moving.
		if m.slowStores.isActive(m.passTime, nodeID) || !m.unmarkRecoveredStore() {
			return
		}
	}
	m.marks[nodeID] = mark
	m.slowStores.startBackoff(m.passTime, nodeID)
}

// isAtLimit reports whether too many stores are slow for delayedNodeID to be so too. Another store
// with an overdue heartbeat does not count: it may be down, and then cannot lead for a slow one.
func (m *ClusterMonitor) isAtLimit(delayedNodeID uint64) bool {
	storeCount := 0
	for nodeID, store := range m.stores {
		if !store.IsOverdue || nodeID == delayedNodeID {
			storeCount++
		}
	}
	return len(m.marks) >= storeCount/slowStoreDivisor
}

// unmarkRecoveredStore ends the slow status of one store that is no longer an outlier, if there is one.
func (m *ClusterMonitor) unmarkRecoveredStore() bool {
	for _, nodeID := range slices.Sorted(maps.Keys(m.marks)) {
		isOutlier := func(tracker *outlierTracker) bool { return tracker.records[nodeID].isOutlier }
		if store, exists := m.stores[nodeID]; !exists || (store.isSlow && !slices.ContainsFunc(m.trackers, isOutlier)) {
			delete(m.marks, nodeID)
			return true
		}
	}
	return false
}

// shareLeaders reports whether the store nodeID keeps its leaders despite the symptom of tracker.
//
// If two stores of a copyset were slow, the third would lead all its shards, and never catch up. So only
// a severe symptom makes a store slow beside a slow follower. Otherwise that follower takes leaders
// again, unless its own symptom was severe, and both are exempt for a backoff.
func (m *ClusterMonitor) shareLeaders(tracker *outlierTracker, nodeID uint64) (isShared bool) {
	if tracker.severity == severitySevere || m.marks[nodeID].severity == severitySevere {
		return false
	}
	isShared = m.sharingStores.isActive(m.passTime, nodeID)
	// A fault that no peer shares does not extend the exemption, so the store is slow again once that ends.
	extendsExemption := tracker.severity == severityLoadDependent
	for peerID := range m.stores[nodeID].AppendDelaysMicroseconds {
		extendsExemption = extendsExemption || tracker.records[peerID].isOutlier || m.isSlow(peerID)
		isShared = isShared || m.isSlow(peerID)
		if m.isSlow(peerID) && m.marks[peerID].severity != severitySevere {
			delete(m.marks, peerID)
			m.sharingStores.startBackoff(m.passTime, peerID)
		}
	}
	if isShared {
		delete(m.marks, nodeID)
	}
	if isShared && extendsExemption {
		m.sharingStores.startBackoff(m.passTime, nodeID)
	}
	return isShared
}
