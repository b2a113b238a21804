package directory

import (
	"slices"
	"time"

	"github.com/cutwater/cutwater/internal/protocol/timing"
	"github.com/cutwater/cutwater/proto/pb"
)

// updateLagReporters needs the mutex, and precedes the replacement of the heartbeat of reporterID.
func (t *Tracker) updateLagReporters(reporterID uint64, request *pb.HeartbeatRequest) {
	for nodeID := range t.heartbeats[reporterID].laggingVoters {
		delete(t.lagReporters[nodeID], reporterID)
	}
	for nodeID := range request.LaggingVoters {
		if t.lagReporters[nodeID] == nil {
			t.lagReporters[nodeID] = map[uint64]bool{}
		}
		t.lagReporters[nodeID][reporterID] = true
	}
}

// ListLaggingShards returns the sorted IDs of the shards whose running leaders report that the voter
// on the store nodeID lags.
func (t *Tracker) ListLaggingShards(nodeID uint64) (shardIDs []uint64) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	for reporterID := range t.lagReporters[nodeID] {
		if last := t.heartbeats[reporterID]; time.Since(last.Time) < timing.StoreSuspectTimeout {
			shardIDs = append(shardIDs, last.laggingVoters[nodeID].GetShardIds()...)
		}
	}
	slices.Sort(shardIDs)
	return slices.Compact(shardIDs)
}
