package store

import (
	"bytes"
	"context"
	"slices"

	"github.com/cutwater/cutwater/internal/mvcc"
	"github.com/cutwater/cutwater/proto/pb"
)

// maxNamedConflicts is how many cells a shard's conflict error names. It is meant to
// cover the rows that an observer's batch has in one shard.
const maxNamedConflicts = 64

const laterCommitReason = "another transaction committed after it started"

// checkNewLock refuses a lock below the fence, or during a restore.
func checkNewLock(state *pb.ShardState, startTimestamp uint64) error {
	if startTimestamp < state.Fence {
		return pb.NewFailure(pb.Failure_TOO_OLD, "transaction started at %d, below the garbage collection fence %d", startTimestamp, state.Fence)
	}
	return checkNotRestoring(state)
}

// prewrite locks rows for a transaction. Rows that it holds already stay as they
// are, so the request can be repeated, whole or in parts.
func (l *leader) prewrite(c call, request *pb.PrewriteRequest) error {
	span, err := mvcc.Batch(request.Rows).Validate(c.Start, c.End)
	if err != nil {
		return pb.NewFailure(pb.Failure_INVALID, "prewrite: %v", err)
	}
	lock := &mvcc.Lock{StartTimestamp: request.StartTimestamp, PrimaryRow: request.PrimaryRow, Rows: request.Rows, RowSpan: span}
	if primary, others := lock.Partition(lock.PrimaryRow, mvcc.GetSuccessor(lock.PrimaryRow)); primary != nil && others != nil {
		return pb.NewFailure(pb.Failure_INVALID, "prewrite: primary row %q must have a request of its own", lock.PrimaryRow)
	}
	if err := l.checkOverload(lock); err != nil {
		l.store.events.record(eventOverload, 1)
		return err
	}
	l.sampleWrites(lock)
	for {
		retry, err := l.tryPrewrite(c, lock)
		if retry == nil {
			return err
		}
		if c.isShared {
			return errMustWait
		}
		if err := retry(c); err != nil {
			return err
		}
	}
}

// tryPrewrite finishes or submits the prewrite, or returns what to wait for before
// the next try. It waits for no lock itself, so a waiter holds no latch.
func (l *leader) tryPrewrite(c call, lock *mvcc.Lock) (retry func(call) error, err error) {
	isPrimary := lock.IsPrimary()
	if isPrimary {
		if err := l.latches.acquire(c, lock.StartTimestamp); err != nil {
			return nil, err
		}
		defer func() { l.latches.releaseUnlessSubmitted(lock.StartTimestamp, err) }()
		// An outcome record refuses a primary lock that comes late or twice.
		if outcome, err := l.findOutcome(c, lock.PrimaryRow, lock.StartTimestamp); err != nil || outcome.GetOutcome() == pb.DecideResponse_COMMITTED {
			return nil, err
		} else if outcome != nil {
			return nil, l.newConflict("its locks expired, and it was rolled back", lock, nil)
		}
	}
	held := newHeldLock(lock)
	l.mutex.Lock()
	isHistoryComplete := l.history.isComplete(lock.StartTimestamp)
	if !isHistoryComplete && c.isShared {
		l.mutex.Unlock()
		return nil, errMustWait
	}
	held, retry, err = l.admitLock(held)
	l.mutex.Unlock()
	if held == nil {
		return retry, err
	}
	if !isHistoryComplete {
		if err := l.checkEngineForConflicts(held.Lock); err != nil {
			l.withdrawLock(held)
			return nil, err
		}
	}
	return nil, l.submitChange(c, lockChange{held: held, onDone: func(err error) {
		if err != nil {
			l.withdrawLock(held)
		}
		if isPrimary {
			l.latches.release(held.StartTimestamp)
		}
		c.respond(&pb.Response{}, err)
	}})
}

// withdrawLock removes from the index a lock whose prewrite has failed.
func (l *leader) withdrawLock(held *heldLock) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if !held.isApplied {
		l.locks.remove(held)
	}
}

// admitLock adds the rows that the transaction does not hold yet to the index, and
// returns their lock. It returns no lock if there are no such rows, or if it must
// wait or fail. The caller holds the mutex.
func (l *leader) admitLock(held *heldLock) (admitted *heldLock, retry func(call) error, err error) {
	for _, own := range l.locks.byTransaction[held.StartTimestamp] {
		if !own.Overlaps(held.FirstRow, mvcc.GetSuccessor(held.LastRow)) {
			continue
		}
		rest, hasCommonRow := held.Rows.Exclude(own.Rows)
		switch {
		case !hasCommonRow:
		case !own.isApplied:
			return nil, func(c call) error { return l.await(c, own.settled) }, nil
		case len(rest) == 0:
			return nil, nil, nil
		default:
			held = newHeldLock(held.WithRows(rest))
		}
	}
	mayMeetReadLocks := l.hasReadLocksAfter(held.StartTimestamp)
	isCommitted := func(cell cellHash, isWrite bool) bool {
		return l.history.findSince(cell, held.StartTimestamp+1) != 0 ||
			(isWrite && mayMeetReadLocks && l.history.findSince(cell.asReadLock(), held.StartTimestamp+1) != 0)
	}
	if slices.ContainsFunc(held.writtenCells, func(cell cellHash) bool { return isCommitted(cell, true) }) ||
		slices.ContainsFunc(held.readCells, func(cell cellHash) bool { return isCommitted(cell, false) }) {
		return nil, nil, l.newConflict(laterCommitReason, held.Lock, isCommitted)
	}
	if holder := l.locks.findHolder(held.lockedCells); holder != nil {
		return nil, func(c call) error { return l.awaitHolder(c, held.Lock, holder) }, nil
	}
	// The commit timestamp is allocated after this lock is applied, and so after
	// every timestamp that the store has. The stable timestamp alone would pass the
	// lag of older locks on to this one.
	held.Bound = max(held.StartTimestamp, l.stableTimestamp, l.store.router.GetLastTimestamp())
	l.locks.add(held)
	return held, nil, nil
}

// hasReadLocksAfter reports whether a read lock has committed above timestamp. The
// state has one before it leaves the index.
func (l *leader) hasReadLocksAfter(timestamp uint64) bool {
	return l.replica.state.Load().MaxReadLockTimestamp > timestamp
}

// awaitHolder waits for a lock that is younger or already decided, and otherwise
// fails. As only older transactions wait for younger ones, they cannot deadlock.
func (l *leader) awaitHolder(c call, lock *mvcc.Lock, holder *heldLock) error {
	l.mutex.Lock()
	mayWait := holder.StartTimestamp > lock.StartTimestamp || holder.isDecided
	l.mutex.Unlock()
	if !mayWait && !holder.IsPrimary() {
		ctx, cancel := context.WithDeadline(c.ctx, c.deadline)
		defer cancel()
		mayWait = l.resolveLock(ctx, holder)
	}
	if mayWait {
		return l.await(c, holder.released)
	}
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if l.locks.find(holder.StartTimestamp, func(held *heldLock) bool { return held == holder }) == nil {
		return nil
	}
	return l.newConflict("an older transaction holds the lock", lock, func(cell cellHash, isWrite bool) bool { return l.locks.isExcluded(cell, isWrite, holder) })
}

// checkEngineForConflicts is for a transaction older than the history. Its lock
// is in the index, so no commit to its cells can be in flight.
func (l *leader) checkEngineForConflicts(lock *mvcc.Lock) (conflict error) {
	err := l.readEngine(lock.FirstRow, mvcc.GetSuccessor(lock.LastRow), 0, func(reader *mvcc.Reader) {
		mayMeetReadLocks := l.hasReadLocksAfter(lock.StartTimestamp)
		for row, mutation := range listLockedCells(lock) {
			isCommitted := func(family mvcc.Family) bool {
				return reader.GetLatestCommit(family, row, mutation.Column) > lock.StartTimestamp
			}
			if isCommitted(mvcc.FamilyCell) || (mayMeetReadLocks && mutation.WritesCell() && isCommitted(mvcc.FamilyReadLock)) {
				conflicting := hashCell(row, mutation.Column)
				conflict = l.newConflict(laterCommitReason, lock, func(cell cellHash, _ bool) bool { return cell == conflicting })
				return
			}
		}
	})
	if err != nil {
		return err
	}
	return conflict
}

// newConflict returns a failure that names the cells of lock that match.
func (l *leader) newConflict(reason string, lock *mvcc.Lock, matches func(cell cellHash, isWrite bool) bool) error {
	l.store.events.record(eventConflict, 1)
	failure := &pb.Failure{Code: pb.Failure_CONFLICT, Message: reason}
	for row, mutation := range listLockedCells(lock) {
		if matches == nil || len(failure.Conflicts) == maxNamedConflicts {
			break
		}
		if matches(hashCell(row, mutation.Column), mutation.WritesCell()) {
			failure.Conflicts = append(failure.Conflicts, &pb.Cell{Row: bytes.Clone(row), Column: mutation.Column})
		}
	}
	return failure
}

// checkOverload refuses writes that make work for observers while those, or the
// engine's compactions, lag. The observers' own writes are what ends the lag.
func (l *leader) checkOverload(lock *mvcc.Lock) error {
	for _, column := range l.replica.state.Load().ObservedColumns {
		l.mutex.Lock()
		isFull := l.notifications[column.Observer].isFull(l.store.config.MaxBacklog)
		l.mutex.Unlock()
		if (!isFull && !l.store.isCompactionLagging.Load()) || !notifiesObserver(lock, column) {
			continue
		}
		if isFull {
			return pb.NewFailure(pb.Failure_OVERLOADED, "observer %q has reached its backlog limit of %d rows in shard %d", column.Observer, l.store.config.MaxBacklog, l.shard.Id)
		}
		return l.store.newCompactionLagFailure()
	}
	return nil
}

func notifiesObserver(lock *mvcc.Lock, column *pb.ObservedColumn) bool {
	for row, mutations := range lock.Rows.All() {
		for mutation := range mutations.All() {
			if mvcc.IsObserved(column, row, mutation) {
				return true
			}
		}
	}
	return false
}
