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
// So a read either precedes the restore, fails, or sees all of the backup.

func isRestoring(state *pb.ShardState) bool {
	return state.Restore != nil && state.Restore.Phase != pb.RestoreState_FINISHED
}

func checkNotRestoring(state *pb.ShardState) error {
	if isRestoring(state) {
		return pb.NewFailure(pb.Failure_RESTORING, "the restore of backup %q is incomplete; if it is not running, run it again", state.Restore.BackupId)
	}
	return nil
}

// admitDuringRestore refuses a request whose answer would depend on partly restored rows.
func admitDuringRestore(c call, state *pb.ShardState) error {
	if !isRestoring(state) {
		return nil
	}
	prefix := state.Restore.MetadataPrefix
	readsMetadata := bytes.HasPrefix(c.Start, prefix) && bytes.HasPrefix(c.End, prefix)
	if (c.GetRead() != nil && !readsMetadata) || c.GetPrewrite() != nil || c.GetBackup() != nil || c.GetObserve() != nil || c.GetProgress().GetObserver() != "" {
		return checkNotRestoring(state)
	}
	return nil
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
		if isSameBackup && current.Phase == pb.RestoreState_CLOSED {
			a.state.Restore = nil
		}
	case step.Phase == pb.RestoreState_CLOSED && !isRestoring(a.state):
		if a.isMerging() {
			return errPending
		}
		a.state.Restore = step
	case isSameBackup && step.Phase <= current.Phase:
	case isSameBackup && step.Phase == pb.RestoreState_IMPORTING:
		a.state.Restore = step
	case isSameBackup && step.Phase == pb.RestoreState_FINISHED && current.Phase == pb.RestoreState_IMPORTING:
		a.state.Restore = &pb.RestoreState{Phase: step.Phase, BackupId: step.BackupId, Timestamp: current.Timestamp}
		a.hasFinishedRestore = true
		a.setRegistrations(notification.RestoreRegistrations(a.state, step.ObservedColumns, current.Timestamp))
		// No shard has an older lock, so the safe point need not wait for the fence.
		a.state.Fence, a.state.SafePoint = max(a.state.Fence, current.Timestamp), max(a.state.SafePoint, current.Timestamp)
	default:
		return a.newRestoreRefusal(step.BackupId)
	}
	return nil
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
