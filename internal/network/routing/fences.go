package routing

import (
	"context"
	"fmt"

	"github.com/cutwater/cutwater/proto/pb"
)

// A store that the recovery of a lost quorum has fenced may only be cut off from the
// coordinators, and go on leading its shards. The fence precedes the start of the new history.
// So a process that has learned of a history reads the directory before its next request.

// isDirectoryCurrent reports whether the directory has the fences of the newest known history.
func (r *Router) isDirectoryCurrent() bool {
	return r.GetHistoryStart() <= r.lookupHistoryStart.Load()
}

// isRecoveryRequest reports whether request is exempt from that wait. Coordinators report no
// history during their rebuild, which may itself wait for the recovery of a shard. These
// requests belong to no transaction, and their sender chooses the store.
func isRecoveryRequest(request *pb.Request) bool {
	return request.GetDescribe() != nil || request.GetCommitLog() != nil || request.GetSalvage() != nil
}

// refreshDirectory returns once isDirectoryCurrent holds.
func (r *Router) refreshDirectory(ctx context.Context) error {
	for backoff := newBackoff(); ; {
		// An error leaves the directory as it is.
		if _ = r.Refresh(ctx, nil); r.isDirectoryCurrent() {
			return nil
		}
		if cause := r.wait(ctx, &backoff); cause != nil {
			return fmt.Errorf("read the stores of the new history from the coordinators: %w", cause)
		}
	}
}

// CheckSenderHistory returns the refusal of request if its sender knows a later historyStart than this
// store, and asks the coordinators. Either the store has yet to learn of that history, or a rollback
// has lost it, so the store cannot adopt it from the sender.
func (r *Router) CheckSenderHistory(historyStart uint64, request *pb.Request) *pb.Failure {
	known := r.GetHistoryStart()
	if historyStart <= known || isRecoveryRequest(request) {
		return nil
	}
	if r.startRefresh(nil, 1); isReplicaRequest(request) {
		return nil
	}
	return pb.NewFailure(pb.Failure_WRONG_STORE,
		"the sender knows history start %d, but the coordinators have told the store only of %d; after a rollback of the cluster, restart the sender", historyStart, known)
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
