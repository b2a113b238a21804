package routing

import (
	"github.com/cutwater/cutwater/proto/pb"
)

// CheckSenderHistory returns the refusal of request if its sender knows a later historyStart than this
// store, and asks the coordinators. Either the store has yet to learn of that history, or a rollback
// has lost it, so the store cannot adopt it from the sender.
func (r *Router) CheckSenderHistory(historyStart uint64, request *pb.Request) *pb.Failure {
	known := r.GetHistoryStart()
	if historyStart <= known || request.GetDescribe() != nil {
		return nil
	}
	if r.startRefresh(nil, 1); isReplicaRequest(request) {
		return nil
	}
	return pb.NewFailure(pb.Failure_WRONG_STORE,
		"the sender knows history start %d, but the coordinators have told the store only of %d; "+
			"after a rollback of the cluster, restart the sender", historyStart, known)
}

// isReplicaRequest reports whether request uses no snapshot, so that no history affects its result.
func isReplicaRequest(request *pb.Request) bool {
	switch request.Body.(type) {
	case *pb.Request_AwaitChecksum, *pb.Request_AwaitFreeze, *pb.Request_ReadCheckpoint, *pb.Request_StageImport,
		*pb.Request_OfferLeadership, *pb.Request_RenewClaim:
		return true
	default:
		return false
	}
}
