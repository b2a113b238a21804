package multiraft

import (
	"github.com/cutwater/cutwater/internal/multiraft/raftlog"
	"github.com/cutwater/cutwater/proto/pb"
)

// HasKeptUp reports whether, at any time since it started, the replica had recovered
// and had applied all that its leader had committed one tick earlier.
func (g *Group) HasKeptUp() bool { return g.hasKeptUp.Load() }

// positionQuery asks for the end of the leader's log. A replica that has skipped recovery
// cannot otherwise tell that it lags: a heartbeat commits only what it has acknowledged.
type positionQuery struct {
	nonce uint64
	// position is nil until a leader has answered.
	position *raftlog.Position
}

// hasReachedLeaderPosition repeats the positionQuery, if there is one, until it is answered.
func (g *Group) hasReachedLeaderPosition() bool {
	switch query := g.positionQuery; {
	case query == nil || g.leadership != nil:
		return true
	case query.position == nil:
		g.send(&pb.RaftMessage{To: g.node.BasicStatus().Lead, RecoveryQuery: &pb.RecoveryQuery{Nonce: query.nonce}})
		return false
	default:
		return g.GetLastPosition().IsAtLeast(*query.position)
	}
}

func (g *Group) receiveLeaderPosition(reply *pb.RecoveryReply) {
	if query := g.positionQuery; query != nil && query.nonce == reply.Nonce && !reply.IsAbsent {
		query.position = &raftlog.Position{Term: reply.LastTerm, Index: reply.LastIndex}
	}
}

// updateKeptUp runs at every tick, also in a quiescent replica.
func (g *Group) updateKeptUp() {
	switch {
	case g.HasKeptUp():
	case g.GetLeaderNodeID() == 0 || !g.recovery.IsCaughtUp():
		g.keepUpIndex = 0
	case !g.hasReachedLeaderPosition():
	case g.keepUpIndex != 0 && g.appliedIndex >= g.keepUpIndex:
		g.hasKeptUp.Store(true)
	default:
		g.keepUpIndex = max(g.leaderCommitIndex, g.node.BasicStatus().GetCommit())
	}
}
