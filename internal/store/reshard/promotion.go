package reshard

import (
	"context"
	"slices"
	"time"

	"github.com/cutwater/cutwater/internal/network/rpc"
	"github.com/cutwater/cutwater/internal/store/leader"
	"github.com/cutwater/cutwater/proto/pb"
)

// A replica acknowledges the entry of an import without its files. So a learner whose log has caught up
// becomes a voter only once it has applied every import: the voter that it replaces may be one of the
// quorum that has those files.

const (
	// promotionTimeout bounds how long one step of a move delays the shard's imports.
	promotionTimeout      = 2 * time.Second
	promotionPollInterval = 20 * time.Millisecond
)

// waitForImportedFiles returns pb.ErrPending if the store nodeID has a learner that lacks an import. The
// caller holds the replica's MoveMutex, so no import is proposed before the change of the membership.
func (r *Resharder) waitForImportedFiles(ctx context.Context, l *leader.Leader, nodeID uint64) error {
	state := l.Replica.GetState()
	if state.Restore == nil || !state.Shard.Membership.FindNode(nodeID).GetIsLearner() {
		return nil
	}
	hasImports := func(learner *pb.ShardState) bool { return learner.Restore.EqualVT(state.Restore) }
	if state.Restore.Phase == pb.RestoreState_IMPORTING {
		// A replica has stored an import once it applies a later entry.
		if err := l.ProposeMaintenance(&pb.MaintenanceCommand{}); err != nil {
			return err
		}
		hasImports = func(learner *pb.ShardState) bool { return learner.AppliedIndex > state.AppliedIndex }
	}
	ctx, cancel := context.WithTimeout(ctx, promotionTimeout)
	defer cancel()
	for !slices.ContainsFunc(r.DescribePeer(ctx, nodeID).GetReplicas(), func(described *pb.ReplicaDescription) bool {
		return described.State.Shard.Id == state.Shard.Id && hasImports(described.State)
	}) {
		if rpc.Sleep(ctx, promotionPollInterval) != nil {
			return pb.ErrPending
		}
	}
	return nil
}
