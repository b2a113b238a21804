package dispatch

import (
	"github.com/cutwater/cutwater/internal/protocol/registration"
	"github.com/cutwater/cutwater/internal/store/leader"
	"github.com/cutwater/cutwater/internal/store/replica"
	"github.com/cutwater/cutwater/proto/pb"
)

// GetProgress returns values that stay true until the observer's next backfill starts, even if
// this leader has been deposed.
func GetProgress(l *leader.Leader, c leader.Call, request *pb.ProgressRequest) (*pb.ProgressResponse, error) {
	if request.ConfirmsLeadership || (request.ExpectsBackfill && registration.FindColumn(l.Replica.GetState().ObservedColumns, request.Observer).GetBackfillTimestamp() == 0) {
		if err := l.ConfirmLeadership(); err != nil {
			return nil, err
		}
	}
	indexes := l.LockIndexes()
	column := registration.FindColumn(indexes.Notifications.Columns, request.Observer)
	if request.Observer != "" && column == nil {
		l.UnlockIndexes()
		if err := l.ConfirmLeadership(); err != nil {
			return nil, err
		}
		return nil, pb.NewFailure(pb.Failure_INVALID, "observer %q is not registered", request.Observer)
	}
	defer l.UnlockIndexes()
	response := computeProgress(l, indexes, column, c.Start, c.End)
	if request.RaisesViewFloor {
		l.RaiseViewFloor(response.StableTimestamp)
	}
	response.RegistryDelayMs = uint32(l.Replica.Group.GetRegistryDelay().Milliseconds())
	return response, nil
}

// computeProgress covers the notifications of column, which may be nil, in the rows
// [start, end). The caller has locked the indexes.
func computeProgress(l *leader.Leader, indexes *replica.Indexes, column *pb.ObservedColumn, start, end []byte) *pb.ProgressResponse {
	stableTimestamp := l.GetStableTimestamp()
	if column != nil {
		// A commit notifies only its own rows, so the locks of other rows do not delay an observer.
		stableTimestamp = indexes.Locks.GetRangeStableTimestamp(start, end)
	}
	response := indexes.Notifications.GetProgress(column, start, end, stableTimestamp)
	response.LockedRowCount = uint64(indexes.Locks.CountLockedRows())
	return response
}
