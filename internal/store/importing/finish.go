package importing

import (
	"context"
	"time"

	"github.com/cutwater/cutwater/internal/network/rpc"
	"github.com/cutwater/cutwater/internal/store/leader"
	"github.com/cutwater/cutwater/proto/pb"
)

// A replica acknowledges the entry of an import without its files, and a member that staged them may
// have lost its disk since. So a quorum that commits the end of the import need not have its rows.

// finishTimeout bounds how long one attempt to finish delays the shard's moves.
const finishTimeout = 2 * time.Second

// ProposeRestoreStep commits step in the shard of l. A step that finishes an import fails with
// pb.ErrPending unless a quorum of the members respond, and have installed all its files.
func (i *Importer) ProposeRestoreStep(l *leader.Leader, step *pb.RestoreState) error {
	if err := i.checkTimeline(l.Context, step.GetTimelineId()); err != nil {
		return err
	}
	// The step may become the shard's state.
	if step = step.CloneVT(); step != nil {
		step.TimelineId = nil
	}
	if step.GetPhase() == pb.RestoreState_FINISHED && l.Replica.GetState().Restore.GetPhase() == pb.RestoreState_IMPORTING {
		// No further files are proposed meanwhile.
		l.Replica.MoveMutex.Lock()
		defer l.Replica.MoveMutex.Unlock()
		if err := i.waitForInstalledFiles(l); err != nil {
			return err
		}
	}
	return l.Propose(&pb.Command{Effect: &pb.Command_Restore{Restore: step}})
}

func (i *Importer) waitForInstalledFiles(l *leader.Leader) error {
	state := l.Replica.GetState()
	ctx, cancel := context.WithTimeout(l.Context, finishTimeout)
	defer cancel()
	members := state.Shard.Membership.Members
	installedNodeIDs := make(chan uint64, len(members))
	for _, member := range members {
		if member.NodeId != i.NodeID {
			go func() {
				if i.waitForCheckpoint(ctx, member.NodeId, state) {
					installedNodeIDs <- member.NodeId
				}
			}()
		}
	}
	hasInstalled := map[uint64]bool{i.NodeID: true}
	for !state.Shard.Membership.HasQuorum(func(nodeID uint64) bool { return hasInstalled[nodeID] }) {
		select {
		case nodeID := <-installedNodeIDs:
			hasInstalled[nodeID] = true
		case <-ctx.Done():
			i.Replicas.Logger.Warn("an import finishes once a quorum of the shard's stores has installed its files; start the stores that are down, or add disk space", "shard", state.Shard.Id)
			return pb.ErrPending
		}
	}
	return nil
}

// waitForCheckpoint reports whether the store nodeID stores a checkpoint at or after state, before ctx ends.
func (i *Importer) waitForCheckpoint(ctx context.Context, nodeID uint64, state *pb.ShardState) bool {
	for backoff := (rpc.Backoff{Initial: 5 * time.Millisecond, Max: 200 * time.Millisecond}); ; {
		// The call also has the peer store what it has applied.
		if stored, err := i.Replicas.FetchStoredReplica(ctx, nodeID, state.Shard); err == nil && stored.GetCheckpoint().GetState().GetAppliedIndex() >= state.AppliedIndex {
			return true
		}
		if backoff.Wait(ctx) != nil {
			return false
		}
	}
}
