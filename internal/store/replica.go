package store

import (
	"cmp"
	"fmt"
	"sync/atomic"

	"github.com/cutwater/cutwater/internal/multiraft"
	"github.com/cutwater/cutwater/internal/multiraft/raftlog"
	"github.com/cutwater/cutwater/internal/mvcc"
	"github.com/cutwater/cutwater/internal/queue"
	"github.com/cutwater/cutwater/internal/writebuffer"
	"github.com/cutwater/cutwater/proto/pb"
)

// replica is this store's copy of one shard. It is the state machine of the
// shard's Raft group.
type replica struct {
	store *store
	id    raftlog.ID
	group *multiraft.Group
	// buffer holds the last applied entries' writes, which the engine lacks.
	buffer *writebuffer.Buffer
	// state is the last applied state, and is immutable.
	state atomic.Pointer[pb.ShardState]
	// leader is nil unless this replica leads.
	leader atomic.Pointer[leader]

	// The lock table and its deferred part belong to the apply goroutine.
	locks         mvcc.LockTable
	deferredLocks map[*mvcc.Lock]uint64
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
func (r *replica) MakeDurable(index uint64) (uint64, error) {
	durable, err := readShardState(r.store.engine, r.id.Group, true)
	if err == nil && durable.GetAppliedIndex() < index {
		if err = cmp.Or(r.buffer.Drain(0), r.store.flushEngine()); err == nil {
			durable, err = readShardState(r.store.engine, r.id.Group, true)
		}
	}
	if deferred := durable.GetDeferredLockIndexes(); len(deferred) > 0 {
		index = min(index, deferred[0]/maxChangesPerEntry-1)
	}
	return index, err
}

// readDeferredLocks reads from the log the lock records that state has deferred.
func (r *replica) readDeferredLocks(state *pb.ShardState) (map[*mvcc.Lock]uint64, error) {
	locks := map[*mvcc.Lock]uint64{}
	var command pb.Command
	var commandIndex uint64
	for _, lockIndex := range state.DeferredLockIndexes {
		index, recordIndex := lockIndex/maxChangesPerEntry, int(lockIndex%maxChangesPerEntry)
		if index != commandIndex {
			data, err := r.store.host.ReadCommand(r.id, index)
			if err != nil {
				return nil, err
			}
			command.Reset()
			if err := command.UnmarshalVTUnsafe(data); err != nil {
				return nil, fmt.Errorf("decode entry %d of shard %d: %w", index, r.id.Group, err)
			}
			commandIndex = index
		}
		records := command.GetLocking().GetLocks()
		if recordIndex >= len(records) {
			return nil, fmt.Errorf("entry %d of shard %d has no lock record %d", index, r.id.Group, recordIndex)
		}
		locks[mvcc.NewLock(records[recordIndex])] = lockIndex
	}
	return locks, nil
}

// loadLocks fills the lock table from the engine and the log.
func (r *replica) loadLocks() (err error) {
	state := r.state.Load()
	if r.locks, err = mvcc.LoadLocks(r.store.engine, state.Shard.Start, state.Shard.End); err != nil {
		return err
	}
	r.deferredLocks, err = r.readDeferredLocks(state)
	for lock := range r.deferredLocks {
		r.locks[lock.StartTimestamp] = append(r.locks[lock.StartTimestamp], lock)
	}
	return err
}

func getAppliedPosition(state *pb.ShardState) raftlog.Position {
	return raftlog.Position{Term: state.AppliedTerm, Index: state.AppliedIndex}
}
