package directory

import (
	"context"
	"math"
	"slices"
	"time"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"github.com/cutwater/cutwater/internal/coordinator/leadership"
	"github.com/cutwater/cutwater/internal/network/rpc"
	"github.com/cutwater/cutwater/internal/protocol/rowcodec"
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

// AdmitMove fails if the target of a move may take no replica. A drain that begins after the
// check waits for the move, so calls need not exclude each other.
func (m *Manager) AdmitMove(request *pb.AdmitMoveRequest) error {
	store := m.findStore(request.ToNodeId)
	if isAwaitingFirstMove(store) {
		m.firstMoveTargets.Store(store.NodeId, true)
		if err := m.recordFirstMoves(); err != nil {
			return err
		}
		store = m.findStore(request.ToNodeId)
	}
	switch {
	case store == nil:
		return status.Errorf(codes.FailedPrecondition, "store %016x is not registered", request.ToNodeId)
	case store.IsDraining:
		return status.Errorf(codes.FailedPrecondition, "store %q is draining, and takes no replica", store.Name)
	case store.HasNoPendingMove:
		// The proposal of another call included this store, and failed.
		return leadership.ErrNotLeader
	default:
		// A later leader may have begun a drain.
		return m.term.ConfirmLeadership()
	}
}

func isAwaitingFirstMove(store *pb.StoreRecord) bool {
	return store.GetHasNoPendingMove() && !store.IsDraining
}

// recordFirstMoves clears HasNoPendingMove of all firstMoveTargets in one command.
func (m *Manager) recordFirstMoves() error {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	command := &pb.CoordinatorCommand{}
	for _, store := range m.term.State.GetDirectory().GetStores() {
		if _, isTarget := m.firstMoveTargets.LoadAndDelete(store.NodeId); isTarget && isAwaitingFirstMove(store) {
			target := store.CloneVT()
			target.HasNoPendingMove, command.Stores = false, append(command.Stores, target)
		}
	}
	if len(command.Stores) == 0 {
		return nil
	}
	return m.term.Propose(command)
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
		drained := m.findStore(store.NodeId).CloneVT()
		drained.HasNoPendingMove = true
		if m.term.Propose(&pb.CoordinatorCommand{Stores: []*pb.StoreRecord{drained}}) != nil {
			return
		}
	}
}
