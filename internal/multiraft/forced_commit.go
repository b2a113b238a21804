package multiraft

import (
	"github.com/cutwater/cutwater/internal/multiraft/raftlog"
	"github.com/cutwater/cutwater/proto/pb"
)

// CommitPosition has the log applied through a position that a snapshot shows to be
// committed. It has no effect unless the log has that entry.
func (g *Group) CommitPosition(position raftlog.Position) {
	g.enqueueEvent(func() { g.replica.CommitPosition(position) })
}

// CommitMembership tells the replica of a membership that is committed. If the leader was lost
// before it announced that, the previous membership may have no quorum to commit it again.
func (g *Group) CommitMembership(committed *pb.Membership) {
	g.enqueueEvent(func() { g.replica.CommitMembership(committed) })
}
