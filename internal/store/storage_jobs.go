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
	"github.com/cutwater/cutwater/internal/queue"
	"github.com/cutwater/cutwater/internal/rpc"
)

const (
	// maxMemtableBytes bounds the duration of one flush.
	maxMemtableBytes = 64 << 20
	// A memtable of smallMemtableBytes takes a few milliseconds to flush or to replay.
	smallMemtableBytes = 1 << 20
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
	// transferCount is the number of snapshots whose bulk is being sent.
	transferCount atomic.Int32
	// These belong to runStorageJobs.
	survey        shardSurvey
	wasCollecting bool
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

func (s *store) listReplicaStatuses() (replicas []replicaStatus) {
	for _, r := range s.listReplicas() {
		replicas = append(replicas, replicaStatus{r, r.tree.GetStatus()})
	}
	return replicas
}

// runStorageJobs starts flushes and compactions. It sleeps until storageSignal
// reports a change, so an idle store does nothing.
func (s *store) runStorageJobs() {
	s.tasks.Go(s.expireStagedFiles)
	concurrency := max(runtime.GOMAXPROCS(0)/8, 2)
	flushSlots, compactions := make(chan struct{}, concurrency), compactionScheduler{store: s, slots: make(chan struct{}, concurrency)}
	for {
		replicas := s.listReplicaStatuses()
		s.startFlushes(replicas, flushSlots)
		compactions.runRound(replicas)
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
	excessBytes := -min(flushBytes, s.getDiskFlushBytes())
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
