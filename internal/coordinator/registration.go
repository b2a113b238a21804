package coordinator

import (
	"errors"
	"time"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"github.com/cutwater/cutwater/internal/timing"
	"github.com/cutwater/cutwater/proto/pb"
)

// errHeartbeatPrecedesLoss reports a heartbeat of a lost store that may have been delayed in
// the network. A store returns with its first heartbeat, or one that has the current directory.
var errHeartbeatPrecedesLoss = errors.New("the heartbeat may be older than the loss of its store")

// registerStore records a new or changed store.
func (l *leader) registerStore(request *pb.HeartbeatRequest) error {
	if err := l.checkLostSplit(request); err != nil {
		return err
	}
	store, isEmpty := request.Store, request.ClusterId == 0
	l.directoryMutex.Lock()
	defer l.directoryMutex.Unlock()
	stores := l.replica.getDirectory().GetStores()
	known := findStore(stores, store.NodeId)
	store.HasNoPendingMove = isEmpty
	if known != nil {
		if known.IsFenced {
			l.refusedBarredStores.Store(store.NodeId, true)
			return status.Errorf(codes.FailedPrecondition, "shards were recovered without store %q, so its data is stale; start it with an empty data directory", store.Name)
		}
		if known.IsLost && request.DirectoryVersion != 0 && l.getNewerDirectory(request.DirectoryVersion) != nil {
			return errHeartbeatPrecedesLoss
		}
		store.IsDraining, store.HasNoPendingMove = known.IsDraining, known.HasNoPendingMove
		if known.EqualVT(store) {
			return nil
		}
	}
	if known == nil && isEmpty && l.replica.isRebuilding() {
		// The directory may still lack a namesake that runs.
		if err := l.checkHasHeardFromStores(); err != nil {
			return err
		}
	}
	command := &pb.CoordinatorCommand{Stores: []*pb.StoreRecord{store}}
	// A store that is neither empty nor known reports to a rebuilt group. That cannot tell
	// which of two namesakes replaced the other, and so admits both.
	if known.GetIsLost() || (known == nil && isEmpty) {
		for _, other := range stores {
			if other.IsLost {
				continue
			}
			if err := l.checkDisplacement(store, other, known != nil); err != nil {
				return err
			}
			// An equal address proves nothing: the other store may return at a new one.
			if isNamesake(store, other) {
				lost := other.CloneVT()
				lost.IsLost = true
				command.Stores = append(command.Stores, lost)
			}
		}
	}
	return l.propose(command, nil)
}

// isNamesake ignores a default name, which is only the store's address.
func isNamesake(store, other *pb.StoreRecord) bool {
	return store.Name == other.Name && store.Name != store.Address
}

// checkDisplacement fails if store may not take the name or the address of other. store is
// empty or, if isReturning, marked as lost.
func (l *leader) checkDisplacement(store, other *pb.StoreRecord, isReturning bool) error {
	isRunning := l.hasRecentHeartbeat(other.NodeId)
	switch hasName, hasAddress := isNamesake(store, other), other.Address == store.Address; {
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
		return l.checkHasHeardFromStores()
	}
}

// checkHasHeardFromStores fails while a running store may not have reached this leader yet.
func (l *leader) checkHasHeardFromStores() error {
	if time.Since(l.startTime) < timing.StoreSuspectTimeout {
		return status.Error(codes.Unavailable, "the new leader is still hearing from the stores")
	}
	return nil
}
