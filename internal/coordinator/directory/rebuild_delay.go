package directory

import (
	"slices"
	"time"

	"github.com/cutwater/cutwater/internal/coordinator/placement"
)

// UpdateRebuildDelays extends the timeouts of the silent ones among stores by the cost of their rebuild.
func (t *Tracker) UpdateRebuildDelays(stores []placement.Store, shards []placement.Shard) {
	// A brief restart must not postpone the rebuild of a neighbor.
	silentStores := slices.DeleteFunc(slices.Clone(stores), func(store placement.Store) bool {
		return t.HasRecentHeartbeat(store.ID) || t.getHeartbeatAge(store.ID) < t.deadStoreTimeout/2
	})
	delays := placement.ComputeRebuildDelays(silentStores, shards)
	t.mutex.Lock()
	defer t.mutex.Unlock()
	t.rebuildDelays = delays
}

func (t *Tracker) getDeadStoreTimeout(nodeID uint64) time.Duration {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	return max(t.deadStoreTimeout, t.rebuildDelays[nodeID])
}
