package leader

import (
	"errors"
	"slices"

	"github.com/cutwater/cutwater/internal/protocol/registration"
	"github.com/cutwater/cutwater/internal/protocol/rowcodec"
	"github.com/cutwater/cutwater/internal/storage/mvcc"
	"github.com/cutwater/cutwater/internal/store/admission"
	"github.com/cutwater/cutwater/internal/store/events"
	"github.com/cutwater/cutwater/internal/store/notification"
	"github.com/cutwater/cutwater/proto/pb"
)

// admitWrite sets the reservation of a prewrite or a conditional write, whose rows are valid.
// The caller does not hold the mutex.
func (l *Leader) admitWrite(c *Call, rows rowcodec.Batch, rowCount int) (err error) {
	request := admission.Request{Class: getWriteClass(c.Request, rows), ByteCount: int64(len(rows)), KeyBytes: countKeyBytes(rows), Notifications: l.measureNotifications(rows)}
	if prewrite := c.GetPrewrite(); prewrite != nil {
		request.Transaction = admission.Transaction{
			StartTimestamp: prewrite.StartTimestamp, PrimaryRow: prewrite.PrimaryRow, ByteCount: prewrite.TransactionBytes,
			DrainedObservers: prewrite.DrainedObservers, StartRow: c.Start, EndRow: c.End,
		}
	}
	// The backlog of a frozen shard must not hide the failure of AdmitCall.
	throttlesWrites := len(request.Notifications.ThrottledCounts) > 0
	if (throttlesWrites || (request.Notifications.MemoryBytes > 0 && l.IsJobRunning(JobSpill))) && !l.isFrozen {
		drainedObservers, isBulk, deadline := request.Transaction.DrainedObservers, throttlesWrites && c.GetConditionalWrite().GetIsBulk(), c.Deadline
		request.AdmitToShard = func() error {
			if err := l.checkBacklogs(rows, drainedObservers); err != nil || !isBulk {
				return err
			}
			return l.admitBulkWrite(deadline, rows, rowCount)
		}
	}
	if c.Reservation, err = l.set.Admission.Admit(request); err != nil && !errors.Is(err, pb.ErrPending) {
		l.set.Events.Record(events.Overload, 1)
	}
	return err
}

func getWriteClass(request *pb.Request, rows rowcodec.Batch) admission.Class {
	prewrite := request.GetPrewrite()
	switch {
	case request.GetConditionalWrite().GetUsesDiskReserve():
		// No observer writes conditionally, so the reserve is for deletions.
		return admission.Reclaim
	case prewrite == nil || (!prewrite.UsesDiskReserve && hasMutation(rows, addsData)):
		return admission.Normal
	case prewrite.FreesSpace:
		return admission.Reclaim
	default:
		return admission.Indexing
	}
}

func countKeyBytes(rows rowcodec.Batch) (byteCount int64) {
	for row, mutations := range rows.All() {
		for range mutations.All() {
			byteCount += int64(len(row))
		}
	}
	return byteCount
}

func (l *Leader) measureNotifications(rows rowcodec.Batch) (total admission.Notifications) {
	for _, column := range l.Replica.GetState().ObservedColumns {
		if !registration.HasTableRows(l.Shard, column) {
			continue
		}
		var rowCount int64
		hasMutation(rows, func(row []byte, mutation rowcodec.Mutation) bool {
			if mvcc.IsObserved(column, row, mutation) {
				memoryBytes, diskBytes := notification.EstimateSize(column.Observer, row)
				total.MemoryBytes, total.DiskBytes = total.MemoryBytes+memoryBytes, total.DiskBytes+diskBytes
				rowCount++
			}
			return false
		})
		if !column.ThrottlesWrites {
			total.UnthrottledCount += rowCount
		} else if rowCount > 0 {
			if total.ThrottledCounts == nil {
				total.ThrottledCounts = map[string]int64{}
			}
			total.ThrottledCounts[column.Observer] += rowCount
		}
	}
	return total
}

// checkBacklogs rejects writes that notify an observer that throttles writes, while its backlog is
// full. An observer's own writes end its lag, so its backlog never rejects them, even if they notify
// it. Nor does it reject a correction of the rows on which it has failed.
//
// Any write waits, by pb.ErrPending, while a queue that it notifies exceeds its memory limit and is
// being spilled. A spill needs no worker, so that wait ends.
func (l *Leader) checkBacklogs(rows rowcodec.Batch, drainedObservers []string) error {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	queues := l.indexes.Notifications
	for _, column := range l.Replica.GetState().ObservedColumns {
		hasFullBacklog := column.ThrottlesWrites && queues.IsFull(column.Observer)
		isFull := hasFullBacklog && !slices.Contains(drainedObservers, column.Observer) &&
			hasMutation(rows, func(row []byte, mutation rowcodec.Mutation) bool {
				return mvcc.IsObserved(column, row, mutation) && !queues.HasFailedRow(column.Observer, row)
			})
		if isFull {
			queues.RecordWaitingObservers(column.Observer, drainedObservers)
			return pb.NewFailure(pb.Failure_OVERLOADED, "in shard %d, %s", l.Shard.Id, queues.DescribeBacklog(column.Observer))
		}
		if hasFullBacklog && notifiesObserver(rows, column) {
			queues.RecordExemptWrite(column.Observer)
		}
		if queues.ExceedsMemoryLimit(column) && l.IsJobRunning(JobSpill) && notifiesObserver(rows, column) {
			return pb.ErrPending
		}
	}
	return nil
}

func notifiesObserver(rows rowcodec.Batch, column *pb.ObservedColumn) bool {
	return hasMutation(rows, func(row []byte, mutation rowcodec.Mutation) bool { return mvcc.IsObserved(column, row, mutation) })
}

func addsData(_ []byte, mutation rowcodec.Mutation) bool {
	return mutation.Operation != rowcodec.OperationDelete && mutation.Operation != rowcodec.OperationReadLock
}

func hasMutation(rows rowcodec.Batch, matches func(row []byte, mutation rowcodec.Mutation) bool) bool {
	for row, mutations := range rows.All() {
		for mutation := range mutations.All() {
			if matches(row, mutation) {
				return true
			}
		}
	}
	return false
}
