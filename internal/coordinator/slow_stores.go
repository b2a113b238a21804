package coordinator

import (
	"cmp"
	"fmt"
	"maps"
	"slices"
	"time"

	"github.com/cutwater/cutwater/internal/coordinator/placement"
	"github.com/cutwater/cutwater/internal/timing"
	"github.com/cutwater/cutwater/proto/pb"
)

const (
	// A store is slow once a delay of it has exceeded both minSlowDelay and slowDelayFactor
	// times the median of all stores for some time.
	minSlowDelay    = 100 * time.Millisecond
	slowDelayFactor = 5
	// slowDuration is that time for the store's own peak delay, which one stall raises.
	slowDuration = 3 * time.Second
	// slowLinkDuration is that for the mean delay of its links, and spans two heartbeats.
	slowLinkDuration = time.Second
	// slowHoldDuration is how long it stays slow afterwards. Without its leaders it may
	// only seem to have recovered, so each relapse within maxSlowHoldDuration doubles that.
	slowHoldDuration    = 30 * time.Second
	maxSlowHoldDuration = 32 * slowHoldDuration
	// At most one in slowStoreDivisor stores is slow, so that the others can lead for it.
	slowStoreDivisor = 3
)

// slowStoreDetector finds the stores whose disk, network or CPU is much slower than
// that of the others. As a follower such a store delays nothing, but as a leader it
// delays every transaction that touches one of its shards.
type slowStoreDetector struct {
	ownDelays, linkDelays outlierTracker
	verdicts              map[uint64]slowVerdict
}

type slowVerdict struct {
	cause        string
	expiry       time.Time
	holdDuration time.Duration
}

// outlierTracker has the time since which each store's delay has been far above the median.
type outlierTracker map[uint64]time.Time

// listOutliers takes the delay of each store, and returns those that have been outliers for duration.
func (t *outlierTracker) listOutliers(now time.Time, delays map[uint64]time.Duration, duration time.Duration) (nodeIDs []uint64) {
	sorted, next := slices.Sorted(maps.Values(delays)), outlierTracker{}
	for nodeID, delay := range delays {
		if delay > max(minSlowDelay, slowDelayFactor*sorted[len(sorted)/2]) {
			if next[nodeID] = cmp.Or((*t)[nodeID], now); now.Sub(next[nodeID]) >= duration {
				nodeIDs = append(nodeIDs, nodeID)
			}
		}
	}
	*t = next
	return nodeIDs
}

// update takes the last heartbeat of each live store, and returns why each slow store is slow.
func (d *slowStoreDetector) update(now time.Time, heartbeats map[uint64]heartbeat) (causes map[uint64]string) {
	if d.verdicts == nil {
		d.verdicts = map[uint64]slowVerdict{}
	}
	causes = map[uint64]string{}
	for nodeID, verdict := range d.verdicts {
		if now.Sub(verdict.expiry) > maxSlowHoldDuration {
			delete(d.verdicts, nodeID)
		} else if !now.After(verdict.expiry) {
			causes[nodeID] = verdict.cause
		}
	}
	markOutliers := func(tracker *outlierTracker, delays map[uint64]time.Duration, duration time.Duration, subject string) {
		for _, nodeID := range tracker.listOutliers(now, delays, duration) {
			verdict := d.verdicts[nodeID]
			if causes[nodeID] == "" {
				if len(causes) >= len(heartbeats)/slowStoreDivisor {
					continue
				}
				verdict.cause = fmt.Sprintf("%s delayed it by %s", subject, delays[nodeID].Round(time.Millisecond))
				verdict.holdDuration = min(max(2*verdict.holdDuration, slowHoldDuration), maxSlowHoldDuration)
			}
			verdict.expiry = now.Add(verdict.holdDuration)
			d.verdicts[nodeID], causes[nodeID] = verdict, verdict.cause
		}
	}
	ownDelays := map[uint64]time.Duration{}
	for nodeID, last := range heartbeats {
		ownDelays[nodeID] = last.delay
	}
	markOutliers(&d.linkDelays, computeLinkDelays(heartbeats), slowLinkDuration, "its network link")
	markOutliers(&d.ownDelays, ownDelays, slowDuration, "its disk, CPU or link to the coordinators")
	return causes
}

// computeLinkDelays attributes the delays of appends, each of which has two ends, to stores.
// That of a store is what over a third of its peers, and at least two, have in either
// direction. So the peers of a slow store are not slow, and neither are the ends of a single
// slow link, which no quorum needs. A store that is catching up fills its links on purpose.
func computeLinkDelays(heartbeats map[uint64]heartbeat) map[uint64]time.Duration {
	peerDelays := map[uint64]map[uint64]int64{}
	for nodeID, last := range heartbeats {
		if !last.isCatchingUp {
			peerDelays[nodeID] = map[uint64]int64{}
		}
	}
	for senderID, last := range heartbeats {
		for receiverID, delay := range last.appendDelaysMicroseconds {
			if peerDelays[senderID] != nil && peerDelays[receiverID] != nil {
				delay = max(delay, peerDelays[senderID][receiverID])
				peerDelays[senderID][receiverID], peerDelays[receiverID][senderID] = delay, delay
			}
		}
	}
	delays := map[uint64]time.Duration{}
	for nodeID := range heartbeats {
		delays[nodeID] = 0
		if sorted := slices.Sorted(maps.Values(peerDelays[nodeID])); len(sorted) >= 2 {
			delays[nodeID] = time.Duration(sorted[len(sorted)-1-max(1, len(sorted)/3)]) * time.Microsecond
		}
	}
	return delays
}

// markSlowStores sets IsSlow from the stores' last heartbeats.
func (b *balancer) markSlowStores(stores []placement.Store) {
	heartbeats := map[uint64]heartbeat{}
	b.mutex.Lock()
	for _, store := range stores {
		if store.State == placement.StoreLive {
			heartbeats[store.ID] = b.heartbeats[store.ID]
		}
	}
	b.mutex.Unlock()
	causes := b.slowStores.update(time.Now(), heartbeats)
	for _, store := range b.replica.getDirectory().GetStores() {
		if cause := causes[store.NodeId]; cause != "" && b.getSlowCause(store.NodeId) == "" {
			b.Logger.Warn("store is slow; moving its leaders to other stores", "store", store.Name, "cause", cause)
		}
	}
	for index := range stores {
		stores[index].IsSlow = causes[stores[index].ID] != ""
	}
	b.mutex.Lock()
	defer b.mutex.Unlock()
	b.slowCauses = causes
}

// addSlowStores completes the response to a heartbeat of the store nodeID.
func (l *leader) addSlowStores(response *pb.HeartbeatResponse, nodeID uint64) {
	stores := l.replica.getDirectory().GetStores()
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if len(l.slowCauses) == 0 {
		return
	}
	response.SlowCause, response.SlowNodeIds = l.slowCauses[nodeID], slices.Collect(maps.Keys(l.slowCauses))
	for _, store := range stores {
		if last := l.heartbeats[store.NodeId]; time.Since(last.time) >= timing.StoreSuspectTimeout || last.isCatchingUp || l.slowCauses[store.NodeId] != "" {
			response.UnavailableNodeIds = append(response.UnavailableNodeIds, store.NodeId)
		}
	}
}

// getSlowCause returns "" for a store that is not slow.
func (l *leader) getSlowCause(nodeID uint64) string {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	return l.slowCauses[nodeID]
}
