package notification

import (
	"bytes"

	"github.com/cutwater/cutwater/internal/protocol/registration"
	"github.com/cutwater/cutwater/internal/storage/mvcc"
	"github.com/cutwater/cutwater/proto/pb"
)

// A backfill fills a shard's queue up to maxBackfillRows, and up to a fraction of the
// backlog limit, so that it follows the workers' pace and causes no refused write or spill.
const (
	maxBackfillRows        = 1024
	backfillBacklogDivisor = 4
)

// BackfillStep asks for the next rows of Column's backfill.
type BackfillStep struct {
	Column      *pb.ObservedColumn
	MaxRowCount int
	// MaxKeyBytes bounds the keys of those rows.
	MaxKeyBytes int
}

// PlanBackfills returns a step for each backfill whose queue is short, or has run its last step.
func (s *Queues) PlanBackfills() (steps []BackfillStep) {
	targetCount := s.getBackfillStepRows()
	for _, column := range s.Columns {
		if len(column.BackfillRow) == 0 {
			continue
		}
		if rowCount := s.measureBackfillCapacity(column, targetCount); rowCount > 0 {
			steps = append(steps, BackfillStep{column, rowCount, s.getStepKeyBytes()})
		}
	}
	return steps
}

func (s *Queues) getBackfillStepRows() int {
	return max(min(maxBackfillRows, s.maxBacklog/backfillBacklogDivisor), 1)
}

// measureBackfillCapacity returns how many rows the backfill of column may add to its queue.
// Rows on which the observer fails do not count, since they may never leave it.
func (s *Queues) measureBackfillCapacity(column *pb.ObservedColumn, targetCount int) int {
	q := s.byObserver[column.Observer]
	if q == nil {
		return targetCount
	}
	if column.ThrottlesWrites && s.isBackfillAtLimit(q) {
		return 0
	}
	// These rows are blocked by the cluster, and those of a further step would be too.
	waitingCount := q.blocked.Len() - q.failedCount
	if q.backfillStep.isComplete() && waitingCount <= targetCount/2 {
		return targetCount
	}
	if !s.hasWeightCapacity(q) {
		return 0
	}
	// Reloads of failing rows would otherwise keep the queue from ever being short enough.
	if s.Spills.GetByObserver()[column.Observer] != nil && s.hasReloadCapacity(q) {
		return targetCount
	}
	queuedCount := q.unblockedCount + waitingCount
	if queuedCount > targetCount/2 {
		return 0
	}
	return targetCount - queuedCount
}

// isBackfillAtLimit bounds the backfill of an observer that throttles writes. The ready rows of its
// queue are not spilled, and IsFull ignores the rows of a backfill.
func (s *Queues) isBackfillAtLimit(q *queue) bool {
	weight := q.weight
	if q.backfillStep.isComplete() {
		weight = q.blockedSize.weight + q.backfilledKeyBytes + q.backfilledCount*notificationOverhead
	}
	return len(q.rows)+s.getBackfillStepRows() > (blockedBacklogFactor-1)*s.maxBacklog || q.keyBytes > blockedBacklogFactor/2*s.getKeyBytesLimit() || weight > s.maxWeight/2
}

// isBackfillStoppedByFailures reports whether only a spill of the blocked rows of q lets the backfill of
// column, which throttles writes, continue.
func (s *Queues) isBackfillStoppedByFailures(column *pb.ObservedColumn, q *queue) bool {
	return len(column.BackfillRow) > 0 && 2*q.blockedBackfilledCount > len(q.rows) && s.isBackfillAtLimit(q)
}

// ApplyBackfill stores the notifications of command, and returns the next columns and the
// notifications that are new. A command for another cursor or registration has no effect.
func ApplyBackfill(columns []*pb.ObservedColumn, writer *mvcc.Writer, command *pb.BackfillCommand) (_ []*pb.ObservedColumn, added []mvcc.Notification) {
	column := registration.FindSubscription(columns, command.Column)
	if !column.EqualVT(command.Column) {
		return columns, nil
	}
	column = column.CloneVT()
	column.BackfillRow = bytes.Clone(command.NextRow)
	addNotification := func(row []byte, timestamp uint64) {
		if notification := (mvcc.Notification{Observer: column.Observer, Row: row, Timestamp: timestamp}); timestamp != 0 && writer.AddNotification(notification) {
			added = append(added, notification)
		}
	}
	for _, row := range command.Rows {
		addNotification(row, registration.GetNotificationTimestamp(column))
	}
	for index, timestamp := range command.ChangeTimestamps {
		addNotification(command.Rows[index], timestamp)
	}
	return registration.PutColumn(columns, column), added
}
