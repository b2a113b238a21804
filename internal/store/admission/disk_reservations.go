package admission

import (
	"bytes"
	"cmp"
	"maps"
	"sync"
	"sync/atomic"
	"time"

	"github.com/dustin/go-humanize"

	"github.com/cutwater/cutwater/internal/diskspace"
	"github.com/cutwater/cutwater/internal/timing"
	"github.com/cutwater/cutwater/proto/pb"
)

const (
	// minReservingTransactionBytes exempts the transactions for which the disk levels suffice.
	minReservingTransactionBytes = 1 << 20
	// transactionCopyCount is how often a disk may hold the rows of a transaction at one time: in
	// the log, as locks in a checkpoint and in the one that replaces it, and in the runs.
	transactionCopyCount = 4
	// notificationFramingBytes is the size of a stored notification, less its row key and observer name.
	notificationFramingBytes = 16
	// reservationDuration covers the time until the heartbeats reflect a transaction's writes.
	reservationDuration = 3 * time.Second
	// reservationRetention is how long the prewrites of an admitted transaction pass without a
	// check, which would count its own writes against it. A client sends none later.
	reservationRetention = timing.PrewriteTimeout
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

// diskWaiter is a transaction that got pb.ErrPending. It expires reservationDuration after lastAttemptTime.
type diskWaiter struct {
	startTimestamp uint64
	byteCount      int64

	firstAttemptTime, lastAttemptTime time.Time
}

type diskReservation struct {
	byteCount     int64
	admissionTime time.Time
}

// reserveDiskSpace is the admission of a prewrite by the size of its transaction, to which it adds
// the notifications.
func (c *Controller) reserveDiskSpace(firstRow []byte, request *pb.PrewriteRequest, shards Shards) error {
	if len(request.ColumnKeys) > 0 {
		state := shards.FindShardState(firstRow)
		if state == nil {
			// The request will fail with pb.ErrWrongStore.
			return nil
		}
		request.TransactionBytes += countNotificationBytes(request.ColumnKeys, state.ObservedColumns)
	}
	// An observer cannot divide the run of a deleted row, so a refusal would keep its space in use.
	if request.TransactionBytes < minReservingTransactionBytes || (request.FreesSpace && len(request.DrainedObservers) > 0) {
		return nil
	}
	localSpareBytes := c.Disk.GetSpareBytes(diskspace.AcceptedWork)
	if !request.UsesDiskReserve && !request.FreesSpace {
		return c.diskReservations.admitPrewrite(request, localSpareBytes, time.Now())
	} else if !request.FreesSpace && c.CheckDisks(pb.DiskStatus_EXHAUSTED) != nil {
		// CheckWriteSpace refuses the transaction at any size.
		return nil
	}
	availableBytes := c.diskReservations.getSpareBytes(localSpareBytes) + diskspace.AcceptedWork.GetFloorBytes(c.Disk.GetReserveBytes())
	if disk := c.limitingDisk.Load(); disk.GetLevel() == pb.DiskStatus_EXHAUSTED {
		availableBytes = disk.AvailableBytes
	}
	return c.diskReservations.admitReservePrewrite(request, availableBytes-diskspace.Deletion.GetFloorBytes(c.Disk.GetReserveBytes()), time.Now())
}

// countNotificationBytes returns the size of the notifications of a transaction, less the one row key
// that pb.PrewriteRequest.TransactionBytes includes.
func countNotificationBytes(columns []*pb.ColumnKeys, observedColumns []*pb.ObservedColumn) int64 {
	var totalBytes, includedBytes int64
	for _, observed := range observedColumns {
		// The entry for the unlisted columns is the last.
		for _, keys := range columns {
			if len(keys.TablePrefix) == 0 || (bytes.Equal(keys.TablePrefix, observed.TablePrefix) && bytes.Equal(keys.Column, observed.Column)) {
				totalBytes += keys.RowKeyBytes + keys.RowCount*int64(len(observed.Observer)+notificationFramingBytes)
				includedBytes = max(includedBytes, keys.RowKeyBytes)
				break
			}
		}
	}
	return totalBytes - includedBytes
}

func (r *diskReservations) getSpareBytes(localSpareBytes int64) int64 {
	return max(*cmp.Or(r.quorumSpareBytes.Load(), &localSpareBytes), 0)
}

func newTransactionSizeFailure(transactionBytes, limitBytes int64) error {
	failure := pb.NewFailure(pb.Failure_OVERLOADED, "the transaction writes %s, and the free disk space of the stores admits at most %s in one; use smaller transactions, add space or stores, or delete data",
		humanize.IBytes(uint64(transactionBytes)), humanize.IBytes(uint64(limitBytes)))
	failure.IsDiskFull, failure.IsTooLargeForDisk = true, true
	return failure
}

// addReservation also deletes those past reservationRetention. The caller holds the mutex.
func (r *diskReservations) addReservation(startTimestamp uint64, reservation diskReservation) {
	if r.byStartTimestamp == nil {
		r.byStartTimestamp = map[uint64]diskReservation{}
	}
	maps.DeleteFunc(r.byStartTimestamp, func(_ uint64, other diskReservation) bool {
		return reservation.admissionTime.Sub(other.admissionTime) >= reservationRetention
	})
	r.byStartTimestamp[startTimestamp] = reservation
}

// admitReservePrewrite refuses a transaction that may use the reserve, unless its copies fit in
// spareBytes. Such a transaction neither waits for others, nor delays them.
func (r *diskReservations) admitReservePrewrite(request *pb.PrewriteRequest, spareBytes int64, now time.Time) error {
	limitBytes := max(spareBytes/transactionCopyCount, minReservingTransactionBytes)
	// Its own writes lower limitBytes by at most its size, so its further prewrites need no record.
	if 2*request.TransactionBytes <= limitBytes {
		return nil
	}
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if _, isAdmitted := r.byStartTimestamp[request.StartTimestamp]; isAdmitted {
		return nil
	} else if request.TransactionBytes > limitBytes {
		return newTransactionSizeFailure(request.TransactionBytes, limitBytes)
	}
	r.addReservation(request.StartTimestamp, diskReservation{admissionTime: now})
	return nil
}

// admitPrewrite reserves space for the whole transaction of request. It returns pb.ErrPending if that
// fits only without the other reservations and an older waiter, and a failure with IsDiskFull if it
// does not fit at all. localSpareBytes applies until the coordinators have measured the disks.
func (r *diskReservations) admitPrewrite(request *pb.PrewriteRequest, localSpareBytes int64, now time.Time) error {
	if request.TransactionBytes < minReservingTransactionBytes {
		return nil
	}
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if _, isAdmitted := r.byStartTimestamp[request.StartTimestamp]; isAdmitted {
		return nil
	}
	limitBytes := r.getSpareBytes(localSpareBytes) / transactionCopyCount
	if request.TransactionBytes > limitBytes {
		return newTransactionSizeFailure(request.TransactionBytes, limitBytes)
	}
	reservedBytes := int64(0)
	for _, reservation := range r.byStartTimestamp {
		if now.Sub(reservation.admissionTime) < reservationDuration {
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
		return pb.ErrPending
	}
	if waiter.startTimestamp == request.StartTimestamp {
		*waiter = diskWaiter{}
	}
	r.addReservation(request.StartTimestamp, diskReservation{request.TransactionBytes, now})
	return nil
}

// SetQuorumSpareBytes takes the field of a pb.HeartbeatResponse. It ignores nil.
func (c *Controller) SetQuorumSpareBytes(byteCount *int64) {
	if byteCount != nil {
		c.diskReservations.quorumSpareBytes.Store(byteCount)
	}
}
