package storage

import (
	"slices"

	"github.com/cutwater/cutwater/internal/base/nonce"
	"github.com/cutwater/cutwater/internal/multiraft"
	"github.com/cutwater/cutwater/internal/multiraft/raftlog"
	"github.com/cutwater/cutwater/internal/storage/lsm"
	"github.com/cutwater/cutwater/internal/storage/lsm/compaction"
	"github.com/cutwater/cutwater/internal/storage/lsm/table"
	"github.com/cutwater/cutwater/internal/store/events"
	"github.com/cutwater/cutwater/proto/pb"
)

// MaxImportedRunCount replaces compaction.MaxUnreadRunCount on the follower of a shard that is
// importing. Its leader serves no point reads, and so merges only from that count on.
const MaxImportedRunCount = OverloadRunCount - 8

// getMaxFollowerRunCount returns the number of runs above which a follower merges by itself.
func (s *Shard) getMaxFollowerRunCount() int {
	if s.storedState.Load().Restore.GetPhase() == pb.RestoreState_IMPORTING {
		return MaxImportedRunCount
	}
	return compaction.MaxUnreadRunCount
}

// stagedImportFlag is set in the random ID under which the catalog has the two records of a staged
// import. No shard ID has it.
const stagedImportFlag = 1 << 63

// StageImport keeps the files of runs, through restarts too, until RemoveStagedImport.
func (e *CatalogEdit) StageImport(staged *pb.StagedImport, runs table.Runs) *CatalogEdit {
	id := nonce.New() | stagedImportFlag
	e.putRecord(id, recordStagedImport, &pb.StagedImport{Shard: staged.Shard, Term: staged.Term, PreviousIndex: staged.PreviousIndex})
	return e.PutRuns(id, lsm.Partitions{{Runs: runs}})
}

// RemoveStagedImport takes an ID of Catalog.ListStagedImports.
func (e *CatalogEdit) RemoveStagedImport(id uint64) {
	for _, kind := range []RecordKind{recordStagedImport, RecordRuns} {
		e.updates = append(e.updates, raftlog.Update{ID: getRecordID(id, kind), Remove: true})
	}
	e.removed = append(e.removed, id)
}

// StagedImport is a record of the catalog.
type StagedImport struct {
	*pb.StagedImport
	ID uint64
}

// ListStagedImports returns the staged imports of all shards.
func (c *Catalog) ListStagedImports() (imports []StagedImport, err error) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	for _, id := range c.ListShards(recordStagedImport) {
		staged := StagedImport{&pb.StagedImport{}, id}
		if err := c.ReadRecord(id, recordStagedImport, staged); err != nil {
			return nil, err
		}
		imports = append(imports, staged)
	}
	return imports, nil
}

// ListOwningReplicas returns the shard IDs of the stored replicas that need the run lists recordIDs. A staged
// import belongs to the replica of its shard, which may have acknowledged the files.
func (c *Catalog) ListOwningReplicas(recordIDs []uint64) ([]uint64, error) {
	imports, err := c.ListStagedImports()
	shardIDs := slices.Clone(recordIDs)
	for _, staged := range imports {
		if slices.Contains(recordIDs, staged.ID) {
			shardIDs = append(shardIDs, staged.Shard.Id)
		}
	}
	slices.Sort(shardIDs)
	return slices.DeleteFunc(slices.Compact(shardIDs), func(shardID uint64) bool { return !c.HasReplica(shardID) }), err
}

// removeStagedImports removes those of recordIDs that are staged imports.
func (c *Catalog) removeStagedImports(recordIDs []uint64) error {
	edit := &CatalogEdit{}
	for _, id := range recordIDs {
		if id&stagedImportFlag != 0 {
			edit.RemoveStagedImport(id)
		}
	}
	if len(edit.removed) == 0 {
		return nil
	}
	return c.Commit(edit)
}

// StoreImport is StoreCheckpoint for the log entry that adds imported to the shard.
func (s *Shard) StoreImport(c Checkpoint, imported table.Runs) error {
	if err := s.StoreQueuedCheckpoints(c.State.AppliedIndex); err != nil {
		return err
	}
	s.catalogMutex.Lock()
	defer s.catalogMutex.Unlock()
	if s.rangeContext.Err() != nil {
		return multiraft.ErrStopped
	}
	var next lsm.Partitions
	err := s.flushTree(c, s.buildFlush, func(runs lsm.Partitions) error {
		parts, err := runs.CutRuns(imported)
		if err != nil {
			return err
		}
		next = runs.AddRuns(parts)
		return s.engine.Catalog.Commit(new(CatalogEdit).PutReplica(c.Checkpoint, next))
	})
	if err == nil {
		s.Tree.Replace(next)
		s.publishManifest()
		s.engine.Events.Record(events.ImportedByte, int(imported.CountDiskBytes()))
	}
	return err
}

// ReadStoredReplica returns the stored checkpoint, and the runs that belong to it.
func (s *Shard) ReadStoredReplica() (*pb.StoredReplica, error) {
	s.catalogMutex.Lock()
	defer s.catalogMutex.Unlock()
	if s.rangeContext.Err() != nil {
		return nil, multiraft.ErrStopped
	}
	stored := &pb.StoredReplica{Checkpoint: &pb.Checkpoint{}, Runs: EncodeRuns(s.Tree.GetPartitions().BuildManifest())}
	return stored, s.engine.Catalog.ReadRecord(s.id, RecordCheckpoint, stored.Checkpoint)
}
