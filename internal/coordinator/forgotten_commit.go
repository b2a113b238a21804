package coordinator

import (
	"fmt"
	"slices"

	"github.com/cutwater/cutwater/internal/multiraft/raftlog"
	"github.com/cutwater/cutwater/proto/pb"
)

// The coordinators have no registry for their own commits. But each store remembers one from its
// last heartbeat, also in its barriers, and a leader hears from a store before its first timestamp.

const (
	// trimmedTermCount is the length to which data directory 6 trimmed pb.CoordinatorState.LastTermCommands.
	trimmedTermCount = 4096
	// recentChecksumCount covers the entries between two heartbeats of a store, so that those read no log.
	recentChecksumCount = 1024
)

// recordTermCommand notes an applied entry, whose termID may be zero. The caller holds r.mutex.
func (r *replica) recordTermCommand(termID, index uint64) {
	if termID == 0 {
		return
	}
	commands := r.state.LastTermCommands
	if r.getLastCommand().GetTermId() == termID {
		commands = commands[:len(commands)-1]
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

// hasAppliedCommand also returns true if command is nil, or precedes a list that may have been trimmed.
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
	return len(commands) >= trimmedTermCount && command.Index < commands[0].Index
}

func (r *replica) getPosition() *pb.CoordinatorPosition {
	r.mutex.RLock()
	defer r.mutex.RUnlock()
	return &pb.CoordinatorPosition{
		Generation: r.state.Rebuild.GetGeneration(), Term: r.state.AppliedTerm, Index: r.state.AppliedIndex, LastCommand: r.getLastCommand(), Checksum: r.state.AppliedChecksum,
	}
}

// hasReportedEntry reports whether the replica has the entry of reported, as far as it can tell.
func (r *replica) hasReportedEntry(reported *pb.CoordinatorPosition) (bool, error) {
	position := raftlog.Position{Term: reported.Term, Index: reported.Index}
	// The log alone cannot tell: that of a copy grows back to the same term and index, or is truncated past them.
	if !r.coordinator.host.HasPosition(r.group.GetID(), position) || !r.hasAppliedCommand(reported.LastCommand) {
		return false, nil
	}
	r.mutex.RLock()
	isRecent := r.recentChecksums[position.Index%recentChecksumCount] == reported.Checksum
	r.mutex.RUnlock()
	if isRecent {
		return true, nil
	}
	// A leader that resumes from a VM snapshot keeps its term ID too.
	hasOtherEntry, err := r.group.HasOtherStoredEntry(position, reported.Checksum)
	return !hasOtherEntry, err
}

// checkReportedPosition stops the node if the group has forgotten the commit of position, which may be nil.
func (l *leader) checkReportedPosition(position *pb.CoordinatorPosition) error {
	if position == nil || position.Generation != l.replica.getRebuild().GetGeneration() {
		return nil
	}
	if hasEntry, err := l.replica.hasReportedEntry(position); err != nil {
		l.Fail(err)
		return errNotLeader
	} else if hasEntry {
		return nil
	}
	// A deposed leader may lack the entry without any loss.
	if l.confirm() == nil {
		l.FailWithLostWrites(fmt.Errorf("a store has seen the commit of entry %d in term %d, which the coordinators have forgotten; rebuild them with --rebuild-from and --accept-data-loss",
			position.Index, position.Term))
	}
	return errNotLeader
}
