package store

import (
	"bytes"
	"math"

	"github.com/cutwater/cutwater/internal/mvcc"
	"github.com/cutwater/cutwater/internal/store/notification"
	"github.com/cutwater/cutwater/proto/pb"
)

// A restore takes every shard through one phase before it takes any to the next:
//
//	CLOSED      no new lock; once the old ones are gone, the shard is checked to be empty
//	IMPORTING   chunks are written at one timestamp, allocated after all shards closed
//	FINISHED    the shard serves again, with its safe point at that timestamp
//
// So a read either precedes the restore, fails, or sees all of the backup. Any step may arrive
// late or twice. A shard finishes each backup once, and timestamps order CLOSED and ABORTED.

func isRestoring(state *pb.ShardState) bool {
	return state.Restore != nil && state.Restore.Phase != pb.RestoreState_FINISHED
}

func checkNotRestoring(state *pb.ShardState) error {
	if isRestoring(state) {
		return pb.NewFailure(pb.Failure_RESTORING, "the restore of backup %q is incomplete; if it is not running, run it again", state.Restore.BackupId)
	}
	return nil
}

// admitDuringRestore refuses every request but those that are known not to depend on partly
// restored rows or registrations.
func admitDuringRestore(c call, state *pb.ShardState) error {
	if !isRestoring(state) {
		return nil
	}
	switch body := c.Body.(type) {
	case *pb.Request_Occupancy, *pb.Request_Restore, *pb.Request_Import:
		return nil
	case *pb.Request_Split, *pb.Request_Merge, *pb.Request_Move, *pb.Request_AwaitMoves, *pb.Request_TransferLeader, *pb.Request_Sample, *pb.Request_SafePoint:
		// Placement goes on. A pending split sends an empty SafePoint request.
		return nil
	case *pb.Request_FinishClaim, *pb.Request_AwaitRetry, *pb.Request_Inspect, *pb.Request_StartChecksum:
		// These end earlier work, or describe the replica as it is.
		return nil
	case *pb.Request_Progress:
		if body.Progress.GetObserver() == "" {
			return nil
		}
	case *pb.Request_Read:
		if prefix := state.Restore.MetadataPrefix; bytes.HasPrefix(c.Start, prefix) && bytes.HasPrefix(c.End, prefix) {
			return nil
		}
	}
	return checkNotRestoring(state)
}

// checkOccupancy returns the restore state and a row with data. In a closed shard the answer is final.
func (l *leader) checkOccupancy(c call, request *pb.OccupancyRequest) (*pb.OccupancyResponse, error) {
	if err := l.confirm(); err != nil {
		return nil, err
	}
	state := l.replica.state.Load()
	response := &pb.OccupancyResponse{Restore: state.Restore}
	if isRestoring(state) {
		if state.Restore.Phase == pb.RestoreState_IMPORTING {
			return response, nil
		}
		l.mutex.Lock()
		hasLocks := l.concurrency.CountLockedRows() > 0
		l.mutex.Unlock()
		if hasLocks {
			return nil, errPending
		}
	}
	for cursor := (&pb.BackupCursor{Start: c.Start}); cursor != nil; {
		var chunk *pb.BackupChunk
		err := l.readEngine(cursor.Start, c.End, 0, func(reader *mvcc.Reader) {
			chunk, cursor = reader.ReadBackupChunk(mvcc.BackupOptions{Timestamp: math.MaxUint64, Since: math.MaxUint64, ColumnKey: cursor.ColumnKey, MaxBytes: 1})
		})
		if err != nil {
			return nil, err
		}
		if row, _ := mvcc.GetChunkSpan(chunk); row != nil && !bytes.HasPrefix(row, request.MetadataPrefix) {
			response.OccupiedRow = row
			break
		}
	}
	return response, nil
}

func (a *applier) applyRestoreStep(step *pb.RestoreState) error {
	current := a.state.Restore
	isSameBackup := current != nil && current.BackupId == step.BackupId
	switch {
	case step.Phase == pb.RestoreState_ABORTED:
		a.state.RestoreAbortTimestamp = max(a.state.RestoreAbortTimestamp, step.Timestamp)
		if isSameBackup && current.Phase == pb.RestoreState_CLOSED && step.Timestamp >= current.Timestamp {
			a.state.Restore = nil
		}
	case step.Phase == pb.RestoreState_CLOSED && !isRestoring(a.state):
		if step.Timestamp != 0 && (isSameBackup || step.Timestamp < max(a.state.RestoreAbortTimestamp, current.GetTimestamp())) {
			return pb.NewFailure(pb.Failure_INVALID, "shard %d has finished or aborted a restore since this one of backup %q began", a.id.Group, step.BackupId)
		}
		if a.isMerging() {
			return errPending
		}
		a.state.Restore = step
	case isSameBackup && step.Phase == pb.RestoreState_CLOSED && current.Phase == step.Phase && step.Timestamp > current.Timestamp:
		// The abort of an earlier attempt must not open the shard during this one.
		a.state.Restore = step
	case isSameBackup && step.Phase <= current.Phase:
	case isSameBackup && step.Phase == pb.RestoreState_IMPORTING:
		a.state.Restore = step
	case isSameBackup && step.Phase == pb.RestoreState_FINISHED && current.Phase == pb.RestoreState_IMPORTING:
		a.hasFinishedRestore = true
		a.setRegistrations(finishImport(a.state, step.ObservedColumns))
	default:
		return a.newRestoreRefusal(step.BackupId)
	}
	return nil
}

// finishImport opens a shard that is importing. It returns the registrations that the shard
// has with the backup's observedColumns.
func finishImport(state *pb.ShardState, observedColumns []*pb.ObservedColumn) notification.Registrations {
	timestamp := state.Restore.Timestamp
	state.Restore = &pb.RestoreState{Phase: pb.RestoreState_FINISHED, BackupId: state.Restore.BackupId, Timestamp: timestamp}
	// No shard has an older lock, so the safe point need not wait for the fence.
	state.Fence, state.SafePoint = max(state.Fence, timestamp), max(state.SafePoint, timestamp)
	return notification.RestoreRegistrations(state, observedColumns, timestamp)
}

func (a *applier) newRestoreRefusal(backupID string) error {
	return pb.NewFailure(pb.Failure_INVALID, "shard %d is not restoring backup %q", a.id.Group, backupID)
}

func (l *leader) importChunk(c call, command *pb.ImportCommand) error {
	if err := mvcc.ValidateChunk(command.Chunk, c.Start, c.End); err != nil {
		return pb.NewFailure(pb.Failure_INVALID, "import: %v", err)
	}
	if err := l.store.admitBulkWork(); err != nil {
		return err
	}
	return l.propose(&pb.Command{Effect: &pb.Command_Import{Import: command}}, nil)
}

// applyImport has no effect on a shard that has finished, since that has every chunk.
func (a *applier) applyImport(command *pb.ImportCommand) error {
	restore := a.state.Restore
	if restore.GetPhase() == pb.RestoreState_CLOSED || restore.BackupId != command.BackupId {
		return a.newRestoreRefusal(command.BackupId)
	}
	if restore.Phase == pb.RestoreState_IMPORTING {
		notifications := a.writer.Import(command.Chunk, restore.Timestamp)
		a.state.MaxTimestamp = max(a.state.MaxTimestamp, restore.Timestamp)
		a.updateLeader(func(l *leader) { l.addNotifications(notifications) })
	}
	return nil
}

// endSalvagedRestore opens a recovered copy that missed the end or the abort of a restore. No
// step could open it later, because the recovery starts a new history. Package salvage refuses
// a restore that is known to be incomplete.
func endSalvagedRestore(state *pb.ShardState) {
	if !isRestoring(state) {
		return
	}
	if state.Restore.Phase == pb.RestoreState_IMPORTING {
		registrations := finishImport(state, nil)
		state.ObservedColumns, state.ObserverRemovals = registrations.Columns, registrations.Removals
	}
	// The copy may lack chunks, so it does not count as a complete restore of that backup.
	state.Restore, state.RestoreAbortTimestamp = nil, max(state.RestoreAbortTimestamp, state.Restore.Timestamp+1)
}
