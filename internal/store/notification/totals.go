package notification

import (
	"cmp"
	"strings"
	"time"

	"github.com/tidwall/btree"

	"github.com/cutwater/cutwater/proto/pb"
)

// maxReportedBlocked bounds the blocked rows that one shard's progress names.
const maxReportedBlocked = 20

// totals answers the periodic questions about a set of rows without a visit to each row, so that
// polls and timers cost no more under a backlog.
//
// Invariant: the timestamps, blockage, partialProgress, isBackfilled and queuedAt of a row do not
// change between the countRow call that adds it and the one that subtracts it.
type totals struct {
	// notificationCount counts the timestamps of all rows.
	notificationCount int
	// weight is that of all notifications, and redundantWeight that of those beyond two in a row.
	weight, redundantWeight int
	// keyBytes is the size of the keys of all rows, and blockedKeyBytes that of the blocked ones.
	keyBytes, blockedKeyBytes int
	// backfilledCount and backfilledKeyBytes measure the rows with isBackfilled that are not blocked.
	backfilledCount, backfilledKeyBytes int
	// blockedBackfilledCount and blockedBackfilledKeyBytes measure the blocked rows with isBackfilled.
	blockedBackfilledCount, blockedBackfilledKeyBytes int
	// backfilledWeight is that of up to maxStepNotifications notifications of each row with isBackfilled.
	backfilledWeight int

	// unblockedCount counts the rows that are not blocked, and blockedSize the notifications of the others.
	unblockedCount int
	blockedSize    queueSize
	// failedCount and quarantinedCount count those of the blocked rows that have caused their own failure.
	failedCount, quarantinedCount int
	// blocked orders the blocked rows by their retry time, and blockedByTimestamp by getOldestTimestamp.
	blocked, blockedByTimestamp *btree.BTreeG[*notifiedRow]
	// rowCountByTimestamp counts the rows by the oldest change that no quarantine excuses. The rows of one
	// commit share an entry.
	rowCountByTimestamp btree.Map[uint64, int]
	// runnable has the rows that are not blocked, and retrying the others that are not quarantined. Neither has those
	// with isBackfilled.
	runnable, retrying queueTimes
}

// queueTimes finds the least queuedAt of a set of rows.
type queueTimes struct {
	count int
	// countByOffset is keyed by the time since baseTime, which a step of the wall clock does not change.
	countByOffset btree.Map[time.Duration, int]
	baseTime      time.Time
}

func (t *queueTimes) countRow(row *notifiedRow, sign int) {
	if t.count == 0 {
		t.baseTime = row.queuedAt
	}
	t.count += sign
	addToCount(&t.countByOffset, row.queuedAt.Sub(t.baseTime), sign)
}

// getAge returns how long the oldest row has been queued, or zero.
func (t *queueTimes) getAge(now time.Time) time.Duration {
	if offset, _, exists := t.countByOffset.Min(); exists {
		return max(now.Sub(t.baseTime)-offset, 0)
	}
	return 0
}

// addToCount keeps only the keys whose count is not zero.
func addToCount[Key time.Duration | uint64](counts *btree.Map[Key, int], key Key, delta int) {
	if count, _ := counts.Get(key); count+delta == 0 {
		counts.Delete(key)
	} else {
		counts.Set(key, count+delta)
	}
}

func newTotals() totals {
	newIndex := func(compare func(first, second *notifiedRow) int) *btree.BTreeG[*notifiedRow] {
		return btree.NewBTreeGOptions(func(first, second *notifiedRow) bool {
			return cmp.Or(compare(first, second), strings.Compare(first.key, second.key)) < 0
		}, btree.Options{NoLocks: true})
	}
	return totals{
		blocked: newIndex(func(first, second *notifiedRow) int {
			return first.blockage.retryAt.Compare(second.blockage.retryAt)
		}),
		blockedByTimestamp: newIndex(func(first, second *notifiedRow) int {
			return cmp.Compare(first.getOldestTimestamp(), second.getOldestTimestamp())
		}),
	}
}

// countRow adds row to the totals, or with a sign of -1 subtracts it. It ignores a row without notifications.
func (t *totals) countRow(row *notifiedRow, sign int) {
	count, keyBytes := len(row.timestamps), sign*len(row.key)
	if count == 0 {
		return
	}
	t.notificationCount += sign * count
	t.weight += sign * row.getWeight(count)
	t.redundantWeight += sign * row.getWeight(max(count-2, 0))
	t.keyBytes += keyBytes
	if row.isBackfilled {
		t.backfilledWeight += sign * row.getWeight(min(count, maxStepNotifications))
	}
	timestamp := row.getOldestTimestamp()
	if row.isQuarantined() {
		t.quarantinedCount += sign
		// A version that no run has seen may be a correction.
		timestamp = max(timestamp, cmp.Or(row.findUntriedTimestamp(), noTimestamp))
	} else if !row.isBackfilled && row.blockage != nil {
		t.retrying.countRow(row, sign)
	} else if !row.isBackfilled {
		t.runnable.countRow(row, sign)
	}
	addToCount(&t.rowCountByTimestamp, timestamp, sign)
	if row.blockage != nil {
		t.countBlockedRow(row, sign)
		return
	}
	if t.unblockedCount += sign; row.isBackfilled {
		t.backfilledCount += sign
		t.backfilledKeyBytes += keyBytes
	}
}

func (t *totals) countBlockedRow(row *notifiedRow, sign int) {
	t.blockedKeyBytes += sign * len(row.key)
	t.blockedSize.count += sign * len(row.timestamps)
	t.blockedSize.weight += sign * row.getWeight(len(row.timestamps))
	t.failedCount += sign * min(row.blockage.failureCount, 1)
	if row.isBackfilled {
		t.blockedBackfilledCount += sign
		t.blockedBackfilledKeyBytes += sign * len(row.key)
	}
	for _, index := range [...]*btree.BTreeG[*notifiedRow]{t.blocked, t.blockedByTimestamp} {
		if sign > 0 {
			index.Set(row)
		} else {
			index.Delete(row)
		}
	}
}

// addToProgress sets the counts of response, and lowers its watermarks below the unprocessed changes.
func (t *totals) addToProgress(response *pb.ProgressResponse) {
	response.Backlog, response.BlockedCount = uint64(t.unblockedCount), uint64(t.blocked.Len())
	response.QuarantinedCount = uint64(t.quarantinedCount)
	if oldest, _, exists := t.rowCountByTimestamp.Min(); exists && oldest != noTimestamp {
		response.ProcessedExceptQuarantined = min(response.ProcessedExceptQuarantined, oldest-1)
		response.ProcessedTimestamp = min(response.ProcessedTimestamp, oldest-1)
	}
	t.blockedByTimestamp.Scan(func(row *notifiedRow) bool {
		response.ProcessedTimestamp = min(response.ProcessedTimestamp, row.getOldestTimestamp()-1)
		response.BlockedRows = append(response.BlockedRows, &pb.BlockedRow{
			Row: []byte(row.key), Cause: row.blockage.cause, Timestamp: row.getOldestTimestamp(),
			IsQuarantined: row.isQuarantined(), UntriedTimestamp: row.findUntriedTimestamp(),
		})
		return len(response.BlockedRows) < maxReportedBlocked
	})
}
