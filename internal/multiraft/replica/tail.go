package replica

import (
	"slices"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/cutwater/cutwater/proto/pb"
)

// retainedTailCount is how many applied entries stay in a Tail, which covers a follower that keeps up.
const retainedTailCount = 64

// Tail describes the end of a log, so that no rule has to read the disk. It has the last applied
// entry and all later ones, written or not.
type Tail struct {
	entries []tailEntry
	// changes has the membership changes that are not applied.
	changes []*raftpb.Entry
}

type tailEntry struct {
	EntryChecksum
	byteCount uint32
	entryType raftpb.EntryType
}

// NewTail returns the tail of a log that ends with its last applied entry.
func NewTail(applied EntryChecksum) *Tail {
	return &Tail{entries: []tailEntry{{EntryChecksum: applied}}}
}

// Append replaces all entries from the first of the given ones on. It retains the data of no command.
func (t *Tail) Append(entries []*raftpb.Entry) {
	if len(entries) == 0 {
		return
	}
	firstIndex := entries[0].GetIndex()
	t.entries = t.entries[:firstIndex-t.entries[0].Position.Index]
	t.changes = slices.DeleteFunc(t.changes, func(change *raftpb.Entry) bool { return change.GetIndex() >= firstIndex })
	for _, entry := range entries {
		t.entries = append(t.entries, tailEntry{GetEntryChecksum(entry), uint32(len(entry.Data)), entry.GetType()})
		if isChangeEntry(entry) {
			t.changes = append(t.changes, entry)
		}
	}
}

func (t *Tail) removeApplied(appliedIndex uint64) {
	if count := appliedIndex - t.entries[0].Position.Index; count > retainedTailCount {
		t.entries = t.entries[count-retainedTailCount:]
	}
	t.changes = slices.DeleteFunc(t.changes, func(change *raftpb.Entry) bool { return change.GetIndex() <= appliedIndex })
}

func (t *Tail) getLast() EntryChecksum { return t.entries[len(t.entries)-1].EntryChecksum }

// findChecksum returns the zero value for an index outside the tail.
func (t *Tail) findChecksum(index uint64) EntryChecksum {
	if firstIndex := t.entries[0].Position.Index; index >= firstIndex && index-firstIndex < uint64(len(t.entries)) {
		return t.entries[index-firstIndex].EntryChecksum
	}
	return EntryChecksum{}
}

// listHeaders returns a prefix of the unapplied entries [low, high) without their data. That data
// has at most maxBytes, or belongs to one entry.
func (t *Tail) listHeaders(low, high, maxBytes uint64) (headers []*raftpb.Entry) {
	firstIndex, byteCount := t.entries[0].Position.Index, uint64(0)
	for _, entry := range t.entries[low-firstIndex : high-firstIndex] {
		if byteCount += uint64(entry.byteCount); byteCount > maxBytes && len(headers) > 0 {
			break
		}
		headers = append(headers, &raftpb.Entry{Term: &entry.Position.Term, Index: &entry.Position.Index, Type: &entry.entryType})
	}
	return headers
}

// listMemberships returns the applied membership, and its successors in the entries up to lastIndex.
func (t *Tail) listMemberships(applied *pb.Membership, lastIndex uint64) ([]*pb.Membership, error) {
	memberships := []*pb.Membership{applied}
	for _, entry := range t.changes {
		_, next, err := DecodeMembershipChange(entry)
		if err != nil {
			return nil, err
		}
		if entry.GetIndex() <= lastIndex && next.Version == memberships[len(memberships)-1].Version+1 {
			memberships = append(memberships, next)
		}
	}
	return memberships, nil
}
