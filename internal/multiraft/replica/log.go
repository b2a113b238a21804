package replica

import (
	"slices"

	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"
	"go.etcd.io/raft/v3/tracker"

	"github.com/cutwater/cutwater/internal/multiraft/raftlog"
)

// Log is the part of raftlog.Log that reads only memory.
type Log interface {
	GetState(id raftlog.ID) (raftlog.State, bool)
	GetTerm(id raftlog.ID, index uint64) (uint64, error)
	GetCachedEntries(id raftlog.ID, low, high, maxBytes uint64) ([]*raftpb.Entry, error)
}

// HasPosition reports whether the log of the replica id holds the entry, or begins after it.
func HasPosition(log Log, id raftlog.ID, position raftlog.Position) bool {
	if term, err := log.GetTerm(id, position.Index); err == nil && (term == position.Term || position.Term == 0) {
		return true
	}
	// The base is read second, so it includes a truncation that has just removed the entry.
	state, exists := log.GetState(id)
	return exists && position.Index <= state.Base.Index
}

// EntryRead asks for entries that a lagging follower needs, and that are only on the disk.
type EntryRead struct {
	// These are the arguments of raftlog.Log.GetEntries.
	Low, High, MaxBytes uint64
	// OnDone also takes the checksum at Low-1. entries is empty if the log no longer has them.
	OnDone func(predecessor EntryChecksum, entries []*raftpb.Entry)
}

// logView implements raft.Storage and recovery.Log from memory. Raft expects entries synchronously,
// so a cache miss has one of two results. An append is deferred until an EntryRead has ended. For
// committed entries Raft gets only the headers, and the state machine's goroutine reads the data.
type logView struct {
	state *raftState
	tail  *Tail
	// isInReady is set while Raft collects committed entries, and hasReturnedHeaders if it got no data.
	isInReady, hasReturnedHeaders bool
	// isAppendDeferred is set if the last error of Entries did not mean that a snapshot is needed.
	isAppendDeferred bool
	// readingIndexes has the Low of each EntryRead in flight.
	readingIndexes map[uint64]bool
	// loadedEntries is the result of an EntryRead, while Raft sends it.
	loadedEntries []*raftpb.Entry
	// predecessors has, by index, the checksums for the appends that Raft has created since the last Ready.
	predecessors map[uint64]EntryChecksum
	// lastSentEntries has, by replica ID, the predecessor of the empty appends to a throttled follower.
	lastSentEntries map[uint64]EntryChecksum
}

func newLogView(state *raftState) *logView {
	return &logView{
		state: state, tail: state.config.Tail,
		readingIndexes: map[uint64]bool{}, predecessors: map[uint64]EntryChecksum{}, lastSentEntries: map[uint64]EntryChecksum{},
	}
}

func (v *logView) getStoredState() raftlog.State {
	stored, _ := v.state.config.Log.GetState(v.state.id)
	return stored
}

func (v *logView) GetLastPosition() raftlog.Position { return v.getStoredState().Last }

func (v *logView) HasPosition(position raftlog.Position) bool {
	return HasPosition(v.state.config.Log, v.state.id, position)
}

func (v *logView) InitialState() (*raftpb.HardState, *raftpb.ConfState, error) {
	hardState := v.getStoredState().HardState
	return &raftpb.HardState{Term: &hardState.Term, Vote: &hardState.Vote, Commit: &hardState.Commit}, newConfState(v.state.membership), nil
}

func (v *logView) Term(index uint64) (uint64, error) {
	return v.state.config.Log.GetTerm(v.state.id, index)
}

func (v *logView) LastIndex() (uint64, error) { return v.getStoredState().Last.Index, nil }

func (v *logView) FirstIndex() (uint64, error) { return v.getStoredState().Base.Index + 1, nil }

// Snapshot returns a placeholder: the data travels outside Raft, and is at least as new.
func (v *logView) Snapshot() (*raftpb.Snapshot, error) {
	if v.isAppendDeferred {
		v.isAppendDeferred = false
		return nil, raft.ErrSnapshotTemporarilyUnavailable
	}
	term, err := v.Term(v.state.appliedIndex)
	return &raftpb.Snapshot{Metadata: &raftpb.SnapshotMetadata{Index: new(v.state.appliedIndex), Term: &term}}, err
}

// takeRaftReady also reports whether the committed entries of the result may lack their data.
func (v *logView) takeRaftReady() (ready raft.Ready, hasOnlyHeaders bool) {
	v.isInReady, v.hasReturnedHeaders = true, false
	ready = v.state.node.Ready()
	v.isInReady = false
	return ready, v.hasReturnedHeaders
}

func (v *logView) Entries(low, high, maxBytes uint64) ([]*raftpb.Entry, error) {
	// Outside Ready, a leader reads only for appends, and another replica only to find committed membership changes.
	if !v.isInReady && v.state.node.BasicStatus().RaftState == raft.StateLeader {
		return v.getEntriesToSend(low, high, maxBytes)
	}
	entries, err := v.state.config.Log.GetCachedEntries(v.state.id, low, high, maxBytes)
	if err != nil || len(entries) > 0 {
		return entries, err
	}
	v.hasReturnedHeaders = true
	return v.tail.listHeaders(low, high, maxBytes), nil
}

func (v *logView) getEntriesToSend(low, high, maxBytes uint64) ([]*raftpb.Entry, error) {
	if len(v.loadedEntries) > 0 && v.loadedEntries[0].GetIndex() == low {
		return slices.Clip(v.loadedEntries), nil
	}
	entries, err := v.state.config.Log.GetCachedEntries(v.state.id, low, high, maxBytes)
	if err != nil {
		return nil, err
	}
	if predecessor := v.describeEntry(low - 1); len(entries) > 0 && predecessor.Position.Index == low-1 {
		v.predecessors[low-1] = predecessor
		return entries, nil
	}
	v.requestEntryRead(low, high, maxBytes)
	v.isAppendDeferred = true
	return nil, raft.ErrCompacted
}

func (v *logView) requestEntryRead(low, high, maxBytes uint64) {
	if v.readingIndexes[low] {
		return
	}
	v.readingIndexes[low] = true
	output, term := v.state.getOutput(), v.state.node.BasicStatus().GetTerm()
	output.EntryReads = append(output.EntryReads, EntryRead{Low: low, High: high, MaxBytes: maxBytes, OnDone: func(predecessor EntryChecksum, entries []*raftpb.Entry) {
		delete(v.readingIndexes, low)
		// Entries are replaced only in a later term, in which Raft ignores resumeAppends.
		if len(entries) > 0 {
			v.predecessors[low-1], v.loadedEntries = predecessor, entries
			v.resumeAppends(term, low)
			v.loadedEntries = nil
		}
	}})
}

// resumeAppends has Raft retry the appends that begin at index, as it does for a heartbeat response.
func (v *logView) resumeAppends(term, index uint64) {
	var replicaIDs []uint64
	v.state.node.WithProgress(func(replicaID uint64, _ raft.ProgressType, progress tracker.Progress) {
		if progress.Next != index || replicaID == v.state.id.Replica {
			return
		}
		if replicaIDs = append(replicaIDs, replicaID); progress.State == tracker.StateReplicate {
			// The second attempt starts the next read, so that appends are pipelined.
			replicaIDs = append(replicaIDs, replicaID)
		}
	})
	for _, replicaID := range replicaIDs {
		_ = v.state.node.Step(&raftpb.Message{Type: raftpb.MsgHeartbeatResp.Enum(), From: &replicaID, Term: &term})
	}
	v.state.markChanged()
}
