package store

import (
	"cmp"
	"errors"
	"runtime"
	"slices"
	"sync/atomic"
	"time"

	"github.com/cutwater/cutwater/internal/diskspace"
	"github.com/cutwater/cutwater/internal/lsm"
	"github.com/cutwater/cutwater/internal/multiraft"
	"github.com/cutwater/cutwater/internal/mvcc"
	"github.com/cutwater/cutwater/internal/queue"
	"github.com/cutwater/cutwater/internal/rpc"
	"github.com/cutwater/cutwater/proto/pb"
)

const (
	// maxMemtableBytes bounds the duration of one flush.
	maxMemtableBytes = 64 << 20
	// A memtable of smallMemtableBytes takes a few milliseconds to flush or to replay.
	smallMemtableBytes = 1 << 20
	// A store refuses ingest while a shard has overloadRunCount runs that wait for a merge.
	overloadRunCount = 96
	// The size of a compaction's output is unknown until it is written. One that runs out of
	// space is discarded, and repeated after noSpacePauseFactor times its duration.
	noSpacePauseFactor = 10
	// storageRoundInterval is the time between two looks at all replicas of a busy
	// store. It grows by storageRoundReplicaInterval for each of them.
	storageRoundInterval        = 20 * time.Millisecond
	storageRoundReplicaInterval = 50 * time.Microsecond
)

// storageJobs is the state of a replica's flushes and compactions. Each replica
// decides on its own, so replicas hold the same answers but not the same keys.
type storageJobs struct {
	needsCheckpoint, isFlushing, isCompacting atomic.Bool
	// collection belongs to runStorageJobs.
	collection collectionPlanner
}

// getMemtableLimits returns the memory of all memtables above which the largest
// are flushed, and that above which replicas stop applying.
func (s *store) getMemtableLimits() (flushBytes, stallBytes int64) {
	return s.config.MemoryBytes / 3, s.config.MemoryBytes * 2 / 3
}

// awaitMemory returns once a replica may add to its memtable.
func (r *replica) awaitMemory() error {
	s := r.store
	_, stallBytes := s.getMemtableLimits()
	if s.directory.GetMemtableBytes() < stallBytes {
		return nil
	}
	defer func(startTime time.Time) {
		s.Logger.Warn("shard waited for memtables to be flushed", "shard", r.id.Group, "duration", time.Since(startTime))
	}(time.Now())
	for s.directory.GetMemtableBytes() >= stallBytes {
		select {
		case <-r.group.Stopping():
			return multiraft.ErrStopped
		case <-time.After(storageRoundInterval):
		}
	}
	return nil
}

type replicaStatus struct {
	*replica
	lsm.Status
}

// runStorageJobs starts flushes and compactions. It sleeps until storageSignal
// reports a change, so an idle store does nothing.
func (s *store) runStorageJobs() {
	concurrency := max(runtime.GOMAXPROCS(0)/8, 2)
	flushSlots, compactionSlots := make(chan struct{}, concurrency), make(chan struct{}, concurrency)
	for {
		var replicas []replicaStatus
		for _, r := range s.listReplicas() {
			replicas = append(replicas, replicaStatus{r, r.tree.GetStatus()})
		}
		s.startFlushes(replicas, flushSlots)
		s.startCompactions(replicas, compactionSlots)
		if rpc.Sleep(s.ctx, storageRoundInterval+time.Duration(len(replicas))*storageRoundReplicaInterval) != nil {
			return
		}
		select {
		case <-s.storageSignal:
		case <-s.ctx.Done():
			return
		}
	}
}

// startStorageJob runs job in the background, in a slot that must be free.
func (s *store) startStorageJob(slots chan struct{}, isRunning *atomic.Bool, job func() error) {
	slots <- struct{}{}
	isRunning.Store(true)
	s.tasks.Go(func() {
		startTime := time.Now()
		err := s.checkEngineError(job())
		<-slots
		if errors.Is(err, diskspace.ErrNoSpace) {
			s.events.record(eventDeferredCompaction, 1)
			queue.Signal(s.storageSignal)
			_ = rpc.Sleep(s.ctx, max(noSpacePauseFactor*time.Since(startTime), idleMaintenanceInterval))
		}
		isRunning.Store(false)
		queue.Signal(s.storageSignal)
	})
}

func (s *store) startFlushes(replicas []replicaStatus, slots chan struct{}) {
	slices.SortFunc(replicas, func(first, second replicaStatus) int { return cmp.Compare(second.ActiveBytes, first.ActiveBytes) })
	flushBytes, _ := s.getMemtableLimits()
	excessBytes := -flushBytes
	for _, r := range replicas {
		excessBytes += r.ActiveBytes
	}
	for _, r := range replicas {
		isDue := excessBytes >= 0 || r.ActiveBytes >= maxMemtableBytes || r.needsCheckpoint.Load()
		if isDue && !r.isFlushing.Load() && len(slots) < cap(slots) {
			excessBytes -= r.ActiveBytes
			r.needsCheckpoint.Store(false)
			s.startStorageJob(slots, &r.isFlushing, r.writeCheckpoint)
		}
	}
}

func (s *store) startCompactions(replicas []replicaStatus, slots chan struct{}) {
	slices.SortFunc(replicas, func(first, second replicaStatus) int { return cmp.Compare(second.RunCount, first.RunCount) })
	s.isCompactionLagging.Store(len(replicas) > 0 && replicas[0].RunCount >= overloadRunCount && replicas[0].NeedsMerge)
	for _, r := range replicas {
		if r.isCompacting.Load() {
			continue
		}
		r.collection.isDiskLow = s.getDiskLevel(0) != pb.DiskStatus_OK
		switch isCollectionDue := r.collection.isDue(r.state.Load(), r.Summary); {
		case len(slots) == cap(slots):
		// A collection takes long, so one slot stays free for merges.
		case isCollectionDue && len(slots) < cap(slots)-1:
			r.collection = collectionPlanner{}
			s.startStorageJob(slots, &r.isCompacting, r.collectGarbage)
		case r.NeedsMerge:
			s.startStorageJob(slots, &r.isCompacting, r.mergeRuns)
		}
	}
}

func (s *store) newCompactionLagFailure() error {
	return pb.NewFailure(pb.Failure_OVERLOADED, "compactions on store %q are lagging", s.Name)
}

func (r *replica) mergeRuns() error {
	_, err := r.compact(func(uint64) *lsm.Compaction { return r.tree.PlanMerge() })
	return err
}

// collectGarbage rewrites the whole shard.
func (r *replica) collectGarbage() error {
	if err := r.writeCheckpoint(); err != nil {
		return err
	}
	droppedCount, err := r.compact(func(safePoint uint64) *lsm.Compaction {
		return r.tree.PlanCollection(safePoint, mvcc.NewGarbageFilter(safePoint))
	})
	if err == nil && r.leader.Load() != nil {
		r.store.events.record(eventCollectedKey, int(droppedCount))
		r.store.events.record(eventCollection, 1)
	}
	return err
}

// compact gives plan the safe point of the runs on disk. The applied one may be
// ahead of them, and a restart would return to theirs.
func (r *replica) compact(plan func(safePoint uint64) *lsm.Compaction) (droppedCount int64, err error) {
	r.catalogMutex.Lock()
	ctx, state := r.rangeContext, r.storedState.Load()
	compaction := plan(state.SafePoint)
	r.catalogMutex.Unlock()
	defer compaction.Close()
	lower, upper := getDataSpan(state.Shard)
	if droppedCount, err = compaction.Write(ctx, lower, upper); err != nil {
		return 0, err
	}
	if err := r.checkCompactionGrowth(compaction); err != nil {
		return 0, err
	}
	r.catalogMutex.Lock()
	defer r.catalogMutex.Unlock()
	if ctx.Err() != nil {
		return 0, multiraft.ErrStopped
	}
	return droppedCount, compaction.Install(func(runs lsm.Runs) error {
		return r.store.catalog.commit(new(catalogEdit).putRuns(r.id.Group, runs))
	})
}
