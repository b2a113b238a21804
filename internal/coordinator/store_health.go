package coordinator

import (
	"maps"
	"slices"
	"time"

	"github.com/cutwater/cutwater/internal/coordinator/placement"
	"github.com/cutwater/cutwater/internal/health"
	"github.com/cutwater/cutwater/internal/timing"
	"github.com/cutwater/cutwater/proto/pb"
)

// updateStoreHealth adds the result of the health monitor to stores, and publishes it for heartbeats.
func (b *balancer) updateStoreHealth(stores []placement.Store) {
	samples := map[uint64]health.StoreSample{}
	b.mutex.Lock()
	for _, store := range stores {
		if store.State == placement.StoreLive {
			samples[store.ID] = b.heartbeats[store.ID].health
		}
	}
	b.mutex.Unlock()
	statuses, causes := b.healthMonitor.ObserveStores(time.Now(), samples), map[uint64]string{}
	for index := range stores {
		status := statuses[stores[index].ID]
		stores[index].IsSlow, stores[index].IsBalancingSuspended = status.SlowCause != "", status.IsBalancingSuspended
	}
	for _, store := range b.replica.getDirectory().GetStores() {
		if cause := statuses[store.NodeId].SlowCause; cause != "" {
			if causes[store.NodeId] = cause; b.getSlowCause(store.NodeId) == "" {
				b.Logger.Warn("store is slow; moving its leaders to other stores", "store", store.Name, "cause", cause)
			}
		}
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
		if last := l.heartbeats[store.NodeId]; time.Since(last.time) >= timing.StoreSuspectTimeout || last.health.IsCatchingUp || l.slowCauses[store.NodeId] != "" {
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
