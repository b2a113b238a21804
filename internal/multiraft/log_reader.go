package multiraft

import (
	"cmp"
	"errors"
	"fmt"
	"math"

	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"

	"github.com/cutwater/cutwater/internal/multiraft/raftlog"
	"github.com/cutwater/cutwater/internal/multiraft/replica"
)

const (
	maxConcurrentEntryReads = 4
	// tailPageBytes bounds the memory of readTail.
	tailPageBytes = 1 << 20
)

func (g *Group) getLogState() raftlog.State {
	state, _ := g.host.config.Log.GetState(g.id)
	return state
}

// GetLastPosition returns the end of the replica's stored log.
func (g *Group) GetLastPosition() raftlog.Position { return g.getLogState().Last }

// GetStoredTerm returns the term in the replica's stored log.
func (g *Group) GetStoredTerm() uint64 { return g.getLogState().HardState.Term }

// HasPosition reports whether a replica's log holds the entry, or begins after it.
func (h *Host) HasPosition(id raftlog.ID, position raftlog.Position) bool {
	return replica.HasPosition(h.config.Log, id, position)
}

// The remaining functions read the disk, so they must not run on the event loop.

// readEntries returns none if the log lacks them.
func (g *Group) readEntries(low, high, maxBytes uint64) ([]*raftpb.Entry, error) {
	entries, err := g.host.config.Log.GetEntries(g.id, low, high, maxBytes)
	if err != nil && !errors.Is(err, raft.ErrCompacted) && !errors.Is(err, raft.ErrUnavailable) {
		return nil, fmt.Errorf("read the Raft log of group %d: %w", g.id.Group, err)
	}
	return entries, nil
}

// readChecksum describes the stored entry or the base at index, and returns the zero value if the log has neither.
func (g *Group) readChecksum(index uint64) (replica.EntryChecksum, error) {
	entries, err := g.readEntries(index, index+1, math.MaxUint64)
	if len(entries) > 0 {
		return replica.GetEntryChecksum(entries[0]), nil
	}
	if state := g.getLogState(); state.Base.Index == index {
		return replica.EntryChecksum{Position: state.Base, Checksum: state.BaseChecksum}, err
	}
	return replica.EntryChecksum{}, err
}

// HasOtherStoredEntry reports whether the log has an entry at position whose checksum is not the given
// one. A checksum of zero is unknown.
func (g *Group) HasOtherStoredEntry(position raftlog.Position, checksum uint64) (bool, error) {
	stored, err := g.readChecksum(position.Index)
	return stored.ConflictsWith(replica.EntryChecksum{Position: position, Checksum: checksum}), err
}

// readTail describes the log from appliedIndex on, which it must hold or begin after.
func (g *Group) readTail(appliedIndex uint64) (*replica.Tail, error) {
	applied, err := g.readChecksum(appliedIndex)
	if err != nil {
		return nil, err
	}
	tail := replica.NewTail(applied)
	for low, high := appliedIndex+1, g.GetLastPosition().Index+1; low < high; {
		entries, err := g.host.config.Log.GetEntries(g.id, low, high, tailPageBytes)
		if err != nil {
			return nil, fmt.Errorf("read the Raft log of group %d from index %d: %w", g.id.Group, low, err)
		}
		tail.Append(entries)
		low += uint64(len(entries))
	}
	return tail, nil
}

func (g *Group) serveEntryRead(read replica.EntryRead) {
	select {
	case g.host.entryReadSlots <- struct{}{}:
		defer func() { <-g.host.entryReadSlots }()
	case <-g.ctx.Done():
		return
	}
	// In this order, a concurrent truncation leaves no entries without their predecessor.
	predecessor, checksumError := g.readChecksum(read.Low - 1)
	entries, err := g.readEntries(read.Low, read.High, read.MaxBytes)
	if err = cmp.Or(checksumError, err); err != nil {
		g.host.config.Owner.Fail(err)
		return
	}
	g.enqueueEvent(func() { read.OnDone(predecessor, entries) })
}
