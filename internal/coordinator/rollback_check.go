package coordinator

import (
	"fmt"

	"github.com/cutwater/cutwater/internal/coordinator/leadership"
	"github.com/cutwater/cutwater/internal/multiraft/raftlog"
	"github.com/cutwater/cutwater/proto/pb"
)

// The coordinators have no registry for their own commits. But each store remembers one from its
// last heartbeat, also in its barriers, and a leader hears from a store before its first timestamp.

// hasReportedEntry reports whether the replica has the entry of reported, as far as it can tell.
func (c *coordinator) hasReportedEntry(term *leadership.Term, reported *pb.CoordinatorPosition) (bool, error) {
	position := raftlog.Position{Term: reported.Term, Index: reported.Index}
	// The log alone cannot tell: that of a copy grows back to the same term and index, or is truncated past them.
	if !c.host.HasPosition(term.Group.GetID(), position) || !term.State.HasAppliedCommand(reported.LastCommand) {
		return false, nil
	}
	if term.State.HasRecentChecksum(position.Index, reported.Checksum) {
		return true, nil
	}
	// A leader that resumes from a VM snapshot keeps its term ID too.
	hasOtherEntry, err := term.Group.HasOtherStoredEntry(position, reported.Checksum)
	return !hasOtherEntry, err
}

// checkReportedPosition stops the node if the group has forgotten the commit of position, which may be nil.
func (c *coordinator) checkReportedPosition(term *leadership.Term, position *pb.CoordinatorPosition) error {
	if position == nil || position.Generation != term.State.GetRebuild().GetGeneration() {
		return nil
	}
	hasEntry, err := c.hasReportedEntry(term, position)
	if err == nil && !hasEntry {
		// A deposed leader may lack the entry without any loss. So may a current one whose followers
		// have committed it first, until the confirmation has waited for its own log and state.
		if err := term.ConfirmLeadership(); err != nil {
			return err
		}
		hasEntry, err = c.hasReportedEntry(term, position)
	}
	switch {
	case err != nil:
		c.node.Fail(err)
	case hasEntry:
		return nil
	case term.Context.Err() == nil:
		// After the term, a snapshot may have replaced the replica that term refers to.
		c.node.FailWithLostWrites(fmt.Errorf(
			"a store has seen the commit of entry %d in term %d, which the coordinators have forgotten; %s",
			position.Index, position.Term, pb.RecoveryAdvice))
	}
	return leadership.ErrNotLeader
}
