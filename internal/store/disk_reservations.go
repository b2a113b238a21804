package store

import (
	"cmp"
	"sync"
	"sync/atomic"
	"time"

	"github.com/dustin/go-humanize"

	"github.com/cutwater/cutwater/proto/pb"
)

const (
	// minReservingTransactionBytes exempts the transactions for which the disk levels suffice.
	minReservingTransactionBytes = 1 << 20
	// transactionCopyCount is how often a disk may hold the rows of a transaction at one time: in
	// the log, as locks in a checkpoint and in the one that replaces it, and in the runs.
	transactionCopyCount = 4
	// reservationDuration covers the time until the heartbeats reflect a transaction's writes.
	reservationDuration = 3 * time.Second
	// reservationRetention is how long the prewrites of an admitted transaction pass without a
	// check, which would count its own writes against it. A client sends none later.
	reservationRetention = 30 * time.Second
)

// diskReservations keeps large transactions from exhausting the disks of a quorum, which they
// could do before a disk level refuses them. It is safe for concurrent use.
type diskReservations struct {
	// quorumSpareBytes is that of the last pb.HeartbeatResponse that had it.
	quorumSpareBytes atomic.Pointer[int64]

	mutex            sync.Mutex
	byStartTimestamp map[uint64]diskReservation
	// oldestWaiter counts against younger transactions once it has waited for reservationDuration,
	// since only those admitted after its first prewrite can then delay it.
	oldestWaiter diskWaiter
}

// diskWaiter is a transaction that got errPending. It expires reservationDuration after lastAttemptTime.
type diskWaiter struct {
	startTimestamp uint64
	byteCount      int64

	firstAttemptTime, lastAttemptTime time.Time
}

type diskReservation struct {
	byteCount     int64
	admissionTime time.Time
}

// admitPrewrite reserves space for the whole transaction of request. It returns errPending if that
// fits only without the other reservations and an older waiter, and a failure with IsDiskFull if it
// does not fit at all. localSpareBytes applies until the coordinators have measured the disks.
func (r *diskReservations) admitPrewrite(request *pb.PrewriteRequest, localSpareBytes int64, now time.Time) error {
	if request.TransactionBytes < minReservingTransactionBytes || request.UsesDiskReserve || request.FreesSpace {
		return nil
	}
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if _, isAdmitted := r.byStartTimestamp[request.StartTimestamp]; isAdmitted {
		return nil
	}
	limitBytes := max(*cmp.Or(r.quorumSpareBytes.Load(), &localSpareBytes), 0) / transactionCopyCount
	if request.TransactionBytes > limitBytes {
		failure := pb.NewFailure(pb.Failure_OVERLOADED, "the transaction writes %s, and the free disk space of the stores admits at most %s in one; use smaller transactions, add space or stores, or delete data",
			humanize.IBytes(uint64(request.TransactionBytes)), humanize.IBytes(uint64(limitBytes)))
		failure.IsDiskFull = true
		return failure
	}
	reservedBytes := int64(0)
	for startTimestamp, reservation := range r.byStartTimestamp {
		if age := now.Sub(reservation.admissionTime); age >= reservationRetention {
			delete(r.byStartTimestamp, startTimestamp)
		} else if age < reservationDuration {
			reservedBytes += reservation.byteCount
		}
	}
	waiter := &r.oldestWaiter
	hasOlderWaiter := now.Sub(waiter.lastAttemptTime) < reservationDuration && waiter.startTimestamp < request.StartTimestamp
	if hasOlderWaiter && now.Sub(waiter.firstAttemptTime) >= reservationDuration {
		reservedBytes += waiter.byteCount
	}
	if reservedBytes+request.TransactionBytes > limitBytes {
		if waiter.startTimestamp == request.StartTimestamp {
			waiter.lastAttemptTime = now
		} else if !hasOlderWaiter {
			*waiter = diskWaiter{request.StartTimestamp, request.TransactionBytes, now, now}
		}
		return errPending
	}
	if waiter.startTimestamp == request.StartTimestamp {
		*waiter = diskWaiter{}
	}
	if r.byStartTimestamp == nil {
		r.byStartTimestamp = map[uint64]diskReservation{}
	}
	r.byStartTimestamp[request.StartTimestamp] = diskReservation{request.TransactionBytes, now}
	return nil
}
