package concurrency

import (
	"time"

	"github.com/cutwater/cutwater/internal/storage/mvcc"
)

// Lock is a lock record in a manager's index. It enters the index when it is
// proposed, and so serves as the latch of its cells until it is applied. Its exported
// methods and its record may be used concurrently with the manager.
type Lock struct {
	*mvcc.Lock
	lockedCells
	// settled is nil until someone waits, and closed once the lock is applied or withdrawn.
	// released is closed once it has left the index.
	settled, released chan struct{}
	// remainder, set before released is closed, has the rows that are still locked.
	remainder *Lock

	// scanCount belongs to lockIndex.findWriter.
	scanCount int
	isApplied bool
	// isDecided is set once a release has been proposed.
	isDecided bool
	// firstStartTimestamp is that of the prewrite, or zero in a lock of an earlier leader.
	firstStartTimestamp uint64
	// isBeingChecked is set from TakeOldLocks to FinishCheck.
	isBeingChecked bool
	// streamDone, unless nil, is closed once the stream of the prewrite has ended. isDisconnected is
	// set once TakeOldLocks has seen that, and in a lock of an earlier leader.
	streamDone     <-chan struct{}
	isDisconnected bool
	// expiry is renewed only for a primary lock.
	expiry, nextCheck time.Time
}

func newLock(record *mvcc.Lock) *Lock { return newLockOfCells(record, hashLockedCells(record)) }

func newLockOfCells(record *mvcc.Lock, cells lockedCells) *Lock {
	return &Lock{Lock: record, lockedCells: cells, released: make(chan struct{})}
}

// getSettledSignal is for a lock in the index that is not applied.
func (l *Lock) getSettledSignal() <-chan struct{} {
	if l.settled == nil {
		l.settled = make(chan struct{})
	}
	return l.settled
}

func (l *Lock) signalSettled() {
	if l.settled != nil {
		close(l.settled)
		l.settled = nil
	}
}

// Released returns a channel that is closed once some or all rows are released.
func (l *Lock) Released() <-chan struct{} { return l.released }

// FindUnreleased returns the lock of the rows of l that are still locked, or nil.
func (l *Lock) FindUnreleased() *Lock {
	for l != nil {
		select {
		case <-l.released:
			l = l.remainder
		default:
			return l
		}
	}
	return nil
}
