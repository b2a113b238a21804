// Package leader serves the reads and writes of a shard on its leader. It evaluates a write
// against the locks and recent commits that it keeps in memory, and submits the effects to
// the commit pipeline.
package leader

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"log/slog"
	"runtime/debug"
	"sync"
	"sync/atomic"
	"time"

	"github.com/cutwater/cutwater/internal/base/invariants"
	"github.com/cutwater/cutwater/internal/base/queue"
	"github.com/cutwater/cutwater/internal/process/memory"
	"github.com/cutwater/cutwater/internal/storage/mvcc"
	"github.com/cutwater/cutwater/internal/store/commit"
	"github.com/cutwater/cutwater/internal/store/concurrency"
	"github.com/cutwater/cutwater/internal/store/notification"
	"github.com/cutwater/cutwater/internal/store/replica"
	"github.com/cutwater/cutwater/proto/pb"
)

// Leader is the memory of a shard's leader for one term and one shard epoch. All of it
// is rebuilt from the applied state, so none of it is needed for durability.
//
// A proposal can only be lost together with the term or the epoch. So a leader
// may evaluate a request against commands that it has proposed but not applied.
type Leader struct {
	Replica *replica.Replica
	Term    uint64
	// Shard has the range and epoch; its membership may be out of date.
	Shard *pb.ShardDescriptor
	// Context ends when this leader is replaced or steps down.
	Context context.Context

	set *Set
	// id is unique within set.
	id        uint64
	target    commit.Target
	isFrozen  bool
	startTime time.Time
	cancel    context.CancelFunc
	// hasStable is closed once there is a stable timestamp.
	hasStable chan struct{}
	// minFirstTimestamp is the greatest timestamp that the shard had applied when the leader began.
	minFirstTimestamp   uint64
	logOldTimestampOnce sync.Once
	// splitMergeSemaphore is held during a split or a merge.
	splitMergeSemaphore chan struct{}
	// activePassesLeft counts down the maintenance passes since the last request.
	activePassesLeft  atomic.Int32
	stableUpdateCount atomic.Int32
	runningJobs       [jobCount]atomic.Bool

	// writeBatchMutex guards no data; see RunWriteBatch.
	writeBatchMutex sync.Mutex
	reads           readState

	mutex   sync.Mutex
	indexes replica.Indexes
	// isExpiringAdmissions is set while expireAdmissions runs.
	isExpiringAdmissions bool
	// bulkWindows is by observer.
	bulkWindows map[string]*notification.BulkWindow
	// queueReport is that of the last maintenance pass, or nil. Responses share it.
	queueReport atomic.Pointer[pb.QueueReport]
}

// NewLeader indexes the applied state of r, whose notifications are in queues. It must run on
// the apply goroutine.
func (s *Set) NewLeader(r *replica.Replica, term uint64, queues *notification.Queues) *Leader {
	state := r.GetState()
	l := &Leader{
		set: s, id: s.lastLeaderID.Add(1), Replica: r, Term: term, Shard: state.Shard, isFrozen: state.Freeze != nil,
		minFirstTimestamp:   state.MaxTimestamp,
		startTime:           time.Now(),
		hasStable:           make(chan struct{}),
		splitMergeSemaphore: make(chan struct{}, 1),
		reads:               readState{rollups: map[counterAddress]struct{}{}, load: newLoadMeter()},
		indexes:             replica.Indexes{Locks: concurrency.NewManager(state, r.GetWriter().DecodeLocks(), time.Now()), Notifications: queues, Events: s.Events},
		bulkWindows:         map[string]*notification.BulkWindow{},
	}
	l.target = commit.Target{Group: r.Group, Term: term, Epoch: state.Shard.Epoch, OnEntryDone: l.finishChanges}
	r.Gaps.Load(state.Gaps)
	l.Context, l.cancel = context.WithCancel(s.ctx)
	// It may have inherited locks and claims.
	l.RecordRequest()
	s.watchers.notifyAll(l)
	return l
}

// Stop implements replica.Leader.
func (l *Leader) Stop() { l.cancel() }

// ApplyEffects implements replica.Leader.
func (l *Leader) ApplyEffects(effects []replica.Effect) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	for _, effect := range effects {
		effect(&l.indexes)
	}
	l.indexes.Locks.RefreshStableTimestamp()
	l.reads.publishTimestamps(l.indexes.Locks.GetTimestamps())
}

// LockIndexes takes the leader's mutex, and returns what may be used until UnlockIndexes.
func (l *Leader) LockIndexes() *replica.Indexes {
	l.mutex.Lock()
	return &l.indexes
}

// UnlockIndexes undoes LockIndexes.
func (l *Leader) UnlockIndexes() { l.mutex.Unlock() }

// RunRangeChange calls change while the leader drives no other split or merge.
func (l *Leader) RunRangeChange(change func() error) error {
	if !queue.AcquireSlot(l.splitMergeSemaphore, l.Context.Done()) {
		return pb.ErrWrongStore
	}
	defer func() { <-l.splitMergeSemaphore }()
	return change()
}

// ConfirmLeadership returns once this leader is known to have been current, for all its
// rows, at some moment after the call. Beyond MaxUnconfirmedCalls it can time out with pb.Failure_PENDING.
func (l *Leader) ConfirmLeadership() error {
	return l.runConfirmation(1, func() error { return l.Replica.Group.ConfirmLeadership(l.Term) })
}

// ReadEngine runs read on a view of the rows [start, end) that is valid at
// timestamp, which may be zero for a read that garbage collection cannot affect.
func (l *Leader) ReadEngine(start, end []byte, timestamp uint64, read func(*mvcc.Reader)) error {
	view := l.Replica.Storage.Tree.OpenView()
	defer view.Close()
	view.Memory = &memory.Account{Pool: l.set.Admission.ReadMemory}
	defer view.Memory.Close()
	reader := mvcc.NewReader(view, start, end)
	var err error
	// Both checks follow the opening of the view, since the deletions that they
	// guard against follow the changes that they look for.
	if safePoint := l.Replica.GetState().SafePoint; l.Context.Err() != nil {
		err = pb.ErrWrongStore
	} else if timestamp != 0 && timestamp < safePoint {
		err = pb.NewFailure(pb.Failure_TOO_OLD, "timestamp %d is below the garbage collection safe point %d", timestamp, safePoint)
	} else if historyStart := l.set.Router.GetHistoryStart(); timestamp != 0 && timestamp < historyStart {
		// Other reads at this timestamp may have seen commits that are now lost.
		err = pb.NewFailure(pb.Failure_TOO_OLD, "timestamp %d precedes the restore or the recovery from a lost quorum at %d", timestamp, historyStart)
	} else if err := l.runGuardedRead(reader, read); err != nil {
		// Closing the reader would return its buffers to their pools, and record what it has found.
		return err
	}
	closeError := reader.Close()
	if errors.Is(closeError, mvcc.ErrDanglingReference) {
		return closeError
	}
	return cmp.Or(l.set.Engine.CheckError(closeError), err)
}

// runGuardedRead turns a panic of read into an error. A read changes no state of the shard, while a
// crash would repeat on each next leader of the same rows. A build that checks invariants still crashes.
func (l *Leader) runGuardedRead(reader *mvcc.Reader, read func(*mvcc.Reader)) (err error) {
	defer func() {
		if invariants.Enabled {
			return
		} else if value := recover(); value != nil {
			slog.Error("read panicked", "shard", l.Shard.Id, "panic", value, "stack", string(debug.Stack()))
			err = fmt.Errorf("read of shard %d panicked: %v", l.Shard.Id, value)
		}
	}()
	read(reader)
	return nil
}
