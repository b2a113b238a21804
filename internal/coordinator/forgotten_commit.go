package coordinator

import (
	"fmt"

	"github.com/cutwater/cutwater/internal/multiraft/raftlog"
	"github.com/cutwater/cutwater/proto/pb"
)

// The coordinators have no registry for their own commits. But each store remembers one from its
// last heartbeat, also in its barriers, and a leader hears from a store before its first timestamp.

func (r *replica) getPosition() *pb.CoordinatorPosition {
	r.mutex.RLock()
	defer r.mutex.RUnlock()
	return &pb.CoordinatorPosition{Generation: r.state.Rebuild.GetGeneration(), Term: r.state.AppliedTerm, Index: r.state.AppliedIndex}
}

// checkReportedPosition stops the node if the group has forgotten the commit of position, which may be nil.
func (l *leader) checkReportedPosition(position *pb.CoordinatorPosition) error {
	if position == nil || position.Generation != l.replica.getRebuild().GetGeneration() ||
		l.host.HasPosition(l.replica.group.GetID(), raftlog.Position{Term: position.Term, Index: position.Index}) {
		return nil
	}
	// A deposed leader may lack the entry without any loss.
	if l.confirm() == nil {
		l.FailWithLostWrites(fmt.Errorf("a store has seen the commit of entry %d in term %d, which the coordinators have forgotten; rebuild them with --rebuild-from",
			position.Index, position.Term))
	}
	return errNotLeader
}
