package replica

import (
	"encoding/binary"
	"fmt"
	"math"

	"github.com/cespare/xxhash/v2"
	"go.etcd.io/raft/v3/raftpb"
	"google.golang.org/protobuf/encoding/protowire"

	"github.com/cutwater/cutwater/internal/multiraft/raftlog"
	"github.com/cutwater/cutwater/proto/pb"
)

// Raft takes two entries with one term and index for equal. A leader that resumes from a VM
// snapshot breaks that rule: it appends again where it has forgotten its entries. So each proposal
// ends with a checksum of its data and of the preceding proposal of its term, and replicas compare
// those wherever Raft compares positions. Equal checksums then imply equal logs. The checksum of
// a log's base outlives its entry: in the log after a truncation, and in the state of a snapshot.

const (
	// checksumFieldNumber is unknown to every command and membership change, whose decoders skip it.
	checksumFieldNumber = 2047
	checksumBytes       = 8
	// ChecksumFieldBytes is the spare capacity with which the data of a proposal is not copied for the field.
	ChecksumFieldBytes = 2 + checksumBytes
)

// EntryChecksum identifies an entry and, within its term, all entries before it.
type EntryChecksum struct {
	Position raftlog.Position
	// Checksum is zero if it is unknown, or the entry is empty.
	Checksum uint64
}

// ConflictsWith reports whether the two are known to be different entries at one position.
func (c EntryChecksum) ConflictsWith(other EntryChecksum) bool {
	return c.Position == other.Position && c.Checksum != 0 && other.Checksum != 0 && c.Checksum != other.Checksum
}

// GetEntryChecksum takes the last bytes of an entry without the field, which are equal on all replicas too.
func GetEntryChecksum(entry *raftpb.Entry) EntryChecksum {
	return EntryChecksum{getEntryPosition(entry), getChecksum(entry.Data)}
}

func getEntryPosition(entry *raftpb.Entry) raftlog.Position {
	return raftlog.Position{Term: entry.GetTerm(), Index: entry.GetIndex()}
}

func newEntryChecksum(term, index, checksum uint64) EntryChecksum {
	return EntryChecksum{raftlog.Position{Term: term, Index: index}, checksum}
}

func getChecksum(data []byte) uint64 {
	if len(data) < checksumBytes {
		return 0
	}
	return binary.LittleEndian.Uint64(data[len(data)-checksumBytes:])
}

// appendChecksum adds the field to entry, which the leader is about to append. An empty entry stays empty.
func (l *leader) appendChecksum(entry *raftpb.Entry) {
	if len(entry.Data) == 0 || !l.config.HasProtobufCommands {
		return
	}
	digest := xxhash.NewWithSeed(l.lastChecksum)
	_, _ = digest.Write(entry.Data) // It never fails.
	l.lastChecksum = digest.Sum64()
	entry.Data = protowire.AppendFixed64(protowire.AppendTag(entry.Data, checksumFieldNumber, protowire.Fixed64Type), l.lastChecksum)
}

// describeEntry returns the zero value if the log lacks index, or only the disk has it. Such an entry
// is applied, so no message can replace it, and the comparison of a later entry covers it.
func (v *logView) describeEntry(index uint64) EntryChecksum {
	if index >= v.tail.entries[0].Position.Index {
		return v.tail.findChecksum(index)
	}
	if predecessor, exists := v.predecessors[index]; exists {
		return predecessor
	}
	if entries, _ := v.state.config.Log.GetCachedEntries(v.state.id, index, index+1, math.MaxUint64); len(entries) > 0 {
		return GetEntryChecksum(entries[0])
	}
	if stored := v.getStoredState(); stored.Base.Index == index {
		return EntryChecksum{stored.Base, stored.BaseChecksum}
	}
	return EntryChecksum{}
}

// findChecksum returns zero unless describeEntry has an entry of term at index.
func (v *logView) findChecksum(term, index uint64) uint64 {
	if own := v.describeEntry(index); own.Position.Term == term {
		return own.Checksum
	}
	return 0
}

func (v *logView) hasConflict(other EntryChecksum) bool {
	return other.Checksum != 0 && v.describeEntry(other.Position.Index).ConflictsWith(other)
}

// addChecksums sets pb.RaftMessage.Checksums. An acknowledgement needs that of its entry. A vote
// request needs one for each uncommitted entry, since the voter's log may end at any of them.
func (v *logView) addChecksums(message *pb.RaftMessage) (isSendable bool) {
	switch {
	case message.Type == int32(raftpb.MsgApp):
		return v.addPredecessorChecksum(message)
	case isAcknowledgement(message):
		message.Checksums = []uint64{v.findChecksum(message.Term, message.Index)}
	case isVoteRequest(message):
		for index := min(message.Index, v.state.node.BasicStatus().GetCommit()+1); index <= message.Index; index++ {
			message.Checksums = append(message.Checksums, v.findChecksum(message.LogTerm, index))
		}
	}
	return true
}

// addPredecessorChecksum returns false if the predecessor was truncated after Raft had created the
// append. The follower could not compare that entry.
func (v *logView) addPredecessorChecksum(message *pb.RaftMessage) (isKnown bool) {
	position, predecessor := raftlog.Position{Term: message.LogTerm, Index: message.Index}, v.lastSentEntries[message.To]
	if predecessor.Position != position {
		predecessor = v.describeEntry(message.Index)
	}
	if count := len(message.Entries); count > 0 {
		last := message.Entries[count-1]
		v.lastSentEntries[message.To] = newEntryChecksum(last.Term, last.Index, getChecksum(last.Data))
	}
	message.Checksums = []uint64{predecessor.Checksum}
	return predecessor.Position == position
}

// findConflict returns a position at which the log and that of the sender of message have different entries.
func (v *logView) findConflict(message *pb.RaftMessage) (position raftlog.Position, exists bool) {
	firstIndex := message.Index + 1 - uint64(len(message.Checksums))
	for offset, checksum := range message.Checksums {
		if other := newEntryChecksum(message.LogTerm, firstIndex+uint64(offset), checksum); v.hasConflict(other) {
			return other.Position, true
		}
	}
	for _, entry := range message.Entries {
		if other := newEntryChecksum(entry.Term, entry.Index, getChecksum(entry.Data)); v.hasConflict(other) {
			return other.Position, true
		}
	}
	return position, false
}

// rejectConflict reports whether message must be dropped, because its sender has another entry
// at a position of this log, or one of this leader's term that the leader lacks.
func (r *Replica) rejectConflict(message *pb.RaftMessage) (isRejected bool) {
	if (len(message.Checksums) == 0 && len(message.Entries) == 0) || message.Term < r.node.BasicStatus().GetTerm() {
		return false
	}
	if isAcknowledgement(message) && len(message.Checksums) > 0 {
		l := r.findLeader(message.Term)
		return l != nil && l.detectDivergence(message.Index, message.Checksums[0])
	}
	position, exists := r.log.findConflict(message)
	switch {
	case !exists:
	case isVoteRequest(message):
		r.config.Logger.Warn("no vote for a candidate that has another entry at the same term and index; a leader has resumed from a snapshot of its memory; "+
			"start all replicas and, if the coordinators still elect no leader, "+pb.RecoveryAdvice,
			"candidate", message.From, "term", position.Term, "index", position.Index)
	case message.Term == position.Term:
		r.endDivergedTerm(position)
	default:
		// The election of a later leader has shown that its entry is the valid one. Raft cannot
		// replace an entry by one of the same term.
		r.getOutput().Failure = fmt.Errorf("entry %d of term %d in group %d differs from the leader's, since a former leader resumed from a snapshot of its memory; "+
			"once the other replicas are up, move this data directory aside and start the node with an empty one", position.Index, position.Term, r.id.Group)
	}
	return exists
}

// detectDivergence ends the term if the leader lacks the entry of its term that a follower has at index.
func (l *leader) detectDivergence(index, checksum uint64) (isDiverged bool) {
	if index <= l.commitIndex || l.hasOwnEntry(index, checksum) {
		return false
	}
	l.endDivergedTerm(raftlog.Position{Term: l.term, Index: index})
	return true
}

// hasOwnEntry reports whether the leader has appended the entry of its term at index.
func (l *leader) hasOwnEntry(index, checksum uint64) bool {
	return index <= l.log.tail.getLast().Position.Index && !l.log.hasConflict(newEntryChecksum(l.term, index, checksum))
}

// endDivergedTerm ends the term of position, whose leader has lost that entry.
func (s *raftState) endDivergedTerm(position raftlog.Position) {
	s.config.Logger.Warn("log divergence within a term: its leader has resumed from a snapshot of its memory", "term", position.Term, "index", position.Index)
	s.raiseTerm(position.Term + 1)
	s.markChanged()
}
