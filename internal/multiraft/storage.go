package multiraft

import (
	"errors"
	"fmt"
	"time"

	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"

	"github.com/cutwater/cutwater/internal/multiraft/raftlog"
)

// entryOverheadBytes approximates what an entry costs beyond its data.
const entryOverheadBytes = 64

// maxTailMarkingVoterCount includes the two voters of a sole replica's move, whose last entry
// removes one of them.
const maxTailMarkingVoterCount = 2

// logWrite is a request to the log writer. All its fields are optional.
type logWrite struct {
	update   *raftlog.Update
	mustSync bool
	// mustMarkTail is set for a synced update that no peer could restore.
	mustMarkTail bool
	// onDone runs on the event loop once this and all earlier writes have
	// succeeded, unless group has stopped.
	group  *Group
	onDone func()
	result chan<- error
}

// writeLog queues a write from the event loop.
func (g *Group) writeLog(write logWrite) {
	write.group = g
	g.host.pendingWrites = append(g.host.pendingWrites, write)
}

func (h *Host) flushWrites() {
	if len(h.pendingWrites) > 0 {
		h.writes.Push(h.pendingWrites...)
		clear(h.pendingWrites)
		h.pendingWrites = h.pendingWrites[:0]
	}
}

// writeAndWait waits for all earlier writes, and for update if it is not nil.
func (h *Host) writeAndWait(update *raftlog.Update) error {
	result := make(chan error, 1)
	h.events.Push(func() { h.pendingWrites = append(h.pendingWrites, logWrite{update: update, result: result}) })
	return <-result
}

func (g *Group) appendToLog(message *raftpb.Message, mustSync bool) {
	write := logWrite{mustSync: mustSync, mustMarkTail: mustSync && g.membership.CountVoters() <= maxTailMarkingVoterCount}
	if len(message.Entries) > 0 || message.Term != nil {
		write.update = &raftlog.Update{ID: g.id, Entries: message.Entries}
	}
	if count := len(message.Entries); count > 0 {
		g.progress.appendedIndex = message.Entries[count-1].GetIndex()
	}
	if message.Term != nil {
		write.update.HardState = &raftlog.HardState{Term: message.GetTerm(), Vote: message.GetVote(), Commit: message.GetCommit()}
	}
	if len(message.Responses) > 0 {
		write.onDone = func() { g.deliver(message.Responses) }
	}
	g.writeLog(write)
}

// runLogWriter commits the writes of all groups together. After an error nothing
// is acknowledged again.
func (h *Host) runLogWriter() {
	var err error
	var updates []raftlog.Update
	bytesSinceCheckpoint := int64(0)
	for {
		select {
		case <-h.closing:
			return
		case <-h.writes.Ready():
		}
		writes := h.writes.Take()
		mustSync, mustMarkTail := false, false
		for _, write := range writes {
			if write.update != nil {
				updates, mustSync = append(updates, *write.update), mustSync || write.mustSync
				mustMarkTail = mustMarkTail || write.mustMarkTail
				for _, entry := range write.update.Entries {
					bytesSinceCheckpoint += int64(len(entry.Data) + entryOverheadBytes)
				}
			}
		}
		if err == nil && len(updates) > 0 {
			if err = h.writeUpdates(updates, mustSync, mustMarkTail); err != nil {
				err = fmt.Errorf("write the Raft log: %w", err)
				h.config.Owner.Fail(err)
			}
		}
		clear(updates)
		updates = updates[:0]
		h.completeWrites(writes, err)
		if bytesSinceCheckpoint >= h.retentionBytes.Load()/retainedCheckpointCount {
			bytesSinceCheckpoint = 0
			h.events.Push(h.takeCheckpoint)
		}
	}
}

// slowWriteDuration is that of a log write that shows in the freshness of the views.
const slowWriteDuration = 250 * time.Millisecond

func (h *Host) writeUpdates(updates []raftlog.Update, mustSync, mustMarkTail bool) error {
	startTime := time.Now()
	h.writeStart.Store(&startTime)
	err := h.config.Log.Write(updates, mustSync)
	if err == nil && mustMarkTail {
		err = h.config.Log.MarkTail()
	}
	duration := time.Since(startTime)
	if mustSync {
		h.syncDurations.Observe(duration.Seconds())
		h.lastSyncDuration.Store(int64(duration))
	}
	h.recordDelay(duration)
	if duration >= slowWriteDuration {
		h.config.Logger.Warn("log write was slow", "duration", duration)
	}
	h.writeStart.Store(nil)
	return err
}

func (h *Host) completeWrites(writes []logWrite, err error) {
	var completed []logWrite
	for _, write := range writes {
		if write.result != nil {
			write.result <- err
		}
		if write.onDone != nil && err == nil {
			completed = append(completed, write)
		}
	}
	if len(completed) == 0 {
		return
	}
	h.events.Push(func() {
		for _, write := range completed {
			if !write.group.isStopped {
				write.onDone()
				write.group.markChanged()
			}
		}
	})
}

// HasPosition reports whether a replica's log holds the entry, or begins after it.
func (h *Host) HasPosition(id raftlog.ID, position raftlog.Position) bool {
	state, exists := h.config.Log.GetState(id)
	if !exists || position.Index <= state.Base.Index {
		return exists
	}
	term, err := h.config.Log.GetTerm(id, position.Index)
	return err == nil && (term == position.Term || position.Term == 0)
}

// RemoveLog deletes the log of a replica that is not running.
func (h *Host) RemoveLog(id raftlog.ID) error {
	if err := h.config.RestartRecord.DeleteBounds(id); err != nil {
		return err
	}
	return h.writeAndWait(&raftlog.Update{ID: id, Remove: true})
}

// reconcileLog makes the log continue from the state machine's position. The
// state machine is always written first, so the two need no atomic update: this
// step completes a split or a snapshot, and is repeated after a crash.
func (h *Host) reconcileLog(id raftlog.ID, applied raftlog.Position, appliedChecksum uint64) (raftlog.HardState, error) {
	state, _ := h.config.Log.GetState(id)
	if applied.Index < state.Base.Index {
		// The state machine alone was rolled back, and the reset drops acknowledged entries.
		if err := h.config.RestartRecord.DeleteBounds(id); err != nil {
			return raftlog.HardState{}, err
		}
	}
	hardState := state.HardState
	update := &raftlog.Update{ID: id, HardState: &hardState}
	hardState.Commit = max(hardState.Commit, applied.Index)
	if applied.Index < state.Base.Index || !h.HasPosition(id, applied) {
		update.Reset, update.BaseChecksum, hardState.Commit = &applied, appliedChecksum, applied.Index
	}
	if hardState.Term < applied.Term {
		hardState.Term, hardState.Vote = applied.Term, 0
	}
	if update.Reset == nil && hardState == state.HardState {
		return hardState, nil
	}
	return hardState, h.writeAndWait(update)
}

// logStorage is the view that Raft and package recovery have of a group's log.
type logStorage struct{ *Group }

func (s logStorage) InitialState() (*raftpb.HardState, *raftpb.ConfState, error) {
	hardState := s.getLogState().HardState
	return &raftpb.HardState{Term: &hardState.Term, Vote: &hardState.Vote, Commit: &hardState.Commit}, newConfState(s.membership), nil
}

func (s logStorage) Entries(low, high, maxBytes uint64) ([]*raftpb.Entry, error) {
	entries, err := s.host.config.Log.GetEntries(s.id, low, high, maxBytes)
	if isReadFailure(err) {
		// Raft has no result for a failed read, and would panic with a value of its own.
		panic(readFailure{s.Group, err})
	}
	return entries, err
}

// isReadFailure reports whether err, from Log.GetEntries, means more than that the log lacks the entries.
func isReadFailure(err error) bool {
	return err != nil && !errors.Is(err, raft.ErrCompacted) && !errors.Is(err, raft.ErrUnavailable)
}

// readFailure is the value of a panic that unwinds Raft's stack up to runGuarded.
type readFailure struct {
	group *Group
	err   error
}

// runGuarded runs a step of the event loop. A failed read of the log ends that step, fails
// the node, and keeps all further input from the group, whose Raft state is then undefined.
func (h *Host) runGuarded(step func()) {
	defer func() {
		switch cause := recover().(type) {
		case nil:
		case readFailure:
			h.config.Owner.Fail(fmt.Errorf("read the Raft log of group %d: %w", cause.group.id.Group, cause.err))
			cause.group.detach()
		default:
			panic(cause)
		}
	}()
	step()
}

func (s logStorage) Term(index uint64) (uint64, error) { return s.host.config.Log.GetTerm(s.id, index) }
func (s logStorage) LastIndex() (uint64, error)        { return s.getLogState().Last.Index, nil }
func (s logStorage) FirstIndex() (uint64, error)       { return s.getLogState().Base.Index + 1, nil }

func (s logStorage) HasPosition(position raftlog.Position) bool {
	return s.host.HasPosition(s.id, position)
}

// Snapshot returns a placeholder: the data travels outside Raft, and is at
// least as new.
func (s logStorage) Snapshot() (*raftpb.Snapshot, error) {
	term, err := s.Term(s.appliedIndex)
	return &raftpb.Snapshot{Metadata: &raftpb.SnapshotMetadata{Index: new(s.appliedIndex), Term: &term}}, err
}
