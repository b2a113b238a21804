package coordinator

import (
	"maps"
	"slices"
	"time"

	"github.com/cutwater/cutwater/internal/coordinator/placement"
)

const (
	// A store is slow once its delay has exceeded both minSlowDelay and slowDelayFactor
	// times the median of all stores for slowDuration.
	minSlowDelay    = 100 * time.Millisecond
	slowDelayFactor = 5
	slowDuration    = 3 * time.Second
	// slowHoldDuration is how long it stays slow afterwards. Without its leaders it
	// may only seem to have recovered.
	slowHoldDuration = 30 * time.Second
	// At most one in slowStoreDivisor stores is slow, so that the others can lead for it.
	slowStoreDivisor = 3
)

// slowStoreDetector finds the stores whose disk, network or CPU is much slower than
// that of the others. As a follower such a store delays nothing, but as a leader it
// delays every transaction that touches one of its shards.
type slowStoreDetector struct {
	delayedSince, slowUntil map[uint64]time.Time
}

// update takes the delay of each live store, and returns those that have become slow.
func (d *slowStoreDetector) update(now time.Time, delays map[uint64]time.Duration) (nodeIDs []uint64) {
	if d.slowUntil == nil {
		d.slowUntil = map[uint64]time.Time{}
	}
	maps.DeleteFunc(d.slowUntil, func(_ uint64, until time.Time) bool { return now.After(until) })
	sorted, delayedSince := slices.Sorted(maps.Values(delays)), map[uint64]time.Time{}
	for nodeID, delay := range delays {
		if delay <= max(minSlowDelay, slowDelayFactor*sorted[len(sorted)/2]) {
			continue
		}
		since, wasDelayed := d.delayedSince[nodeID]
		if !wasDelayed {
			since = now
		}
		delayedSince[nodeID] = since
		if now.Sub(since) < slowDuration || (!d.isSlow(nodeID) && len(d.slowUntil) >= len(delays)/slowStoreDivisor) {
			continue
		}
		if !d.isSlow(nodeID) {
			nodeIDs = append(nodeIDs, nodeID)
		}
		d.slowUntil[nodeID] = now.Add(slowHoldDuration)
	}
	d.delayedSince = delayedSince
	return nodeIDs
}

func (d *slowStoreDetector) isSlow(nodeID uint64) bool { return !d.slowUntil[nodeID].IsZero() }

// markSlowStores sets IsSlow from the stores' last heartbeats.
func (b *balancer) markSlowStores(stores []placement.Store) {
	delays := map[uint64]time.Duration{}
	b.mutex.Lock()
	for _, store := range stores {
		if store.State == placement.StoreLive {
			delays[store.ID] = b.heartbeats[store.ID].delay
		}
	}
	b.mutex.Unlock()
	newlySlow := b.slowStores.update(time.Now(), delays)
	for _, store := range b.replica.getDirectory().GetStores() {
		if slices.Contains(newlySlow, store.NodeId) {
			b.Logger.Warn("store is slow; moving its leaders to other stores", "store", store.Name, "delay", delays[store.NodeId])
		}
	}
	for index := range stores {
		stores[index].IsSlow = b.slowStores.isSlow(stores[index].ID)
	}
}
