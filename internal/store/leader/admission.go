package leader

import (
	"slices"

	"github.com/cutwater/cutwater/internal/mvcc"
	"github.com/cutwater/cutwater/internal/store/admission"
	"github.com/cutwater/cutwater/internal/store/events"
	"github.com/cutwater/cutwater/proto/pb"
)

// admitWrite is the admission of every client write: it returns an OVERLOADED failure if rows must
// not be written now. usesReserve and freesSpace are as in admission.Controller.CheckWriteSpace. The
// backlog limits of drainedObservers do not apply. The caller does not hold the mutex.
func (l *Leader) admitWrite(rows mvcc.Batch, usesReserve, freesSpace bool, drainedObservers ...string) error {
	err := l.set.Admission.CheckWriteSpace(rows, usesReserve, freesSpace)
	if err == nil {
		err = l.checkBacklogs(rows, drainedObservers)
	}
	if err != nil {
		l.set.Events.Record(events.Overload, 1)
	}
	return err
}

// checkBacklogs refuses writes that make work for observers while the engine's compactions
// lag, or an observer that throttles writes does. An observer's own writes end its lag, so
// its backlog never refuses them, even if they notify it. Nor does it refuse a correction of
// the rows on which it has failed.
func (l *Leader) checkBacklogs(rows mvcc.Batch, drainedObservers []string) error {
	for _, column := range l.Replica.GetState().ObservedColumns {
		l.mutex.Lock()
		isFull := column.ThrottlesWrites && !slices.Contains(drainedObservers, column.Observer) && l.indexes.Notifications.IsFull(column.Observer) &&
			admission.HasMutation(rows, func(row []byte, mutation mvcc.Mutation) bool {
				return mvcc.IsObserved(column, row, mutation) && !l.indexes.Notifications.HasFailedRow(column.Observer, row)
			})
		l.mutex.Unlock()
		if (!isFull && !l.set.Engine.IsCompactionLagging()) || !notifiesObserver(rows, column) {
			continue
		}
		if isFull {
			return l.refuseForBacklog(column.Observer, drainedObservers)
		}
		return l.set.Admission.NewCompactionLagFailure()
	}
	return nil
}

// refuseForBacklog records that drainedObservers wait for observer, and returns the failure.
func (l *Leader) refuseForBacklog(observer string, drainedObservers []string) error {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	l.indexes.Notifications.RecordWaitingObservers(observer, drainedObservers)
	return pb.NewFailure(pb.Failure_OVERLOADED, "in shard %d, %s", l.Shard.Id, l.indexes.Notifications.DescribeBacklog(observer))
}

func notifiesObserver(rows mvcc.Batch, column *pb.ObservedColumn) bool {
	return admission.HasMutation(rows, func(row []byte, mutation mvcc.Mutation) bool { return mvcc.IsObserved(column, row, mutation) })
}
