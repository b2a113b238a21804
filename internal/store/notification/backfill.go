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
}

// PlanBackfills returns a step for each backfill whose queue is short.
func (s *Queues) PlanBackfills() (steps []BackfillStep) {
	targetCount := max(min(maxBackfillRows, s.maxBacklog/backfillBacklogDivisor), 1)
	for _, column := range s.Columns {
		queuedCount := 0
		if q := s.byObserver[column.Observer]; q != nil {
			queuedCount = len(q.rows)
		}
		if len(column.BackfillRow) > 0 && queuedCount <= targetCount/2 {
			steps = append(steps, BackfillStep{column, targetCount - queuedCount})
		}
	}
	return steps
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
	for _, row := range command.Rows {
		if notification := (mvcc.Notification{Observer: column.Observer, Row: row, Timestamp: column.BackfillTimestamp}); writer.AddNotification(notification) {
			added = append(added, notification)
		}
	}
	return putColumn(columns, column), added
}

// GetBackfillSpan returns the shard's rows of a table from firstRow on. start may be above end.
func GetBackfillSpan(shard *pb.ShardDescriptor, tablePrefix, firstRow []byte) (start, end []byte) {
	return getMaxRow(shard.Start, tablePrefix, firstRow), getMinRow(shard.End, GetTableEnd(tablePrefix))
}

func hasTableRows(shard *pb.ShardDescriptor, column *pb.ObservedColumn) bool {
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
