package storage

import (
	"fmt"
	"slices"
	"sync"
	"time"

	"github.com/cutwater/cutwater/internal/storage/diskspace"
	"github.com/cutwater/cutwater/internal/storage/lsm/kv"
	"github.com/cutwater/cutwater/internal/storage/lsm/table"
)

// A shared checkpoint is one that a log entry starts on all replicas. Its flush has the same
// entries everywhere, so one replica builds the file, and those that build it again get the same bytes.

const (
	// sharedCheckpointTimeout is how long a replica waits for that entry, before it takes a
	// checkpoint by itself.
	sharedCheckpointTimeout = 2 * time.Second
	// shippedFlushTimeout is how long a follower waits for the leader's file, before it builds its own.
	shippedFlushTimeout = 40 * time.Second
	// shrinkTimeout is how long a stopping store waits for the flush of a large memtable.
	shrinkTimeout = 15 * time.Second
	// minFlushLifetime lets followers request a flush that a collection replaces at once.
	minFlushLifetime = 2 * time.Second
)

// SharedCheckpoint is a shared checkpoint that is not stored yet.
type SharedCheckpoint struct {
	Checkpoint
	// Deadline is when the replica builds the file itself.
	Deadline time.Time
}

type checkpointQueue struct {
	mutex sync.Mutex
	// checkpoints are in log order.
	checkpoints []SharedCheckpoint
	lastIndex   uint64
	// requestDeadline is zero unless the Scheduler has requested a shared checkpoint.
	requestDeadline time.Time
}

// QueueCheckpoint adds a shared checkpoint. Unless isShipped is set, each replica builds its file at once.
func (s *Shard) QueueCheckpoint(c Checkpoint, isShipped bool) {
	defer s.engine.WakeScheduler()
	shared, q := SharedCheckpoint{Checkpoint: c}, &s.queue
	if isShipped {
		shared.Deadline = s.engine.wakeSchedulerAfter(shippedFlushTimeout)
	}
	q.mutex.Lock()
	defer q.mutex.Unlock()
	q.checkpoints, q.lastIndex, q.requestDeadline = append(q.checkpoints, shared), c.State.AppliedIndex, time.Time{}
	s.needsCheckpoint.Store(false)
}

func (e *Engine) wakeSchedulerAfter(delay time.Duration) (deadline time.Time) {
	defer time.AfterFunc(delay, e.WakeScheduler)
	return time.Now().Add(delay)
}

// GetQueuedCheckpoint returns the oldest shared checkpoint that is not stored.
func (s *Shard) GetQueuedCheckpoint() (first SharedCheckpoint, exists bool) {
	q, storedIndex := &s.queue, s.storedState.Load().AppliedIndex
	q.mutex.Lock()
	defer q.mutex.Unlock()
	q.checkpoints = slices.DeleteFunc(q.checkpoints, func(c SharedCheckpoint) bool { return c.State.AppliedIndex <= storedIndex })
	if len(q.checkpoints) == 0 {
		return first, false
	}
	return q.checkpoints[0], true
}

// ExpireCheckpoint ends the wait for the leader's file of c.
func (s *Shard) ExpireCheckpoint(c Checkpoint) {
	defer s.engine.WakeScheduler()
	s.queue.mutex.Lock()
	defer s.queue.mutex.Unlock()
	for index := range s.queue.checkpoints {
		if queued := &s.queue.checkpoints[index]; queued.Mark == c.Mark {
			queued.Deadline = time.Time{}
		}
	}
}

// StoreQueuedCheckpoints builds the files of the shared checkpoints up to maxIndex.
func (s *Shard) StoreQueuedCheckpoints(maxIndex uint64) error {
	s.flushWaiterCount.Add(1)
	defer s.flushWaiterCount.Add(-1)
	for {
		first, exists := s.GetQueuedCheckpoint()
		if !exists || first.State.AppliedIndex > maxIndex {
			return nil
		}
		if err := s.storeSharedCheckpoint(first); err != nil {
			return err
		}
	}
}

// storeSharedCheckpoint builds the file of shared, which must be the oldest queued checkpoint.
func (s *Shard) storeSharedCheckpoint(shared SharedCheckpoint) error {
	return s.storeFlush(shared.Checkpoint, func(c Checkpoint) (table.Runs, error) {
		pace := newFlushPace(time.Now(), shared.Deadline, s.engine.GetMemtableBytes(), s.engine.getShippingLimit())
		flushed, err := s.buildPacedFlush(c, func(progress float64) bool {
			return s.flushWaiterCount.Load() == 0 && pace.isAhead(progress, time.Now(), s.engine.GetMemtableBytes())
		})
		if err == nil && s.source.IsLeader() && s.engine.Disk.GetSpareBytes(diskspace.Rebalance) >= 0 {
			time.AfterFunc(minFlushLifetime, flushed.Retain().Release)
		}
		return flushed, err
	})
}

// StoreShippedCheckpoint is StoreCheckpoint with the runs that another replica has built from the
// entries after previousIndex. duplicates is the digest of those that it has omitted as repetitions.
// It fails with table.ErrWrongContent unless both together are the entries of the memtable.
func (s *Shard) StoreShippedCheckpoint(c Checkpoint, previousIndex uint64, runs table.Runs, duplicates kv.Digest) error {
	return s.storeFlush(c, func(Checkpoint) (table.Runs, error) {
		if storedIndex := s.storedState.Load().AppliedIndex; storedIndex != previousIndex {
			return nil, fmt.Errorf("%w: the flush follows index %d, but index %d is stored", table.ErrIncompleteTransfer, previousIndex, storedIndex)
		}
		if err := runs.CheckDigest(s.rangeContext, s.Tree.GetFrozenDigest(c.Mark)-duplicates); err != nil {
			return nil, err
		}
		return runs.Retain(), nil
	})
}

func (s *Shard) getLastSharedIndex() uint64 {
	s.queue.mutex.Lock()
	defer s.queue.mutex.Unlock()
	return s.queue.lastIndex
}

// GetLastCheckpointIndex returns the index of the last checkpoint that is shared or stored.
func (s *Shard) GetLastCheckpointIndex() uint64 {
	return max(s.getLastSharedIndex(), s.storedState.Load().AppliedIndex)
}

// ServeCheckpointRequest has a leader start a shared checkpoint, unless its log has one after lastIndex.
func (s *Shard) ServeCheckpointRequest(lastIndex uint64) {
	if s.source.IsLeader() && s.getLastSharedIndex() <= lastIndex {
		s.source.RequestSharedCheckpoint()
	}
}

// ShrinkMemtable returns once a large memtable has been flushed, or after shrinkTimeout.
func (s *Shard) ShrinkMemtable(stopping <-chan struct{}) {
	index := s.source.GetState().AppliedIndex
	if s.Tree.GetStatus().Unflushed.ByteCount <= SmallMemtableBytes || !s.canShareCheckpoint() || !s.source.RequestSharedCheckpoint() {
		return
	}
	s.flushWaiterCount.Add(1)
	defer s.flushWaiterCount.Add(-1)
	timeout := time.After(shrinkTimeout)
	for changed := s.WatchManifest(); s.storedState.Load().AppliedIndex < index; changed = s.WatchManifest() {
		select {
		case <-changed:
		case <-timeout:
			return
		case <-stopping:
			return
		}
	}
}

// awaitSharedCheckpoint requests one if isDue is set, and reports whether that may still arrive.
func (s *Shard) awaitSharedCheckpoint(isDue bool) bool {
	q := &s.queue
	q.mutex.Lock()
	defer q.mutex.Unlock()
	switch {
	case len(q.checkpoints) > 0:
		return true
	case isDue && q.requestDeadline.IsZero() && s.source.RequestSharedCheckpoint():
		q.requestDeadline = s.engine.wakeSchedulerAfter(sharedCheckpointTimeout)
	case !isDue || !time.Now().Before(q.requestDeadline):
		q.requestDeadline = time.Time{}
	}
	return !q.requestDeadline.IsZero()
}

// canShareCheckpoint reports whether the store has the memory and the disk space for a log entry.
func (s *Shard) canShareCheckpoint() bool {
	_, stallBytes := s.engine.getMemtableLimits()
	return s.engine.GetMemtableBytes() < stallBytes && s.engine.getGarbageShare() != criticalDiskGarbageShare
}

// selectFlush returns the job that is to build a flush now, or nil. isDue tells whether the active
// memtable needs a checkpoint.
func (s *Shard) selectFlush(isDue bool) func() error {
	if first, exists := s.GetQueuedCheckpoint(); exists {
		isMemoryShort := s.engine.GetMemtableBytes() >= s.engine.getShippingLimit()
		if s.IsBuilder() || isMemoryShort || !time.Now().Before(first.Deadline) {
			return func() error { return s.storeSharedCheckpoint(first) }
		}
		return nil
	}
	if s.awaitSharedCheckpoint(isDue && s.canShareCheckpoint()) || !isDue {
		return nil
	}
	s.needsCheckpoint.Store(false)
	return s.source.WriteCheckpoint
}
