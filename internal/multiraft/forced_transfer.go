package multiraft

import (
	"slices"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/cutwater/cutwater/proto/pb"
)

// ForceLeadershipTransfer is TransferLeadership for a leader with delayed links. Raft would
// abort a transfer whose last append is not acknowledged within an election timeout, so the
// successor is told to campaign without that wait. If it then lacks entries, it may lose
// the election, which another voter wins.
func (g *Group) ForceLeadershipTransfer(nodeID uint64) (isOffered bool) {
	g.host.call(func() {
		member := g.membership.FindNode(nodeID)
		if g.leadership != nil && isVoter(member) && !member.IsOutgoing && slices.Contains(g.listCaughtUpReplicas(), member.ReplicaId) {
			// This stops the appends, which the successor would lack.
			g.node.TransferLeader(member.ReplicaId)
			g.send(&pb.RaftMessage{To: member.ReplicaId, Term: g.leadership.term, Type: int32(raftpb.MsgTimeoutNow)})
			g.markChanged()
			isOffered = true
		}
	})
	return isOffered
}
