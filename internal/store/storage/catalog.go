package storage

import (
	"errors"
	"fmt"
	"maps"
	"math"
	"slices"
	"sync"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/cutwater/cutwater/internal/multiraft/raftlog"
	"github.com/cutwater/cutwater/internal/storage/lsm"
	"github.com/cutwater/cutwater/internal/storage/lsm/table"
	"github.com/cutwater/cutwater/proto/pb"
)

// RecordKind tells the records of one shard apart. The values are stored.
type RecordKind uint64

// The records hold a pb.Checkpoint, a pb.RunList, a pb.Tombstone, a pb.StagedImport and a pb.StoredReplica.
const (
	RecordCheckpoint RecordKind = 1 + iota
	RecordRuns
	RecordTombstone
	recordStagedImport
	recordRetainedFiles
)

// Catalog is the durable state of a store's replicas: for each its checkpoint and
// the names of its runs, and a tombstone for each that was destroyed.
//
// It is a second raftlog.Log, which already provides checksummed atomic writes and
// reclaims what they replace. Each record is a log with one entry.
type Catalog struct {
	mutex sync.Mutex
	log   *raftlog.Log
	// runs retains the stored runs of each replica, by shard.
	runs map[uint64]lsm.Partitions
	// deferredFiles retains the intact files of each shard that is not in runs, because it uses a DamagedFile.
	deferredFiles map[uint64][]*table.File
}

// CatalogEdit is a set of changes that become durable together.
type CatalogEdit struct {
	updates []raftlog.Update
	runs    map[uint64]lsm.Partitions
	removed []uint64
	// fileNumbers has the run files that the new records name.
	fileNumbers []uint64
}

type storedMessage interface {
	MarshalVT() ([]byte, error)
	UnmarshalVT(data []byte) error
}

func getRecordID(shardID uint64, kind RecordKind) raftlog.ID {
	return raftlog.ID{Group: shardID, Replica: uint64(kind)}
}

// openAllRuns returns the files that it has not repaired. It does not open the runs of their shards.
func (c *Catalog) openAllRuns(directory *lsm.Directory, repairFile func(*DamagedFile) error) ([]*DamagedFile, error) {
	lists := map[uint64]*pb.RunList{}
	var files []table.FileDescriptor
	shardIDsByFile := map[uint64][]uint64{}
	for _, shardID := range c.ListShards(RecordRuns) {
		lists[shardID] = &pb.RunList{}
		if err := c.ReadRecord(shardID, RecordRuns, lists[shardID]); err != nil {
			return nil, err
		}
		for _, file := range DecodeRuns(lists[shardID]).Files {
			files, shardIDsByFile[file.Number] = append(files, file), append(shardIDsByFile[file.Number], shardID)
		}
	}
	// After a failure these stay referenced, and so on disk.
	opened, damagedFiles, err := openFiles(directory, files, repairFile)
	if err != nil {
		return nil, err
	}
	c.mutex.Lock()
	for _, file := range damagedFiles {
		directory.ReserveFile(file.Number)
		file.ShardIDs = shardIDsByFile[file.Number]
		for _, shardID := range file.ShardIDs {
			c.deferredFiles[shardID] = nil
		}
	}
	c.mutex.Unlock()
	for _, shardID := range c.ListShards(RecordRuns) {
		if c.HasDeferredRuns(shardID) {
			continue
		}
		if err := c.openRuns(shardID, lists[shardID], directory); err != nil {
			return nil, fmt.Errorf("open the runs of shard %d: %w", shardID, err)
		}
	}
	for _, f := range opened {
		c.retainDeferredFile(directory, f.Number, shardIDsByFile[f.Number])
		f.Release()
	}
	return damagedFiles, nil
}

// openFiles opens all intact files before it repairs any. The stores that are to provide the
// damaged ones may be starting too, and waiting for those. It attempts no repair after one that has found no copy.
func openFiles(directory *lsm.Directory, files []table.FileDescriptor, repairFile func(*DamagedFile) error) (opened []*table.File, damagedFiles []*DamagedFile, _ error) {
	isDamaged := map[uint64]bool{}
	for _, file := range files {
		switch f, err := openStoredFile(directory, file); {
		case err == nil:
			opened = append(opened, f)
		case !errors.Is(err, table.ErrCorrupted):
			return nil, nil, err
		case !isDamaged[file.Number]:
			isDamaged[file.Number], damagedFiles = true, append(damagedFiles, &DamagedFile{FileDescriptor: file, damage: err})
		}
	}
	for ; len(damagedFiles) > 0; damagedFiles = damagedFiles[1:] {
		file := damagedFiles[0]
		if err := repairFile(file); isCopyMissing(err) {
			file.repairError = err
			break
		} else if err != nil {
			return nil, nil, err
		}
		f, err := openStoredFile(directory, file.FileDescriptor)
		if err != nil {
			return nil, nil, err
		}
		opened = append(opened, f)
	}
	return opened, damagedFiles, nil
}

// HasDeferredRuns reports whether the runs of a stored shard await OpenDeferredRuns.
func (c *Catalog) HasDeferredRuns(shardID uint64) bool {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	_, isDeferred := c.deferredFiles[shardID]
	return isDeferred
}

// retainDeferredFile retains the open file with number for each of shardIDs that has deferred runs.
func (c *Catalog) retainDeferredFile(directory *lsm.Directory, number uint64, shardIDs []uint64) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	for _, shardID := range shardIDs {
		if files, isDeferred := c.deferredFiles[shardID]; isDeferred {
			c.deferredFiles[shardID] = append(files, directory.RetainFile(number))
		}
	}
}

// OpenDeferredRuns opens the runs of a shard whose damaged files are all repaired, unless they are open.
func (c *Catalog) OpenDeferredRuns(directory *lsm.Directory, shardID uint64) error {
	if !c.HasDeferredRuns(shardID) {
		return nil
	}
	var list pb.RunList
	if err := c.ReadRecord(shardID, RecordRuns, &list); err != nil {
		return err
	}
	runs, err := directory.OpenPartitions(DecodeRuns(&list).Partitions)
	if err != nil {
		return err
	}
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.releaseRuns(shardID)
	c.runs[shardID] = runs
	return nil
}

// releaseRuns drops the references of a shard. The caller holds the mutex.
func (c *Catalog) releaseRuns(shardID uint64) {
	c.runs[shardID].Release()
	delete(c.runs, shardID)
	for _, f := range c.deferredFiles[shardID] {
		f.Release()
	}
	delete(c.deferredFiles, shardID)
}

// openStoredFile opens a file that a record names. The caller must release it.
func openStoredFile(directory *lsm.Directory, file table.FileDescriptor) (*table.File, error) {
	f, err := directory.OpenFile(file.Number)
	if err == nil && f.GetContent().ID == (table.FileID{}) {
		f.SetContent(file.Content)
	}
	return f, err
}

func (c *Catalog) openRuns(shardID uint64, list *pb.RunList, directory *lsm.Directory) (err error) {
	if c.runs[shardID], err = directory.OpenPartitions(DecodeRuns(list).Partitions); err != nil {
		return err
	}
	for _, run := range c.runs[shardID].ListRuns() {
		if run.File.GetContent().ID == (table.FileID{}) {
			run.File.SetContent(table.Content{ID: table.NewAssignedFileID()})
		}
	}
	if len(list.Files) > 0 || len(list.Runs) == 0 {
		return nil
	}
	return c.Commit(new(CatalogEdit).PutRuns(shardID, c.runs[shardID]))
}

func (c *Catalog) close() error {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	return c.log.Close()
}

// ListShards returns in order the shards that have a record of a kind.
func (c *Catalog) ListShards(kind RecordKind) (shardIDs []uint64) {
	for _, id := range c.log.ListIDs() {
		if id == getRecordID(id.Group, kind) {
			shardIDs = append(shardIDs, id.Group)
		}
	}
	slices.Sort(shardIDs)
	return shardIDs
}

// HasReplica reports whether the shard has a checkpoint.
func (c *Catalog) HasReplica(shardID uint64) bool {
	_, exists := c.log.GetState(getRecordID(shardID, RecordCheckpoint))
	return exists
}

// ReadRecord decodes a record that must exist.
func (c *Catalog) ReadRecord(shardID uint64, kind RecordKind, record storedMessage) error {
	entries, err := c.log.GetEntries(getRecordID(shardID, kind), 1, 2, math.MaxUint64)
	if err != nil {
		return fmt.Errorf("read record %d of shard %d in the catalog: %w", kind, shardID, err)
	}
	return record.UnmarshalVT(entries[0].Data)
}

// GetRuns returns the runs of a replica that is not running. The catalog holds
// their references.
func (c *Catalog) GetRuns(shardID uint64) lsm.Partitions {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	return c.runs[shardID]
}

// RetainRuns returns the stored runs of a replica, which may be running. The caller must release them.
func (c *Catalog) RetainRuns(shardID uint64) lsm.Partitions {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.runs[shardID].Retain()
	return c.runs[shardID]
}

// mayUseSections returns false if f has stored runs, and none of them reaches a section whose index is in indexes.
func (c *Catalog) mayUseSections(f *table.File, indexes []int) bool {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	var runs table.Runs
	for _, partitions := range c.runs {
		runs = append(runs, partitions.ListRuns()...)
	}
	return runs.UsesAnySection(f, indexes) || !slices.ContainsFunc(runs, func(run *table.Run) bool { return run.File == f })
}

// listShardsUsingSections returns the shards with a stored run that reaches a section of f whose index is in indexes.
func (c *Catalog) listShardsUsingSections(f *table.File, indexes []int) (shardIDs []uint64) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	for _, shardID := range slices.Sorted(maps.Keys(c.runs)) {
		if c.runs[shardID].ListRuns().UsesAnySection(f, indexes) {
			shardIDs = append(shardIDs, shardID)
		}
	}
	return shardIDs
}

// Commit makes an edit durable, and then releases the runs that it replaces.
func (c *Catalog) Commit(edit *CatalogEdit) error {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	// A write that fails may still survive, so the new runs are retained in any case.
	for _, runs := range edit.runs {
		runs.Retain()
	}
	if err := c.log.Write(edit.updates, true); err != nil {
		return err
	}
	// Log entries and run files are deleted once this edit is committed.
	if err := c.log.MarkTail(); err != nil {
		return err
	}
	for _, shardID := range slices.AppendSeq(edit.removed, maps.Keys(edit.runs)) {
		c.releaseRuns(shardID)
	}
	maps.Copy(c.runs, edit.runs)
	return nil
}

func (e *CatalogEdit) putRecord(shardID uint64, kind RecordKind, record storedMessage) {
	entry := &raftpb.Entry{Term: new(uint64(1)), Index: new(uint64(1)), Data: pb.MustMarshal(record)}
	e.updates = append(e.updates, raftlog.Update{ID: getRecordID(shardID, kind), Remove: true, Entries: []*raftpb.Entry{entry}})
}

// describeFiles returns the files of runs, which a record of the edit is to name.
func (e *CatalogEdit) describeFiles(runs table.Runs) []table.FileDescriptor {
	files := runs.DescribeFiles()
	for _, file := range files {
		e.fileNumbers = append(e.fileNumbers, file.Number)
	}
	return files
}

// PutRuns replaces the runs of a shard.
func (e *CatalogEdit) PutRuns(shardID uint64, runs lsm.Partitions) *CatalogEdit {
	if e.runs == nil {
		e.runs = map[uint64]lsm.Partitions{}
	}
	e.runs[shardID] = runs
	manifest := lsm.Manifest{Partitions: runs.DescribeRuns(), Files: e.describeFiles(runs.ListRuns())}
	e.putRecord(shardID, RecordRuns, EncodeRuns(manifest))
	return e
}

// PutReplica replaces the checkpoint and the runs of a shard.
func (e *CatalogEdit) PutReplica(checkpoint *pb.Checkpoint, runs lsm.Partitions) *CatalogEdit {
	e.putRecord(checkpoint.State.Shard.Id, RecordCheckpoint, checkpoint)
	return e.PutRuns(checkpoint.State.Shard.Id, runs)
}

// RemoveReplica must precede a PutReplica of the same shard.
func (e *CatalogEdit) RemoveReplica(shardID uint64, tombstone *pb.Tombstone) *CatalogEdit {
	for _, kind := range []RecordKind{RecordCheckpoint, RecordRuns} {
		e.updates = append(e.updates, raftlog.Update{ID: getRecordID(shardID, kind), Remove: true})
	}
	e.removed = append(e.removed, shardID)
	e.putRecord(shardID, RecordTombstone, tombstone)
	return e
}
