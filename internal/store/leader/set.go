package leader

import (
	"bytes"
	"context"
	"log/slog"
	"sync"
	"sync/atomic"

	"github.com/cutwater/cutwater/internal/multiraft"
	"github.com/cutwater/cutwater/internal/network/routing"
	"github.com/cutwater/cutwater/internal/storage/mvcc"
	"github.com/cutwater/cutwater/internal/store/admission"
	"github.com/cutwater/cutwater/internal/store/commit"
	"github.com/cutwater/cutwater/internal/store/events"
	"github.com/cutwater/cutwater/internal/store/replica"
	"github.com/cutwater/cutwater/internal/store/storage"
	"github.com/cutwater/cutwater/proto/pb"
)

// maxConcurrentSweeps bounds the checks of old locks. When a shard stalls, every
// store has locks whose primary is there, and their retries would keep it stalled.
const maxConcurrentSweeps = 16

// maxCachedSumCount sums take 12 MiB with keys of the usual length, and 32 MiB at most.
const maxCachedSumCount = 1 << 16

// Config has the dependencies of a Set.
type Config struct {
	Replicas  *replica.Set
	Engine    *storage.Engine
	Pipeline  *commit.Pipeline
	Admission *admission.Controller
	Router    *routing.Router
	Events    *events.Counters
	Tasks     *sync.WaitGroup
	Logger    *slog.Logger
	// ConfirmAll is the method of multiraft.Host.
	ConfirmAll func([]multiraft.Confirmation)
}

// Set finds the leaders of one store, and runs the periodic work that they share.
type Set struct {
	Config
	ctx          context.Context
	sweepSlots   chan struct{}
	stableSignal chan struct{}
	sums         *mvcc.SumCache
	lastLeaderID atomic.Uint64
	watchers     leaderWatchers
	// leaderList is current while its changeCount is that of Replicas.
	leaderList atomic.Pointer[leaderList]
	// activePassesLeft is the greatest of the leaders' counts.
	activePassesLeft atomic.Int32
	// hasClaimStartedUpdate makes the next periodic update of the stable timestamps unnecessary.
	hasClaimStartedUpdate atomic.Bool
}

// NewSet returns a set whose leaders stop with ctx.
func NewSet(ctx context.Context, config Config) *Set {
	sums := mvcc.NewSumCache(int(config.Admission.MemoryBudget.Scale(maxCachedSumCount)))
	return &Set{Config: config, ctx: ctx, sums: sums, sweepSlots: make(chan struct{}, maxConcurrentSweeps), stableSignal: make(chan struct{}, 1)}
}

// FindByReplica returns nil unless r leads.
func FindByReplica(r *replica.Replica) *Leader {
	l, _ := r.GetLeader().(*Leader)
	return l
}

type leaderList struct {
	changeCount uint64
	leaders     []*Leader
}

// ListLeaders returns a slice that must not be modified.
func (s *Set) ListLeaders() []*Leader {
	changeCount := s.Replicas.GetLeaderChangeCount()
	if cached := s.leaderList.Load(); cached != nil && cached.changeCount == changeCount {
		return cached.leaders
	}
	var leaders []*Leader
	for _, r := range s.Replicas.ListReplicas() {
		if l := FindByReplica(r); l != nil {
			leaders = append(leaders, l)
		}
	}
	s.leaderList.Store(&leaderList{changeCount, leaders})
	return leaders
}

// FindLeader returns the leader of the shard that holds all rows of request, or nil.
func (s *Set) FindLeader(request *pb.Request) *Leader {
	if r := s.Replicas.FindReplica(request.Start); r != nil {
		if l := FindByReplica(r); l != nil && !r.Group.HasEndedLeadership(l.Term) && l.Shard.ContainsRow(request.Start) && bytes.Compare(request.End, l.Shard.End) <= 0 {
			return l
		}
	}
	return nil
}

// ListLockingTransactions returns the start timestamps of the locks of all leaders.
func (s *Set) ListLockingTransactions() map[uint64]bool {
	isLocking := map[uint64]bool{}
	for _, l := range s.ListLeaders() {
		l.mutex.Lock()
		for lock := range l.indexes.Locks.ListLocks() {
			isLocking[lock.StartTimestamp] = true
		}
		l.mutex.Unlock()
	}
	return isLocking
}
