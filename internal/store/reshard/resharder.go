// Package reshard is the leader's side of the changes that the coordinator plans: splits, merges,
// replica moves and leadership transfers. Package replica applies their commands.
package reshard

import (
	"context"
	"log/slog"

	"github.com/cutwater/cutwater/internal/network/routing"
	"github.com/cutwater/cutwater/internal/store/leader"
	"github.com/cutwater/cutwater/internal/store/replica"
	"github.com/cutwater/cutwater/internal/store/storage"
	"github.com/cutwater/cutwater/proto/pb"
)

// Resharder drives the splits, merges and moves of the shards that one store leads. Their progress
// is in the replicated state, so it has only dependencies.
type Resharder struct {
	NodeID   uint64
	Replicas *replica.Set
	Engine   *storage.Engine
	Router   *routing.Router
	Logger   *slog.Logger
	// DescribePeer lists the replicas of the store nodeID. It returns nil if that does not respond.
	DescribePeer func(ctx context.Context, nodeID uint64) *pb.StoreDescription
}

// FinishPendingChanges confirms the pending splits, and aborts the merges that no request drives.
// The next pass repeats a failed attempt.
func (r *Resharder) FinishPendingChanges(pass leader.MaintenancePass) {
	for _, l := range pass.Leaders {
		state := l.Replica.GetState()
		if state.PendingSplit != nil {
			l.StartJob(leader.JobReshard, func() { _ = r.confirmSplit(l) })
		}
		if state.Merge != nil {
			l.StartJob(leader.JobReshard, func() { r.abortAbandonedMerge(l) })
		}
	}
}
