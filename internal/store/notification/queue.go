package notification

import (
	"bytes"
	"cmp"
	"iter"
	"slices"
	"time"

	"github.com/cutwater/cutwater/internal/protocol/rowcodec"
	"github.com/cutwater/cutwater/internal/storage/mvcc"
	"github.com/cutwater/cutwater/proto/pb"
)

// blockedBacklogFactor bounds the blocked rows, which the backlog limit otherwise
// ignores, to this multiple of that limit.
const blockedBacklogFactor = 10

// A backlog's row keys are limited to keyBytesPerBacklogRow for each row of its limit, or to
// minKeyBytesLimit if that is more. A store needs about five times their size at a checkpoint.
const (
	keyBytesPerBacklogRow = 256
	minKeyBytesLimit      = 5 << 20
)

// queue orders a shard's notified rows for one observer.
type queue struct {
	rows map[string]*notifiedRow
	// notificationCount counts the timestamps of all rows.
	notificationCount int
	// weight is that of all notifications, and redundantWeight that of those beyond two in a row.
	weight, redundantWeight int
	// keyBytes is the size of the keys of all rows, and blockedKeyBytes that of the blocked ones.
	keyBytes, blockedKeyBytes int
	// backfillTimestamp is at or above the first notification of each row of the observer's backfill, or zero.
	backfillTimestamp uint64
	// backfilledCount and backfilledKeyBytes measure the rows with isBackfilled that are not blocked.
	backfilledCount, backfilledKeyBytes int
	// maxActiveBackfilled bounds those of them that are ready or claimed. The others are in deferred,
	// so that a written row does not wait for all that have accumulated during failures.
	maxActiveBackfilled int
	deferred            []*notifiedRow
	// blockedBackfilledCount and blockedBackfilledKeyBytes measure the blocked rows with isBackfilled.
	blockedBackfilledCount, blockedBackfilledKeyBytes int
	// backfilledWeight is that of up to maxStepNotifications notifications of each row with isBackfilled.
	backfilledWeight int
	// ready, deferred and due may still have rows that have left rows.
	ready   []*notifiedRow
	blocked map[*notifiedRow]struct{}
	claimed map[*Claim][]*notifiedRow
	// due has blocked rows to retry. They get claims of their own, one at a time,
	// so that they do not hold up other rows.
	due        []*notifiedRow
	retryClaim *Claim
	wakeUp     func()
	// waitingObservers has the names that RecordWaitingObservers got.
	waitingObservers []string

	reloadStep, backfillStep reservedStep
}

func newQueue(wakeUp func()) *queue {
	return &queue{rows: map[string]*notifiedRow{}, blocked: map[*notifiedRow]struct{}{}, claimed: map[*Claim][]*notifiedRow{}, wakeUp: wakeUp}
}

// findRow returns nil if q is nil or lacks the row.
func (q *queue) findRow(key []byte) *notifiedRow {
	if q == nil {
		return nil
	}
	return q.rows[string(key)]
}

// listRows yields the rows in [start, end), in no order. q may be nil.
func (q *queue) listRows(start, end []byte) iter.Seq[*notifiedRow] {
	return func(yield func(*notifiedRow) bool) {
		if q == nil {
			return
		}
		if bytes.Equal(end, rowcodec.GetSuccessor(start)) {
			if row := q.findRow(start); row != nil {
				yield(row)
			}
			return
		}
		for key, row := range q.rows {
			if key >= string(start) && key < string(end) && !yield(row) {
				return
			}
		}
	}
}

func (q *queue) add(notification mvcc.Notification, now time.Time) {
	row := q.findRow(notification.Row)
	isNew := row == nil
	if isNew {
		row = &notifiedRow{key: string(notification.Row)}
		q.rows[row.key], q.keyBytes = row, q.keyBytes+len(row.key)
	}
	if notification.Timestamp <= q.backfillTimestamp {
		q.setBackfilled(row, true)
	}
	if isNew {
		q.enqueue(row, now)
	}
	q.countBackfilled(row, -1)
	if row.timestamps = append(row.timestamps, notification.Timestamp); len(row.timestamps) > 2 {
		q.redundantWeight += row.getWeight(1)
	}
	q.countBackfilled(row, 1)
	q.notificationCount, q.weight = q.notificationCount+1, q.weight+row.getWeight(1)
	if row.blockage != nil && row.blockage.failureCount > 0 {
		// The observer may succeed on the new version.
		*row.blockage = blockage{cause: row.blockage.cause, failedVersionCount: row.blockage.failedVersionCount + 1, failedThrough: row.blockage.failedThrough}
	}
}

func (q *queue) enqueue(row *notifiedRow, now time.Time) {
	if row.isBackfilled {
		q.deferred = append(q.deferred, row)
		q.activateDeferred(now)
	} else {
		q.appendReady(row, now)
	}
}

// activateDeferred moves rows from deferred to ready, up to maxActiveBackfilled.
func (q *queue) activateDeferred(now time.Time) {
	for len(q.deferred) > 0 && q.backfilledCount-len(q.deferred) < q.maxActiveBackfilled {
		q.appendReady(q.deferred[0], now)
		q.deferred[0], q.deferred = nil, q.deferred[1:]
	}
}

func (q *queue) appendReady(row *notifiedRow, now time.Time) {
	row.queuedAt = now
	q.ready = append(q.ready, row)
	q.wakeUp()
}

// remove drops notifications of row, and the row with its last one.
func (q *queue) remove(row *notifiedRow, timestamps []uint64) {
	if !slices.IsSorted(timestamps) {
		timestamps = slices.Sorted(slices.Values(timestamps))
	}
	previousCount := len(row.timestamps)
	q.countBackfilled(row, -1)
	row.timestamps = slices.DeleteFunc(row.timestamps, func(timestamp uint64) bool {
		_, isRemoved := slices.BinarySearch(timestamps, timestamp)
		return isRemoved
	})
	q.countBackfilled(row, 1)
	removedCount := previousCount - len(row.timestamps)
	q.notificationCount, q.weight = q.notificationCount-removedCount, q.weight-row.getWeight(removedCount)
	q.redundantWeight -= row.getWeight(min(removedCount, max(previousCount-2, 0)))
	if row.isBackfilled && (len(row.timestamps) == 0 || slices.Min(row.timestamps) > q.backfillTimestamp) {
		q.setBackfilled(row, false)
	}
	if len(row.timestamps) == 0 {
		if q.rows[row.key] != nil {
			q.keyBytes -= len(row.key)
		}
		delete(q.rows, row.key)
		q.setBlocked(row, false)
		row.leaveStep()
		row.claim = nil
	}
}

func (q *queue) setBlocked(row *notifiedRow, isBlocked bool) {
	q.countBackfilled(row, -1)
	if _, wasBlocked := q.blocked[row]; isBlocked && !wasBlocked {
		q.blocked[row], q.blockedKeyBytes = struct{}{}, q.blockedKeyBytes+len(row.key)
	} else if !isBlocked && wasBlocked {
		delete(q.blocked, row)
		q.blockedKeyBytes -= len(row.key)
	}
	q.countBackfilled(row, 1)
}

func (q *queue) setBackfilled(row *notifiedRow, isBackfilled bool) {
	q.countBackfilled(row, -1)
	row.isBackfilled = isBackfilled
	q.countBackfilled(row, 1)
}

// countBackfilled adds row to the counters of the rows with isBackfilled if it is one, or with a
// sign of -1 subtracts it.
func (q *queue) countBackfilled(row *notifiedRow, sign int) {
	if !row.isBackfilled {
		return
	}
	q.backfilledWeight += sign * row.getWeight(min(len(row.timestamps), maxStepNotifications))
	if _, isBlocked := q.blocked[row]; isBlocked {
		q.blockedBackfilledCount, q.blockedBackfilledKeyBytes = q.blockedBackfilledCount+sign, q.blockedBackfilledKeyBytes+sign*len(row.key)
	} else {
		q.backfilledCount, q.backfilledKeyBytes = q.backfilledCount+sign, q.backfilledKeyBytes+sign*len(row.key)
	}
}

// take adds rows from the front of list to c until it is full, and returns the rest. Each gets
// a timestamp of at least minTimestamp.
func (q *queue) take(list []*notifiedRow, c *Claim, minTimestamp, maxTimestamp uint64) []*notifiedRow {
	count := 0
	for ; count < len(list) && len(c.rows) < c.maxRowCount && c.byteCount < maxClaimBytes; count++ {
		if row := list[count]; len(row.timestamps) > 0 {
			if slices.Min(row.timestamps) > maxTimestamp {
				break
			}
			q.assign(row, c)
			row.claimedThrough = slices.Max(row.timestamps)
			row.isClaimComplete, c.byteCount = true, c.byteCount+len(row.key)+maxRowResultBytes
			c.rows = append(c.rows, &pb.NotifiedRow{Row: []byte(row.key), Timestamp: max(slices.Max(row.timestamps), minTimestamp)})
		}
	}
	if count > 0 {
		c.waitingObservers = joinNames(c.waitingObservers, q.waitingObservers...)
	}
	clear(list[:count])
	return list[count:]
}

func (q *queue) assign(row *notifiedRow, c *Claim) {
	row.claim, q.claimed[c] = c, append(q.claimed[c], row)
}

// release takes back a claimed row that still has notifications.
func (q *queue) release(row *notifiedRow, result *pb.NotifiedRow, now time.Time) {
	// A backfill's row stays in its step until the step's notifications are cleared. Otherwise each
	// incomplete run would add a step to a queue that may be unable to spill.
	if row.step != &q.backfillStep || result.Cause != "" || slices.Min(row.timestamps) > row.stepTimestamp {
		row.leaveStep()
	}
	row.claim = nil
	if result.Cause == "" {
		row.partialProgress = max(row.partialProgress, result.PartialProgressTimestamp)
		q.setBlocked(row, false)
		row.blockage = nil
		q.enqueue(row, now)
		return
	}
	row.blockage = cmp.Or(row.blockage, &blockage{})
	q.setBlocked(row, true)
	row.blockage.recordFailure(result, row.claimedThrough, now)
}

func (q *queue) expire(now time.Time) {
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
	q.activateDeferred(now)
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
		q.wakeUp()
	}
}
