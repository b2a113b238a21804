package directory

import (
	"errors"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"github.com/cutwater/cutwater/internal/coordinator/metadata"
	"github.com/cutwater/cutwater/internal/protocol/migration"
	"github.com/cutwater/cutwater/proto/pb"
)

// ErrHeartbeatPrecedesLoss reports a heartbeat of a lost store that may have been delayed in
// the network. A store returns with its first heartbeat, or one that has the current directory.
var ErrHeartbeatPrecedesLoss = errors.New("the heartbeat may be older than the loss of its store")

// CheckDirectory refuses a store that has joined a cluster, unless its data directory is of this one.
func (m *Manager) CheckDirectory(request *pb.HeartbeatRequest) error {
	name, rebuild := request.Store.GetName(), m.term.State.GetRebuild()
	if clusterID := m.term.State.GetHistory().ClusterId; request.ClusterId != clusterID {
		return status.Errorf(codes.FailedPrecondition,
			"the data directory of store %q belongs to cluster %x, but the coordinators serve cluster %x",
			name, request.ClusterId, clusterID)
	}
	stored := migration.StoreDirectory{
		NodeID: request.Store.GetNodeId(), Generation: request.Generation, Barriers: request.Barriers,
	}
	finished := &pb.FinishedRebuild{Generation: rebuild.GetGeneration(), Cutoffs: rebuild.GetCutoffs()}
	err := stored.CheckEarlierRecoveries(m.findStore(stored.NodeID), finished)
	// A store that is past its first heartbeat has been admitted by that other group, which stops this one.
	if err == nil && request.Generation > finished.Generation && request.DirectoryVersion == 0 {
		err = errors.New("it has followed a later rebuild than these coordinators; if that is current, stop them")
	}
	if err != nil {
		return status.Errorf(codes.FailedPrecondition, "the data directory of store %q is refused: %v; put back the "+
			"directory on which the store has run since, or start it with an empty data directory", name, err)
	}
	return nil
}

// RegisterStore records a new or changed store.
func (m *Manager) RegisterStore(request *pb.HeartbeatRequest) error {
	if changes, err := m.planRegistration(request); len(changes) == 0 {
		return err
	}
	m.mutex.Lock()
	defer m.mutex.Unlock()
	changes, err := m.planRegistration(request)
	if len(changes) == 0 {
		return err
	}
	return m.term.Propose(&pb.CoordinatorCommand{Stores: changes})
}

// planRegistration returns the records that request changes, or the error with which it is refused.
func (m *Manager) planRegistration(request *pb.HeartbeatRequest) (changes []*pb.StoreRecord, err error) {
	store, isEmpty := request.Store.CloneVT(), request.ClusterId == 0
	stores := m.term.State.GetDirectory().GetStores()
	known := metadata.FindStore(stores, store.NodeId)
	store.HasNoPendingMove, store.MinTimestampLimit = isEmpty, known.GetMinTimestampLimit()
	if known != nil {
		if known.IsLost && request.DirectoryVersion != 0 && m.term.State.GetNewerDirectory(request.DirectoryVersion) != nil {
			return nil, ErrHeartbeatPrecedesLoss
		}
		store.IsDraining, store.HasNoPendingMove = known.IsDraining, known.HasNoPendingMove
		if known.EqualVT(store) {
			return nil, nil
		}
	}
	changes = []*pb.StoreRecord{store}
	if known.GetIsLost() || (known == nil && isEmpty) {
		for _, other := range stores {
			if other.IsLost {
				continue
			}
			if err := m.checkDisplacement(store, other, known != nil); err != nil {
				return nil, err
			}
			// An equal address proves nothing: the other store may return at a new one.
			if hasDuplicateName(store, other) {
				lost := other.CloneVT()
				lost.IsLost = true
				changes = append(changes, lost)
			}
		}
	}
	return changes, nil
}

// hasDuplicateName ignores a default name, which is only the store's address.
func hasDuplicateName(store, other *pb.StoreRecord) bool {
	return store.Name == other.Name && store.Name != store.Address
}

// checkDisplacement fails if store may not take the name or the address of other. store is
// empty or, if isReturning, marked as lost.
func (m *Manager) checkDisplacement(store, other *pb.StoreRecord, isReturning bool) error {
	isRunning := m.stores.HasRecentHeartbeat(other.NodeId)
	switch hasName, hasAddress := hasDuplicateName(store, other), other.Address == store.Address; {
	case hasAddress && isReturning && isRunning:
		// This may be a delayed heartbeat of the disk that other has replaced.
		return status.Errorf(codes.Unavailable, "another store at %s is still sending heartbeats", store.Address)
	case !hasName, hasAddress && !isReturning:
		return nil
	case !hasAddress && isReturning:
		return status.Errorf(codes.FailedPrecondition, "the store name %q is in use at %s, by the replacement of this store; start this one under another name, or declare the replacement lost",
			store.Name, other.Address)
	case isRunning:
		return status.Errorf(codes.FailedPrecondition, "the store name %q is in use at %s", store.Name, other.Address)
	default:
		return m.checkHeartbeatsReceived()
	}
}

// checkHeartbeatsReceived fails while a running store may not have reached this leader yet.
func (m *Manager) checkHeartbeatsReceived() error {
	if m.term.IsNew() {
		return status.Error(codes.Unavailable, "the new leader is still waiting for the stores' first heartbeats")
	}
	return nil
}
