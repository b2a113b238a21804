package dispatch

import (
	"github.com/cutwater/cutwater/internal/storage/mvcc"
	"github.com/cutwater/cutwater/internal/store/commit"
	"github.com/cutwater/cutwater/internal/store/leader"
	"github.com/cutwater/cutwater/internal/store/notification"
	"github.com/cutwater/cutwater/proto/pb"
)

// deleteNotifications replicates the deletion in as many commands as its size needs, one at a
// time. No reader depends on their order. The last one is paced if isPaced is set.
func (d *Dispatcher) deleteNotifications(l *leader.Leader, observer string, rows []notification.RowNotifications, isPaced bool) error {
	command, byteCount, notificationCount := &pb.MaintenanceCommand{}, 0, 0
	for _, row := range rows {
		for _, timestamp := range row.Timestamps {
			if byteCount >= commit.MaxSharedEntryBytes {
				if err := l.SubmitMaintenance(command, false); err != nil {
					return err
				}
				command, byteCount = &pb.MaintenanceCommand{}, 0
			}
			key := mvcc.EncodeNotificationKey(mvcc.Notification{Observer: observer, Row: row.Row, Timestamp: timestamp})
			command.ClearedNotificationKeys = append(command.ClearedNotificationKeys, key)
			byteCount, notificationCount = byteCount+len(key), notificationCount+1
		}
	}
	err := l.SubmitMaintenance(command, isPaced)
	if err == nil {
		d.Events.RecordForObserver(pb.EventProcessedChanges, observer, notificationCount)
	}
	return err
}

// startCoalescing deletes the redundant notifications of one observer that does not spill.
// The caller has locked the indexes.
func (d *Dispatcher) startCoalescing(l *leader.Leader, queues *notification.Queues) {
	for _, column := range queues.Columns {
		if !column.ThrottlesWrites || l.IsJobRunning(leader.JobCoalesce) {
			continue
		}
		if redundant := queues.ListRedundant(column.Observer); len(redundant) > 0 {
			l.StartJob(leader.JobCoalesce, func() {
				if d.deleteNotifications(l, column.Observer, redundant, false) == nil {
					queues := l.LockIndexes().Notifications
					defer l.UnlockIndexes()
					queues.Remove(column.Observer, redundant)
				}
			})
		}
	}
}
