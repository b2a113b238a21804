package store

import (
	"context"
	"errors"
	"fmt"
	"runtime"
	"sync/atomic"

	"github.com/cutwater/cutwater/internal/diskspace"
	"github.com/cutwater/cutwater/internal/lsm"
	"github.com/cutwater/cutwater/internal/multiraft"
	"github.com/cutwater/cutwater/internal/mvcc"
)

const (
	engineDirectoryName  = "data"
	catalogDirectoryName = "catalog"
	runDirectoryName     = "runs"
)

// engine is where a store keeps its replicas. It has no write-ahead log of its own:
// a replica's Raft log is truncated only up to its checkpoint.
type engine struct {
	directory *lsm.Directory
	catalog   *catalog
	staged    stagingTable
	bulkScans *bulkScans
	// compactionTotals is nil until the first storage round.
	compactionTotals atomic.Pointer[compactionTotals]
}

func (s *store) openEngine() (err error) {
	path := s.GetPath(engineDirectoryName)
	defer func() {
		if err != nil {
			err = fmt.Errorf("open the data engine in %s: %w", path, err)
		}
	}()
	s.bulkScans = newBulkScans(runtime.GOMAXPROCS(0))
	options := lsm.Options{
		FS: s.FS, Path: s.FS.PathJoin(path, runDirectoryName), Schema: mvcc.Schema, Disk: s.Disk,
		CacheBytes: s.config.MemoryBytes / 4, PartitionBytes: s.config.SplitBytes,
	}
	if s.directory, err = lsm.OpenDirectory(options); err != nil {
		return err
	}
	if s.catalog, err = openCatalog(s.Node, s.FS.PathJoin(path, catalogDirectoryName), s.directory); err != nil {
		return errors.Join(err, s.directory.Close())
	}
	receivers, err := s.directory.OpenReceivers(s.ctx)
	s.staged.addSuspended(receivers)
	if err = errors.Join(err, s.directory.RemoveUnusedFiles(receivers...), s.SyncDirectory(path), s.SyncDirectory(s.DataDirectory)); err != nil {
		return errors.Join(err, s.closeEngine())
	}
	return nil
}

func (e *engine) closeEngine() error { return errors.Join(e.catalog.close(), e.directory.Close()) }

// checkEngineError stops the node after a failed read or write of its disk. A
// write that the disk budget refused has not failed, and can be repeated, as can a transfer.
func (s *store) checkEngineError(err error) error {
	if err == nil || errors.Is(err, diskspace.ErrNoSpace) || errors.Is(err, lsm.ErrIncompleteTransfer) {
		return err
	}
	if !errors.Is(err, multiraft.ErrStopped) && !errors.Is(err, context.Canceled) {
		s.Fail(fmt.Errorf("data engine: %w", err))
	}
	return errWrongStore
}
