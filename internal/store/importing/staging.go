package importing

import (
	"context"
	"slices"
	"time"

	"github.com/cutwater/cutwater/internal/base/queue"
	"github.com/cutwater/cutwater/internal/network/rpc"
	"github.com/cutwater/cutwater/internal/storage/lsm/table"
	"github.com/cutwater/cutwater/internal/storage/lsm/transfer"
	"github.com/cutwater/cutwater/internal/store/storage"
	"github.com/cutwater/cutwater/proto/pb"
)

// cleanupInterval applies while the store has staged files.
const cleanupInterval = time.Second

// StageFiles fetches the files of a leader, and returns once they are durable here.
func (i *Importer) StageFiles(ctx context.Context, staged *pb.StagedImport) error {
	if staged.Shard == nil || i.Replicas.FindShardReplica(staged.Shard) == nil {
		return pb.ErrWrongStore
	}
	receiver := transfer.NewReceiver(ctx, i.Engine.Directory, 0)
	defer receiver.Close()
	partitions, err := i.Replicas.FetchRuns(ctx, receiver, staged.Runs.CloneVT(), staged.LeaderNodeId)
	if err != nil {
		return i.Engine.CheckError(err)
	}
	defer partitions.Release()
	return i.storeStagedImport(staged, partitions.ListRuns())
}

func (i *Importer) storeStagedImport(staged *pb.StagedImport, runs table.Runs) error {
	defer queue.Signal(i.cleanupSignal)
	return i.Engine.CheckError(i.Engine.Catalog.Commit(new(storage.CatalogEdit).StageImport(staged, runs)))
}

// RunCleanup removes the staged imports that no log entry can need, until the store stops.
func (i *Importer) RunCleanup() {
	for {
		remainingCount, err := i.removeObsoleteImports()
		if i.Engine.CheckError(err) == nil && remainingCount == 0 {
			select {
			case <-i.cleanupSignal:
			case <-i.ctx.Done():
			}
		}
		if rpc.Sleep(i.ctx, cleanupInterval) != nil {
			return
		}
	}
}

func (i *Importer) removeObsoleteImports() (remainingCount int, err error) {
	imports, err := i.Engine.Catalog.ListStagedImports()
	edit := &storage.CatalogEdit{}
	for _, staged := range imports {
		if i.isRemovable(staged, imports) {
			edit.RemoveStagedImport(staged.ID)
		} else {
			remainingCount++
		}
	}
	if remainingCount == len(imports) {
		return remainingCount, err
	}
	return remainingCount, i.Engine.Catalog.Commit(edit)
}

// isRemovable requests a checkpoint if only the lack of that keeps staged.
func (i *Importer) isRemovable(staged storage.StagedImport, imports []storage.StagedImport) bool {
	r := i.Replicas.FindShardReplica(staged.Shard)
	if r == nil {
		// A replica that is in the catalog is being restarted.
		return !i.Engine.Catalog.HasReplica(staged.Shard.Id)
	}
	if isObsolete(staged, imports, r.Storage.GetStoredState()) {
		return true
	}
	if isObsolete(staged, nil, r.GetState()) {
		r.Storage.RequestCheckpoint()
	}
	return false
}

// isObsolete reports whether no entry after state can install staged. imports are those of all shards.
func isObsolete(staged storage.StagedImport, imports []storage.StagedImport, state *pb.ShardState) bool {
	if state.AppliedIndex < staged.PreviousIndex {
		return false
	}
	return state.AppliedTerm > staged.Term || state.Shard.Epoch > staged.Shard.Epoch || state.Restore.GetPhase() != pb.RestoreState_IMPORTING ||
		slices.ContainsFunc(imports, func(later storage.StagedImport) bool {
			return later.Shard.Id == staged.Shard.Id && later.PreviousIndex > staged.PreviousIndex && later.PreviousIndex <= state.AppliedIndex
		})
}
