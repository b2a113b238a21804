package notification

import "slices"

// RowNotifications has timestamps of the notifications of one row.
type RowNotifications struct {
	Row        []byte
	Timestamps []uint64
}

// ListRedundant returns notifications of observer to delete, if it has over a backlog limit
// of them beyond two for each row. That bounds the memory of an observer that throttles
// writes, whose limit counts rows and which never spills. As in a spill, a row keeps its
// oldest and its newest notification, which stand for the others.
func (s *Queues) ListRedundant(observer string) (redundant []RowNotifications) {
	q := s.byObserver[observer]
	if q == nil || q.notificationCount <= 2*len(q.rows)+s.maxBacklog {
		return nil
	}
	for _, row := range q.rows {
		// A claim that is granted later covers the newest, and so all that are deleted.
		if row.claim == nil && len(row.timestamps) > 2 {
			timestamps := slices.Sorted(slices.Values(row.timestamps))
			redundant = append(redundant, RowNotifications{[]byte(row.key), timestamps[1 : len(timestamps)-1]})
		}
	}
	return redundant
}

// Remove mirrors the deletion of a result of ListRedundant.
func (s *Queues) Remove(observer string, deleted []RowNotifications) {
	q := s.byObserver[observer]
	for _, notifications := range deleted {
		if row := q.findRow(notifications.Row); row != nil {
			q.remove(row, notifications.Timestamps)
		}
	}
}
