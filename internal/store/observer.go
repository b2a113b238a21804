package store

import (
	"cmp"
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

// observe adds an observed column to the shard's replicated state, and returns the
// registrations that result.
func (l *leader) observe(column *pb.ObservedColumn) (*pb.InspectResponse, error) {
	isChange, err := notification.GetRegistrations(l.replica.state.Load()).CheckRegistration(column)
	if isChange {
		err = l.propose(&pb.Command{Effect: &pb.Command_Observe{Observe: column}}, nil)
	} else {
		// A deposed leader may have missed the observer's removal.
		err = cmp.Or(l.confirm(), err)
	}
	return l.inspectRegistrations(), err
}

func (l *leader) inspectRegistrations() *pb.InspectResponse {
	state := l.replica.state.Load()
	return &pb.InspectResponse{ObservedColumns: state.ObservedColumns, ObserverRemovals: state.ObserverRemovals}
}

func (a *applier) setObservedColumns(columns []*pb.ObservedColumn) {
	a.state.ObservedColumns = columns
	a.updateLeader(func(l *leader) { l.notifications.Columns = columns })
}

func (a *applier) setRegistrations(registrations notification.Registrations) {
	a.setObservedColumns(registrations.Columns)
	a.state.ObserverRemovals = registrations.Removals
}

// applyObserve keeps the notifications of an earlier registration of the same column.
func (a *applier) applyObserve(column *pb.ObservedColumn) {
	// Rebuilt coordinators start above MaxTimestamp, so that a later removal has a later timestamp.
	a.state.MaxTimestamp = max(a.state.MaxTimestamp, column.RegistrationTimestamp, column.LastCallTimestamp)
	if column.ReplacesConflicts {
		a.setRegistrations(notification.GetRegistrations(a.state).RemoveConflicts(column))
		a.dropUnregisteredNotifications(column.Observer)
	}
	a.setRegistrations(notification.GetRegistrations(a.state).Register(column))
	a.dropUnregisteredNotifications(column.Observer)
}

func (a *applier) applyRemoveObserver(removal *pb.RemoveObserverCommand) {
	a.state.MaxTimestamp = max(a.state.MaxTimestamp, removal.Timestamp)
	if notification.GetRegistrations(a.state).IsSuperseded(removal) {
		return
	}
	a.setRegistrations(notification.GetRegistrations(a.state).Remove(removal))
	a.dropUnregisteredNotifications(removal.Observer)
}

// mergeObservers adds the registrations and spills of absorbed, whose notifications the writer has.
func (a *applier) mergeObservers(absorbed *pb.ShardState, upgradesColumns bool) {
	merged := notification.MergeRegistrations(a.state, absorbed, upgradesColumns)
	removedObservers := merged.ListRemoved(a.state.ObservedColumns, absorbed.ObservedColumns)
	a.state.Spills = notification.MergeSpills(a.state.Spills, absorbed.Spills)
	a.setRegistrations(merged)
	for _, observer := range removedObservers {
		a.dropUnregisteredNotifications(observer)
	}
}

// dropUnregisteredNotifications has no effect if observer is registered.
func (a *applier) dropUnregisteredNotifications(observer string) {
	if notification.FindColumn(a.state.ObservedColumns, observer) != nil {
		return
	}
	a.writer.RemoveNotifications(observer)
	spills := notification.DiscardSpill(a.state.Spills, observer)
	a.state.Spills = spills
	a.updateLeader(func(l *leader) {
		l.notifications.RemoveObserver(observer)
		l.notifications.Spills = spills
	})
}

// adoptRegistrations updates the state and the writer of a salvaged shard by the
// registrations of all surviving replicas.
func adoptRegistrations(state *pb.ShardState, writer *mvcc.Writer, request *pb.SalvageRequest) {
	adopted := notification.GetRegistrations(state).Adopt(notification.Registrations{Columns: request.ObservedColumns, Removals: request.ObserverRemovals})
	for _, observer := range adopted.ListRemoved(state.ObservedColumns) {
		writer.RemoveNotifications(observer)
		state.Spills = notification.DiscardSpill(state.Spills, observer)
	}
	state.ObservedColumns, state.ObserverRemovals = adopted.Columns, adopted.Removals
}
