package replica

import (
	"errors"

	"github.com/cutwater/cutwater/internal/multiraft"
	"github.com/cutwater/cutwater/internal/storage/mvcc"
	"github.com/cutwater/cutwater/internal/store/snapshot"
	"github.com/cutwater/cutwater/internal/store/storage"
	"github.com/cutwater/cutwater/proto/pb"
)

// RunBetweenApplies calls read while the replica's state, writer and tree agree.
func (r *Replica) RunBetweenApplies(read func()) error {
	r.applyMutex.Lock()
	defer r.applyMutex.Unlock()
	if r.isAbandoned {
		return multiraft.ErrStopped
	}
	read()
	return nil
}

// buildCheckpoint copies the locks and notifications of state's shard. The caller holds applyMutex.
func (r *Replica) buildCheckpoint(state *pb.ShardState) *pb.Checkpoint {
	defer r.Group.SuspendStallTimer()()
	return r.writer.GetCheckpoint(state)
}

// WriteCheckpoint makes everything that has been applied durable.
func (r *Replica) WriteCheckpoint() error {
	var c storage.Checkpoint
	if err := r.RunBetweenApplies(func() { c = r.freezeCheckpoint(r.GetState()) }); err != nil {
		return err
	}
	return r.Storage.StoreCheckpoint(c)
}

// RequestSharedCheckpoint implements storage.Source.
func (r *Replica) RequestSharedCheckpoint() bool {
	// The log of a frozen shard ends with its merge.
	if state := r.GetState(); len(state.Shard.Membership.Members) == 1 || state.Freeze != nil {
		return false
	}
	l := r.leader.Load()
	if l == nil {
		return r.follower.RequestCheckpoint(r.set.ctx)
	}
	if l.isProposingCheckpoint.CompareAndSwap(false, true) {
		go func() {
			defer l.isProposingCheckpoint.Store(false)
			// The caller has a timeout for the checkpoint.
			_ = l.ProposeMaintenance(&pb.MaintenanceCommand{StartsCheckpoint: true, ShipsFlush: true})
		}()
	}
	return true
}

// queueCheckpoint takes the shared checkpoint of the entry that has just been applied.
func (a *applier) queueCheckpoint() {
	a.publishState()
	isShipped := a.checkpointCommand.ShipsFlush && a.Storage.Tree.GetStatus().ActiveBytes > 0
	a.Storage.QueueCheckpoint(a.freezeCheckpoint(a.state), isShipped)
	a.follower.ReportCheckpoint()
	a.checkpointCommand = nil
	a.copyState()
}

// changeRange runs the change of a split or a merge under the lifecycle lock. It first flushes the preceding
// entries, and reserves the space of the new checkpoints: both wait for disk space, which only a holder
// of that lock frees. estimateAddedBytes returns by how much those checkpoints exceed the current one.
func (a *applier) changeRange(estimateAddedBytes func(current *pb.Checkpoint) int, change func() error) error {
	a.publishPreviousEntries()
	c := a.freezeCheckpoint(a.GetState())
	var releaseSpace func()
	err := a.runFlush(func() (err error) {
		if err = a.Storage.StoreCheckpoint(c); err == nil {
			releaseSpace, err = a.Storage.WaitForCheckpointSpace(c.SizeVT() + estimateAddedBytes(c.Checkpoint))
		}
		return err
	})
	if releaseSpace != nil {
		defer releaseSpace()
	}
	if err != nil {
		return err
	}
	return a.set.WithLifecycle(a.Group.Stopping(), change)
}

// publishPreviousEntries publishes the state before the current entry, which must not have changed it yet.
func (a *applier) publishPreviousEntries() {
	position, checksum := multiraft.GetAppliedPosition(a.state), a.state.AppliedChecksum
	setPosition(a.state, a.previousPosition, a.previousChecksum)
	a.publishState()
	a.copyState()
	setPosition(a.state, position, checksum)
}

// runFlush cancels flush, which may wait for disk space, if the group stops.
func (a *applier) runFlush(flush func() error) error {
	flushed := make(chan error, 1)
	go func() { flushed <- flush() }()
	select {
	case err := <-flushed:
		return err
	case <-a.Group.Stopping():
		a.Storage.CancelJobs()
		return errors.Join(multiraft.ErrStopped, <-flushed)
	}
}

// storeNewRange writes the checkpoint of a split or a merge, whose state the applier has published.
func (a *applier) storeNewRange(changeRuns storage.RangeChange) error {
	c := a.freezeCheckpoint(a.state)
	if err := a.Storage.StoreNewRange(c, changeRuns); err != nil {
		return err
	}
	defer a.Group.SuspendStallTimer()()
	a.writer = mvcc.NewWriter(a.Storage.Tree, c.Checkpoint)
	return nil
}

// closeTree discards what has been applied since the last checkpoint. The replica's
// group must have stopped.
func (r *Replica) closeTree() {
	_ = r.RunBetweenApplies(func() { r.isAbandoned = true })
	r.Storage.Close()
	r.follower.Stop()
}

// openView returns the view of a snapshot. A flush is a fraction of the size of its entries.
func (r *Replica) openView() (view *snapshot.View, err error) {
	r.Storage.ShrinkMemtable(r.Group.Stopping())
	err = r.RunBetweenApplies(func() { view = r.openViewLocked() })
	return view, err
}

// openViewLocked must be called with applyMutex held, and everything published.
func (r *Replica) openViewLocked() *snapshot.View {
	return &snapshot.View{View: r.Storage.Tree.OpenView(), Checkpoint: r.buildCheckpoint(r.GetState())}
}

// freezeCheckpoint seals the memtable, which must agree with state. The caller holds applyMutex.
func (r *Replica) freezeCheckpoint(state *pb.ShardState) storage.Checkpoint {
	return storage.Checkpoint{Checkpoint: r.buildCheckpoint(state), Mark: r.Storage.Tree.Freeze()}
}
