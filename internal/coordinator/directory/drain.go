package directory

import (
	"context"
	"math"
	"slices"
	"time"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"github.com/cutwater/cutwater/internal/coordinator/metadata"
	"github.com/cutwater/cutwater/internal/rowcodec"
	"github.com/cutwater/cutwater/internal/rpc"
	"github.com/cutwater/cutwater/proto/pb"
)

// The request for a move can be delayed for any time, and the shard map shows a move only
// once its learner has been reported. So a shard's leader has each move admitted before it
// adds the learner, and a store is drained once no admitted move is outstanding.

const (
	drainCheckInterval = 200 * time.Millisecond
	drainCheckTimeout  = 10 * time.Second
)

// RunDrainChecks confirms finished drains until the term ends.
func (m *Manager) RunDrainChecks() {
	rpc.Repeat(m.term.Context, drainCheckInterval, m.confirmFinishedDrains)
}

// AdmitMove fails if the target of a move may take no replica.
func (m *Manager) AdmitMove(request *pb.AdmitMoveRequest) error {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	switch store := metadata.FindStore(m.term.State.GetDirectory().GetStores(), request.ToNodeId).CloneVT(); {
	case store == nil:
		return status.Errorf(codes.FailedPrecondition, "store %016x is not registered", request.ToNodeId)
	case store.IsDraining:
		return status.Errorf(codes.FailedPrecondition, "store %q is draining, and takes no replica", store.Name)
	case store.HasNoPendingMove:
		store.HasNoPendingMove = false
		return m.term.Propose(&pb.CoordinatorCommand{Stores: []*pb.StoreRecord{store}})
	default:
		// A later leader may have begun a drain.
		return m.term.ConfirmLeadership()
	}
}

// confirmFinishedDrains sets HasNoPendingMove on the draining stores that no shard's leader has as a member.
func (m *Manager) confirmFinishedDrains() {
	stores := slices.DeleteFunc(slices.Clone(m.term.State.GetDirectory().GetStores()), func(store *pb.StoreRecord) bool {
		return !store.IsDraining || store.HasNoPendingMove || store.IsLost
	})
	if len(stores) == 0 {
		return
	}
	hasReplicas := CollectMemberNodeIDs(m.stores.ListShardStatuses(nil, math.MaxInt))
	if stores = slices.DeleteFunc(stores, func(store *pb.StoreRecord) bool { return hasReplicas[store.NodeId] }); len(stores) == 0 {
		return
	}
	ctx, cancel := context.WithTimeout(m.term.Context, drainCheckTimeout)
	defer cancel()
	request := &pb.Request{Body: &pb.Request_AwaitMoves{AwaitMoves: &pb.AwaitMovesRequest{}}}
	if err := m.term.Router.CallSpan(ctx, nil, rowcodec.MaxRow, request, func(response *pb.Response) {
		stores = slices.DeleteFunc(stores, func(store *pb.StoreRecord) bool { return response.Shard.Membership.FindNode(store.NodeId) != nil })
	}); err != nil {
		if m.term.Context.Err() == nil {
			m.term.Logger.Warn("a drain waits for the leader of a shard", "error", err)
		}
		return
	}
	m.mutex.Lock()
	defer m.mutex.Unlock()
	for _, store := range stores {
		drained := metadata.FindStore(m.term.State.GetDirectory().GetStores(), store.NodeId).CloneVT()
		drained.HasNoPendingMove = true
		if m.term.Propose(&pb.CoordinatorCommand{Stores: []*pb.StoreRecord{drained}}) != nil {
			return
		}
	}
}
