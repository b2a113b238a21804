package store

import (
	"hash/maphash"
	"iter"
	"slices"
	"sync/atomic"
	"time"

	"github.com/cutwater/cutwater/internal/mvcc"
	"github.com/cutwater/cutwater/proto/pb"
)

const (
	// firstLockCheckDelay is how long a lock is held before the leader asks its primary
	// about it. On a busy cluster a live transaction holds its locks for most of a second,
	// and checks from each of its shards would add to the load that delays it.
	firstLockCheckDelay = pb.LockTTL - lockCheckInterval
	// lockCheckInterval separates the later checks.
	lockCheckInterval = 500 * time.Millisecond
)

// cellHash stands for a cell in a leader's memory. The seed is secret and new in
// each process, so a collision is a 2^-64 accident, and its effect a needless
// conflict.
type cellHash uint64

var cellSeed = maphash.MakeSeed()

func hashCell(row, column []byte) cellHash {
	return cellHash(maphash.Bytes(cellSeed, row) + 0x9e3779b97f4a7c15*maphash.Bytes(cellSeed, column))
}

// asReadLock returns the entry of the history that stands for the cell's read locks.
func (c cellHash) asReadLock() cellHash { return ^c }

// heldLock is a lock record in a leader's index. It enters the index when it is
// proposed, and so serves as the latch of its cells until it is applied.
type heldLock struct {
	*mvcc.Lock
	lockedCells
	// settled is closed once the lock is applied or has failed; released, once it
	// has left the index.
	settled, released chan struct{}
	// remainder, set before released is closed, has the rows that are still locked.
	remainder   *heldLock
	isResolving atomic.Bool
	// refusal is set by apply if the lock's command had no effect.
	refusal error

	// The leader's mutex guards the remaining fields.
	isApplied bool
	// isDecided is set once a release has been proposed.
	isDecided bool
	// expiry is renewed only for a primary lock.
	expiry, nextCheck time.Time
}

func newHeldLock(lock *mvcc.Lock) *heldLock {
	return &heldLock{Lock: lock, lockedCells: hashLockedCells(lock), settled: make(chan struct{}), released: make(chan struct{})}
}

// lockedCells has the cells that a lock holds exclusively, and those that it shares
// with other readers.
type lockedCells struct{ writtenCells, readCells []cellHash }

// listLockedCells yields the mutations of lockedCells with their rows. A row is valid
// only until the next.
func listLockedCells(lock *mvcc.Lock) iter.Seq2[[]byte, mvcc.Mutation] {
	return func(yield func([]byte, mvcc.Mutation) bool) {
		for row, mutations := range lock.Rows.All() {
			for mutation := range mutations.All() {
				if (mutation.WritesCell() || mutation.Operation == mvcc.OperationReadLock) && !yield(row, mutation) {
					return
				}
			}
		}
	}
}

func hashLockedCells(lock *mvcc.Lock) (cells lockedCells) {
	for row, mutation := range listLockedCells(lock) {
		list := &cells.writtenCells
		if mutation.Operation == mvcc.OperationReadLock {
			list = &cells.readCells
		}
		if *list == nil {
			*list = make([]cellHash, 0, lock.RowCount)
		}
		*list = append(*list, hashCell(row, mutation.Column))
	}
	return cells
}

func (h *heldLock) markApplied() {
	now := time.Now()
	h.isApplied, h.expiry, h.nextCheck = true, now.Add(pb.LockTTL), now.Add(firstLockCheckDelay)
	close(h.settled)
}

// lockIndex finds a shard's locks by transaction and by cell. Counter deltas have
// no entry by cell, since they conflict with nothing.
type lockIndex struct {
	byTransaction map[uint64][]*heldLock
	// byCell has the exclusive locks, and readers the read locks.
	byCell  cellTable[*heldLock]
	readers map[cellHash]map[*heldLock]struct{}
}

func newLockIndex() lockIndex {
	return lockIndex{byTransaction: map[uint64][]*heldLock{}, readers: map[cellHash]map[*heldLock]struct{}{}}
}

func (x *lockIndex) add(held *heldLock) {
	x.byTransaction[held.StartTimestamp] = append(x.byTransaction[held.StartTimestamp], held)
	x.byCell.set(held.writtenCells, held)
	for _, cell := range held.readCells {
		if x.readers[cell] == nil {
			x.readers[cell] = map[*heldLock]struct{}{}
		}
		x.readers[cell][held] = struct{}{}
	}
}

func (x *lockIndex) remove(held *heldLock) {
	others := slices.DeleteFunc(x.byTransaction[held.StartTimestamp], func(other *heldLock) bool { return other == held })
	x.byTransaction[held.StartTimestamp] = others
	if len(others) == 0 {
		delete(x.byTransaction, held.StartTimestamp)
	}
	x.byCell.remove(held.writtenCells)
	for _, cell := range held.readCells {
		if delete(x.readers[cell], held); len(x.readers[cell]) == 0 {
			delete(x.readers, cell)
		}
	}
	if !held.isApplied {
		close(held.settled)
	}
	close(held.released)
}

// findHolder returns a lock that excludes one of cells, or nil.
func (x *lockIndex) findHolder(cells lockedCells) *heldLock {
	for _, list := range [...][]cellHash{cells.writtenCells, cells.readCells} {
		for _, cell := range list {
			if holder := x.byCell.get(cell); holder != nil {
				return holder
			}
		}
	}
	for index := 0; len(x.readers) > 0 && index < len(cells.writtenCells); index++ {
		for holder := range x.readers[cells.writtenCells[index]] {
			return holder
		}
	}
	return nil
}

// isExcluded reports whether holder keeps another transaction from writing or
// read-locking cell.
func (x *lockIndex) isExcluded(cell cellHash, isWrite bool, holder *heldLock) bool {
	_, isReader := x.readers[cell][holder]
	return x.byCell.get(cell) == holder || (isWrite && isReader)
}

// find returns the first lock of a transaction that matches, or nil.
func (x *lockIndex) find(startTimestamp uint64, matches func(*heldLock) bool) *heldLock {
	locks := x.byTransaction[startTimestamp]
	if index := slices.IndexFunc(locks, matches); index >= 0 {
		return locks[index]
	}
	return nil
}

func (x *lockIndex) listAll() iter.Seq[*heldLock] {
	return func(yield func(*heldLock) bool) {
		for _, locks := range x.byTransaction {
			for _, held := range locks {
				if !yield(held) {
					return
				}
			}
		}
	}
}

// finishRelease follows an applied release in the leader's memory. The caller
// holds the mutex.
func (l *leader) finishRelease(command *pb.ReleaseCommand, releases []mvcc.Release) {
	for _, release := range releases {
		held := l.locks.find(command.StartTimestamp, func(held *heldLock) bool { return held.Lock == release.Original })
		committedCells := held.lockedCells
		if release.Remaining != nil {
			committedCells = hashLockedCells(release.Released)
			held.remainder = newHeldLock(release.Remaining)
			held.remainder.markApplied()
		}
		l.locks.remove(held)
		if held.remainder != nil {
			l.locks.add(held.remainder)
		}
		if command.CommitTimestamp != 0 {
			l.history.record(command.CommitTimestamp, committedCells.writtenCells...)
			l.history.recordReadLocks(command.CommitTimestamp, committedCells.readCells)
		}
		l.addNotifications(release.Notifications)
		for _, notification := range release.Notifications {
			l.store.events.recordForObserver(pb.EventNotifiedChanges, notification.Observer, 1)
		}
	}
	if command.IsDecision {
		l.history.record(max(command.StartTimestamp, command.CommitTimestamp), hashOutcome(command.StartTimestamp))
	}
}
