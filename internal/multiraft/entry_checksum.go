package multiraft

import (
	"encoding/binary"
	"fmt"
	"math"
	"slices"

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
	// retainedChecksumCount is how many checksums of applied entries stay in memory, which covers
	// a follower that keeps up.
	retainedChecksumCount = 64
)

type positionChecksum struct {
	position raftlog.Position
	checksum uint64
}

// appendChecksum adds the field to entry, which the leader is about to append. An empty entry stays empty.
func (g *Group) appendChecksum(entry *raftpb.Entry) {
	if len(entry.Data) == 0 || !g.host.config.HasProtobufCommands {
		return
	}
	l := g.leadership
	digest := xxhash.NewWithSeed(l.lastChecksum)
	_, _ = digest.Write(entry.Data) // It never fails.
	l.lastChecksum = digest.Sum64()
	field := protowire.AppendFixed64(protowire.AppendTag(nil, checksumFieldNumber, protowire.Fixed64Type), l.lastChecksum)
	entry.Data = slices.Concat(entry.Data, field)
}

// getChecksum returns zero for an empty entry. For an entry without the field it returns the last
// bytes, which are equal on all replicas too.
func getChecksum(data []byte) uint64 {
	if len(data) < checksumBytes {
		return 0
	}
	return binary.LittleEndian.Uint64(data[len(data)-checksumBytes:])
}

// recordChecksums notes entries that Raft has added to the log, and that may not be written yet.
func (g *Group) recordChecksums(entries []*raftpb.Entry) {
	if len(entries) == 0 {
		return
	}
	kept := g.checksums
	for len(kept) > 0 && kept[len(kept)-1].position.Index >= entries[0].GetIndex() {
		kept = kept[:len(kept)-1]
	}
	for len(kept) > 0 && kept[0].position.Index+retainedChecksumCount < g.appliedIndex {
		kept = kept[1:]
	}
	for _, entry := range entries {
		kept = append(kept, positionChecksum{raftlog.Position{Term: entry.GetTerm(), Index: entry.GetIndex()}, getChecksum(entry.Data)})
	}
	g.checksums = kept
}

// findChecksum returns zero if the entry at position is empty, or neither in the log nor its base.
func (g *Group) findChecksum(position raftlog.Position) uint64 {
	if len(g.checksums) > 0 && position.Index >= g.checksums[0].position.Index {
		if offset := position.Index - g.checksums[0].position.Index; offset < uint64(len(g.checksums)) && g.checksums[offset].position == position {
			return g.checksums[offset].checksum
		}
		return 0
	}
	if term, err := g.host.config.Log.GetTerm(g.id, position.Index); err != nil || term != position.Term {
		return 0
	}
	stored, err := g.readChecksum(position.Index)
	if err != nil {
		panic(readFailure{g, err})
	}
	// The log writer may have replaced the entry since its term was read.
	if stored.position != position {
		return 0
	}
	return stored.checksum
}

// readChecksum describes the stored entry or the base at index, and returns the zero value if the
// log has neither. Any goroutine may call it.
func (g *Group) readChecksum(index uint64) (positionChecksum, error) {
	log := g.host.config.Log
	entries, err := log.GetEntries(g.id, index, index+1, math.MaxUint64)
	if isReadFailure(err) {
		return positionChecksum{}, err
	}
	if err == nil {
		return positionChecksum{raftlog.Position{Term: entries[0].GetTerm(), Index: index}, getChecksum(entries[0].Data)}, nil
	}
	if state, _ := log.GetState(g.id); state.Base.Index == index {
		return positionChecksum{state.Base, state.BaseChecksum}, nil
	}
	return positionChecksum{}, nil
}

// hasOtherEntry reports whether the log has an entry at position whose checksum is not the given
// one. A checksum of zero is unknown.
func (g *Group) hasOtherEntry(position raftlog.Position, checksum uint64) bool {
	if checksum == 0 {
		return false
	}
	own := g.findChecksum(position)
	return own != 0 && own != checksum
}

// HasOtherStoredEntry is hasOtherEntry for the written part of the log. Any goroutine may call it.
func (g *Group) HasOtherStoredEntry(position raftlog.Position, checksum uint64) (bool, error) {
	stored, err := g.readChecksum(position.Index)
	return stored.position == position && stored.checksum != 0 && checksum != 0 && stored.checksum != checksum, err
}

// getLastChecksum describes the last entry of the log.
func (g *Group) getLastChecksum() positionChecksum {
	if len(g.checksums) == 0 {
		last := g.getLogState().Last
		g.checksums = append(g.checksums, positionChecksum{last, g.findChecksum(last)})
	}
	return g.checksums[len(g.checksums)-1]
}

// addChecksums sets pb.RaftMessage.Checksums. An append needs that of its predecessor, and an
// acknowledgement that of its entry. A vote request needs one for each uncommitted entry, since
// the voter's log may end at any of them.
func (g *Group) addChecksums(message *pb.RaftMessage) {
	term, firstIndex := message.LogTerm, message.Index
	switch {
	case isAcknowledgement(message):
		term = message.Term
	case isVoteRequest(message):
		firstIndex = min(firstIndex, g.node.BasicStatus().GetCommit()+1)
	case message.Type != int32(raftpb.MsgApp):
		return
	}
	for index := firstIndex; index <= message.Index; index++ {
		message.Checksums = append(message.Checksums, g.findChecksum(raftlog.Position{Term: term, Index: index}))
	}
}

// lacksPredecessorChecksum reports whether message is an append whose predecessor was truncated after
// Raft had created it. The follower could not compare that entry, so the message must be dropped.
func (g *Group) lacksPredecessorChecksum(message *pb.RaftMessage) bool {
	return message.Type == int32(raftpb.MsgApp) && message.Checksums[0] == 0 && message.Index < g.getLogState().Base.Index
}

func isAcknowledgement(message *pb.RaftMessage) bool {
	return message.Type == int32(raftpb.MsgAppResp) && !message.Reject
}

func isVoteRequest(message *pb.RaftMessage) bool {
	return message.Type == int32(raftpb.MsgVote) || message.Type == int32(raftpb.MsgPreVote)
}

// findConflict returns a position at which the log and that of the sender of message have different entries.
func (g *Group) findConflict(message *pb.RaftMessage) (position raftlog.Position, exists bool) {
	for offset, checksum := range message.Checksums {
		position = raftlog.Position{Term: message.LogTerm, Index: message.Index + 1 + uint64(offset) - uint64(len(message.Checksums))}
		if g.hasOtherEntry(position, checksum) {
			return position, true
		}
	}
	for _, entry := range message.Entries {
		if position = (raftlog.Position{Term: entry.Term, Index: entry.Index}); g.hasOtherEntry(position, getChecksum(entry.Data)) {
			return position, true
		}
	}
	return position, false
}

// rejectConflict reports whether message must be dropped, because its sender has another entry
// at a position of this log, or one that this leader has forgotten.
func (g *Group) rejectConflict(message *pb.RaftMessage) (isRejected bool) {
	if (len(message.Checksums) == 0 && len(message.Entries) == 0) || message.Term < g.node.BasicStatus().GetTerm() {
		return false
	}
	if isAcknowledgement(message) && len(message.Checksums) > 0 {
		return g.detectForgottenEntry(raftlog.Position{Term: message.Term, Index: message.Index}, message.Checksums[0])
	}
	position, exists := g.findConflict(message)
	switch {
	case !exists:
	case isVoteRequest(message):
		g.logger.Warn("no vote for a candidate that has another entry at the same term and index; a leader has resumed from a snapshot of its memory; "+
			"start all replicas and, if the coordinators still elect no leader, rebuild them with --rebuild-from and --accept-data-loss",
			"candidate", message.From, "term", position.Term, "index", position.Index)
	case message.Term == position.Term:
		g.endResumedLeadership(position)
	default:
		// The election of a later leader has shown that its entry is the valid one. Raft cannot
		// replace an entry by one of the same term.
		g.host.config.Owner.Fail(fmt.Errorf("entry %d of term %d in group %d differs from the leader's, since a former leader resumed from a snapshot of its memory; "+
			"once the other replicas are up, move this data directory aside and start the node with an empty one", position.Index, position.Term, g.id.Group))
	}
	return exists
}

// detectForgottenEntry ends the term if the replica leads it, and lacks the entry that a follower has at position.
func (g *Group) detectForgottenEntry(position raftlog.Position, checksum uint64) (isForgotten bool) {
	l := g.leadership
	if l == nil || l.term != position.Term || position.Index <= g.progress.commitIndex || g.hasEntry(position, checksum) {
		return false
	}
	g.endResumedLeadership(position)
	return true
}

// hasEntry reports whether the leader has appended the entry of its term at position.
func (g *Group) hasEntry(position raftlog.Position, checksum uint64) bool {
	return position.Index <= g.getLastChecksum().position.Index && !g.hasOtherEntry(position, checksum)
}

// endResumedLeadership ends the term of position, whose leader has forgotten that entry.
func (g *Group) endResumedLeadership(position raftlog.Position) {
	g.logger.Warn("the leader has forgotten an entry of its term, so it has resumed from a snapshot of its memory", "term", position.Term, "index", position.Index)
	g.raiseTerm(position.Term + 1)
	g.markChanged()
}
