package concurrency

import (
	"cmp"
	"slices"
	"time"

	"github.com/cutwater/cutwater/internal/protocol/rowcodec"
	"github.com/cutwater/cutwater/internal/protocol/timing"
	"github.com/cutwater/cutwater/proto/pb"
)

// An admitted retry has twice the time of its last attempt to lock the cell, within
// these bounds.
const (
	minAdmissionTimeout = 10 * time.Millisecond
	maxAdmissionTimeout = 100 * time.Millisecond
)

// A reservation lasts for two attempts of its writer and for reservationMargin, which covers
// the wait for admission. maxReservation bounds what a writer that dies costs the readers.
const (
	reservationMargin = 2 * maxAdmissionTimeout
	maxReservation    = time.Minute
)

// AdmissionCheckInterval is the time between two calls of ExpireAdmissions.
const AdmissionCheckInterval = minAdmissionTimeout / 2

// retryQueue holds the transactions that lost a conflict on one cell. It admits one
// each time a lock on the cell is decided, so that they do not all race again and the
// cell is never idle. It only paces retries: no safety property depends on it.
type retryQueue struct {
	// retries is sorted by first start timestamp.
	retries []*Retry
	// admittedCount is the size of the last admission. Retries need not write the cell
	// again, so it doubles when the cell is unlocked at the deadline, and after a read lock.
	admittedCount int
	deadline      time.Time
	// reservedUntil is when new read locks on the cell stop conflicting with a writer that
	// retries. Each that committed during its attempt would abort it.
	reservedUntil time.Time
	// reservedBy is the first start timestamp of that writer. Only younger transactions yield
	// to it, so no reservation delays the oldest transaction, nor its own writer.
	reservedBy uint64
	// excludesWriters makes younger writes conflict too, until that writer or an older one has its turn.
	excludesWriters bool
	// admitsReadLocks is set if that transaction only has a read lock on the cell, which no other read lock aborts.
	admitsReadLocks bool
}

func (q *retryQueue) getDoubledCount() int { return max(2*q.admittedCount, 1) }

// Retry is a transaction that waits to run again.
type Retry struct {
	request  *pb.AwaitRetryRequest
	queue    *retryQueue
	admitted chan struct{}
}

// Admitted returns a channel that is closed when the transaction should run again.
func (r *Retry) Admitted() <-chan struct{} { return r.admitted }

// EnqueueRetry queues a transaction that lost a conflict on a cell of row.
func (m *Manager) EnqueueRetry(row []byte, request *pb.AwaitRetryRequest, now time.Time) *Retry {
	cell := hashCell(row, request.Column)
	q, exists := m.retryQueues[cell]
	if !exists {
		q = &retryQueue{deadline: now.Add(maxAdmissionTimeout)}
		m.retryQueues[cell] = q
	}
	if request.EndsReservation {
		if q.reservedBy == request.FirstStartTimestamp {
			q.reservedUntil = time.Time{}
		}
	} else if (request.ReservesCell || request.ExcludesWriters) && !m.isReserved(cell, request.FirstStartTimestamp) {
		duration := min(2*time.Duration(request.AttemptMicroseconds)*time.Microsecond+reservationMargin, maxReservation)
		if request.ExcludesWriters {
			duration = timing.LockTTL
		}
		q.reservedUntil, q.reservedBy, q.excludesWriters = now.Add(duration), request.FirstStartTimestamp, request.ExcludesWriters
		q.admitsReadLocks = request.AdmitsReadLocks
	}
	retry := q.addRetry(request)
	if request.ExcludesWriters {
		return retry
	}
	if !exists && !m.hasUndecidedLock(cell) {
		m.admitFromQueue(cell, 1, now)
	}
	return retry
}

// addRetry admits a request that only changes the reservation at once.
func (q *retryQueue) addRetry(request *pb.AwaitRetryRequest) *Retry {
	retry := &Retry{request: request, queue: q, admitted: make(chan struct{})}
	if request.ExcludesWriters {
		close(retry.admitted)
		return retry
	}
	index, _ := slices.BinarySearchFunc(q.retries, retry, func(first, second *Retry) int {
		return cmp.Compare(first.request.FirstStartTimestamp, second.request.FirstStartTimestamp)
	})
	q.retries = slices.Insert(q.retries, index, retry)
	return retry
}

// CancelRetry removes a retry from its queue, unless it has been admitted.
func (m *Manager) CancelRetry(retry *Retry) (isAdmitted bool) {
	index := slices.Index(retry.queue.retries, retry)
	if index >= 0 {
		retry.queue.retries = slices.Delete(retry.queue.retries, index, index+1)
	}
	return index < 0
}

// ExpireAdmissions admits more retries where the last ones have not locked their cell in
// time. It reports whether any queue remains.
func (m *Manager) ExpireAdmissions(now time.Time) (hasQueues bool) {
	for cell, q := range m.retryQueues {
		if !now.Before(q.reservedUntil) {
			q.reservedUntil = time.Time{}
		}
		switch {
		case now.Before(q.deadline):
		case m.hasUndecidedLock(cell):
			q.deadline = now.Add(maxAdmissionTimeout)
		default:
			m.admitFromQueue(cell, q.getDoubledCount(), now)
		}
	}
	return len(m.retryQueues) > 0
}

// isReserved reports whether a writer that first started before firstStartTimestamp has reserved cell.
func (m *Manager) isReserved(cell cellHash, firstStartTimestamp uint64) bool {
	q := m.retryQueues[cell]
	return q != nil && !q.reservedUntil.IsZero() && q.reservedBy < firstStartTimestamp
}

// mustYield reports whether a lock on cell would overtake an older writer.
func (m *Manager) mustYield(cell cellHash, isWrite bool, firstStartTimestamp uint64) bool {
	if q := m.retryQueues[cell]; m.isReserved(cell, firstStartTimestamp) && (isWrite && q.excludesWriters || !isWrite && !q.admitsReadLocks) {
		return true
	}
	return !isWrite && slices.ContainsFunc(m.waitingWrites[cell], func(w *ConditionalWrite) bool { return w.request.StartTimestamp < firstStartTimestamp })
}

func (m *Manager) hasUndecidedLock(cell cellHash) bool {
	holder := m.locks.findHolder(rowcodec.RowSpan{LastRow: rowcodec.MaxRow}, lockedCells{writtenCells: []cellHash{cell}})
	return holder != nil && !holder.isDecided
}

// admitRetries is called before lock is marked as decided. A retry that begins now
// starts above its commit timestamp, and gets a timestamp while the decision replicates.
func (m *Manager) admitRetries(lock *Lock, now time.Time) {
	if lock.isDecided || len(m.retryQueues) == 0 {
		return
	}
	for _, cell := range lock.writtenCells {
		if q := m.retryQueues[cell]; q != nil {
			if !q.excludesWriters || !lock.IsConditionalWrite() && lock.firstStartTimestamp <= q.reservedBy {
				q.reservedUntil = time.Time{}
			}
			m.admitFromQueue(cell, 1, now)
		}
	}
	for _, cell := range lock.readCells {
		if q := m.retryQueues[cell]; q != nil {
			if q.excludesWriters && lock.firstStartTimestamp == q.reservedBy {
				q.reservedUntil = time.Time{}
			}
			m.admitFromQueue(cell, q.getDoubledCount(), now)
		}
	}
}

// admitFromQueue admits up to count retries, or removes a queue that has none and is not reserved.
func (m *Manager) admitFromQueue(cell cellHash, count int, now time.Time) {
	q := m.retryQueues[cell]
	if len(q.retries) == 0 {
		if q.reservedUntil.IsZero() {
			delete(m.retryQueues, cell)
		}
		return
	}
	attemptDuration := time.Duration(q.retries[0].request.AttemptMicroseconds) * time.Microsecond
	q.deadline = now.Add(min(max(2*attemptDuration, minAdmissionTimeout), maxAdmissionTimeout))
	q.admittedCount = min(count, len(q.retries))
	for _, retry := range q.retries[:q.admittedCount] {
		close(retry.admitted)
	}
	q.retries = slices.Delete(q.retries, 0, q.admittedCount)
}
