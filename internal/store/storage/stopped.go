package storage

import (
	"context"
	"errors"
	"io/fs"
	"log/slog"
	"math"
	"slices"
	"sync"

	"github.com/cockroachdb/pebble/v2/vfs"
	"golang.org/x/sync/errgroup"

	"github.com/cutwater/cutwater/internal/multiraft/raftlog"
	"github.com/cutwater/cutwater/internal/multiraft/restart"
	"github.com/cutwater/cutwater/internal/storage/lsm"
	"github.com/cutwater/cutwater/internal/storage/lsm/table"
	"github.com/cutwater/cutwater/internal/storage/mvcc"
	"github.com/cutwater/cutwater/internal/store/events"
	"github.com/cutwater/cutwater/proto/pb"
)

const (
	// stoppedEngineMemoryBytes is the Config.MemoryBytes of a StoppedEngine.
	stoppedEngineMemoryBytes = 1 << 30
	// maxConcurrentChecks keeps a disk busy while the checksums of its files are verified.
	maxConcurrentChecks = 8
)

// StoppedEngine is an Engine on the files of a stopped store, for a recovery. It only reads those files:
// its catalog and the files that it builds are in memory.
type StoppedEngine struct {
	*Engine
	// DamageByShardID has the cause for each replica or staged import that the engine omits.
	DamageByShardID map[uint64]error
	// HasLostWrites is set if the catalog lacks synced writes.
	HasLostWrites bool

	overlay *runOverlay
}

// runOverlay is a file system in memory that also shows the run files of a disk.
type runOverlay struct {
	*vfs.MemFS
	disk     vfs.FS
	runsPath string
}

func (o *runOverlay) isOnDisk(path string) bool {
	_, err := o.Stat(path)
	return err != nil && o.PathDir(path) == o.runsPath
}

func (o *runOverlay) Open(path string, options ...vfs.OpenOption) (vfs.File, error) {
	if o.isOnDisk(path) {
		return o.disk.Open(path, options...)
	}
	return o.MemFS.Open(path, options...)
}

// List shows the files of the disk too, so that no new file takes the number of one.
func (o *runOverlay) List(path string) ([]string, error) {
	names, err := o.MemFS.List(path)
	if err != nil || path != o.runsPath {
		return names, err
	}
	diskNames, err := o.disk.List(path)
	if errors.Is(err, fs.ErrNotExist) {
		return names, nil
	}
	return append(names, diskNames...), err
}

func (o *runOverlay) Remove(path string) error {
	if o.isOnDisk(path) {
		return nil
	}
	return o.MemFS.Remove(path)
}

// OpenStoppedEngine verifies the checksums of all run files that the replicas in dataDirectory use.
// That path must be absolute.
func OpenStoppedEngine(ctx context.Context, disk vfs.FS, dataDirectory string) (*StoppedEngine, error) {
	path := disk.PathJoin(dataDirectory, engineDirectoryName)
	e := &StoppedEngine{DamageByShardID: map[uint64]error{}}
	e.overlay = &runOverlay{MemFS: vfs.NewMem(), disk: disk, runsPath: disk.PathJoin(path, runDirectoryName)}
	records, err := e.readIntactRecords(ctx, disk.PathJoin(path, catalogDirectoryName))
	if err != nil {
		return nil, err
	}
	e.Engine = NewEngine(ctx, Config{
		FS: e.overlay, DataDirectory: dataDirectory, MemoryBytes: stoppedEngineMemoryBytes,
		Logger: slog.New(slog.DiscardHandler), Events: &events.Counters{}, Tasks: &sync.WaitGroup{},
		OpenLog: func(_ restart.LogKind, path string) (*raftlog.Log, error) {
			log, err := raftlog.Open(e.overlay, path)
			if err != nil {
				return nil, err
			}
			return log, log.Write(records, true)
		},
		RepairFromPeer: func(table.FileDescriptor) error { return errors.New("a stopped store has no peers") },
		SyncDirectory:  func(string) error { return nil },
		// Each caller of CheckError also returns an error.
		Fail: func(error) {},
	})
	if _, err := e.Open(); err != nil {
		return nil, errors.Join(err, e.Close())
	}
	return e, nil
}

// readIntactRecords returns the records of the intact replicas and staged imports. A store that has
// never opened its engine has no catalog.
func (e *StoppedEngine) readIntactRecords(ctx context.Context, path string) (records []raftlog.Update, err error) {
	stored := &Catalog{}
	if stored.log, e.HasLostWrites, err = raftlog.OpenReadOnly(e.overlay.disk, path); errors.Is(err, fs.ErrNotExist) {
		return nil, nil
	} else if err != nil {
		return nil, err
	}
	defer func() { err = errors.Join(err, stored.close()) }()
	files, err := lsm.OpenDirectory(table.Options{FS: e.overlay, Path: e.overlay.runsPath, Schema: mvcc.Schema})
	if err != nil {
		return nil, err
	}
	defer func() { err = errors.Join(err, files.Close()) }()

	shardIDs := stored.ListShards(RecordRuns)
	recordsByIndex, damageByIndex := make([][]raftlog.Update, len(shardIDs)), make([]error, len(shardIDs))
	var checks errgroup.Group
	checks.SetLimit(maxConcurrentChecks)
	for index, shardID := range shardIDs {
		checks.Go(func() (err error) {
			if ctx.Err() != nil {
				return context.Cause(ctx)
			}
			recordsByIndex[index], err = stored.readCheckedRecords(files, shardID)
			if errors.Is(err, table.ErrCorrupted) || errors.Is(err, raftlog.ErrCorrupted) {
				damageByIndex[index], err = err, nil
			}
			return err
		})
	}
	err = checks.Wait()
	for index, damage := range damageByIndex {
		if damage != nil {
			e.DamageByShardID[shardIDs[index]] = damage
		}
	}
	return slices.Concat(recordsByIndex...), err
}

// readCheckedRecords returns the records of a replica or staged import, once it has verified its runs.
// The files stay open until files is closed.
func (c *Catalog) readCheckedRecords(files *lsm.Directory, shardID uint64) (records []raftlog.Update, err error) {
	var list pb.RunList
	if err := c.ReadRecord(shardID, RecordRuns, &list); err != nil {
		return nil, err
	}
	runs, err := files.OpenPartitions(DecodeRuns(&list).Partitions)
	if err != nil {
		return nil, err
	}
	if err := runs.ListRuns().CheckSections(); err != nil {
		return nil, err
	}
	for _, kind := range []RecordKind{RecordCheckpoint, RecordRuns, recordStagedImport} {
		record := raftlog.Update{ID: getRecordID(shardID, kind)}
		if _, exists := c.log.GetState(record.ID); !exists {
			continue
		}
		if record.Entries, err = c.log.GetEntries(record.ID, 1, 2, math.MaxUint64); err != nil {
			return nil, err
		}
		records = append(records, record)
	}
	return records, nil
}

// WriteEngine creates the engine of a new store in dataDirectory, with the records of edit. It hard-links
// the run files that are on the disk, or copies them to another file system.
func (e *StoppedEngine) WriteEngine(dataDirectory string, edit *CatalogEdit) (err error) {
	disk := e.overlay.disk
	path := disk.PathJoin(dataDirectory, engineDirectoryName)
	files, err := table.OpenDirectory(table.Options{FS: disk, Path: disk.PathJoin(path, runDirectoryName)})
	if err != nil {
		return err
	}
	defer func() { err = errors.Join(err, files.Close()) }()
	slices.Sort(edit.fileNumbers)
	for _, number := range slices.Compact(edit.fileNumbers) {
		if source := e.Directory.GetPath(number); e.overlay.isOnDisk(source) {
			err = vfs.LinkOrCopy(disk, source, files.GetPath(number))
		} else {
			err = vfs.CopyAcrossFS(e.overlay, source, disk, files.GetPath(number))
		}
		if err != nil {
			return err
		}
	}
	// This syncs the directory of the run files, and its ancestors.
	if err := raftlog.SyncAncestors(disk, files.GetPath(0)); err != nil {
		return err
	}
	log, err := raftlog.Open(disk, disk.PathJoin(path, catalogDirectoryName))
	if err != nil {
		return err
	}
	return errors.Join(log.Write(edit.updates, true), log.Close())
}
