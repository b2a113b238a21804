package balancer

import (
	"maps"
	"slices"
	"time"

	"github.com/cutwater/cutwater/internal/coordinator/placement"
	"github.com/cutwater/cutwater/internal/multiraft/health"
	"github.com/cutwater/cutwater/internal/protocol/timing"
	"github.com/cutwater/cutwater/proto/pb"
)

// updateStoreHealth adds the result of the health monitor to stores, and publishes it for heartbeats.
func (b *Balancer) updateStoreHealth(stores []placement.Store) {
	samples, loopDelay := map[uint64]health.StoreSample{}, b.term.Group.TakePeakLoopDelay()
	for _, store := range stores {
		// A store with a stalled disk is suspect or dead, and yet sends heartbeats.
		last, isOverdue := b.stores.GetHeartbeat(store.ID), !b.stores.HasRecentHeartbeat(store.ID)
		if store.State == placement.StoreLive || store.State == placement.StoreSuspect || (store.State == placement.StoreDead && !isOverdue && last.StallCause != "") {
			sample := last.Health
			sample.IsOverdue, sample.CoordinatorLoopDelay = isOverdue, loopDelay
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
		if last := b.stores.GetHeartbeat(store.NodeId); time.Since(last.Time) >= timing.StoreSuspectTimeout || last.Health.IsCatchingUp || last.StallCause != "" || causes[store.NodeId] != "" {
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

// updateSilentLeaders selects the stores that have sent no heartbeat for timing.SilentLeaderTimeout, and are
// voters of a shard that no running store is known to lead.
func (b *Balancer) updateSilentLeaders(shards []placement.Shard) {
	isSilent := map[uint64]bool{}
	for _, shard := range shards {
		for _, replica := range shard.Replicas {
			if shard.Leader == 0 && !replica.Learner && min(time.Since(b.stores.GetHeartbeat(replica.Store).Time), time.Since(b.term.StartTime)) >= timing.SilentLeaderTimeout {
				isSilent[replica.Store] = true
			}
		}
	}
	b.silentLeaders.Store(new(slices.Sorted(maps.Keys(isSilent))))
}

// ListSilentLeaders returns pb.HeartbeatResponse.SilentNodeIds for the store nodeID, which is silent no more.
func (b *Balancer) ListSilentLeaders(nodeID uint64) []uint64 {
	return slices.DeleteFunc(slices.Clone(*b.silentLeaders.Load()), func(other uint64) bool { return other == nodeID })
}
