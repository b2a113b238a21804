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

// heldLock is a lock record in a leader's index. It enters the index when it is
// proposed, and so serves as the latch of its cells until it is applied.
type heldLock struct {
	*mvcc.Lock
	// cells are the cells that the lock holds exclusively.
	cells []cellHash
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
	return &heldLock{Lock: lock, cells: hashLockedCells(lock), settled: make(chan struct{}), released: make(chan struct{})}
}

// listLockedCells yields the row and column of each of heldLock.cells. A row is
// valid only until the next.
func listLockedCells(lock *mvcc.Lock) iter.Seq2[[]byte, []byte] {
	return func(yield func(row, column []byte) bool) {
		for row, mutations := range lock.Rows.All() {
			for mutation := range mutations.All() {
				if mutation.WritesCell() && !yield(row, mutation.Column) {
					return
				}
			}
		}
	}
}

func hashLockedCells(lock *mvcc.Lock) []cellHash {
	var cells []cellHash
	for row, column := range listLockedCells(lock) {
		if cells == nil {
			cells = make([]cellHash, 0, lock.RowCount)
		}
		cells = append(cells, hashCell(row, column))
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
	byCell        cellTable[*heldLock]
}

func newLockIndex() lockIndex {
	return lockIndex{byTransaction: map[uint64][]*heldLock{}}
}

func (x *lockIndex) add(held *heldLock) {
	x.byTransaction[held.StartTimestamp] = append(x.byTransaction[held.StartTimestamp], held)
	x.byCell.set(held.cells, held)
}

func (x *lockIndex) remove(held *heldLock) {
	others := slices.DeleteFunc(x.byTransaction[held.StartTimestamp], func(other *heldLock) bool { return other == held })
	if x.byTransaction[held.StartTimestamp] = others; len(others) == 0 {
		delete(x.byTransaction, held.StartTimestamp)
	}
	x.byCell.remove(held.cells)
	if !held.isApplied {
		close(held.settled)
	}
	close(held.released)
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
		committedCells := held.cells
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
			l.history.record(command.CommitTimestamp, committedCells...)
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
