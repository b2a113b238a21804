package replica

import (
	"math"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/cutwater/cutwater/internal/multiraft/raftlog"
	"github.com/cutwater/cutwater/proto/pb"
)

// nonMemberReplicaID is the sender of the messages by which a replica raises its own commit index.
// Raft takes it for the leader, so no later membership may have it.
const nonMemberReplicaID uint64 = math.MaxInt64

// CommitPosition has the log applied through a committed position, if the log has that entry.
func (r *Replica) CommitPosition(position raftlog.Position) {
	r.markChanged()
	// Unlike a heartbeat, an append makes Raft compare the term of the entry.
	_ = r.node.Step(&raftpb.Message{
		Type: raftpb.MsgApp.Enum(), From: new(nonMemberReplicaID), Term: new(r.node.BasicStatus().GetTerm()),
		LogTerm: &position.Term, Index: &position.Index, Commit: &position.Index,
	})
}

// CommitMembership has the log applied through the entry of a committed membership, if the log has that.
func (r *Replica) CommitMembership(committed *pb.Membership) {
	r.commitRemoval(nonMemberReplicaID, committed)
}

// commitRemoval lets a replica learn from a removed one, which has destroyed itself and no
// longer votes, that the removal is committed. If the leader is lost too, the old membership
// has no quorum to commit it again.
//
// A membership names its term, in which only one leader has appended. So the first entry
// that proposes it is the committed one or precedes that in the same log.
func (r *Replica) commitRemoval(removedReplicaID uint64, committed *pb.Membership) {
	if committed.GetVersion() <= r.membership.Version || committed.FindReplica(removedReplicaID) != nil || r.leader != nil {
		return
	}
	for _, entry := range r.log.tail.changes {
		if entry.GetTerm() != committed.Term || !r.log.HasPosition(getEntryPosition(entry)) {
			continue
		}
		if _, next, err := DecodeMembershipChange(entry); err == nil && next.EqualVT(committed) {
			if entry.GetIndex() > r.node.BasicStatus().GetCommit() {
				r.commitThrough(entry.GetIndex(), removedReplicaID)
			}
			return
		}
	}
}

// commitThrough raises the commit index as a heartbeat of leaderID would.
func (r *Replica) commitThrough(index, leaderID uint64) {
	r.markChanged()
	_ = r.node.Step(&raftpb.Message{Type: raftpb.MsgHeartbeat.Enum(), From: &leaderID, Term: new(r.node.BasicStatus().GetTerm()), Commit: &index})
}
