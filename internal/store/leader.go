package store

import (
	"cmp"
	"context"
	"errors"
	"sync"
	"sync/atomic"
	"time"

	"github.com/cutwater/cutwater/internal/multiraft"
	"github.com/cutwater/cutwater/internal/mvcc"
	"github.com/cutwater/cutwater/internal/store/concurrency"
	"github.com/cutwater/cutwater/internal/store/notification"
	"github.com/cutwater/cutwater/proto/pb"
)

var (
	// errWrongStore is completed with the store's routing hints before it is sent.
	errWrongStore = pb.NewFailure(pb.Failure_WRONG_STORE, "store does not lead the shard")
	errPending    = pb.NewFailure(pb.Failure_PENDING, "request is waiting for a lock or a shard operation")
)

// leader is the memory of a shard's leader for one term and one epoch. All of it
// is rebuilt from the applied state, so none of it is needed for durability.
//
// A proposal can only be lost together with the term or the epoch. So a leader
// may evaluate a request against commands that it has proposed but not applied.
type leader struct {
	store   *store
	replica *replica
	term    uint64
	// shard has the range and epoch; its membership may be out of date.
	shard    *pb.ShardDescriptor
	isFrozen bool
	// ctx ends when this leader is replaced or steps down.
	ctx    context.Context
	cancel context.CancelFunc
	// hasStable is closed once there is a stable timestamp.
	hasStable chan struct{}
	// reshapeSlot is held during a split or a merge.
	reshapeSlot chan struct{}
	// activeRoundsLeft counts down the maintenance rounds since the last request.
	activeRoundsLeft atomic.Int32
	// Each of these is set while its background job is running.
	isAdvancingStable, isRollingUp, isSavingGaps, isReshaping, isBackfilling, isSpilling, isCoalescing atomic.Bool

	// writeBatchMutex guards no data; see runWrites.
	writeBatchMutex sync.Mutex

	// readMutex is all that a read at the stable timestamp needs, so it does not wait
	// while the locks of a large transaction are added or released. It is taken after mutex.
	readMutex sync.Mutex
	// These are copies of the concurrency.Timestamps, written with both mutexes held.
	stableTimestamp, confirmedTimestamp uint64
	// stableSums has long sums at stableTimestamp, where they cannot change. A hot
	// counter has thousands of deltas above its last rollup.
	stableSums map[counterAddress]*pb.Cell
	rollups    map[counterAddress]struct{}
	load       loadMeter

	mutex       sync.Mutex
	concurrency *concurrency.Manager
	// isExpiringAdmissions is set while expireAdmissions runs.
	isExpiringAdmissions bool
	notifications        *notification.Queues
	// bulkWindows is by observer.
	bulkWindows map[string]*notification.BulkWindow
}

func newLeader(r *replica, term uint64) *leader {
	state := r.state.Load()
	l := &leader{
		store: r.store, replica: r, term: term, shard: state.Shard, isFrozen: state.Freeze != nil,
		hasStable:     make(chan struct{}),
		reshapeSlot:   make(chan struct{}, 1),
		stableSums:    map[counterAddress]*pb.Cell{},
		concurrency:   concurrency.NewManager(state, r.writer.Locks, time.Now()),
		notifications: r.loadQueues(),
		bulkWindows:   map[string]*notification.BulkWindow{},
		rollups:       map[counterAddress]struct{}{},
		load:          newLoadMeter(),
	}
	r.gaps.Load(state.Gaps)
	l.ctx, l.cancel = context.WithCancel(r.store.ctx)
	return l
}

// propose replicates a command, and returns once it is applied here.
func (l *leader) propose(command *pb.Command, attachment any) error {
	command.Epoch = l.shard.Epoch
	switch command.Effect.(type) {
	case *pb.Command_Split, *pb.Command_Merge, *pb.Command_Checksum:
		// What follows these commands waits until the followers have applied them.
		return convertRaftError(l.replica.group.Propose(l.term, pb.MustMarshal(command), attachment))
	default:
		return convertRaftError(l.replica.group.ProposeLazily(l.term, pb.MustMarshal(command), attachment))
	}
}

func convertRaftError(err error) error {
	if errors.Is(err, multiraft.ErrNotLeader) {
		return errWrongStore
	}
	return err
}

// confirm returns once this leader is known to have been current, for all its
// rows, at some moment after the call.
func (l *leader) confirm() error {
	// The epoch is checked last: a split may be among the entries just applied.
	if l.replica.group.ConfirmLeadership(l.term) != nil || l.ctx.Err() != nil {
		return errWrongStore
	}
	return nil
}

// await waits until done is closed.
func (l *leader) await(c call, done <-chan struct{}) error {
	select {
	case <-done:
		return nil
	default:
	}
	c.prepareToWait()
	timer := time.NewTimer(time.Until(c.deadline))
	defer timer.Stop()
	select {
	case <-done:
		return nil
	case <-l.ctx.Done():
		return errWrongStore
	case <-timer.C:
	case <-c.ctx.Done():
	}
	return errPending
}

// readEngine runs read on a view of the rows [start, end) that is valid at
// timestamp, which may be zero for a read that garbage collection cannot affect.
func (l *leader) readEngine(start, end []byte, timestamp uint64, read func(*mvcc.Reader)) error {
	view := l.replica.tree.OpenView()
	defer view.Close()
	reader := mvcc.NewReader(view, start, end)
	var err error
	// Both checks follow the opening of the view, since the deletions that they
	// guard against follow the changes that they look for.
	if safePoint := l.replica.state.Load().SafePoint; l.ctx.Err() != nil {
		err = errWrongStore
	} else if timestamp != 0 && timestamp < safePoint {
		err = pb.NewFailure(pb.Failure_TOO_OLD, "timestamp %d is below the garbage collection safe point %d", timestamp, safePoint)
	} else if historyStart := l.store.router.GetHistoryStart(); timestamp != 0 && timestamp < historyStart {
		// Other reads at this timestamp may have seen commits that are now lost.
		err = pb.NewFailure(pb.Failure_TOO_OLD, "timestamp %d precedes the restore or the recovery from a lost quorum at %d", timestamp, historyStart)
	} else {
		read(reader)
	}
	closeError := reader.Close()
	if errors.Is(closeError, mvcc.ErrDanglingReference) {
		return closeError
	}
	return cmp.Or(l.store.checkEngineError(closeError), err)
}

// startJob runs job in the background, unless isRunning shows that it is running.
func (l *leader) startJob(isRunning *atomic.Bool, job func()) {
	if isRunning.CompareAndSwap(false, true) {
		l.store.tasks.Go(func() {
			defer isRunning.Store(false)
			job()
		})
	}
}
