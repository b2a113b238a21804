package multiraft

import (
	"fmt"
	"slices"
	"time"

	"github.com/cutwater/cutwater/internal/multiraft/raftlog"
	"github.com/cutwater/cutwater/internal/multiraft/replica"
	"github.com/cutwater/cutwater/internal/multiraft/transport"
	"github.com/cutwater/cutwater/internal/protocol/timing"
)

// logWrite is a request to the log writer. All its fields are optional.
type logWrite struct {
	replica.LogWrite
	// OnDone runs on the event loop, unless group has stopped.
	group  *Group
	result chan<- error
	// entryBytes is the write's part of Host.queuedEntryBytes.
	entryBytes int64
}

// writeLog queues a write from the event loop.
func (g *Group) writeLog(write replica.LogWrite) {
	queued := logWrite{LogWrite: write, group: g}
	if write.Update != nil {
		for _, entry := range write.Update.Entries {
			queued.entryBytes += int64(len(entry.Data) + transport.EntryOverheadBytes)
		}
	}
	g.host.queuedEntryBytes += queued.entryBytes
	g.host.pendingWrites = append(g.host.pendingWrites, queued)
}

// isAwaited is false for a write that only advances a commit index.
func (w logWrite) isAwaited() bool { return w.MustSync || w.OnDone != nil || w.result != nil }

// flushWrites passes the pending writes to the log writer. If none is awaited, they wait for the next tick.
func (h *Host) flushWrites(isTick bool) {
	if (isTick && len(h.pendingWrites) > 0) || slices.ContainsFunc(h.pendingWrites, logWrite.isAwaited) {
		h.writes.Push(h.pendingWrites...)
		clear(h.pendingWrites)
		h.pendingWrites = h.pendingWrites[:0]
	}
}

// writeAndWait waits for all earlier writes, and for update if it is not nil.
func (h *Host) writeAndWait(update *raftlog.Update) error {
	return h.submitWrite(replica.LogWrite{Update: update})
}

// submitWrite returns the result of write. Without an update, its MustSync applies to the earlier writes.
func (h *Host) submitWrite(write replica.LogWrite) error {
	result := make(chan error, 1)
	h.events.Push(func() {
		h.pendingWrites = append(h.pendingWrites, logWrite{LogWrite: write, result: result})
	})
	return <-result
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
			// A state machine may wait for a sync without an update. Raft asks for one only with its update.
			mustSync = mustSync || (write.MustSync && (write.Update != nil || write.result != nil))
			if write.Update != nil {
				updates = append(updates, *write.Update)
				mustMarkTail = mustMarkTail || write.MustMarkTail
				bytesSinceCheckpoint += write.entryBytes
			}
		}
		if err == nil && (len(updates) > 0 || mustSync) {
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
		h.config.IOBudget.RecordLogSync(duration)
		h.lastSyncDuration.Store(int64(duration))
		h.syncDelays.addSample(duration)
		h.overdueWrite.RecordWrite(duration, timing.StallTimeout)
	}
	h.diskDelays.addSample(duration)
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
		if (write.OnDone != nil || write.entryBytes > 0) && err == nil {
			completed = append(completed, write)
		}
	}
	if len(completed) == 0 {
		return
	}
	h.events.Push(func() {
		for _, write := range completed {
			if h.queuedEntryBytes -= write.entryBytes; write.OnDone != nil && !write.group.isStopped {
				write.OnDone()
			}
		}
	})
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
