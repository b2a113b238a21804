package store

import (
	"github.com/cutwater/cutwater/internal/mvcc"
	"github.com/cutwater/cutwater/proto/pb"
)

// checkOverload refuses writes that make work for observers while those, or the
// engine's compactions, lag. The observers' own writes are what ends the lag.
func (l *leader) checkOverload(lock *mvcc.Lock) error {
	for _, column := range l.replica.state.Load().ObservedColumns {
		l.mutex.Lock()
		isFull := column.ThrottlesWrites && l.notifications.IsFull(column.Observer)
		l.mutex.Unlock()
		if (!isFull && !l.store.isCompactionLagging.Load()) || !notifiesObserver(lock, column) {
			continue
		}
		if isFull {
			return l.newBacklogFailure(column.Observer)
		}
		return l.store.newCompactionLagFailure()
	}
	return nil
}

func (l *leader) newBacklogFailure(observer string) error {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	return pb.NewFailure(pb.Failure_OVERLOADED, "in shard %d, %s", l.shard.Id, l.notifications.DescribeBacklog(observer))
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
