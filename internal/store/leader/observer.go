package leader

import (
	"cmp"

	"github.com/cutwater/cutwater/internal/protocol/registration"
	"github.com/cutwater/cutwater/internal/store/concurrency"
	"github.com/cutwater/cutwater/proto/pb"
)

// RegisterObserver adds an observed column to the shard's replicated state, and returns the
// registrations that result.
func (l *Leader) RegisterObserver(c Call, column *pb.ObservedColumn) (*pb.InspectResponse, error) {
	isChange, err := registration.GetRegistrations(l.Replica.GetState()).CheckRegistration(column)
	if isChange {
		if err := l.waitForEarlierCommits(c, column); err != nil {
			return nil, err
		}
		err = l.Propose(&pb.Command{Effect: &pb.Command_Observe{Observe: column}})
	} else {
		// A deposed leader may have missed the observer's removal.
		err = cmp.Or(l.ConfirmLeadership(), err)
	}
	return l.inspectRegistrations(), err
}

// waitForEarlierCommits precedes the first registration of a column without a backfill. The release of
// a lock notifies the observers that the shard has by then, even if its commit preceded the call.
func (l *Leader) waitForEarlierCommits(c Call, column *pb.ObservedColumn) error {
	if column.BackfillTimestamp != 0 || registration.FindSubscription(l.Replica.GetState().ObservedColumns, column) != nil {
		return nil
	}
	start, end := column.TablePrefix, registration.GetTableEnd(column.TablePrefix)
	l.mutex.Lock()
	candidates := l.indexes.Locks.ListCandidateLocks(concurrency.Read{Request: &pb.ReadRequest{}, Timestamp: column.LastCallTimestamp})
	l.mutex.Unlock()
	for _, lock := range candidates {
		for lock = lock.FindUnreleased(); lock != nil && lock.HasRowInRange(start, end); lock = lock.FindUnreleased() {
			if err := l.waitForSignal(c, lock.Released()); err != nil {
				return err
			}
		}
	}
	return nil
}

func (l *Leader) inspectRegistrations() *pb.InspectResponse {
	state := l.Replica.GetState()
	return &pb.InspectResponse{ObservedColumns: state.ObservedColumns, ObserverRemovals: state.ObserverRemovals}
}
