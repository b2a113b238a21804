package rowcodec

import (
	"bytes"
	"fmt"
	"slices"

	"github.com/cutwater/cutwater/proto/pb"
)

// GetChunkSpan returns the least range [start, end) with all rows of chunk, or nil
// for an empty chunk. It accepts a malformed chunk.
func GetChunkSpan(chunk *pb.BackupChunk) (start, end []byte) {
	var last []byte
	includeRows := func(firstRow, lastRow []byte) {
		if start == nil || bytes.Compare(firstRow, start) < 0 {
			start = firstRow
		}
		if bytes.Compare(lastRow, last) > 0 {
			last = lastRow
		}
	}
	for _, batch := range []Batch{chunk.GetCells(), chunk.GetCounters()} {
		if span := batch.MeasureRows(); span.RowCount > 0 {
			includeRows(span.FirstRow, span.LastRow)
		}
	}
	for _, notification := range chunk.GetNotifications() {
		includeRows(notification.Row, notification.Row)
	}
	if start == nil {
		return nil, nil
	}
	return start, GetSuccessor(last)
}

// SelectChunkRows returns the part of chunk in the rows [start, end).
func SelectChunkRows(chunk *pb.BackupChunk, start, end []byte) *pb.BackupChunk {
	isSelected := func(row []byte) bool { return bytes.Compare(row, start) >= 0 && bytes.Compare(row, end) < 0 }
	return &pb.BackupChunk{
		Cells: Batch(chunk.Cells).Select(isSelected), Counters: Batch(chunk.Counters).Select(isSelected),
		Notifications: slices.DeleteFunc(slices.Clone(chunk.Notifications), func(notification *pb.BackupNotification) bool { return !isSelected(notification.Row) }),
	}
}

// ValidateChunk checks a chunk that came from a client, as Batch.Validate does.
func ValidateChunk(chunk *pb.BackupChunk, start, end []byte) error {
	for _, batch := range []Batch{chunk.GetCells(), chunk.GetCounters()} {
		if len(batch) > 0 {
			if _, err := batch.Validate(start, end); err != nil {
				return err
			}
		}
	}
	for _, notification := range chunk.GetNotifications() {
		if row := notification.Row; len(row) == 0 || bytes.Compare(row, start) < 0 || bytes.Compare(row, end) >= 0 || notification.Timestamp == 0 {
			return fmt.Errorf("notification of row %q is outside the request's range or has no timestamp", row)
		}
	}
	return nil
}
