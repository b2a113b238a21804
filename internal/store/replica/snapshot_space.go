package replica

import (
	"slices"

	"github.com/cutwater/cutwater/internal/multiraft"
	"github.com/cutwater/cutwater/internal/multiraft/raftlog"
	"github.com/cutwater/cutwater/proto/pb"
)

// FreeSpaceForSnapshot deletes the replica that the snapshot would replace, if the disk holds only one
// of the two, and a quorum of the other members has all its data. The commit registry has the bounds
// of its promises.
func (s *Set) FreeSpaceForSnapshot(state *pb.ShardState, lackingBytes int64) {
	r := s.FindShardReplica(state.Shard)
	if r == nil || lackingBytes <= 0 || lackingBytes > r.Storage.Tree.GetStatus().DiskBytes || !s.isHeldByOtherQuorum(state) {
		return
	}
	_ = s.Engine.CheckError(s.WithLifecycle(s.ctx.Done(), func() error {
		hasCaughtUp := func() bool { return s.host.HasPosition(r.ID, multiraft.GetAppliedPosition(state)) }
		if s.FindShardReplica(state.Shard) != r || s.findMergeTarget(r) != nil ||
			s.quarantine.hasMergeTarget(r) || hasCaughtUp() {
			return nil
		}
		// Until it has stopped, the replica may catch up from a log, and acknowledge further entries.
		if s.stopReplica(r); hasCaughtUp() {
			return s.startReplica(r.ID.Group, false)
		}
		return s.deleteStoppedReplica(r, 0, nil)
	}))
}

// isHeldByOtherQuorum reports whether a quorum without this store has the data of a snapshot with state.
//
// Only a member that responds is a copy: a silent one may have lost its disk since it acknowledged the
// entries. It must also have applied the end of an import, whose entry it acknowledges without the files.
func (s *Set) isHeldByOtherQuorum(state *pb.ShardState) bool {
	if IsRestoring(state) {
		return false
	}
	replicasByNodeID := s.DescribePeers(state.Shard)
	return state.Shard.Membership.HasQuorum(func(nodeID uint64) bool {
		return slices.ContainsFunc(replicasByNodeID[nodeID], func(peer *pb.ReplicaDescription) bool {
			last := raftlog.Position{Term: peer.LastTerm, Index: peer.LastIndex}
			return peer.State.Shard.Id == state.Shard.Id && last.IsAtLeast(multiraft.GetAppliedPosition(state)) && peer.State.Restore.EqualVT(state.Restore)
		})
	})
}
