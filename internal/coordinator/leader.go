package coordinator

import (
	"context"
	"sync"
	"sync/atomic"
	"time"

	"github.com/cutwater/cutwater/internal/coordinator/assignment"
	"github.com/cutwater/cutwater/internal/nonce"
	"github.com/cutwater/cutwater/internal/queue"
	"github.com/cutwater/cutwater/internal/rpc"
	"github.com/cutwater/cutwater/proto/pb"
)

// leader is the soft state of one term of leadership, and runs its background work.
type leader struct {
	*coordinator
	replica   *replica
	term      uint64
	startTime time.Time
	// termID is the pb.CoordinatorCommand.TermId of the term's commands.
	termID uint64
	// ctx ends with the term.
	ctx        context.Context
	cancel     context.CancelFunc
	oracle     *oracle
	collector  *collector
	workers    assignment.Table
	linkFaults linkFaults

	// hasState is false during a rebuild. markCurrent closes isCurrent, once a store
	// has shown no sign of a later group.
	hasState    atomic.Bool
	isCurrent   chan struct{}
	markCurrent func()
	// surveyWaits is what the survey of a rebuild lacks, and nil unless that is running.
	surveyWaits atomic.Pointer[[]*pb.RecoveryWait]
	// surveyedStores has the survey's descriptions by node ID. The map is replaced, never modified.
	surveyedStores atomic.Pointer[map[uint64]*pb.StoreDescription]
	// lostSplitRemedies has, by node ID, the message with which a store is to exit.
	lostSplitRemedies sync.Map
	// refusedBarredStores has, as keys, the node IDs of the barred stores that have reported with their data.
	refusedBarredStores sync.Map
	// answeredHeartbeatCounts has, by node ID, the last such count of a store with a later generation.
	answeredHeartbeatCounts sync.Map

	// limitSignal is signalled when a store reports a timestamp limit above the committed one.
	limitSignal chan struct{}

	// diskQuota is the balancer's value for pb.HeartbeatResponse.
	diskQuota atomic.Pointer[pb.DiskQuota]

	// directoryMutex is held from reading the directory until its change is applied.
	directoryMutex queue.LongMutex

	mutex      sync.Mutex
	heartbeats map[uint64]heartbeat
	reports    map[uint64]*pb.ShardStatus
	// slowCauses has the balancer's verdicts, by node ID.
	slowCauses map[uint64]string
	// lastStoreTimestamp is the greatest that a heartbeat has reported.
	lastStoreTimestamp uint64
	// rebuildAttempts is the union of those in the heartbeats of this term.
	rebuildAttempts *pb.RebuildAttempts
}

func startLeader(r *replica, term uint64) *leader {
	c := r.coordinator
	l := &leader{coordinator: c, replica: r, term: term, startTime: time.Now(), heartbeats: map[uint64]heartbeat{}, reports: map[uint64]*pb.ShardStatus{}}
	l.ctx, l.cancel = context.WithCancel(c.ctx)
	l.termID = nonce.New()
	l.oracle = newOracle(l, r.state.TimestampCeiling)
	l.collector = &collector{leader: l, pins: newPinTable()}
	l.isCurrent, l.limitSignal = make(chan struct{}), make(chan struct{}, 1)
	l.markCurrent = sync.OnceFunc(func() { close(l.isCurrent) })
	if l.hasState.Store(!r.isRebuilding()); !l.hasState.Load() {
		l.surveyWaits.Store(new([]*pb.RecoveryWait))
	}
	c.tasks.Go(l.watchGeneration)
	c.tasks.Go(l.followStoredLimits)
	c.tasks.Go(func() {
		if l.hasState.Load() || l.finishRebuild() == nil {
			l.hasState.Store(true)
			c.tasks.Go(l.collector.run)
			c.tasks.Go(func() { rpc.Repeat(l.ctx, drainCheckInterval, l.confirmDrains) })
			newBalancer(l).run()
		}
	})
	c.tasks.Go(func() { rpc.Repeat(l.ctx, peerPollInterval, l.replaceLostPeers) })
	c.Logger.Info("coordinator leads", "term", term)
	return l
}

// propose replicates a command, and returns once it is applied here.
func (l *leader) propose(command *pb.CoordinatorCommand, attachment any) error {
	// Concatenated encodings merge, which leaves the caller's command unmodified.
	encoded := append(pb.MustMarshal(command), pb.MustMarshal(&pb.CoordinatorCommand{TermId: l.termID})...)
	if l.replica.group.Propose(l.term, encoded, attachment) != nil {
		return errNotLeader
	}
	// Each response follows a confirmation that began after its result was computed. So a leader
	// that has resumed from a snapshot confirms nothing if it has forgotten a response.
	if l.replica.getMembership().ToleratesRollback() {
		return l.confirm()
	}
	return nil
}

// confirm returns once a quorum has confirmed, after the call, that the term lasts.
func (l *leader) confirm() error {
	if l.replica.group.ConfirmLeadership(l.term) != nil {
		return errNotLeader
	}
	return nil
}
