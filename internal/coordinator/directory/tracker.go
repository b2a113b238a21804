// Package directory tracks the stores for a leading coordinator: their heartbeats, and the changes of
// their replicated records.
package directory

import (
	"maps"
	"slices"
	"sync"
	"time"

	"github.com/cutwater/cutwater/internal/coordinator/leadership"
	"github.com/cutwater/cutwater/internal/coordinator/placement"
	"github.com/cutwater/cutwater/internal/multiraft/health"
	"github.com/cutwater/cutwater/internal/protocol/timing"
	"github.com/cutwater/cutwater/proto/pb"
)

// Heartbeat is what a store has last reported. The zero value stands for no report.
type Heartbeat struct {
	Time               time.Time
	Health             health.StoreSample
	Events             map[string]uint64
	UptimeMilliseconds int64
	Usage              *pb.ProcessUsage
	CPU                *pb.CpuUsage
	RecoveryWaits      []*pb.RecoveryWait
	Disk               *pb.DiskStatus
	TimestampLimit     uint64
	StallCause         string
	// diskStallTime is that of the first of the consecutive heartbeats with a stalled disk, or zero.
	diskStallTime time.Time
	laggingVoters map[uint64]*pb.ShardIdList
}

// Tracker has the heartbeats and shard reports of one term. It is safe for concurrent use.
type Tracker struct {
	term             *leadership.Term
	deadStoreTimeout time.Duration

	mutex      sync.Mutex
	heartbeats map[uint64]Heartbeat
	// reports has the last of each shard ID.
	reports map[uint64]*pb.ShardStatus
	// rebuildDelays is keyed by node ID.
	rebuildDelays map[uint64]time.Duration
	// inheritedOutages is that of the earlier terms, and nil until the first UpdateRebuildDelays.
	inheritedOutages *pb.StoreOutages
	// hasResponded is the set of the stores that have sent a heartbeat without a stalled disk.
	hasResponded map[uint64]bool
	// lagReporters has, for each lagging store, the set of the stores whose last heartbeat names it.
	lagReporters map[uint64]map[uint64]bool
}

// NewTracker returns a tracker for which a store is dead after deadStoreTimeout without a heartbeat.
func NewTracker(term *leadership.Term, deadStoreTimeout time.Duration) *Tracker {
	return &Tracker{
		term: term, deadStoreTimeout: deadStoreTimeout, heartbeats: map[uint64]Heartbeat{}, reports: map[uint64]*pb.ShardStatus{},
		lagReporters: map[uint64]map[uint64]bool{}, hasResponded: map[uint64]bool{},
	}
}

// newHealthSample takes the previous heartbeat of the same store, or the zero value.
func newHealthSample(request *pb.HeartbeatRequest, previous Heartbeat) health.StoreSample {
	var addedDelay time.Duration
	if sendInterval := time.Duration(request.UptimeMs-previous.UptimeMilliseconds) * time.Millisecond; !previous.Time.IsZero() && sendInterval > 0 && !request.IsCatchingUp {
		addedDelay = max(time.Since(previous.Time)-sendInterval, 0)
	}
	return health.StoreSample{
		AddedHeartbeatDelay:      addedDelay,
		RoundTrip:                time.Duration(request.RoundTripUs) * time.Microsecond,
		PeakLoopDelay:            time.Duration(request.PeakLoopDelayUs) * time.Microsecond,
		PeakDiskDelay:            time.Duration(request.PeakDiskDelayUs) * time.Microsecond,
		MeanSyncDuration:         time.Duration(request.MeanSyncUs) * time.Microsecond,
		AppendDelaysMicroseconds: request.AppendDelaysUs,
		IsCatchingUp:             request.IsCatchingUp, FormerSlowCause: request.FormerSlowCause,
	}
}

// RecordHeartbeat also adds the new shards of request to the shard map.
func (t *Tracker) RecordHeartbeat(nodeID uint64, request *pb.HeartbeatRequest) error {
	command := &pb.CoordinatorCommand{}
	t.mutex.Lock()
	t.updateLagReporters(nodeID, request)
	t.heartbeats[nodeID] = Heartbeat{
		Time: time.Now(), Events: request.Events, UptimeMilliseconds: request.UptimeMs, Usage: request.Usage, RecoveryWaits: request.RecoveryWaits,
		Health: newHealthSample(request, t.heartbeats[nodeID]), Disk: request.Disk, CPU: request.Cpu,
		TimestampLimit: request.Barriers.GetTimestampLimit(),
		StallCause:     request.StallCause, diskStallTime: computeDiskStallTime(request, t.heartbeats[nodeID]),
		laggingVoters: request.LaggingVoters,
	}
	if t.heartbeats[nodeID].diskStallTime.IsZero() {
		t.hasResponded[nodeID] = true
	}
	for _, report := range request.Reports {
		if previous := t.reports[report.Shard.Id].GetReport(); report.Term >= previous.GetTerm() {
			t.reports[report.Shard.Id] = &pb.ShardStatus{Report: report.CloneVT(), LeaderNodeId: nodeID}
		}
	}
	t.mutex.Unlock()
	for _, report := range request.Reports {
		if t.term.State.IsNewShard(report.Shard) {
			command.Shards = append(command.Shards, report.Shard)
		}
	}
	if len(command.Shards) == 0 {
		return nil
	}
	return t.term.Propose(command)
}

// GetHeartbeat returns the last one of a store.
func (t *Tracker) GetHeartbeat(nodeID uint64) Heartbeat {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	return t.heartbeats[nodeID]
}

// CopyHeartbeats returns the last one of each store, by node ID.
func (t *Tracker) CopyHeartbeats() map[uint64]Heartbeat {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	return maps.Clone(t.heartbeats)
}

// getHeartbeatAge returns the time since the last heartbeat of a store.
func (t *Tracker) getHeartbeatAge(nodeID uint64) time.Duration {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if last, exists := t.heartbeats[nodeID]; exists {
		return time.Since(last.Time)
	}
	// A store is given nothing until its first heartbeat.
	return timing.StoreSuspectTimeout + time.Since(t.term.StartTime)
}

// HasRecentHeartbeat reports whether the store is known to be running.
func (t *Tracker) HasRecentHeartbeat(nodeID uint64) bool {
	return t.getHeartbeatAge(nodeID) < timing.StoreSuspectTimeout
}

// IsAddressTaken reports whether another store has sent a later heartbeat from the address of
// store. That is enough to rebuild its replicas, but unlike IsLost it excuses no voter from a recovery.
func (t *Tracker) IsAddressTaken(store *pb.StoreRecord) bool {
	stores := t.term.State.GetDirectory().GetStores()
	t.mutex.Lock()
	defer t.mutex.Unlock()
	return slices.ContainsFunc(stores, func(other *pb.StoreRecord) bool {
		return other.Address == store.Address && !other.IsLost && t.heartbeats[other.NodeId].Time.After(t.heartbeats[store.NodeId].Time)
	})
}

// GetStoreState classifies a store by its record and its heartbeats.
func (t *Tracker) GetStoreState(store *pb.StoreRecord) placement.StoreState {
	switch age := t.getHeartbeatAge(store.NodeId); {
	case store.IsLost || (age >= timing.StoreSuspectTimeout && t.isRebuildDue(store)) || t.IsAddressTaken(store):
		return placement.StoreDead
	case age >= timing.StoreSuspectTimeout:
		return placement.StoreSuspect
	case store.IsDraining:
		return placement.StoreDraining
	default:
		return placement.StoreLive
	}
}

// ListPlacementStores returns all stores with their states.
func (t *Tracker) ListPlacementStores() []placement.Store {
	var stores []placement.Store
	records := t.term.State.GetDirectory().GetStores()
	domains := resolvePlacementDomains(records)
	for index, store := range records {
		stores = append(stores, placement.Store{ID: store.NodeId, FailureDomain: domains[index], State: t.getPlacementState(store)})
	}
	return stores
}
