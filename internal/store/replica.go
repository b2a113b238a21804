package store

import (
	"sync/atomic"

	"github.com/cutwater/cutwater/internal/multiraft"
	"github.com/cutwater/cutwater/internal/multiraft/raftlog"
	"github.com/cutwater/cutwater/internal/mvcc"
	"github.com/cutwater/cutwater/internal/queue"
	"github.com/cutwater/cutwater/proto/pb"
)

// replica is this store's copy of one shard. It is the state machine of the
// shard's Raft group.
type replica struct {
	store *store
	id    raftlog.ID
	group *multiraft.Group
	// state is the last applied state, and is immutable.
	state atomic.Pointer[pb.ShardState]
	// leader is nil unless this replica leads.
	leader atomic.Pointer[leader]

	// locks belongs to the apply goroutine.
	locks mvcc.LockTable
}

func (r *replica) getShard() *pb.ShardDescriptor { return r.state.Load().Shard }

// BecomeLeader implements multiraft.StateMachine. It is also called when the
// epoch changes, since a leader's memory describes one range of rows.
func (r *replica) BecomeLeader(term uint64) error {
	r.StepDown()
	l, err := newLeader(r, term)
	if err != nil {
		return err
	}
	r.leader.Store(l)
	queue.Signal(r.store.stableSignal)
	queue.Signal(r.store.heartbeatSignal)
	return nil
}

// StepDown implements multiraft.StateMachine.
func (r *replica) StepDown() {
	if l := r.leader.Swap(nil); l != nil {
		l.cancel()
	}
}

// MakeDurable implements multiraft.StateMachine.
func (r *replica) MakeDurable(index uint64) error {
	durable, err := readShardState(r.store.engine, r.id.Group, true)
	if err != nil || durable.GetAppliedIndex() >= index {
		return err
	}
	return r.store.flushEngine()
}

func getAppliedPosition(state *pb.ShardState) raftlog.Position {
	return raftlog.Position{Term: state.AppliedTerm, Index: state.AppliedIndex}
}
