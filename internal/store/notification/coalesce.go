package notification

import "slices"

// RowNotifications has timestamps of the notifications of one row.
type RowNotifications struct {
	Row        []byte
	Timestamps []uint64
}

// ListRedundant returns notifications of observer to delete, if it has many beyond two for
// each row. That bounds the memory of an observer that throttles writes, which never spills,
// and keeps a few rows from filling its backlog. As in a spill, a row keeps its oldest and
// its newest notification, which stand for the others.
func (s *Queues) ListRedundant(observer string) (redundant []RowNotifications) {
	q := s.byObserver[observer]
	if q == nil || !s.needsCoalescing(q) {
		return nil
	}
	isFinishing := s.listFinishingRows(observer)
	for _, row := range q.rows {
		// A claim that is granted later covers the newest, and so all that are deleted.
		if row.claim != nil || isFinishing[row.key] {
			continue
		}
		if timestamps := row.listRedundant(); len(timestamps) > 0 {
			redundant = append(redundant, RowNotifications{[]byte(row.key), timestamps})
		}
	}
	return redundant
}

// listRedundant returns the timestamps of the row without the oldest and the newest, and without
// the oldest that no failed run has seen, from which on a quarantine does not end a wait.
func (r *notifiedRow) listRedundant() []uint64 {
	if len(r.timestamps) <= 2 {
		return nil
	}
	redundant := slices.Clone(r.timestamps[1 : len(r.timestamps)-1])
	if r.blockage == nil {
		return redundant
	}
	untried := r.findUntriedTimestamp()
	return slices.DeleteFunc(redundant, func(timestamp uint64) bool { return timestamp == untried })
}

// needsCoalescing holds at the latest once redundant notifications take half of the weight that is left for them.
func (s *Queues) needsCoalescing(q *queue) bool {
	return q.notificationCount > 2*len(q.rows)+s.maxBacklog || q.redundantWeight > max(s.maxWeight-q.weight, 0)
}

// listFinishingRows returns the keys of the rows that are between ListProcessed and Finish, which
// can outlast their claim. Their oldest notification may be deleted at any time, so it must not
// come to stand for others.
func (s *Queues) listFinishingRows(observer string) map[string]bool {
	isFinishing := map[string]bool{}
	for request := range s.pendingFinishes {
		if request.Observer == observer {
			for _, result := range request.Rows {
				isFinishing[string(result.Row)] = true
			}
		}
	}
	return isFinishing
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
