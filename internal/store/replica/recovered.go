package replica

import (
	"slices"

	"github.com/cutwater/cutwater/internal/multiraft"
	"github.com/cutwater/cutwater/internal/protocol/registration"
	"github.com/cutwater/cutwater/internal/storage/mvcc"
	"github.com/cutwater/cutwater/internal/store/notification"
	"github.com/cutwater/cutwater/internal/store/storage"
	"github.com/cutwater/cutwater/proto/pb"
)

// CutRecoveredShard returns the first replica of shard, a new shard of plan, with the rows that source has
// in its range. The result uses the file references of source.
func CutRecoveredShard(source Image, shard *pb.ShardDescriptor, plan *pb.RecoveryPlan) (Image, error) {
	lower, upper := storage.GetDataSpan(shard)
	_, runs, err := source.Runs.Split(lower)
	if err == nil {
		runs, _, err = runs.Split(upper)
	}
	checkpoint := source.Checkpoint.CloneVT()
	// The outcome of an older lock may have been collected, so nothing could release it.
	checkpoint.Locks = slices.DeleteFunc(checkpoint.Locks, func(lock *pb.LockRecord) bool {
		return lock.StartTimestamp < plan.SafePoint
	})
	state, writer := checkpoint.State, mvcc.NewWriter(nil, checkpoint)
	state.Shard, state.Merge, state.Freeze, state.PendingSplit, state.Gaps = shard, nil, nil, nil, nil
	state.Fence, state.SafePoint = plan.StartTimestamp, plan.SafePoint
	setPosition(state, multiraft.InitialPosition, 0)
	endRestore(state)
	adoptRegistrations(state, writer, plan)
	return Image{writer.GetCheckpoint(state), runs}, err
}

// endRestore opens a replica that has missed the end or the abort of a restore. No step could open it
// later, because the recovery starts a new timeline. The plan refuses a restore that is not known to be complete.
func endRestore(state *pb.ShardState) {
	if !IsRestoring(state) {
		return
	}
	if state.Restore.Phase == pb.RestoreState_IMPORTING {
		registrations := finishImport(state, nil)
		state.ObservedColumns, state.ObserverRemovals = registrations.Columns, registrations.Removals
	}
	// The replica may lack chunks, so it does not count as a complete restore of that backup.
	state.Restore, state.RestoreAbortTimestamp = nil, max(state.RestoreAbortTimestamp, state.Restore.Timestamp+1)
}

// adoptRegistrations gives state and writer the registrations and removals of observers that they have missed.
func adoptRegistrations(state *pb.ShardState, writer *mvcc.Writer, plan *pb.RecoveryPlan) {
	all := registration.Registrations{Columns: plan.ObservedColumns, Removals: plan.ObserverRemovals}
	adopted := registration.GetRegistrations(state).Adopt(all)
	for _, observer := range adopted.ListRemoved(state.ObservedColumns) {
		writer.RemoveNotifications(observer)
		state.Spills = notification.DiscardSpill(state.Spills, observer)
	}
	state.ObservedColumns, state.ObserverRemovals = adopted.Columns, adopted.Removals
}
