package directory

import (
	"cmp"
	"maps"
	"time"

	"github.com/cutwater/cutwater/internal/coordinator/placement"
	"github.com/cutwater/cutwater/internal/network/rpc"
	"github.com/cutwater/cutwater/internal/protocol/timing"
	"github.com/cutwater/cutwater/proto/pb"
)

// A store is unresponsive while it sends no heartbeats, or its disk completes no write. The durations
// are replicated, and not their start times, so that a stop of the whole cluster starts no rebuild.

const (
	// outageCommitInterval is how much of an outage a change of the leader can lose.
	outageCommitInterval = time.Second
	// diskStallTolerance follows the first report of a stalled disk, so that one slow fsync cancels no move.
	diskStallTolerance = 5 * time.Second
)

// computeDiskStallTime returns Heartbeat.diskStallTime. Placement already empties a full disk.
func computeDiskStallTime(request *pb.HeartbeatRequest, previous Heartbeat) time.Time {
	if !request.IsDiskStalled || request.Disk.GetLevel() > pb.DiskStatus_LOW {
		return time.Time{}
	}
	return cmp.Or(previous.diskStallTime, time.Now())
}

func (t *Tracker) getDiskStallDuration(nodeID uint64) time.Duration {
	if stallTime := t.GetHeartbeat(nodeID).diskStallTime; !stallTime.IsZero() {
		return time.Since(stallTime)
	}
	return 0
}

func (t *Tracker) getInheritedOutages() *pb.StoreOutages {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	return t.inheritedOutages
}

func (t *Tracker) getUnresponsiveDuration(nodeID uint64) time.Duration {
	return t.getUnresponsiveDurationWith(nodeID, t.getInheritedOutages())
}

func (t *Tracker) getUnresponsiveDurationWith(nodeID uint64, inherited *pb.StoreOutages) time.Duration {
	duration := max(t.getHeartbeatAge(nodeID), t.getDiskStallDuration(nodeID))
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if inheritedMs, exists := inherited.GetDurationsMs()[nodeID]; exists && !t.hasResponded[nodeID] {
		return max(duration, time.Duration(inheritedMs)*time.Millisecond+time.Since(t.term.StartTime))
	}
	return duration
}

// getRebuildThreshold returns the outage after which the replicas of a store are rebuilt.
func (t *Tracker) getRebuildThreshold(nodeID uint64) time.Duration {
	return timing.StoreSuspectTimeout + t.getDeadStoreTimeout(nodeID)
}

func (t *Tracker) isRebuildDue(store *pb.StoreRecord) bool {
	return t.getOutageDuration(store) >= t.getRebuildThreshold(store.NodeId)
}

// getPlacementState treats a live store with a stalled disk like one that sends no heartbeats.
func (t *Tracker) getPlacementState(store *pb.StoreRecord) placement.StoreState {
	switch state := t.GetStoreState(store); {
	case state != placement.StoreLive || t.getDiskStallDuration(store.NodeId) < diskStallTolerance:
		return state
	case t.isRebuildDue(store):
		return placement.StoreDead
	default:
		return placement.StoreSuspect
	}
}

// RunOutageCommits replicates the outages of the stores until the term ends.
func (t *Tracker) RunOutageCommits() {
	rpc.Repeat(t.term.Context, outageCommitInterval, func() {
		if t.getInheritedOutages() == nil {
			return
		}
		outages := &pb.StoreOutages{DurationsMs: map[uint64]int64{}}
		for _, store := range t.term.State.GetDirectory().GetStores() {
			// The bound keeps a dead store from causing further log entries.
			if duration := t.getUnresponsiveDuration(store.NodeId); duration >= timing.StoreSuspectTimeout && !store.IsLost {
				outages.DurationsMs[store.NodeId] = min(duration, t.getRebuildThreshold(store.NodeId)).Milliseconds()
			}
		}
		if !maps.Equal(outages.DurationsMs, t.term.State.GetStoreOutages().GetDurationsMs()) {
			_ = t.term.Propose(&pb.CoordinatorCommand{StoreOutages: outages}) // An error ends the term.
		}
	})
}
