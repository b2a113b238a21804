package directory

import (
	"cmp"
	"slices"
	"time"

	"github.com/cutwater/cutwater/internal/coordinator/placement"
	"github.com/cutwater/cutwater/internal/protocol/timing"
	"github.com/cutwater/cutwater/proto/pb"
)

// UpdateRebuildDelays extends the timeouts of the silent ones among stores by the cost of their rebuild.
func (t *Tracker) UpdateRebuildDelays(stores []placement.Store, shards []placement.Shard) {
	inherited := cmp.Or(t.getInheritedOutages(), t.term.State.GetStoreOutages(), &pb.StoreOutages{})
	// A brief restart must not postpone the rebuild of a neighbor.
	silentStores := slices.DeleteFunc(slices.Clone(stores), func(store placement.Store) bool {
		return t.getUnresponsiveDurationWith(store.ID, inherited) < max(timing.StoreSuspectTimeout, t.deadStoreTimeout/2)
	})
	delays := placement.ComputeRebuildDelays(silentStores, shards)
	t.mutex.Lock()
	defer t.mutex.Unlock()
	// The inherited outages count only together with the timeouts that they extend.
	t.rebuildDelays, t.inheritedOutages = delays, inherited
}

func (t *Tracker) getDeadStoreTimeout(nodeID uint64) time.Duration {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	return max(t.deadStoreTimeout, t.rebuildDelays[nodeID])
}
