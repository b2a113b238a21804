package coordinator

import (
	"context"
	"math"
	"slices"
	"time"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"github.com/cutwater/cutwater/internal/rowcodec"
	"github.com/cutwater/cutwater/proto/pb"
)

// The request for a move can be delayed for any time, and the shard map shows a move only
// once its learner has been reported. So a shard's leader has each move admitted before it
// adds the learner, and a store is drained once no admitted move is outstanding.

const drainCheckInterval = 200 * time.Millisecond

// AdmitMove implements pb.CoordinatorServer.
func (c *coordinator) AdmitMove(_ context.Context, request *pb.AdmitMoveRequest) (*pb.Empty, error) {
	l, err := c.getLeader()
	if err != nil {
		return nil, err
	}
	l.directoryMutex.Lock()
	defer l.directoryMutex.Unlock()
	switch store := findStore(l.replica.getDirectory().GetStores(), request.ToNodeId).CloneVT(); {
	case store == nil:
		return nil, status.Errorf(codes.FailedPrecondition, "store %016x is not registered", request.ToNodeId)
	case store.IsDraining:
		return nil, status.Errorf(codes.FailedPrecondition, "store %q is draining, and takes no replica", store.Name)
	case store.HasNoPendingMove:
		store.HasNoPendingMove = false
		return &pb.Empty{}, l.propose(&pb.CoordinatorCommand{Stores: []*pb.StoreRecord{store}}, nil)
	default:
		// A later leader may have begun a drain.
		return &pb.Empty{}, l.confirm()
	}
}

// confirmDrains sets HasNoPendingMove on the draining stores that no shard's leader has as a member.
func (l *leader) confirmDrains() {
	stores := slices.DeleteFunc(slices.Clone(l.replica.getDirectory().GetStores()), func(store *pb.StoreRecord) bool {
		return !store.IsDraining || store.HasNoPendingMove || store.IsLost
	})
	if len(stores) == 0 {
		return
	}
	hasReplicas := collectMemberNodeIDs(l.listShardStatuses(nil, math.MaxInt))
	if stores = slices.DeleteFunc(stores, func(store *pb.StoreRecord) bool { return hasReplicas[store.NodeId] }); len(stores) == 0 {
		return
	}
	ctx, cancel := context.WithTimeout(l.ctx, operationTimeout)
	defer cancel()
	request := &pb.Request{Body: &pb.Request_AwaitMoves{AwaitMoves: &pb.AwaitMovesRequest{}}}
	if err := l.router.CallSpan(ctx, nil, rowcodec.MaxRow, request, func(response *pb.Response) {
		stores = slices.DeleteFunc(stores, func(store *pb.StoreRecord) bool { return response.Shard.Membership.FindNode(store.NodeId) != nil })
	}); err != nil {
		if l.ctx.Err() == nil {
			l.Logger.Warn("a drain waits for the leader of a shard", "error", err)
		}
		return
	}
	l.directoryMutex.Lock()
	defer l.directoryMutex.Unlock()
	for _, store := range stores {
		drained := findStore(l.replica.getDirectory().GetStores(), store.NodeId).CloneVT()
		drained.HasNoPendingMove = true
		if l.propose(&pb.CoordinatorCommand{Stores: []*pb.StoreRecord{drained}}, nil) != nil {
			return
		}
	}
}
