package storage

import (
	"context"
	"sync/atomic"

	"github.com/cutwater/cutwater/internal/base/queue"
	"github.com/cutwater/cutwater/internal/multiraft"
	"github.com/cutwater/cutwater/internal/storage/lsm"
	"github.com/cutwater/cutwater/internal/storage/lsm/compaction"
	"github.com/cutwater/cutwater/internal/storage/lsm/kv"
	"github.com/cutwater/cutwater/internal/storage/lsm/table"
	"github.com/cutwater/cutwater/internal/storage/mvcc"
	"github.com/cutwater/cutwater/internal/store/events"
	"github.com/cutwater/cutwater/proto/pb"
)

// Source is the state machine whose writes a Shard stores.
type Source interface {
	// GetState returns the last applied state.
	GetState() *pb.ShardState
	// WriteCheckpoint passes a checkpoint of that state to Shard.StoreCheckpoint.
	WriteCheckpoint() error
	// RequestSharedCheckpoint does not block, and reports whether Shard.QueueCheckpoint may follow.
	RequestSharedCheckpoint() bool
	IsLeader() bool
}

// Shard is the stored data of one replica. Its runs hold exactly the versions that were applied at
// the stored state. A follower normally installs the files of its leader. It may also build its
// own, and then gives the same results from other keys.
type Shard struct {
	Tree *lsm.Tree

	id     uint64
	engine *Engine
	source Source

	// catalogMutex is held to change the shard's runs or records. Its holder must not
	// wait for the source to apply.
	catalogMutex queue.LongMutex
	storedState  atomic.Pointer[pb.ShardState]
	// manifest is nil once the shard is closed.
	manifest atomic.Pointer[publishedManifest]
	// recentFlushes and recentChanges are those of the manifest. Neither is modified in place.
	recentFlushes []*pb.Flush
	recentChanges []*pb.CompactionChange
	// rangeContext ends when the replica stops or its range changes.
	rangeContext context.Context
	cancelRange  context.CancelFunc

	// compactionMutex is held during a compaction, an adoption or a trimming. It precedes catalogMutex.
	compactionMutex queue.LongMutex
	queue           checkpointQueue

	needsCheckpoint, isFlushing, isCompacting, isEstimating, isAdopting, isFollowing atomic.Bool
	// flushWaiterCount is the number of callers that wait for the queued checkpoints, which then do not pause.
	flushWaiterCount atomic.Int32
	// transferCount is the number of snapshots whose bulk is being sent.
	transferCount atomic.Int32
	// These belong to the Scheduler.
	stats      shardStats
	history    compactionHistory
	wasBuilder bool
}

// Checkpoint is a replica at one applied index, before it is stored.
type Checkpoint struct {
	*pb.Checkpoint
	// Mark is the result of Tree.Freeze at that index.
	Mark lsm.Mark
	// hasReservedSpace is set if the caller holds the reservation of the commit.
	hasReservedSpace bool
}

// OpenShard opens the runs that the catalog has with storedState.
func (e *Engine) OpenShard(storedState *pb.ShardState, source Source) *Shard {
	partitions := compaction.DeferEstimates(e.Catalog.GetRuns(storedState.Shard.Id), storedState.SafePoint)
	s := &Shard{Tree: e.Directory.NewTree(partitions), id: storedState.Shard.Id, engine: e, source: source}
	s.rangeContext, s.cancelRange = context.WithCancel(context.Background())
	s.storedState.Store(storedState)
	s.publishManifest()
	return s
}

// GetStoredState returns the state of the last durable checkpoint.
func (s *Shard) GetStoredState() *pb.ShardState { return s.storedState.Load() }

// GetDataSpan returns the keys of a shard's tree.
func GetDataSpan(shard *pb.ShardDescriptor) (lower, upper []byte) {
	return mvcc.KeyspaceData.GetSpan(shard.Start, shard.End)
}

// StoreCheckpoint flushes the tree up to c, and makes both durable. It does nothing if a later
// checkpoint is stored.
func (s *Shard) StoreCheckpoint(c Checkpoint) error {
	// The shared checkpoints before c get the same files as on other replicas.
	if err := s.StoreQueuedCheckpoints(c.State.AppliedIndex); err != nil {
		return err
	}
	return s.storeFlush(c, s.buildFlush)
}

// flushSource returns durable runs with the entries up to c, which the caller must release.
type flushSource func(c Checkpoint) (table.Runs, error)

func (s *Shard) storeFlush(c Checkpoint, getRuns flushSource) error {
	s.catalogMutex.Lock()
	defer s.catalogMutex.Unlock()
	if s.rangeContext.Err() != nil {
		return multiraft.ErrStopped
	}
	if s.Tree.HasFlushed(c.Mark) {
		return nil
	}
	err := s.flushTree(c, getRuns, func(runs lsm.Partitions) error {
		return s.engine.Catalog.Commit(new(CatalogEdit).PutReplica(c.Checkpoint, runs))
	})
	if err == nil {
		s.publishManifest()
	}
	return err
}

func (s *Shard) getStoredSpan() kv.Span {
	lower, upper := GetDataSpan(s.storedState.Load().Shard)
	return kv.Span{Lower: lower, Upper: upper}
}

func (s *Shard) buildFlush(c Checkpoint) (table.Runs, error) { return s.buildPacedFlush(c, nil) }

func (s *Shard) buildPacedFlush(c Checkpoint, mayPause func(progress float64) bool) (table.Runs, error) {
	span := s.getStoredSpan()
	flushed, err := s.Tree.WriteFlush(s.rangeContext, c.Mark, span.Lower, span.Upper, mayPause)
	s.engine.Events.Record(events.BuiltFlushByte, int(flushed.CountDiskBytes()))
	return flushed, err
}

// WaitForCheckpointSpace reserves byteCount, or fails after CancelJobs. It must not be concurrent with StoreNewRange.
func (s *Shard) WaitForCheckpointSpace(byteCount int) (release func(), err error) {
	return s.engine.Disk.WaitForCheckpointSpace(s.rangeContext, int64(byteCount))
}

// flushTree must be called with catalogMutex held.
func (s *Shard) flushTree(c Checkpoint, getRuns flushSource, commit lsm.Commit) error {
	defer s.engine.WakeScheduler()
	flushed, err := getRuns(c)
	if err != nil {
		return err
	}
	// The commit must not wait for space: it holds the catalog's mutex, which removals need.
	if !c.hasReservedSpace {
		releaseSpace, err := s.WaitForCheckpointSpace(c.SizeVT())
		if err != nil {
			flushed.Release()
			return err
		}
		defer releaseSpace()
	}
	s.engine.Events.Record(events.FlushedByte, int(flushed.CountDiskBytes()))
	for _, run := range flushed {
		run.File.PrecedingSafePoint.Store(s.storedState.Load().SafePoint)
	}
	description := s.describeFlush(c, flushed)
	return s.Tree.InstallFlush(c.Mark, flushed, func(partitions lsm.Partitions) error {
		if err := commit(partitions); err != nil {
			return err
		}
		// The change of the tree updates the scheduler's statistics, which must find this state.
		s.storedState.Store(c.State)
		s.recentFlushes = appendRecent(s.recentFlushes, maxFlushCount, description)
		return nil
	})
}

// RequestCheckpoint has a checkpoint written in the background.
func (s *Shard) RequestCheckpoint() {
	s.needsCheckpoint.Store(true)
	s.engine.WakeScheduler()
}

// MakeDurable implements multiraft.StateMachine. It does not wait for a checkpoint:
// a split that waits for the lifecycle lock can delay one, and the holder of that
// lock may be waiting for this call.
func (s *Shard) MakeDurable(index uint64) (uint64, error) {
	storedIndex := s.storedState.Load().AppliedIndex
	// The call is repeated until it succeeds, and a running flush may suffice.
	if s.GetLastCheckpointIndex() < index && !s.isFlushing.Load() {
		s.RequestCheckpoint()
	}
	return min(index, storedIndex), nil
}

// IsCheckpointRequested reports whether a checkpoint of RequestCheckpoint has yet to start.
func (s *Shard) IsCheckpointRequested() bool { return s.needsCheckpoint.Load() }

// RangeChange returns the runs that a shard has after a split or a merge, and adds the other
// shard's part of the change to edit.
type RangeChange func(runs lsm.Partitions, edit *CatalogEdit) (lsm.Partitions, error)

// StoreNewRange stores the checkpoint of a split or a merge, and cancels the jobs of the former range.
// The caller has reserved the space of the whole edit with WaitForCheckpointSpace.
func (s *Shard) StoreNewRange(c Checkpoint, changeRuns RangeChange) error {
	s.catalogMutex.Lock()
	defer s.catalogMutex.Unlock()
	s.cancelRange()
	s.rangeContext, s.cancelRange = context.WithCancel(context.Background())
	c.hasReservedSpace = true
	var next lsm.Partitions
	err := s.flushTree(c, s.buildFlush, func(runs lsm.Partitions) (err error) {
		edit := &CatalogEdit{}
		if next, err = changeRuns(runs, edit); err != nil {
			return err
		}
		return s.engine.Catalog.Commit(edit.PutReplica(c.Checkpoint, next))
	})
	if err == nil {
		s.Tree.Replace(next)
		s.publishManifest()
	}
	return err
}

// CancelJobs makes all running and later flushes and compactions fail. It must not be
// concurrent with StoreNewRange.
func (s *Shard) CancelJobs() { s.cancelRange() }

// Close discards what has been added since the last checkpoint.
func (s *Shard) Close() {
	// A flush that waits for disk space holds the mutex until it is cancelled.
	s.CancelJobs()
	s.catalogMutex.Lock()
	defer s.catalogMutex.Unlock()
	s.replaceManifest(nil)
	s.Tree.Close()
	// Other shards may now have dead ranges in their files.
	s.engine.WakeScheduler()
}
