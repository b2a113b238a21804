package store

import (
	"context"
	"errors"
	"sync"
	"sync/atomic"

	"github.com/cutwater/cutwater/internal/lsm"
	"github.com/cutwater/cutwater/internal/multiraft"
	"github.com/cutwater/cutwater/internal/mvcc"
	"github.com/cutwater/cutwater/internal/queue"
	"github.com/cutwater/cutwater/proto/pb"
)

// durableReplica is what the catalog has of a replica. The runs of the replica's
// tree hold exactly the versions that were applied at storedState.
type durableReplica struct {
	// catalogMutex is held to change the replica's runs or records. Its holder must not
	// wait for applyMutex.
	catalogMutex sync.Mutex
	storedState  atomic.Pointer[pb.ShardState]
	// rangeContext ends when the replica stops or its range changes.
	rangeContext context.Context
	endRange     context.CancelFunc
}

// checkpoint is a replica at one applied index, before it is stored.
type checkpoint struct {
	*pb.Checkpoint
	mark lsm.Mark
}

func getDataSpan(shard *pb.ShardDescriptor) (lower, upper []byte) {
	return mvcc.KeyspaceData.GetSpan(shard.Start, shard.End)
}

// betweenBatches calls read while the replica's state, writer and tree agree.
func (r *replica) betweenBatches(read func()) error {
	r.applyMutex.Lock()
	defer r.applyMutex.Unlock()
	if r.isAbandoned {
		return multiraft.ErrStopped
	}
	read()
	return nil
}

// buildCheckpoint copies the locks and notifications of state's shard. The caller holds applyMutex.
func (r *replica) buildCheckpoint(state *pb.ShardState) *pb.Checkpoint {
	defer r.group.SuspendStallTimer()()
	return r.writer.GetCheckpoint(state)
}

// writeCheckpoint makes everything that has been applied durable.
func (r *replica) writeCheckpoint() error {
	var c checkpoint
	if err := r.betweenBatches(func() { c = checkpoint{r.buildCheckpoint(r.state.Load()), r.tree.Freeze()} }); err != nil {
		return err
	}
	return r.storeCheckpoint(c)
}

func (r *replica) storeCheckpoint(c checkpoint) error {
	r.catalogMutex.Lock()
	defer r.catalogMutex.Unlock()
	if r.rangeContext.Err() != nil {
		return multiraft.ErrStopped
	}
	if r.tree.HasFlushed(c.mark) {
		return nil
	}
	return r.flushTree(c, func(runs lsm.Partitions) error {
		return r.store.catalog.commit(new(catalogEdit).putReplica(c.Checkpoint, runs))
	})
}

// flushTree must be called with catalogMutex held.
func (r *replica) flushTree(c checkpoint, commit lsm.Commit) error {
	lower, upper := getDataSpan(r.storedState.Load().Shard)
	defer queue.Signal(r.store.storageSignal)
	previousBytes := r.tree.GetStatus().DiskBytes
	defer func() {
		r.store.events.record(eventFlushedByte, int(max(r.tree.GetStatus().DiskBytes-previousBytes, 0)))
	}()
	return r.tree.Flush(r.rangeContext, c.mark, lower, upper, func(partitions lsm.Partitions) error {
		if err := commit(partitions); err != nil {
			return err
		}
		// The change of the tree causes a survey, which must find this state.
		r.storedState.Store(c.State)
		return nil
	})
}

// changeRange runs the change of a split or a merge under the lifecycle lock. It flushes the
// preceding entries first: a flush waits for disk space, which only a holder of that lock frees.
func (a *applier) changeRange(change func() error) error {
	position, checksum := multiraft.GetAppliedPosition(a.state), a.state.AppliedChecksum
	setPosition(a.state, a.previousPosition, a.previousChecksum)
	a.publish()
	c := checkpoint{a.buildCheckpoint(a.state), a.tree.Freeze()}
	a.begin()
	setPosition(a.state, position, checksum)

	flushed := make(chan error, 1)
	go func() { flushed <- a.storeCheckpoint(c) }()
	select {
	case err := <-flushed:
		if err != nil {
			return err
		}
	case <-a.group.Stopping():
		a.endRange()
		return errors.Join(multiraft.ErrStopped, <-flushed)
	}
	return a.store.withLifecycle(a.group.Stopping(), change)
}

// storeNewRange writes the checkpoint of a split or a merge, whose state the
// applier has published. changeRuns returns the replica's next runs, and adds the
// other shard's part of the change to edit.
func (a *applier) storeNewRange(changeRuns func(runs lsm.Partitions, edit *catalogEdit) (lsm.Partitions, error)) error {
	c := checkpoint{a.buildCheckpoint(a.state), a.tree.Freeze()}
	a.catalogMutex.Lock()
	defer a.catalogMutex.Unlock()
	a.endRange()
	a.rangeContext, a.endRange = context.WithCancel(context.Background())
	var next lsm.Partitions
	err := a.flushTree(c, func(runs lsm.Partitions) (err error) {
		edit := &catalogEdit{}
		if next, err = changeRuns(runs, edit); err != nil {
			return err
		}
		return a.store.catalog.commit(edit.putReplica(c.Checkpoint, next))
	})
	if err != nil {
		return err
	}
	a.tree.Replace(next)
	defer a.group.SuspendStallTimer()()
	a.writer = mvcc.NewWriter(a.tree, c.Checkpoint)
	return nil
}

// requestCheckpoint has a checkpoint written in the background.
func (r *replica) requestCheckpoint() {
	r.needsCheckpoint.Store(true)
	queue.Signal(r.store.storageSignal)
}

// MakeDurable implements multiraft.StateMachine. It does not wait for a checkpoint:
// a split that waits for the lifecycle lock can delay one, and the holder of that
// lock may be waiting for this call.
func (r *replica) MakeDurable(index uint64) (uint64, error) {
	storedIndex := r.storedState.Load().AppliedIndex
	// The call is repeated until it succeeds, and a running flush may suffice.
	if storedIndex < index && !r.isFlushing.Load() {
		r.requestCheckpoint()
	}
	return min(index, storedIndex), nil
}

// closeTree discards what has been applied since the last checkpoint. The replica's
// group must have stopped.
func (r *replica) closeTree() {
	_ = r.betweenBatches(func() { r.isAbandoned = true })
	// A flush that waits for disk space holds the mutex until the range ends.
	r.endRange()
	r.catalogMutex.Lock()
	defer r.catalogMutex.Unlock()
	r.tree.Close()
}
