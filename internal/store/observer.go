package store

import (
	"time"

	"github.com/cutwater/cutwater/internal/mvcc"
	"github.com/cutwater/cutwater/internal/store/notification"
	"github.com/cutwater/cutwater/proto/pb"
)

// loadQueues returns the notification queues of a new leader of r.
func (r *replica) loadQueues() *notification.Queues {
	s, now := r.store, time.Now()
	queues := notification.NewQueues(r.state.Load(), s.config.MaxBacklog, func(observer string) func() { return s.getDispatcher(observer).wakeUp })
	queues.Add(r.writer.ListNotifications(), now)
	queues.RestoreClaims(s.claims.ListLive(now), now)
	return queues
}

// addNotifications follows stored notifications. The caller holds the mutex.
func (l *leader) addNotifications(notifications []mvcc.Notification) {
	if len(notifications) > 0 {
		l.notifications.Add(notifications, time.Now())
	}
}

// observe adds an observed column to the shard's replicated state.
func (l *leader) observe(column *pb.ObservedColumn) error {
	if isChange, err := notification.CheckRegistration(l.replica.state.Load().ObservedColumns, column); err != nil {
		return err
	} else if !isChange {
		// A deposed leader may have missed the observer's removal.
		return l.confirm()
	}
	return l.propose(&pb.Command{Effect: &pb.Command_Observe{Observe: column}}, nil)
}

func (a *applier) setObservedColumns(columns []*pb.ObservedColumn) {
	a.state.ObservedColumns = columns
	a.updateLeader(func(l *leader) { l.notifications.Columns = columns })
}

func (a *applier) applyRemoveObserver(observer string) {
	a.setObservedColumns(notification.RemoveColumn(a.state.ObservedColumns, observer))
	a.writer.RemoveNotifications(observer)
	spills := notification.DiscardSpill(a.state.Spills, observer)
	a.state.Spills = spills
	a.updateLeader(func(l *leader) {
		l.notifications.RemoveObserver(observer)
		l.notifications.Spills = spills
	})
}
