package raftlog

import (
	"fmt"

	"go.etcd.io/raft/v3/raftpb"
)

// ID names the log of one replica of one Raft group.
type ID struct{ Group, Replica uint64 }

// Position identifies an entry by its term and index.
type Position struct{ Term, Index uint64 }

// IsAtLeast is Raft's comparison of the ends of two logs.
func (p Position) IsAtLeast(other Position) bool {
	return p.Term > other.Term || (p.Term == other.Term && p.Index >= other.Index)
}

// HardState is the durable election and commit state of a replica.
type HardState struct{ Term, Vote, Commit uint64 }

// State describes one replica's log. The entries Base.Index+1 through
// Last.Index are stored; Last equals Base when there are none.
type State struct {
	HardState  HardState
	Base, Last Position
	// BaseChecksum is the Update.BaseChecksum that came with Base, or zero.
	BaseChecksum uint64
}

// Update changes one replica's log. Its parts apply in the order of the fields.
// Reset, Entries and HardState each create a missing log, with a zero State.
type Update struct {
	ID ID
	// Remove forgets the log entirely.
	Remove bool
	// Reset discards all entries and continues after this position. It keeps
	// the hard state.
	Reset *Position
	// Entries discards the stored entries from Entries[0].Index on and appends
	// these. The indexes must be consecutive and start between Base.Index+1 and
	// Last.Index+1. The Log retains the entries, but not the slice, so the
	// caller must not modify an entry or its Data afterwards.
	Entries []*raftpb.Entry
	// HardState replaces the hard state.
	HardState *HardState
	// TruncateThrough discards the entries at or below this index. A value of
	// at most Base.Index discards nothing; one above Last.Index discards all.
	TruncateThrough uint64
	// BaseChecksum, if not zero, describes the entry that Reset or TruncateThrough
	// names. It is stored for as long as that entry is Base.
	BaseChecksum uint64
}

// indexRange holds Base.Index and Last.Index of a log.
type indexRange struct{ base, last uint64 }

// advance returns the range that results from update, or an error if the
// entries of update do not continue the log.
func (r indexRange) advance(update *Update) (indexRange, error) {
	if update.Remove {
		r = indexRange{}
	}
	if update.Reset != nil {
		r = indexRange{update.Reset.Index, update.Reset.Index}
	}
	if len(update.Entries) > 0 {
		first := update.Entries[0].GetIndex()
		if first <= r.base || first > r.last+1 {
			return r, fmt.Errorf("log %v: first entry index %d is outside [%d, %d]", update.ID, first, r.base+1, r.last+1)
		}
		for i, entry := range update.Entries {
			if r.last = first + uint64(i); entry.GetIndex() != r.last {
				return r, fmt.Errorf("log %v: entry has index %d, expected %d", update.ID, entry.GetIndex(), r.last)
			}
		}
	}
	r.base = max(r.base, min(update.TruncateThrough, r.last))
	return r, nil
}
