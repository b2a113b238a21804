package store

import (
	"cmp"
	"slices"

	"github.com/cutwater/cutwater/proto/pb"
)

// getProgress returns values that stay true for ever, even if this leader has
// been deposed.
func (l *leader) getProgress(c call, request *pb.ProgressRequest) (*pb.ProgressResponse, error) {
	l.mutex.Lock()
	column := findObservedColumn(l.observedColumns, request.Observer)
	if request.Observer != "" && column == nil {
		l.mutex.Unlock()
		if err := l.confirm(); err != nil {
			return nil, err
		}
		return nil, pb.NewFailure(pb.Failure_INVALID, "observer %q is not registered", request.Observer)
	}
	defer l.mutex.Unlock()
	return l.computeProgress(column, c.Start, c.End), nil
}

// computeProgress covers the notifications of column, which may be nil, in the rows
// [start, end). The caller holds the mutex.
func (l *leader) computeProgress(column *pb.ObservedColumn, start, end []byte) *pb.ProgressResponse {
	response := &pb.ProgressResponse{StableTimestamp: l.stableTimestamp, ProcessedTimestamp: l.stableTimestamp, ProcessedExceptQuarantined: l.stableTimestamp}
	response.LockedRowCount = uint64(l.concurrency.CountLockedRows())
	if q := l.notifications[column.GetObserver()]; q != nil {
		q.fillProgress(string(start), string(end), response)
	}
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

// fillProgress reports the rows [start, end) only: a client that has not learned
// of a merge asks this shard once for each of the former shards.
func (q *notificationQueue) fillProgress(start, end string, response *pb.ProgressResponse) {
	for _, row := range q.rows {
		if row.row < start || row.row >= end {
			continue
		}
		processed := slices.Min(row.timestamps) - 1
		response.ProcessedTimestamp = min(response.ProcessedTimestamp, processed)
		isQuarantined := row.isQuarantined()
		if !isQuarantined {
			response.ProcessedExceptQuarantined = min(response.ProcessedExceptQuarantined, processed)
		}
		if row.blockage == nil {
			response.Backlog++
			continue
		}
		response.BlockedCount++
		if isQuarantined {
			response.QuarantinedCount++
		}
		response.BlockedRows = append(response.BlockedRows, &pb.BlockedRow{
			Row: []byte(row.row), Cause: row.blockage.cause, Timestamp: slices.Min(row.timestamps), IsQuarantined: isQuarantined,
		})
	}
	slices.SortFunc(response.BlockedRows, func(first, second *pb.BlockedRow) int { return cmp.Compare(first.Timestamp, second.Timestamp) })
	response.BlockedRows = response.BlockedRows[:min(len(response.BlockedRows), maxReportedBlocked)]
}
