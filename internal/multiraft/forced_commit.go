package multiraft

import (
	"github.com/cutwater/cutwater/internal/multiraft/raftlog"
	"github.com/cutwater/cutwater/proto/pb"
)

// CommitLog has the whole log applied, without a quorum. Any of its entries may have been
// committed with the vote of a lost replica. The group must never regain a quorum.
func (g *Group) CommitLog() (err error) {
	g.host.runOnEventLoop(func() {
		if err = ErrStopped; !g.isStopped {
			err = g.replica.CommitLog()
		}
	})
	return err
}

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
