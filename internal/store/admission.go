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
			return pb.NewFailure(pb.Failure_OVERLOADED, "observer %q has reached its backlog limit of %d rows in shard %d", column.Observer, l.store.config.MaxBacklog, l.shard.Id)
		}
		return l.store.newCompactionLagFailure()
	}
	return nil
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
