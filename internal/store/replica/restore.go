package replica

import (
	"github.com/cutwater/cutwater/internal/protocol/registration"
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

// IsRestoring reports whether a restore has closed the shard, and has not finished.
func IsRestoring(state *pb.ShardState) bool {
	return state.Restore != nil && state.Restore.Phase != pb.RestoreState_FINISHED
}

// CheckNotRestoring returns a RESTORING failure if IsRestoring holds.
func CheckNotRestoring(state *pb.ShardState) error {
	if IsRestoring(state) {
		return pb.NewFailure(pb.Failure_RESTORING, "the %s is incomplete; if it is not running, run it again", pb.DescribeImport(state.Restore.BackupId))
	}
	return nil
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
	case step.Phase == pb.RestoreState_CLOSED && !IsRestoring(a.state):
		if step.Timestamp != 0 && (isSameBackup || step.Timestamp < max(a.state.RestoreAbortTimestamp, current.GetTimestamp())) {
			return pb.NewFailure(pb.Failure_INVALID, "shard %d has finished or aborted a restore since this one of backup %q began", a.ID.Group, step.BackupId)
		}
		if a.isMerging() {
			return pb.ErrPending
		}
		a.state.Restore = step
	case isSameBackup && step.Phase == pb.RestoreState_CLOSED && current.Phase == step.Phase && step.Timestamp > current.Timestamp:
		// The abort of an earlier attempt must not open the shard during this one.
		a.state.Restore = step
	case isSameBackup && step.IsSealed && current.Phase == pb.RestoreState_IMPORTING:
		a.state.Restore = current.CloneVT()
		a.state.Restore.IsSealed = true
	case isSameBackup && step.Phase <= current.Phase:
	case isSameBackup && step.Phase == pb.RestoreState_IMPORTING && !step.IsSealed:
		a.state.Restore = step
	case isSameBackup && step.Phase == pb.RestoreState_FINISHED && current.Phase == pb.RestoreState_IMPORTING:
		a.hasFinishedRestore = true
		a.setRegistrations(finishImport(a.state, step.ObservedColumns))
		a.dropImportedUnregisteredNotifications()
	default:
		return NewRestoreFailure(a.state, step.BackupId)
	}
	return nil
}

// dropImportedUnregisteredNotifications removes those of an observer whose removal had reached only
// some shards of the backup.
func (a *applier) dropImportedUnregisteredNotifications() {
	isChecked := map[string]bool{}
	for _, imported := range a.writer.ListNotifications() {
		if !isChecked[imported.Observer] {
			isChecked[imported.Observer] = true
			a.dropUnregisteredNotifications(imported.Observer)
		}
	}
}

// finishImport opens a shard that is importing. It returns the registrations that the shard
// has with the backup's observedColumns.
func finishImport(state *pb.ShardState, observedColumns []*pb.ObservedColumn) registration.Registrations {
	timestamp := state.Restore.Timestamp
	state.Restore = &pb.RestoreState{Phase: pb.RestoreState_FINISHED, BackupId: state.Restore.BackupId, Timestamp: timestamp}
	// No shard has an older lock, so the safe point need not wait for the fence.
	state.Fence, state.SafePoint = max(state.Fence, timestamp), max(state.SafePoint, timestamp)
	return registration.RestoreRegistrations(state, observedColumns, timestamp)
}

// NewRestoreFailure rejects a request for a restore that the shard is not in.
func NewRestoreFailure(state *pb.ShardState, backupID string) error {
	return pb.NewFailure(pb.Failure_INVALID, "shard %d is not restoring backup %q", state.Shard.Id, backupID)
}
