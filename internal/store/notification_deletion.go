package store

import (
	"github.com/cutwater/cutwater/internal/mvcc"
	"github.com/cutwater/cutwater/internal/store/notification"
	"github.com/cutwater/cutwater/proto/pb"
)

// deleteNotifications replicates the deletion in as many commands as its size needs, one at a
// time. No reader depends on their order. The last one is paced if isPaced is set.
func (l *leader) deleteNotifications(observer string, rows []notification.RowNotifications, isPaced bool) error {
	command, byteCount, notificationCount := &pb.MaintenanceCommand{}, 0, 0
	for _, row := range rows {
		for _, timestamp := range row.Timestamps {
			if byteCount >= maxSharedEntryBytes {
				if err := l.submitMaintenance(command, false); err != nil {
					return err
				}
				command, byteCount = &pb.MaintenanceCommand{}, 0
			}
			key := mvcc.EncodeNotificationKey(mvcc.Notification{Observer: observer, Row: row.Row, Timestamp: timestamp})
			command.ClearedNotificationKeys = append(command.ClearedNotificationKeys, key)
			byteCount, notificationCount = byteCount+len(key), notificationCount+1
		}
	}
	err := l.submitMaintenance(command, isPaced)
	if err == nil {
		l.store.events.recordForObserver(pb.EventProcessedChanges, observer, notificationCount)
	}
	return err
}

// startCoalescing deletes the redundant notifications of one observer that does not spill.
// The caller holds the mutex.
func (l *leader) startCoalescing() {
	for _, column := range l.notifications.Columns {
		if !column.ThrottlesWrites || l.isCoalescing.Load() {
			continue
		}
		if redundant := l.notifications.ListRedundant(column.Observer); len(redundant) > 0 {
			l.startJob(&l.isCoalescing, func() {
				if l.deleteNotifications(column.Observer, redundant, false) == nil {
					l.mutex.Lock()
					defer l.mutex.Unlock()
					l.notifications.Remove(column.Observer, redundant)
				}
			})
		}
	}
}
