package coordinator

import (
	"fmt"
	"slices"

	"github.com/cutwater/cutwater/internal/multiraft/raftlog"
	"github.com/cutwater/cutwater/proto/pb"
)

// The coordinators have no registry for their own commits. But each store remembers one from its
// last heartbeat, also in its barriers, and a leader hears from a store before its first timestamp.

// maxTermCount bounds pb.CoordinatorState.LastTermCommands.
const maxTermCount = 4096

// recordTermCommand notes an applied entry, whose termID may be zero. The caller holds r.mutex.
func (r *replica) recordTermCommand(termID, index uint64) {
	if termID == 0 {
		return
	}
	commands := r.state.LastTermCommands
	if r.getLastCommand().GetTermId() == termID {
		commands = commands[:len(commands)-1]
	} else if len(commands) >= maxTermCount {
		commands = commands[1:]
	}
	commands = append(commands, &pb.TermCommand{TermId: termID, Index: index})
	r.state.LastTermCommands = commands
}

// getLastCommand returns nil if no command has had a term ID. The caller holds r.mutex.
func (r *replica) getLastCommand() *pb.TermCommand {
	if commands := r.state.LastTermCommands; len(commands) > 0 {
		return commands[len(commands)-1]
	}
	return nil
}

// hasAppliedCommand also returns true if command is nil, or precedes the recorded terms.
func (r *replica) hasAppliedCommand(command *pb.TermCommand) bool {
	r.mutex.RLock()
	defer r.mutex.RUnlock()
	commands := r.state.LastTermCommands
	if command == nil {
		return true
	}
	for _, last := range slices.Backward(commands) {
		if last.TermId == command.TermId {
			return command.Index <= last.Index
		}
	}
	return len(commands) >= maxTermCount && command.Index < commands[0].Index
}

func (r *replica) getPosition() *pb.CoordinatorPosition {
	r.mutex.RLock()
	defer r.mutex.RUnlock()
	return &pb.CoordinatorPosition{Generation: r.state.Rebuild.GetGeneration(), Term: r.state.AppliedTerm, Index: r.state.AppliedIndex, LastCommand: r.getLastCommand()}
}

// checkReportedPosition stops the node if the group has forgotten the commit of position, which may be nil.
func (l *leader) checkReportedPosition(position *pb.CoordinatorPosition) error {
	if position == nil || position.Generation != l.replica.getRebuild().GetGeneration() {
		return nil
	}
	// The log alone cannot tell: that of a copy grows back to the same term and index, or is truncated past them.
	if l.host.HasPosition(l.replica.group.GetID(), raftlog.Position{Term: position.Term, Index: position.Index}) && l.replica.hasAppliedCommand(position.LastCommand) {
		return nil
	}
	// A deposed leader may lack the entry without any loss.
	if l.confirm() == nil {
		l.FailWithLostWrites(fmt.Errorf("a store has seen the commit of entry %d in term %d, which the coordinators have forgotten; rebuild them with --rebuild-from",
			position.Index, position.Term))
	}
	return errNotLeader
}
