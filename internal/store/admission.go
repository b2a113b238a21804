package store

import (
	"slices"

	"github.com/cutwater/cutwater/internal/mvcc"
	"github.com/cutwater/cutwater/proto/pb"
)

// admitWrite is the admission of every client write: it returns an OVERLOADED failure if
// rows must not be written now. usesReserve is the client's statement that the write finishes
// accepted work or frees space, and freesSpace that it does the latter. The backlog limits of
// drainedObservers do not apply. The caller does not hold the mutex.
func (l *leader) admitWrite(rows mvcc.Batch, usesReserve, freesSpace bool, drainedObservers ...string) error {
	err := l.store.checkDisks(pb.DiskStatus_FULL)
	if err != nil && (usesReserve || !hasMutation(rows, addsData)) {
		if err = l.store.checkDisks(pb.DiskStatus_EXHAUSTED); freesSpace && l.store.hasSpaceForDeletions() {
			err = nil
		}
	}
	if err == nil {
		err = l.checkBacklogs(rows, drainedObservers)
	}
	if err != nil {
		l.store.events.record(eventOverload, 1)
	}
	return err
}

// checkBacklogs refuses writes that make work for observers while the engine's compactions
// lag, or an observer that throttles writes does. An observer's own writes end its lag, so
// its backlog never refuses them, even if they notify it. Nor does it refuse a correction of
// the rows on which it has failed.
func (l *leader) checkBacklogs(rows mvcc.Batch, drainedObservers []string) error {
	for _, column := range l.replica.state.Load().ObservedColumns {
		l.mutex.Lock()
		isFull := column.ThrottlesWrites && !slices.Contains(drainedObservers, column.Observer) && l.notifications.IsFull(column.Observer) &&
			hasMutation(rows, func(row []byte, mutation mvcc.Mutation) bool {
				return mvcc.IsObserved(column, row, mutation) && !l.notifications.HasFailedRow(column.Observer, row)
			})
		l.mutex.Unlock()
		if (!isFull && !l.store.isCompactionLagging.Load()) || !notifiesObserver(rows, column) {
			continue
		}
		if isFull {
			return l.refuseForBacklog(column.Observer, drainedObservers)
		}
		return l.store.newCompactionLagFailure()
	}
	return nil
}

// refuseForBacklog records that drainedObservers wait for observer, and returns the failure.
func (l *leader) refuseForBacklog(observer string, drainedObservers []string) error {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	l.notifications.RecordWaitingObservers(observer, drainedObservers)
	return pb.NewFailure(pb.Failure_OVERLOADED, "in shard %d, %s", l.shard.Id, l.notifications.DescribeBacklog(observer))
}

// admitBulkWork is the admission of a restore's chunks and a backfill's steps.
func (s *store) admitBulkWork() error {
	if s.isCompactionLagging.Load() {
		return s.newCompactionLagFailure()
	}
	return s.checkDisks(pb.DiskStatus_FULL)
}

func notifiesObserver(rows mvcc.Batch, column *pb.ObservedColumn) bool {
	return hasMutation(rows, func(row []byte, mutation mvcc.Mutation) bool { return mvcc.IsObserved(column, row, mutation) })
}

func addsData(_ []byte, mutation mvcc.Mutation) bool {
	return mutation.Operation != mvcc.OperationDelete && mutation.Operation != mvcc.OperationReadLock
}

func hasMutation(rows mvcc.Batch, matches func(row []byte, mutation mvcc.Mutation) bool) bool {
	for row, mutations := range rows.All() {
		for mutation := range mutations.All() {
			if matches(row, mutation) {
				return true
			}
		}
	}
	return false
}
