package store

import (
	"github.com/cutwater/cutwater/internal/store/notification"
	"github.com/cutwater/cutwater/proto/pb"
)

// getProgress returns values that stay true for ever, even if this leader has
// been deposed.
func (l *leader) getProgress(c call, request *pb.ProgressRequest) (*pb.ProgressResponse, error) {
	l.mutex.Lock()
	column := notification.FindColumn(l.notifications.Columns, request.Observer)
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
	stableTimestamp := l.stableTimestamp
	if column != nil {
		// A commit notifies only its own rows, so the locks of other rows do not delay an observer.
		stableTimestamp = l.concurrency.GetRangeStableTimestamp(start, end)
	}
	response := l.notifications.GetProgress(column, start, end, stableTimestamp)
	response.LockedRowCount = uint64(l.concurrency.CountLockedRows())
	return response
}
