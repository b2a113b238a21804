package store

import (
	"sync"
	"sync/atomic"

	"github.com/cutwater/cutwater/internal/lsm"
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
	tree  *lsm.Tree
	// state is the last applied state, and is immutable.
	state atomic.Pointer[pb.ShardState]
	// leader is nil unless this replica leads.
	leader atomic.Pointer[leader]
	gaps   mvcc.Gaps
	// isSalvageSource keeps a membership change from destroying the last copy of the rows.
	isSalvageSource atomic.Bool
	// These are for store.mayDropRows.
	hasSuccessors, isCheckingSuccessors atomic.Bool
	// moveMutex is held from the admission of a move until its step has been applied.
	moveMutex queue.LongMutex

	// applyMutex is held while entries are applied. The apply goroutine may read
	// writer without it.
	applyMutex sync.Mutex
	writer     *mvcc.Writer
	// isAbandoned is set once writer and tree no longer agree with state.
	isAbandoned bool

	durableReplica
	storageJobs
}

func (r *replica) getShard() *pb.ShardDescriptor { return r.state.Load().Shard }

// BecomeLeader implements multiraft.StateMachine. It is also called when the
// epoch changes, since a leader's memory describes one range of rows.
func (r *replica) BecomeLeader(term uint64) error {
	defer r.group.SuspendStallTimer()()
	r.StepDown()
	// Several terms can end during one long apply, and newLeader may take seconds for each.
	if r.group.HasEndedLeadership(term) {
		return nil
	}
	l := newLeader(r, term)
	// It may have inherited locks and claims.
	l.recordRequest()
	r.leader.Store(l)
	r.store.leaderChangeCount.Add(1)
	queue.Signal(r.store.stableSignal)
	queue.Signal(r.store.heartbeatSignal)
	return nil
}

// StepDown implements multiraft.StateMachine.
func (r *replica) StepDown() {
	if l := r.leader.Swap(nil); l != nil {
		r.store.leaderChangeCount.Add(1)
		l.cancel()
	}
}
