package replica

import (
	"github.com/cutwater/cutwater/internal/multiraft/raftlog"
	"github.com/cutwater/cutwater/proto/pb"
)

// catchUp decides Status.IsUpToDate.
type catchUp struct {
	// leaderCommitIndex is the greatest commit index received, which may be past the log.
	// targetIndex is its value at the last tick, or zero.
	leaderCommitIndex, targetIndex uint64
	// queryNonce is not zero until a leader has reported leaderPosition, the end of its log. A replica that
	// has skipped recovery cannot otherwise tell that it lags: a heartbeat commits only what it has acknowledged.
	queryNonce     uint64
	leaderPosition raftlog.Position
}

func (c *catchUp) receiveLeaderPosition(reply *pb.RecoveryReply) {
	if c.queryNonce != 0 && c.queryNonce == reply.Nonce && !reply.IsAbsent {
		c.queryNonce, c.leaderPosition = 0, raftlog.Position{Term: reply.LastTerm, Index: reply.LastIndex}
	}
}

// updateCatchUp runs at every tick, also in a quiescent replica.
func (r *Replica) updateCatchUp() {
	switch c := &r.catchUp; {
	case r.status.IsUpToDate():
	case r.status.GetLeaderNodeID() == 0 || !r.recovery.IsCaughtUp():
		c.targetIndex = 0
	case r.leader == nil && c.queryNonce != 0:
		r.sendMessage(&pb.RaftMessage{To: r.node.BasicStatus().Lead, RecoveryQuery: &pb.RecoveryQuery{Nonce: c.queryNonce}})
	case r.leader == nil && !r.log.GetLastPosition().IsAtLeast(c.leaderPosition):
	case c.targetIndex != 0 && r.appliedIndex >= c.targetIndex:
		r.status.isUpToDate.Store(true)
	default:
		c.targetIndex = max(c.leaderCommitIndex, r.node.BasicStatus().GetCommit())
	}
}
