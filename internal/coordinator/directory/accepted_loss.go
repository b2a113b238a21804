package directory

import (
	"slices"
	"time"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"github.com/cutwater/cutwater/internal/coordinator/leadership"
	"github.com/cutwater/cutwater/internal/network/rpc"
	"github.com/cutwater/cutwater/internal/protocol/timing"
	"github.com/cutwater/cutwater/proto/pb"
)

// A copy that has run under the coordinators has a timestamp limit above that of its original, so no
// cutoff (see cutoff.go) tells the original from an earlier copy. When the history continues from such copies, each
// store's record gets the limit that it has last reported, and its directories with a lower one are refused.
// A reported limit is durable and never falls, so the directory that has reported it always passes.

const (
	// limitReportTimeout keeps a stopped or stalled store from blocking an accepted loss. Its last reported limit then counts.
	limitReportTimeout      = timing.StoreSuspectTimeout
	limitReportPollInterval = 20 * time.Millisecond
)

// CheckMinTimestampLimit refuses a starting store whose directory precedes the last accepted loss, unless
// it accepts another one. It also notes a report of lost writes for ExcludeOriginalsOfReportedCopies.
func (m *Manager) CheckMinTimestampLimit(request *pb.HeartbeatRequest) error {
	known, limit := m.findStore(request.Store.GetNodeId()), request.Barriers.GetTimestampLimit()
	// LogEnd is zero after the first response, and under v0.4.0, which cannot report HasAcceptedLoss. RegisterStore refuses a fenced store.
	if request.LogEnd != 0 && !request.HasAcceptedLoss && !known.GetIsFenced() && limit != 0 && limit < known.GetMinTimestampLimit() {
		return status.Errorf(codes.FailedPrecondition, "the data directory of store %q precedes an accepted loss, and may have the discarded commits; "+
			"put back the directory on which the store has run since; if that is gone, move this one aside and start it with an empty data directory or, "+
			"only if no store has a later directory, create an empty file LOST_WRITES.accepted in it", request.Store.GetName())
	}
	if request.HasLostWrites {
		m.hasReportedLostWrites.Store(true)
	}
	return nil
}

// ExcludeEarlierDirectories precedes the clearing of positions by an accepted loss. It first requests a
// limit that no stopped directory has. An unfinished rebuild requests no limits, and has its cutoffs instead.
func (m *Manager) ExcludeEarlierDirectories() error {
	if !m.term.State.IsRebuilding() {
		limit := m.term.State.GetRequestedTimestampLimit() + 1
		if err := m.term.Propose(&pb.CoordinatorCommand{RequestedTimestampLimit: limit}); err != nil {
			return err
		}
		isBehind := func(store *pb.StoreRecord) bool {
			return !store.IsLost && m.stores.GetHeartbeat(store.NodeId).TimestampLimit < limit
		}
		for deadline := time.Now().Add(limitReportTimeout); time.Now().Before(deadline) && slices.ContainsFunc(m.term.State.GetDirectory().GetStores(), isBehind); {
			if rpc.Sleep(m.term.Context, limitReportPollInterval) != nil {
				return leadership.ErrNotLeader
			}
		}
	}
	return m.proposeMinTimestampLimits()
}

// ExcludeOriginalsOfReportedCopies precedes the end of a rebuild. Lost writes show that a copy has run under the former group.
func (m *Manager) ExcludeOriginalsOfReportedCopies() error {
	if !m.hasReportedLostWrites.Load() {
		return nil
	}
	return m.proposeMinTimestampLimits()
}

func (m *Manager) proposeMinTimestampLimits() error {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	command := &pb.CoordinatorCommand{}
	for _, store := range m.term.State.GetDirectory().GetStores() {
		if limit := m.stores.GetHeartbeat(store.NodeId).TimestampLimit; !store.IsLost && limit > store.MinTimestampLimit {
			store = store.CloneVT()
			store.MinTimestampLimit, command.Stores = limit, append(command.Stores, store)
		}
	}
	if len(command.Stores) == 0 {
		return nil
	}
	return m.term.Propose(command)
}
