package replica

import (
	"fmt"

	"github.com/cutwater/cutwater/internal/multiraft"
	"github.com/cutwater/cutwater/internal/protocol/rowcodec"
	"github.com/cutwater/cutwater/internal/storage/lsm/table"
	"github.com/cutwater/cutwater/internal/storage/mvcc"
	"github.com/cutwater/cutwater/proto/pb"
)

// CheckImport reports whether command has an effect in state. It has none in a shard that has
// finished the import, since that has all rows.
func CheckImport(state *pb.ShardState, command *pb.ImportCommand) (hasEffect bool, err error) {
	restore := state.Restore
	if restore.GetPhase() == pb.RestoreState_CLOSED || restore.BackupId != command.BackupId {
		return false, NewRestoreFailure(state, command.BackupId)
	}
	hasEffect = restore.Phase == pb.RestoreState_IMPORTING
	if command.HasCandidates && (restore.IsSealed || !hasEffect) {
		return false, pb.NewFailure(pb.Failure_INVALID, "the %s has all its input, and shard %d accepts no more", pb.DescribeImport(command.BackupId), state.Shard.Id)
	}
	return hasEffect, nil
}

// applyImports gives pb.ErrPending as the result if the state has changed since the leader
// checked an import or staged the files. The clients then repeat their requests.
func (a *applier) applyImports(group *pb.ImportGroupCommand, entry *multiraft.Entry) error {
	isCurrent := group.Runs == nil || group.MembershipVersion == a.state.Shard.Membership.Version
	for _, command := range group.Imports {
		hasEffect, _ := CheckImport(a.state, command)
		isCurrent = isCurrent && hasEffect
	}
	if !isCurrent {
		entry.Result = pb.ErrPending
		return nil
	}
	if group.Runs == nil {
		return a.addImports(group.Imports)
	}
	runs, err := a.openImportedRuns(group.Runs.CloneVT())
	if err != nil {
		return err
	}
	defer runs.Release()
	if err := a.addImports(group.Imports); err != nil {
		return err
	}
	return a.installImportedRuns(runs)
}

func (a *applier) addImports(commands []*pb.ImportCommand) error {
	a.state.MaxTimestamp = max(a.state.MaxTimestamp, a.state.Restore.Timestamp)
	for _, command := range commands {
		rows, err := rowcodec.DecodeRows(command)
		if err != nil {
			return fmt.Errorf("decode the import of entry %d: %w", a.state.AppliedIndex, err)
		}
		mvcc.ImportVersions(a.Storage.Tree, command, rows, a.state.Restore)
		if notifications := a.writer.ImportNotifications(command.Chunk); len(notifications) > 0 {
			a.addEffect(func(leader *Indexes) { leader.addNotifications(notifications) })
		}
	}
	return nil
}

// installImportedRuns stores a checkpoint with runs, so that no restart applies their entry again.
func (a *applier) installImportedRuns(runs table.Runs) error {
	a.publishState()
	c := a.freezeCheckpoint(a.state)
	a.copyState()
	return a.runFlush(func() error { return a.Storage.StoreImport(c, runs) })
}
