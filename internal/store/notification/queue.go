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
	totals
	// minKey and maxKey bound the keys of rows.
	minKey, maxKey string
	// backfillTimestamp is at or above the first notification of each row of the observer's backfill, or zero.
	backfillTimestamp uint64
	// maxActiveBackfilled bounds the rows with isBackfilled that are ready or claimed. The others are in
	// deferred, so that a written row does not wait for all that have accumulated during failures.
	maxActiveBackfilled int
	deferred            []*notifiedRow
	// ready, deferred and due may still have rows that have left rows.
	ready   []*notifiedRow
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
	return &queue{rows: map[string]*notifiedRow{}, totals: newTotals(), claimed: map[*Claim][]*notifiedRow{},
		wakeUp: wakeUp}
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

// getTotals returns those of the rows in [start, end). It visits them only if the range divides the queue.
func (q *queue) getTotals(start, end []byte) *totals {
	if q != nil && string(start) <= q.minKey && q.maxKey < string(end) {
		return &q.totals
	}
	partial := newTotals()
	for row := range q.listRows(start, end) {
		partial.countRow(row, 1)
	}
	return &partial
}

func (q *queue) add(notification mvcc.Notification, now time.Time) {
	row := q.findRow(notification.Row)
	isNew := row == nil
	if isNew {
		row = &notifiedRow{key: string(notification.Row), queuedAt: now}
		q.rows[row.key] = row
		q.minKey, q.maxKey = min(cmp.Or(q.minKey, row.key), row.key), max(q.maxKey, row.key)
	}
	q.countRow(row, -1)
	index, _ := slices.BinarySearch(row.timestamps, notification.Timestamp)
	row.timestamps = slices.Insert(row.timestamps, index, notification.Timestamp)
	row.isBackfilled = row.isBackfilled || notification.Timestamp <= q.backfillTimestamp
	if b := row.blockage; b != nil && b.failureCount > 0 {
		// The observer may succeed on the new version.
		*b = blockage{cause: b.cause, failedVersionCount: b.failedVersionCount + 1, failedThrough: b.failedThrough}
	}
	q.countRow(row, 1)
	if isNew {
		q.enqueue(row, now)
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
	if !row.queuedAt.Equal(now) {
		q.countRow(row, -1)
		row.queuedAt = now
		q.countRow(row, 1)
	}
	q.ready = append(q.ready, row)
	q.wakeUp()
}

// remove drops notifications of row, and the row with its last one.
func (q *queue) remove(row *notifiedRow, timestamps []uint64) {
	if !slices.IsSorted(timestamps) {
		timestamps = slices.Sorted(slices.Values(timestamps))
	}
	q.countRow(row, -1)
	row.timestamps = slices.DeleteFunc(row.timestamps, func(timestamp uint64) bool {
		_, isRemoved := slices.BinarySearch(timestamps, timestamp)
		return isRemoved
	})
	row.isBackfilled = row.isBackfilled && len(row.timestamps) > 0 && row.timestamps[0] <= q.backfillTimestamp
	q.countRow(row, 1)
	if len(row.timestamps) == 0 {
		delete(q.rows, row.key)
		row.leaveStep()
		row.claim = nil
	}
}

// take adds rows from the front of list to c until it is full, and returns the rest. Each gets
// a timestamp of at least minTimestamp.
func (q *queue) take(list []*notifiedRow, c *Claim, minTimestamp, maxTimestamp uint64) []*notifiedRow {
	count := 0
	for ; count < len(list) && len(c.rows) < c.maxRowCount && c.byteCount < maxClaimBytes; count++ {
		if row := list[count]; len(row.timestamps) > 0 {
			if row.timestamps[0] > maxTimestamp {
				break
			}
			q.assign(row, c)
			row.claimedThrough = row.getNewestTimestamp()
			row.isClaimComplete, c.byteCount = true, c.byteCount+len(row.key)+maxRowResultBytes
			timestamp := max(row.claimedThrough, minTimestamp)
			c.rows = append(c.rows, &pb.NotifiedRow{Row: []byte(row.key), Timestamp: timestamp})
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
	if row.step != &q.backfillStep || result.Cause != "" || row.timestamps[0] > row.stepTimestamp {
		row.leaveStep()
	}
	// A run under a restored claim may precede a recovery, which has lost its commit.
	isGranted := !row.claim.isRestored
	row.claim = nil
	q.countRow(row, -1)
	if result.Cause == "" {
		if isGranted {
			row.partialProgress = max(row.partialProgress, result.PartialProgressTimestamp)
		}
		row.blockage = nil
	} else {
		row.blockage = cmp.Or(row.blockage, &blockage{})
		row.blockage.recordFailure(result, row.claimedThrough, now)
	}
	q.countRow(row, 1)
	if row.blockage == nil {
		q.enqueue(row, now)
	}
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
		for row := range q.blocked.Scan {
			if now.Before(row.blockage.retryAt) {
				break
			}
			if row.claim == nil {
				q.due = append(q.due, row)
			}
		}
	}
	if len(q.due) > 0 {
		q.wakeUp()
	}
}
