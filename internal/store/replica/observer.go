package replica

import (
	"time"

	"github.com/cutwater/cutwater/internal/protocol/registration"
	"github.com/cutwater/cutwater/internal/store/notification"
	"github.com/cutwater/cutwater/proto/pb"
)

func (a *applier) setObservedColumns(columns []*pb.ObservedColumn) {
	a.state.ObservedColumns = columns
	a.addEffect(func(leader *Indexes) { leader.Notifications.Columns = columns })
}

func (a *applier) setRegistrations(registrations registration.Registrations) {
	a.setObservedColumns(registrations.Columns)
	a.state.ObserverRemovals = registrations.Removals
}

// applyObserve keeps the notifications of an earlier registration of the same column.
func (a *applier) applyObserve(column *pb.ObservedColumn) {
	// A recovered cluster starts above MaxTimestamp, so that a later removal has a later timestamp.
	a.state.MaxTimestamp = max(a.state.MaxTimestamp, column.RegistrationTimestamp, column.LastCallTimestamp)
	if column.ReplacesConflicts {
		a.setRegistrations(registration.GetRegistrations(a.state).RemoveConflicts(column))
		a.dropUnregisteredNotifications(column.Observer)
	}
	a.setRegistrations(registration.GetRegistrations(a.state).Register(column))
	a.dropUnregisteredNotifications(column.Observer)
}

func (a *applier) applyRemoveObserver(removal *pb.RemoveObserverCommand) {
	a.state.MaxTimestamp = max(a.state.MaxTimestamp, removal.Timestamp)
	if registration.GetRegistrations(a.state).IsSuperseded(removal) {
		return
	}
	a.setRegistrations(registration.GetRegistrations(a.state).Remove(removal))
	a.dropUnregisteredNotifications(removal.Observer)
}

// mergeObservers adds the registrations and spills of rightState, whose notifications the writer has.
func (a *applier) mergeObservers(rightState *pb.ShardState, upgradesColumns bool) {
	merged := registration.MergeRegistrations(a.state, rightState, upgradesColumns)
	removedObservers := merged.ListRemoved(a.state.ObservedColumns, rightState.ObservedColumns)
	a.state.Spills = notification.MergeSpills(a.state.Spills, rightState.Spills)
	a.setRegistrations(merged)
	for _, observer := range removedObservers {
		a.dropUnregisteredNotifications(observer)
	}
}

// dropUnregisteredNotifications has no effect if observer is registered.
func (a *applier) dropUnregisteredNotifications(observer string) {
	if registration.FindColumn(a.state.ObservedColumns, observer) != nil {
		return
	}
	a.writer.RemoveNotifications(observer)
	spills := notification.DiscardSpill(a.state.Spills, observer)
	a.state.Spills = spills
	a.addEffect(func(leader *Indexes) {
		leader.Notifications.RemoveObserver(observer)
		leader.Notifications.Spills = spills
	})
}

func (a *applier) applyBackfill(command *pb.BackfillCommand) {
	columns, added := notification.ApplyBackfill(a.state.ObservedColumns, a.writer, command)
	a.setObservedColumns(columns)
	a.addEffect(func(leader *Indexes) {
		leader.Notifications.FollowBackfill(command.Column.Observer, added, time.Now())
		leader.Events.RecordForObserver(pb.EventNotifiedChanges, command.Column.Observer, len(added))
	})
}

func (a *applier) applySpill(command *pb.SpillCommand) {
	result := notification.ApplySpill(a.state, a.writer, command)
	a.state.Spills = result.State
	a.addEffect(func(leader *Indexes) { leader.Notifications.FollowSpill(result, time.Now()) })
}
