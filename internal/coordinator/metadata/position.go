package metadata

import (
	"slices"

	"github.com/cutwater/cutwater/proto/pb"
)

const (
	// trimmedTermCount is the length to which data directory 6 trimmed pb.CoordinatorState.LastTermCommands.
	trimmedTermCount = 4096
	// recentChecksumCount covers the entries between two heartbeats of a store, so that those read no log.
	recentChecksumCount = 1024
)

// recordTermCommand notes an applied entry, whose termID may be zero. The caller holds s.mutex.
func (s *State) recordTermCommand(termID, index uint64) {
	if termID == 0 {
		return
	}
	commands := s.stored.LastTermCommands
	if s.getLastCommand().GetTermId() == termID {
		commands = commands[:len(commands)-1]
	}
	commands = append(commands, &pb.TermCommand{TermId: termID, Index: index})
	s.stored.LastTermCommands = commands
}

// getLastCommand returns nil if no command has had a term ID. The caller holds s.mutex.
func (s *State) getLastCommand() *pb.TermCommand {
	if commands := s.stored.LastTermCommands; len(commands) > 0 {
		return commands[len(commands)-1]
	}
	return nil
}

// HasAppliedCommand also returns true if command is nil, or precedes a list that may have been trimmed.
func (s *State) HasAppliedCommand(command *pb.TermCommand) bool {
	s.mutex.RLock()
	defer s.mutex.RUnlock()
	commands := s.stored.LastTermCommands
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

// GetPosition describes the last applied entry, for stores to remember.
func (s *State) GetPosition() *pb.CoordinatorPosition {
	s.mutex.RLock()
	defer s.mutex.RUnlock()
	return &pb.CoordinatorPosition{
		Generation: s.stored.Rebuild.GetGeneration(), Term: s.stored.AppliedTerm, Index: s.stored.AppliedIndex, LastCommand: s.getLastCommand(), Checksum: s.stored.AppliedChecksum,
	}
}

// HasRecentChecksum reports whether the entry at index is one of the last applied, and has checksum.
func (s *State) HasRecentChecksum(index, checksum uint64) bool {
	s.mutex.RLock()
	defer s.mutex.RUnlock()
	return s.recentChecksums[index%recentChecksumCount] == checksum
}
