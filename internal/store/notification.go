package store

import (
	"cmp"
	"slices"
	"strings"
	"time"

	"github.com/cutwater/cutwater/internal/mvcc"
	"github.com/cutwater/cutwater/internal/queue"
	"github.com/cutwater/cutwater/proto/pb"
)

const (
	// quarantineFailureCount is the number of failures that quarantines a row.
	quarantineFailureCount = 3
	minRetryDelay          = 100 * time.Millisecond
	maxWaitingRetryDelay   = 2 * time.Second
	maxQuarantineDelay     = 30 * time.Second
	// blockedBacklogFactor bounds the blocked rows, which backpressure otherwise
	// ignores, to this multiple of the backlog limit.
	blockedBacklogFactor = 10
	maxReportedBlocked   = 20
)

// notifiedRow mirrors the stored notifications of one row for one observer.
type notifiedRow struct {
	row        string
	timestamps []uint64
	// claim is nil unless a worker holds the row. Otherwise the row is in the
	// queue's ready list, or blocked.
	claim    *claim
	queuedAt time.Time
	blockage *blockage
}

func (r *notifiedRow) isQuarantined() bool {
	return r.blockage != nil && r.blockage.failureCount >= quarantineFailureCount
}

// blockage is why a row's last run failed.
type blockage struct {
	cause string
	// failureCount counts only the failures that the row itself caused.
	attemptCount, failureCount int
	retryAt                    time.Time
}

// notificationQueue orders a shard's notified rows for one observer. The leader's
// mutex guards it.
type notificationQueue struct {
	rows    map[string]*notifiedRow
	ready   []*notifiedRow
	blocked map[*notifiedRow]struct{}
	claimed map[*claim][]*notifiedRow
	// due has blocked rows to retry. They get claims of their own, one at a time,
	// so that they do not hold up other rows.
	due        []*notifiedRow
	retryClaim *claim
	// signal wakes the claim request that is waiting for this observer.
	signal chan<- struct{}
}

// addNotifications follows stored notifications. The caller holds the mutex.
func (l *leader) addNotifications(notifications []mvcc.Notification) {
	now := time.Now()
	for _, notification := range notifications {
		q := l.notifications[notification.Observer]
		if q == nil {
			q = &notificationQueue{
				rows: map[string]*notifiedRow{}, blocked: map[*notifiedRow]struct{}{}, claimed: map[*claim][]*notifiedRow{},
				signal: l.store.getDispatcher(notification.Observer).signal,
			}
			l.notifications[notification.Observer] = q
		}
		q.add(notification, now)
	}
}

func (q *notificationQueue) add(notification mvcc.Notification, now time.Time) {
	row := q.rows[string(notification.Row)]
	if row == nil {
		row = &notifiedRow{row: string(notification.Row)}
		q.rows[row.row] = row
		q.enqueue(row, now)
	}
	row.timestamps = append(row.timestamps, notification.Timestamp)
	if row.blockage != nil && row.blockage.failureCount > 0 {
		// The observer may succeed on the new version.
		*row.blockage = blockage{cause: row.blockage.cause}
	}
}

func (q *notificationQueue) enqueue(row *notifiedRow, now time.Time) {
	row.queuedAt = now
	q.ready = append(q.ready, row)
	queue.Signal(q.signal)
}

func (q *notificationQueue) countRows() int {
	if q == nil {
		return 0
	}
	return len(q.rows)
}

func (q *notificationQueue) isFull(maxBacklog int) bool {
	return q != nil && (len(q.rows)-len(q.blocked) >= maxBacklog || len(q.blocked) >= blockedBacklogFactor*maxBacklog)
}

// take leases up to maxCount rows from the front of a list, and returns the rest.
func (q *notificationQueue) take(list []*notifiedRow, c *claim, maxCount int, response *pb.ClaimResponse) []*notifiedRow {
	count := 0
	for endLength := len(response.Rows) + maxCount; count < len(list) && len(response.Rows) < endLength && c.byteCount < maxClaimBytes; count++ {
		row := list[count]
		if q.rows[row.row] != row {
			continue
		}
		row.claim, c.byteCount = c, c.byteCount+len(row.row)+maxRowResultBytes
		q.claimed[c] = append(q.claimed[c], row)
		response.Rows = append(response.Rows, &pb.NotifiedRow{Row: []byte(row.row), Timestamp: slices.Max(row.timestamps)})
	}
	clear(list[:count])
	return list[count:]
}

// finish records a worker's result for a row, once the cleared notifications have
// been deleted from the engine.
func (q *notificationQueue) finish(claimID uint64, result *pb.NotifiedRow, cleared []uint64, now time.Time) {
	row := q.rows[string(result.Row)]
	if row == nil {
		return
	}
	if row.timestamps = slices.DeleteFunc(row.timestamps, func(timestamp uint64) bool { return slices.Contains(cleared, timestamp) }); len(row.timestamps) == 0 {
		delete(q.rows, row.row)
		delete(q.blocked, row)
		row.claim = nil
		return
	}
	if row.claim == nil || row.claim.id != claimID {
		return
	}
	row.claim = nil
	if result.Cause == "" {
		delete(q.blocked, row)
		row.blockage = nil
		q.enqueue(row, now)
		return
	}
	b := cmp.Or(row.blockage, &blockage{})
	row.blockage, q.blocked[row] = b, struct{}{}
	maxDelay := maxWaitingRetryDelay
	if !result.IsWaiting {
		b.failureCount, maxDelay = b.failureCount+1, maxQuarantineDelay
	}
	b.cause, b.retryAt = strings.Clone(result.Cause), now.Add(min(minRetryDelay<<min(b.attemptCount, 16), maxDelay))
	b.attemptCount++
}

// expire takes back the rows of lapsed claims, and lists the rows to retry.
func (q *notificationQueue) expire(now time.Time) {
	for c, rows := range q.claimed {
		rows = slices.DeleteFunc(rows, func(row *notifiedRow) bool { return row.claim != c })
		q.claimed[c] = rows
		if len(rows) > 0 && !c.isExpired(now) {
			continue
		}
		for _, row := range rows {
			row.claim = nil
			if row.blockage == nil {
				q.enqueue(row, row.queuedAt)
			}
		}
		delete(q.claimed, c)
	}
	if _, isRetrying := q.claimed[q.retryClaim]; isRetrying {
		return
	}
	q.retryClaim = nil
	if len(q.due) == 0 {
		for row := range q.blocked {
			if row.claim == nil && !now.Before(row.blockage.retryAt) {
				q.due = append(q.due, row)
			}
		}
	}
	if len(q.due) > 0 {
		queue.Signal(q.signal)
	}
}

// finishClaim deletes the notifications that a worker has processed, and no newer ones.
func (l *leader) finishClaim(request *pb.FinishClaimRequest) error {
	command := &pb.MaintenanceCommand{}
	cleared, fence := make([][]uint64, len(request.Rows)), l.replica.state.Load().Fence
	l.mutex.Lock()
	q := l.notifications[request.Observer]
	for index, result := range request.Rows {
		if q == nil || q.rows[string(result.Row)] == nil {
			continue
		}
		row := q.rows[string(result.Row)]
		// A run from before the shard was salvaged may have committed only on the lost stores.
		// Under a claim of this leader, such a timestamp is that of an old ack.
		if result.Timestamp < fence && (row.claim == nil || row.claim.id != request.ClaimId) {
			continue
		}
		for _, timestamp := range row.timestamps {
			if timestamp <= result.Timestamp {
				cleared[index] = append(cleared[index], timestamp)
				command.ClearedNotificationKeys = append(command.ClearedNotificationKeys, mvcc.EncodeNotificationKey(mvcc.Notification{Observer: request.Observer, Row: result.Row, Timestamp: timestamp}))
			}
		}
	}
	l.mutex.Unlock()
	if q == nil {
		return nil
	}
	if len(command.ClearedNotificationKeys) > 0 {
		if err := l.proposeMaintenance(command); err != nil {
			return err
		}
		l.store.events.recordForObserver(pb.EventProcessedChanges, request.Observer, len(command.ClearedNotificationKeys))
	}
	now := time.Now()
	l.mutex.Lock()
	defer l.mutex.Unlock()
	for index, result := range request.Rows {
		q.finish(request.ClaimId, result, cleared[index], now)
		if len(cleared[index]) > 0 {
			l.store.events.record(eventProcessedRow, 1)
		}
	}
	return nil
}
