package leader

import (
	"time"

	"github.com/cutwater/cutwater/internal/network/rpc"
	"github.com/cutwater/cutwater/internal/protocol/pacing"
	"github.com/cutwater/cutwater/internal/protocol/rowcodec"
	"github.com/cutwater/cutwater/internal/store/notification"
	"github.com/cutwater/cutwater/proto/pb"
)

// bulkQueueDelay is how long bulk writes may keep a row unprocessed beyond the round that
// it waits for a claim. With a round for ingest and one for the stable timestamp, that
// keeps freshness under 2 s on the longest schedule.
const bulkQueueDelay = 500 * time.Millisecond

// admitBulkWrite waits for capacity in the window of each observer that throttles writes to
// rows. The caller does not hold the mutex.
func (l *Leader) admitBulkWrite(deadline time.Time, rows rowcodec.Batch, rowCount int) error {
	schedule := l.set.Router.GetSchedule()
	for _, column := range l.Replica.GetState().ObservedColumns {
		if !column.ThrottlesWrites || !notifiesObserver(rows, column) {
			continue
		}
		for !l.tryAdmitBulkRows(column.Observer, rowCount, schedule) {
			if time.Now().After(deadline) {
				return pb.NewFailure(pb.Failure_OVERLOADED, "in shard %d, observer %q has no capacity for bulk writes: earlier rows are not processed yet", l.Shard.Id, column.Observer)
			}
			if rpc.Sleep(l.Context, schedule.GetTickDelay(time.Now())) != nil {
				return pb.ErrWrongStore
			}
		}
	}
	return nil
}

func (l *Leader) tryAdmitBulkRows(observer string, rowCount int, schedule pacing.Schedule) bool {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	window := l.bulkWindows[observer]
	if window == nil {
		window = &notification.BulkWindow{}
		l.bulkWindows[observer] = window
	}
	// The writes that wake at one tick share a measurement.
	if now := time.Now(); now.Sub(window.GetUpdateTime()) >= schedule.GetTick()/2 {
		backlog := l.indexes.Notifications.MeasureBacklog(observer, now)
		for lock := range l.indexes.Locks.ListLocks() {
			if lock.IsConditionalWrite() {
				backlog.RowCount += lock.RowCount
			}
		}
		window.Update(backlog, schedule.GetPeriod()+bulkQueueDelay, now)
	}
	return window.TryAdmit(rowCount)
}
