package leader

import (
	"cmp"

	"github.com/cutwater/cutwater/internal/registration"
	"github.com/cutwater/cutwater/proto/pb"
)

// RegisterObserver adds an observed column to the shard's replicated state, and returns the
// registrations that result.
func (l *Leader) RegisterObserver(column *pb.ObservedColumn) (*pb.InspectResponse, error) {
	isChange, err := registration.GetRegistrations(l.Replica.GetState()).CheckRegistration(column)
	if isChange {
		err = l.Propose(&pb.Command{Effect: &pb.Command_Observe{Observe: column}})
	} else {
		// A deposed leader may have missed the observer's removal.
		err = cmp.Or(l.ConfirmLeadership(), err)
	}
	return l.inspectRegistrations(), err
}

func (l *Leader) inspectRegistrations() *pb.InspectResponse {
	state := l.Replica.GetState()
	return &pb.InspectResponse{ObservedColumns: state.ObservedColumns, ObserverRemovals: state.ObserverRemovals}
}
