package storage

import (
	"errors"

	"github.com/cutwater/cutwater/internal/base/nonce"
	"github.com/cutwater/cutwater/internal/multiraft/raftlog"
	"github.com/cutwater/cutwater/internal/storage/lsm"
	"github.com/cutwater/cutwater/internal/storage/lsm/table"
	"github.com/cutwater/cutwater/proto/pb"
)

// RetainedFiles keeps files that no replica needs, so that the snapshots of the rows from Start to End can reuse them.
type RetainedFiles struct {
	Start, End []byte

	recordID uint64
	files    []*table.File
}

// RetainFiles keeps the stored files of shardID until ReleaseFiles, through restarts too.
func (e *Engine) RetainFiles(shardID uint64, start, end []byte) (*RetainedFiles, error) {
	runs := e.Catalog.RetainRuns(shardID)
	defer runs.Release()
	edit := &CatalogEdit{}
	retained := &RetainedFiles{Start: start, End: end, recordID: edit.PutRetainedFiles(start, end, runs.ListRuns())}
	for _, number := range edit.fileNumbers {
		retained.files = append(retained.files, e.Directory.RetainFile(number))
	}
	// A write that fails may still survive, so the files then stay referenced.
	return retained, e.Catalog.Commit(edit)
}

// PutRetainedFiles adds the record of RetainedFiles for the files of runs, and returns its ID.
func (e *CatalogEdit) PutRetainedFiles(start, end []byte, runs table.Runs) (recordID uint64) {
	state := &pb.ShardState{Shard: &pb.ShardDescriptor{Start: start, End: end}}
	list := EncodeRuns(lsm.Manifest{Files: e.describeFiles(runs)})
	recordID = nonce.New() | stagedImportFlag
	e.putRecord(recordID, recordRetainedFiles, &pb.StoredReplica{Checkpoint: &pb.Checkpoint{State: state}, Runs: list})
	return recordID
}

// ReleaseFiles removes the record before the files, so that it never names another file with the same number.
func (e *Engine) ReleaseFiles(retained *RetainedFiles) error {
	removal := raftlog.Update{ID: getRecordID(retained.recordID, recordRetainedFiles), Remove: true}
	if err := e.Catalog.Commit(&CatalogEdit{updates: []raftlog.Update{removal}}); err != nil {
		return err
	}
	for _, f := range retained.files {
		f.Release()
	}
	return nil
}

// openRetainedFiles sets RetainedAtOpen. It releases a record with a damaged file, which needs no repair.
func (e *Engine) openRetainedFiles() error {
	for _, recordID := range e.Catalog.ListShards(recordRetainedFiles) {
		var stored pb.StoredReplica
		err := e.Catalog.ReadRecord(recordID, recordRetainedFiles, &stored)
		if err != nil {
			return err
		}
		rows := stored.Checkpoint.State.Shard
		retained := &RetainedFiles{Start: rows.Start, End: rows.End, recordID: recordID}
		for _, file := range DecodeRuns(stored.Runs).Files {
			var f *table.File
			if f, err = openStoredFile(e.Directory, file); err != nil {
				break
			}
			retained.files = append(retained.files, f)
		}
		if err == nil {
			e.RetainedAtOpen = append(e.RetainedAtOpen, retained)
		} else if errors.Is(err, table.ErrCorrupted) {
			err = e.ReleaseFiles(retained)
		}
		if err != nil {
			return err
		}
	}
	return nil
}
