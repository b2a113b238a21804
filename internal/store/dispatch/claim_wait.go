package dispatch

import (
	"bytes"
	"time"

	"github.com/cutwater/cutwater/internal/protocol/registration"
	"github.com/cutwater/cutwater/proto/pb"
)

// waitForConditionalWrites delays a round's claim, by half a round at most, until the observed rows that
// are being replicated are queued. They would otherwise wait a whole round for the next claim.
func (d *Dispatcher) waitForConditionalWrites(request *pb.ClaimRequest) {
	period := d.Router.GetSchedule().GetPeriod()
	timer := time.NewTimer(period / 2)
	defer timer.Stop()
	for _, released := range d.listAwaitedWrites(request, time.Now().Add(-period)) {
		select {
		case <-released:
		case <-timer.C:
			return
		}
	}
}

// listAwaitedWrites returns none if a row has been ready since before backlogTime.
func (d *Dispatcher) listAwaitedWrites(request *pb.ClaimRequest, backlogTime time.Time) (releases []<-chan struct{}) {
	for _, l := range d.Leaders.ListLeaders() {
		indexes := l.LockIndexes()
		queuedAt, hasReadyRow := indexes.Notifications.GetOldestReady(request.Observer)
		if column := registration.FindColumn(indexes.Notifications.Columns, request.Observer); column != nil {
			for lock := range indexes.Locks.ListLocks() {
				if lock.IsConditionalWrite() && lock.Bound < request.Timestamp && bytes.HasPrefix(lock.FirstRow, column.TablePrefix) {
					releases = append(releases, lock.Released())
				}
			}
		}
		l.UnlockIndexes()
		if hasReadyRow && queuedAt.Before(backlogTime) {
			return nil
		}
	}
	return releases
}
