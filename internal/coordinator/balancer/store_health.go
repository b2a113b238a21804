package balancer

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
func (b *Balancer) updateStoreHealth(stores []placement.Store) {
	samples := map[uint64]health.StoreSample{}
	for _, store := range stores {
		if store.State == placement.StoreLive || store.State == placement.StoreSuspect {
			sample := b.stores.GetHeartbeat(store.ID).Health
			sample.IsOverdue = store.State == placement.StoreSuspect
			samples[store.ID] = sample
		}
	}
	statuses, causes := b.healthMonitor.ObserveStores(time.Now(), samples), map[uint64]string{}
	isInMaintenance := map[uint64]bool{}
	for _, store := range b.term.State.GetDirectory().GetStores() {
		isInMaintenance[store.NodeId] = b.stores.IsInMaintenance(store)
	}
	for index := range stores {
		status := statuses[stores[index].ID]
		stores[index].IsSlow, stores[index].IsBalancingSuspended = status.SlowCause != "" || isInMaintenance[stores[index].ID], status.IsBalancingSuspended
	}
	for _, store := range b.term.State.GetDirectory().GetStores() {
		if cause := statuses[store.NodeId].SlowCause; cause != "" {
			if causes[store.NodeId] = cause; b.GetSlowCause(store.NodeId) == "" {
				b.term.Logger.Warn("store is slow; moving its leaders to other stores", "store", store.Name, "cause", cause)
			}
		}
	}
	b.slowCauses.Store(&causes)
}

// AddSlowStores completes the response to a heartbeat of the store nodeID.
func (b *Balancer) AddSlowStores(response *pb.HeartbeatResponse, nodeID uint64) {
	stores := b.term.State.GetDirectory().GetStores()
	causes := *b.slowCauses.Load()
	if len(causes) == 0 {
		return
	}
	response.SlowCause, response.SlowNodeIds = causes[nodeID], slices.Collect(maps.Keys(causes))
	for _, store := range stores {
		if last := b.stores.GetHeartbeat(store.NodeId); time.Since(last.Time) >= timing.StoreSuspectTimeout || last.Health.IsCatchingUp || causes[store.NodeId] != "" {
			response.UnavailableNodeIds = append(response.UnavailableNodeIds, store.NodeId)
		}
	}
}

// GetSlowCause returns "" for a store that is not slow.
func (b *Balancer) GetSlowCause(nodeID uint64) string {
	return (*b.slowCauses.Load())[nodeID]
}

// isTransferToSlowStore selects a transfer that would be repeated until its timeout, and block its shard in each attempt.
func (b *Balancer) isTransferToSlowStore(operation *runningOperation) bool {
	return operation.Kind == placement.TransferLeader && b.GetSlowCause(operation.To) != ""
}
