package replica

import (
	"sync"
	"sync/atomic"
	"time"

	"github.com/cutwater/cutwater/internal/base/queue"
	"github.com/cutwater/cutwater/internal/multiraft"
	"github.com/cutwater/cutwater/internal/multiraft/raftlog"
	"github.com/cutwater/cutwater/internal/storage/mvcc"
	"github.com/cutwater/cutwater/internal/store/concurrency"
	"github.com/cutwater/cutwater/internal/store/events"
	"github.com/cutwater/cutwater/internal/store/notification"
	"github.com/cutwater/cutwater/internal/store/shipping"
	"github.com/cutwater/cutwater/internal/store/storage"
	"github.com/cutwater/cutwater/proto/pb"
)

// Replica is this store's copy of one shard. It is the state machine of the
// shard's Raft group.
type Replica struct {
	ID      raftlog.ID
	Group   *multiraft.Group
	Storage *storage.Shard
	Gaps    mvcc.Gaps
	// MoveMutex is held from the admission of a move until its step has been applied, and while the
	// entry of imported files is proposed.
	MoveMutex queue.LongMutex

	set      *Set
	follower *shipping.Follower
	// state is the last applied state, and is immutable.
	state atomic.Pointer[pb.ShardState]
	// leader is nil unless this replica leads.
	leader atomic.Pointer[leadership]
	// These are for HasSuccessors.
	hasSuccessors, isCheckingSuccessors atomic.Bool

	// applyMutex is held while entries are applied. The apply goroutine may read
	// writer without it.
	applyMutex sync.Mutex
	writer     *mvcc.Writer
	// isAbandoned is set once writer and the tree no longer agree with state.
	isAbandoned bool
}

// Indexes is the part of a leader's memory that follows the applied entries.
type Indexes struct {
	Locks         *concurrency.Manager
	Notifications *notification.Queues
	// Events counts each change once, on its leader.
	Events *events.Counters
}

func (i *Indexes) addNotifications(notifications []mvcc.Notification) {
	if len(notifications) > 0 {
		i.Notifications.Add(notifications, time.Now())
	}
}

// Effect is what an applied entry changes in the leader's memory.
type Effect func(*Indexes)

// Leader is the memory that a replica has while it leads, for one term and one shard epoch.
type Leader interface {
	// ApplyEffects is called on the apply goroutine, once the writes of the entries are readable.
	ApplyEffects([]Effect)
	// ProposeMaintenance returns once the command is applied, or has failed.
	ProposeMaintenance(*pb.MaintenanceCommand) error
	Stop()
}

type leadership struct {
	Leader
	term                  uint64
	isProposingCheckpoint atomic.Bool
}

// GetState returns the last applied state, which is immutable.
func (r *Replica) GetState() *pb.ShardState { return r.state.Load() }

// GetShard returns the descriptor of GetState.
func (r *Replica) GetShard() *pb.ShardDescriptor { return r.GetState().Shard }

// GetWriter returns the applied locks and notifications. They may be read only by
// Config.NewLeader, or within RunBetweenApplies.
func (r *Replica) GetWriter() *mvcc.Writer { return r.writer }

// IsLeader reports whether GetLeader has a result.
func (r *Replica) IsLeader() bool { return r.leader.Load() != nil }

// GetLeader returns the result of Config.NewLeader, or nil unless the replica leads.
func (r *Replica) GetLeader() Leader {
	if l := r.leader.Load(); l != nil {
		return l.Leader
	}
	return nil
}

// BecomeLeader implements multiraft.StateMachine. It is also called when the
// epoch changes, since a leader's memory describes one range of rows.
func (r *Replica) BecomeLeader(term uint64) error {
	defer r.Group.SuspendStallTimer()()
	r.StepDown()
	// Several terms can end during one long apply, and NewLeader may take seconds for each.
	if r.Group.HasEndedLeadership(term) {
		return nil
	}
	r.leader.Store(&leadership{Leader: r.set.NewLeader(r, term), term: term})
	r.set.leaderChangeCount.Add(1)
	r.set.OnLeaderStart()
	r.set.RequestHeartbeat()
	return nil
}

// StepDown implements multiraft.StateMachine.
func (r *Replica) StepDown() {
	r.follower.CheckLeader()
	if l := r.leader.Swap(nil); l != nil {
		r.set.leaderChangeCount.Add(1)
		l.Stop()
	}
}

// MakeDurable implements multiraft.StateMachine.
func (r *Replica) MakeDurable(index uint64) (uint64, error) { return r.Storage.MakeDurable(index) }

// HasSuccessors reports whether check has shown that other replicas hold the rows of this stale
// one. If not, it starts check in the background, and the caller asks again later.
func (r *Replica) HasSuccessors(check func(stale *pb.ShardDescriptor) error) bool {
	if r.hasSuccessors.Load() {
		return true
	}
	if r.isCheckingSuccessors.CompareAndSwap(false, true) {
		go func() {
			defer r.isCheckingSuccessors.Store(false)
			r.hasSuccessors.Store(check(r.GetShard()) == nil)
		}()
	}
	return false
}
