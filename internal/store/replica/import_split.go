package replica

import (
	"context"
	"fmt"
	"slices"

	"github.com/cutwater/cutwater/internal/multiraft/raftlog"
	"github.com/cutwater/cutwater/internal/storage/lsm/table"
	"github.com/cutwater/cutwater/internal/storage/lsm/transfer"
	"github.com/cutwater/cutwater/proto/pb"
)

// After an import, the majority that commits a split need not be the one that holds the imported
// files. So while the split is pending, no replica skips it without a copy of the right shard: one
// catalog edit installs both.

// findSplitOffHolder returns the local replica that would skip the pending split of state, or nil.
func (s *Set) findSplitOffHolder(state *pb.ShardState) *Replica {
	if state.Restore == nil || state.PendingSplit == nil {
		return nil
	}
	if holder := s.FindReplica(state.PendingSplit.Row); slices.Contains(s.listOverlappingReplicas(state.Shard), holder) {
		return holder
	}
	return nil
}

// fetchSplitOffReplica returns the right shard of the pending split of state, from any member. The
// image is empty if this store needs none. The caller must release its runs.
func (s *Set) fetchSplitOffReplica(ctx context.Context, state *pb.ShardState) (Image, error) {
	if s.findSplitOffHolder(state) == nil {
		return Image{}, nil
	}
	receiver := transfer.NewReceiver(s.ctx, s.Engine.Directory, 0)
	defer receiver.Close()
	err := transfer.ErrFileNotFound
	for _, member := range state.Shard.Membership.Members {
		if member.NodeId == s.NodeID {
			continue
		}
		var stored *pb.StoredReplica
		if stored, err = s.FetchStoredReplica(ctx, member.NodeId, &pb.ShardDescriptor{Start: state.PendingSplit.Row}); err != nil {
			continue
		}
		right := Image{Checkpoint: stored.Checkpoint}
		if right.Runs, err = s.FetchRuns(ctx, receiver, stored.Runs, member.NodeId); err == nil {
			return right, nil
		}
	}
	return Image{}, fmt.Errorf("%w: fetch the shard that was split off shard %d: %w",
		table.ErrIncompleteTransfer, state.Shard.Id, err)
}

// includeSplitOffReplica takes the replicas that left replaces, and returns all that are replaced
// and all images to install. The caller holds the lifecycle lock.
func (s *Set) includeSplitOffReplica(replaced []*Replica, left, right Image) ([]*Replica, []Image, error) {
	if s.findSplitOffHolder(left.Checkpoint.State) == nil {
		return replaced, []Image{left}, nil
	}
	// Each of these conditions ends once the split is confirmed.
	refusal := fmt.Errorf("the shard that was split off shard %d cannot be installed with it",
		left.Checkpoint.State.Shard.Id)
	if right.Checkpoint == nil {
		return nil, nil, refusal
	}
	shard := right.Checkpoint.State.Shard
	if id := (raftlog.ID{Group: shard.Id, Replica: shard.Membership.FindNode(s.NodeID).GetReplicaId()}); id.Replica == 0 || s.IsRemoved(id) || s.Engine.Catalog.HasReplica(shard.Id) || s.quarantine.checkRows(shard) != nil {
		return nil, nil, refusal
	}
	for _, r := range s.listOverlappingReplicas(shard) {
		if slices.Contains(replaced, r) {
			continue
		} else if !IsMergedAway(r.GetShard(), shard) {
			return nil, nil, refusal
		}
		replaced = append(replaced, r)
	}
	return replaced, []Image{left, right}, nil
}
