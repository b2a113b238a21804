package notification

import (
	"bytes"
	"slices"

	"github.com/cutwater/cutwater/internal/mvcc"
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
	weight := q.weight
	if q.backfillStep.isComplete() {
		weight = q.measureBlocked().weight + q.backfilledKeyBytes + q.backfilledCount*notificationOverhead
	}
	// This queue never spills and IsFull ignores the rows of a backfill, so only this limit bounds them.
	if column.ThrottlesWrites && (len(q.rows)+targetCount > (blockedBacklogFactor-1)*s.maxBacklog || q.keyBytes > blockedBacklogFactor/2*s.getKeyBytesLimit() || weight > s.maxWeight/2) {
		return 0
	}
	// These rows are blocked by the cluster, and those of a further step would be too.
	waitingCount := len(q.blocked)
	for row := range q.blocked {
		waitingCount -= min(row.blockage.failureCount, 1)
	}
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
	queuedCount := len(q.rows) - len(q.blocked) + waitingCount
	if queuedCount > targetCount/2 {
		return 0
	}
	return targetCount - queuedCount
}

// GetNotificationTimestamp returns the timestamp with which the backfill of column notifies
// each row. It returns zero if column is nil or has no backfill.
func GetNotificationTimestamp(column *pb.ObservedColumn) uint64 {
	if column.GetBackfillTimestamp() == 0 {
		return 0
	}
	return GetRegistrationTimestamp(column)
}

// ApplyBackfill stores the notifications of command, and returns the next columns and the
// notifications that are new. A command for another cursor or registration has no effect.
func ApplyBackfill(columns []*pb.ObservedColumn, writer *mvcc.Writer, command *pb.BackfillCommand) (_ []*pb.ObservedColumn, added []mvcc.Notification) {
	column := findSubscription(columns, command.Column)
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
		addNotification(row, GetNotificationTimestamp(column))
	}
	for index, timestamp := range command.ChangeTimestamps {
		addNotification(command.Rows[index], timestamp)
	}
	return putColumn(columns, column), added
}

// GetBackfillSpan returns the shard's rows of a table from firstRow on. start may be above end.
func GetBackfillSpan(shard *pb.ShardDescriptor, tablePrefix, firstRow []byte) (start, end []byte) {
	return getMaxRow(shard.Start, tablePrefix, firstRow), getMinRow(shard.End, GetTableEnd(tablePrefix))
}

// HasTableRows reports whether the range of shard has a row of the table of column.
func HasTableRows(shard *pb.ShardDescriptor, column *pb.ObservedColumn) bool {
	start, end := GetBackfillSpan(shard, column.TablePrefix, nil)
	return bytes.Compare(start, end) < 0
}

// GetTableEnd returns the least row key above those with tablePrefix.
func GetTableEnd(tablePrefix []byte) []byte {
	if len(tablePrefix) == 0 {
		return mvcc.MaxRow
	}
	end := bytes.Clone(tablePrefix)
	end[len(end)-1]++
	return end
}

func getMinRow(rows ...[]byte) []byte { return slices.MinFunc(rows, bytes.Compare) }

func getMaxRow(rows ...[]byte) []byte { return slices.MaxFunc(rows, bytes.Compare) }
