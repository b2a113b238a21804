package multiraft

import (
	"errors"
	"math"

	"github.com/cutwater/cutwater/internal/multiraft/raftlog"
)

// nonMemberReplicaID is the sender of the messages by which a replica raises its own commit index.
// Raft takes it for the leader, so no later membership may have it.
const nonMemberReplicaID uint64 = math.MaxInt64

// GetLastPosition returns the end of the replica's stored log.
func (g *Group) GetLastPosition() raftlog.Position { return g.getLogState().Last }

// GetStoredTerm returns the term in the replica's stored log.
func (g *Group) GetStoredTerm() uint64 { return g.getLogState().HardState.Term }

// CommitLog has the whole log applied, without a quorum. Any of its entries may have been
// committed with the vote of a lost replica. The group must never regain a quorum.
func (g *Group) CommitLog() (err error) {
	g.host.call(func() {
		switch {
		case g.isStopped:
			err = ErrStopped
		case g.leadership != nil:
			err = errors.New("the replica leads its group")
		default:
			g.commitThrough(g.GetLastPosition().Index, nonMemberReplicaID)
			g.markChanged()
		}
	})
	return err
}
