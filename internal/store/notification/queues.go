// Package notification decides which notified rows a worker gets, and how far each
// observer has come. It has no I/O, goroutine or clock.
//
// A notification is replicated state, in one of three forms:
//
//	in memory    in an mvcc.Writer, and mirrored by the leader's Queues
//	spilled      in the shard's runs, within the spans of a pb.Spill
//	backfilled   implied by an existing cell at or after a pb.ObservedColumn's cursor
//
// Only the first form can be claimed. The leader converts the others to it at the pace
// of the workers, and each holds the watermark back. Claims, retry delays, quarantine and
// the progress of incomplete runs are soft state of one leader.
package notification

import (
	"fmt"
	"math"
	"time"

	"github.com/cutwater/cutwater/internal/protocol/registration"
	"github.com/cutwater/cutwater/internal/storage/mvcc"
	"github.com/cutwater/cutwater/proto/pb"
)

// Queues is a leader's view of one shard's notifications: a queue for each observer, and
// the registrations and spills as of the same log index. It is not safe for concurrent use.
type Queues struct {
	// Columns and Spills are those of the shard's state. They are replaced, not modified.
	Columns []*pb.ObservedColumn
	Spills  *pb.SpillState

	maxBacklog int
	maxWeight  int
	getWakeup  func(observer string) func()
	byObserver map[string]*queue
	// isLimitBypassed has the observers that throttle writes, and whose full backlog has admitted one.
	isLimitBypassed map[string]bool
	// pendingFinishes has the requests that are between ListProcessed and Finish.
	pendingFinishes map[*pb.FinishClaimRequest]struct{}
}

// NewQueues returns empty queues for a shard with state. getWakeup returns the function to
// call whenever an observer has a row to claim, which must not block.
func NewQueues(state *pb.ShardState, maxBacklog int, getWakeup func(observer string) func()) *Queues {
	return &Queues{
		Columns: state.ObservedColumns, Spills: state.Spills, maxBacklog: maxBacklog, maxWeight: math.MaxInt, getWakeup: getWakeup,
		byObserver: map[string]*queue{}, isLimitBypassed: map[string]bool{}, pendingFinishes: map[*pb.FinishClaimRequest]struct{}{},
	}
}

// Add mirrors notifications that the shard has stored in memory.
func (s *Queues) Add(notifications []mvcc.Notification, now time.Time) {
	for _, notification := range notifications {
		q := s.byObserver[notification.Observer]
		if q == nil {
			q = newQueue(s.getWakeup(notification.Observer))
			s.byObserver[notification.Observer] = q
		}
		column := registration.FindColumn(s.Columns, notification.Observer)
		// A merge or a concurrent registration can lower the timestamp with which the backfill notifies,
		// but not BackfillTimestamp.
		q.backfillTimestamp = max(registration.GetNotificationTimestamp(column), column.GetBackfillTimestamp())
		// Only ready rows can be spilled, so a queue that spills defers none.
		if q.maxActiveBackfilled = math.MaxInt; column.GetThrottlesWrites() {
			q.maxActiveBackfilled = 2 * s.getBackfillStepRows()
		}
		q.add(notification, now)
	}
}

// RemoveObserver drops the queue of observer.
func (s *Queues) RemoveObserver(observer string) {
	delete(s.byObserver, observer)
	delete(s.isLimitBypassed, observer)
}

// IsFull reports whether the backlog of observer is at its limit.
//
// Invariant: the result is that of the queue without the rows that still have the notification
// of a backfill, apart from the weight of their notifications beyond maxStepNotifications.
// measureBackfillCapacity bounds those rows when it admits them. They can exceed any limit later,
// as maxWeight falls or shards merge, and a refused write would free none of them.
func (s *Queues) IsFull(observer string) bool {
	q := s.byObserver[observer]
	return q != nil && (s.hasFullBacklog(q) || s.mustYieldToReload(observer, q) || q.weight-q.backfilledWeight >= s.maxWeight ||
		q.blocked.Len()-q.blockedBackfilledCount >= blockedBacklogFactor*s.maxBacklog ||
		q.blockedKeyBytes-q.blockedBackfilledKeyBytes >= blockedBacklogFactor*s.getKeyBytesLimit())
}

// mustYieldToReload reports whether new rows would overtake the spilled ones of q. Rows that fail may
// stay spilled for good, so beside those, writers stop only at half of the count up to which hasReloadCapacity holds.
func (s *Queues) mustYieldToReload(observer string, q *queue) bool {
	return s.Spills.GetByObserver()[observer] != nil &&
		(q.blocked.Len() == 0 || q.unblockedCount-q.backfilledCount > s.maxBacklog/reloadDivisor/2)
}

// HasFailedRow reports whether observer has failed on the latest version of row. A write of that
// row may end the failure, so a full backlog admits it. That adds one notification for each run.
func (s *Queues) HasFailedRow(observer string, row []byte) bool {
	notified := s.byObserver[observer].findRow(row)
	return notified != nil && notified.blockage != nil && notified.blockage.failureCount > 0
}

// hasFullBacklog ignores blocked rows, and those of a backfill, which measureBackfillCapacity
// bounds. The keys of up to maxBackfillRows rows never fill a backlog.
func (s *Queues) hasFullBacklog(q *queue) bool {
	rowCount := q.unblockedCount - q.backfilledCount
	return rowCount >= s.maxBacklog || (rowCount > maxBackfillRows && q.keyBytes-q.blockedKeyBytes-q.backfilledKeyBytes >= s.getKeyBytesLimit())
}

func (s *Queues) getKeyBytesLimit() int {
	// The inner bound prevents an overflow of the limit for blocked rows.
	return max(min(s.maxBacklog, math.MaxInt/keyBytesPerBacklogRow/blockedBacklogFactor)*keyBytesPerBacklogRow, minKeyBytesLimit)
}

// DescribeBacklog says why IsFull holds for an observer. If the rows are blocked, the fault
// lies elsewhere, such as with the observer of a column that this one writes.
func (s *Queues) DescribeBacklog(observer string) string {
	if q := s.byObserver[observer]; q != nil && !s.hasFullBacklog(q) {
		for row := range q.blocked.Scan {
			if !row.isBackfilled {
				return fmt.Sprintf("observer %q is blocked on %d rows, one of them by: %s",
					observer, q.blocked.Len(), row.blockage.cause)
			}
		}
		if q.weight >= s.maxWeight {
			return fmt.Sprintf("the backlog of observer %q has used up its share of the store's --memory, %d bytes", observer, s.maxWeight*memoryPerWeight)
		}
	}
	return fmt.Sprintf("observer %q has reached its backlog limit of %d rows or %d bytes of row keys", observer, s.maxBacklog, s.getKeyBytesLimit())
}

// Expire takes back the rows of expired claims, and offers the blocked rows that are due.
func (s *Queues) Expire(now time.Time) {
	for _, q := range s.byObserver {
		q.expire(now)
	}
}

// ListProcessed returns, for each result of request, the timestamps of the notifications
// that it clears. fence is the shard's garbage collection fence. The rows are neither
// coalesced nor spilled until Finish or CancelFinish gets request.
func (s *Queues) ListProcessed(request *pb.FinishClaimRequest, fence uint64) [][]uint64 {
	s.pendingFinishes[request] = struct{}{}
	processed := make([][]uint64, len(request.Rows))
	for index, result := range request.Rows {
		if row := s.byObserver[request.Observer].findRow(result.Row); row != nil {
			processed[index] = row.listProcessed(request.ClaimId, result.Timestamp, fence)
		}
	}
	return processed
}

// Finish records the results of request, once the shard has deleted the notifications
// that ListProcessed returned for it.
func (s *Queues) Finish(request *pb.FinishClaimRequest, processed [][]uint64, now time.Time) {
	delete(s.pendingFinishes, request)
	q := s.byObserver[request.Observer]
	for index, result := range request.Rows {
		if row := q.findRow(result.Row); row != nil {
			q.reloadStep.hasFinishedRun, q.backfillStep.hasFinishedRun = true, true
			q.remove(row, processed[index])
			if row.isHeldBy(request.ClaimId) {
				q.release(row, result, now)
			}
			q.activateDeferred(now)
		}
	}
}

// CancelFinish replaces Finish if the deletion has failed.
func (s *Queues) CancelFinish(request *pb.FinishClaimRequest) { delete(s.pendingFinishes, request) }

// GetProgress covers the notifications of column, which may be nil, in the rows
// [start, end): a client that has not learned of a merge asks once for each former shard.
// Every commit at or below stableTimestamp must have been added.
func (s *Queues) GetProgress(column *pb.ObservedColumn, start, end []byte, stableTimestamp uint64) *pb.ProgressResponse {
	response := &pb.ProgressResponse{StableTimestamp: stableTimestamp, ProcessedTimestamp: stableTimestamp}
	if oldest := getOldestSpilled(s.Spills, column.GetObserver()); oldest != noTimestamp {
		response.ProcessedTimestamp, response.IsSpilled = min(stableTimestamp, oldest-1), true
	}
	response.ProcessedExceptQuarantined = response.ProcessedTimestamp
	s.byObserver[column.GetObserver()].getTotals(start, end).addToProgress(response)
	// A backfill's notifications stand for changes of any age.
	isListing, backfillTimestamp := len(column.GetBackfillRow()) > 0, column.GetBackfillTimestamp()
	if isListing || response.ProcessedTimestamp < backfillTimestamp {
		response.ProcessedTimestamp, response.IsBackfilling = 0, true
	}
	if isListing || response.ProcessedExceptQuarantined < backfillTimestamp {
		response.ProcessedExceptQuarantined = 0
	}
	return response
}

// MeasureSlowestQueue reports on the observer whose rows have waited longest, or returns nil if there is none.
// It ignores the observers that do not throttle writes, and those with a backfill, which keeps their queues full.
func (s *Queues) MeasureSlowestQueue(now time.Time) (slowest *pb.QueueReport) {
	for _, column := range s.Columns {
		q := s.byObserver[column.Observer]
		if q == nil || !column.ThrottlesWrites || len(column.BackfillRow) > 0 {
			continue
		}
		report := &pb.QueueReport{
			RowCount: uint32(q.runnable.count), AgeMs: uint32(q.runnable.getAge(now).Milliseconds()),
		}
		if queuedAt, exists := s.GetOldestReady(column.Observer); exists {
			report.ClaimWaitMs = uint32(max(now.Sub(queuedAt), 0).Milliseconds())
		}
		if slowest == nil || report.AgeMs > slowest.AgeMs {
			slowest = report
		}
	}
	return slowest
}

// Inspect lists the notifications in memory of the rows [start, end), in no order.
func (s *Queues) Inspect(start, end []byte) (entries []*pb.InspectedEntry) {
	for observer, q := range s.byObserver {
		column := registration.FindColumn(s.Columns, observer).GetColumn()
		for row := range q.listRows(start, end) {
			state, cause := row.describeState()
			for _, timestamp := range row.timestamps {
				entries = append(entries, &pb.InspectedEntry{Row: []byte(row.key), Column: column, Timestamp: timestamp, Observer: observer, State: state, Cause: cause})
			}
		}
	}
	return entries
}
