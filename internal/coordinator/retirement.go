package coordinator

import (
	"context"
	"strconv"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"github.com/cutwater/cutwater/internal/coordinator/placement"
	"github.com/cutwater/cutwater/proto/pb"
)

// RetireStore implements pb.CoordinatorServer.
func (c *coordinator) RetireStore(_ context.Context, request *pb.RetireStoreRequest) (*pb.Empty, error) {
	l, err := c.getLeader()
	if err != nil {
		return nil, err
	}
	if err := l.checkHasHeardFromStores(); err != nil {
		return nil, err
	}
	l.directoryMutex.Lock()
	defer l.directoryMutex.Unlock()
	var target *pb.StoreRecord
	otherLiveCount := 0
	for _, store := range l.replica.getDirectory().GetStores() {
		isNamed := store.Name == request.Name || formatNodeID(store.NodeId) == request.Name
		switch {
		case isNamed && (target == nil || target.IsLost):
			target = store.CloneVT()
		case isNamed && !store.IsLost:
			return nil, status.Errorf(codes.FailedPrecondition, "the stores %016x at %s and %016x at %s are both named %q; give the ID instead",
				target.NodeId, target.Address, store.NodeId, store.Address, request.Name)
		case l.getStoreState(store) == placement.StoreLive:
			otherLiveCount++
		}
	}
	if target == nil && request.IsLost {
		target = l.describeUnknownStore(request.Name)
	}
	switch {
	case target == nil:
		return nil, status.Errorf(codes.NotFound, "no store is named %q", request.Name)
	case request.IsLost && !target.IsLost && l.hasRecentHeartbeat(target.NodeId):
		return nil, status.Errorf(codes.FailedPrecondition, "store %q is running; drain it instead", request.Name)
	case request.IsLost:
		target.IsLost = true
	case otherLiveCount < l.config.ReplicaCount:
		return nil, status.Errorf(codes.FailedPrecondition, "draining store %q would leave %d live stores for %d replicas of each shard; add a store first",
			request.Name, otherLiveCount, l.config.ReplicaCount)
	default:
		target.IsDraining = true
	}
	return &pb.Empty{}, l.propose(&pb.CoordinatorCommand{Stores: []*pb.StoreRecord{target}}, nil)
}

// describeUnknownStore returns nil unless name is the ID of a store that has not returned
// since a rebuild. Rebuilt coordinators know such a store only by the ID in its shards.
func (l *leader) describeUnknownStore(name string) *pb.StoreRecord {
	nodeID, err := strconv.ParseUint(name, 16, 64)
	if err != nil || l.replica.getRebuild() == nil || findStore(l.replica.getDirectory().GetStores(), nodeID) != nil {
		return nil
	}
	return &pb.StoreRecord{NodeId: nodeID, Name: name}
}

// FenceStores implements pb.CoordinatorServer.
func (c *coordinator) FenceStores(_ context.Context, request *pb.FenceStoresRequest) (*pb.FenceStoresResponse, error) {
	l, err := c.getLeader()
	if err != nil {
		return nil, err
	}
	// A shard that is salvaged from an old copy would replace the current one.
	if err := l.checkSurveyIsComplete(); err != nil {
		return nil, err
	}
	l.directoryMutex.Lock()
	defer l.directoryMutex.Unlock()
	command := &pb.CoordinatorCommand{}
	for _, nodeID := range request.NodeIds {
		store := findStore(l.replica.getDirectory().GetStores(), nodeID).CloneVT()
		if !store.GetIsLost() {
			return nil, status.Errorf(codes.FailedPrecondition, "store %016x is not lost; it may have returned", nodeID)
		}
		store.IsFenced, command.Stores = true, append(command.Stores, store)
	}
	if len(command.Stores) > 0 {
		if err := l.propose(command, nil); err != nil {
			return nil, err
		}
	}
	if !l.hasState.Load() {
		// The new shards report their fence, so the oracle and the history will start above it.
		return &pb.FenceStoresResponse{Timestamp: l.getTimestampFloor()}, nil
	}
	timestamp, err := l.oracle.allocate(1)
	if err != nil {
		return nil, err
	}
	return &pb.FenceStoresResponse{Timestamp: timestamp}, l.startHistory(timestamp)
}
