package storage

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"log/slog"
	"sync"
	"sync/atomic"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/cutwater/cutwater/internal/base/queue"
	"github.com/cutwater/cutwater/internal/multiraft"
	"github.com/cutwater/cutwater/internal/multiraft/raftlog"
	"github.com/cutwater/cutwater/internal/multiraft/restart"
	"github.com/cutwater/cutwater/internal/process/memory"
	"github.com/cutwater/cutwater/internal/process/monitor"
	"github.com/cutwater/cutwater/internal/process/timeslice"
	"github.com/cutwater/cutwater/internal/storage/diskspace"
	"github.com/cutwater/cutwater/internal/storage/iobudget"
	"github.com/cutwater/cutwater/internal/storage/lsm"
	"github.com/cutwater/cutwater/internal/storage/lsm/table"
	"github.com/cutwater/cutwater/internal/storage/lsm/transfer"
	"github.com/cutwater/cutwater/internal/storage/mvcc"
	"github.com/cutwater/cutwater/internal/store/events"
	"github.com/cutwater/cutwater/proto/pb"
)

const (
	engineDirectoryName  = diskspace.EngineDirectoryName
	catalogDirectoryName = "catalog"
	runDirectoryName     = "runs"
)

// minOtherMemoryBytes is what a saturated store needs beside its engine: for the binary, the slack of
// Go's collector, writes in progress, locks and commit caches.
const minOtherMemoryBytes = 352 << 20

// maxReadBufferBytes of the caches' share are left for the blocks that cursors are decoding.
const maxReadBufferBytes = 64 << 20

// GetDefaultMemoryBytes returns the engine's share of a store's budget.
func GetDefaultMemoryBytes(budget memory.Budget) int64 {
	budgetBytes := max(budget.GetBytes(), memory.MinStoreBudget.GetBytes())
	return min(budgetBytes/2, budgetBytes-minOtherMemoryBytes)
}

// Config has the dependencies of an Engine.
type Config struct {
	FS            vfs.FS
	DataDirectory string
	Disk          *diskspace.Budget
	IOBudget      *iobudget.Budget
	CPUScheduler  *timeslice.Scheduler
	// MemoryBytes is for memtables, indexes and filters.
	MemoryBytes int64
	// SplitBytes is the uncompressed size at which a partition splits.
	SplitBytes int64
	Logger     *slog.Logger
	Events     *events.Counters
	// Tasks counts the background users of the engine.
	Tasks *sync.WaitGroup
	// RepairFromPeer restores a damaged or missing file.
	RepairFromPeer func(table.FileDescriptor) error
	// DiscardReplicas quarantines the replicas of listShardIDs, which use the file fileNumber. It then deletes all
	// that are quarantined for that file, or none if one may be a needed copy. failure is the result of RepairFromPeer.
	DiscardReplicas func(fileNumber uint64, listShardIDs func() []uint64, failure *MissingCopyError) error

	// These are the methods of node.Node.
	OpenLog       func(kind restart.LogKind, path string) (*raftlog.Log, error)
	SyncDirectory func(path string) error
	Fail          func(error)
}

// Engine is where a store keeps its replicas. It has no write-ahead log of its own:
// a replica's Raft log is truncated only up to its checkpoint.
type Engine struct {
	Config
	// Directory and Catalog are nil until Open.
	Directory *lsm.Directory
	Catalog   *Catalog
	// RetainedAtOpen has the results of RetainFiles that earlier processes have not released.
	RetainedAtOpen []*RetainedFiles
	// DamagedAtOpen has the files that Open has not repaired. Their replicas must not start before ResolveDamage succeeds.
	DamagedAtOpen []*DamagedFile

	ctx context.Context
	// signal wakes the Scheduler.
	signal chan struct{}
	// totals is nil until the first pass of the Scheduler.
	totals              atomic.Pointer[compactionTotals]
	isCompactionLagging atomic.Bool
	// adoptingBytes is the size of the files of all running adoptions.
	adoptingBytes atomic.Int64
	repairs       repairTable
}

// NewEngine returns an engine that is not open yet. Its background jobs end with ctx.
func NewEngine(ctx context.Context, config Config) *Engine {
	return &Engine{Config: config, ctx: ctx, signal: make(chan struct{}, 1), repairs: repairTable{counts: map[uint64]int{}, isRunning: map[uint64]bool{}}}
}

// Open reads the catalog, and deletes the files that nothing uses. It returns the snapshot
// transfers that an earlier process has not finished. Call Close also if it fails: other stores may
// read the files while it repairs one.
func (e *Engine) Open() (transfers []*transfer.Receiver, err error) {
	path := e.FS.PathJoin(e.DataDirectory, engineDirectoryName)
	defer func() {
		if err != nil {
			err = fmt.Errorf("open the data engine in %s: %w", path, err)
		}
	}()
	options := table.Options{
		FS: e.FS, Path: e.FS.PathJoin(path, runDirectoryName), Schema: mvcc.Schema, Disk: e.Disk, IOBudget: e.IOBudget, Scheduler: e.CPUScheduler,
		CacheBytes: e.MemoryBytes/4 - min(e.MemoryBytes/8, maxReadBufferBytes), PartitionBytes: e.SplitBytes,
	}
	if e.Directory, err = lsm.OpenDirectory(options); err != nil {
		return nil, err
	}
	log, err := e.OpenLog(restart.Catalog, e.FS.PathJoin(path, catalogDirectoryName))
	if err == nil {
		e.Catalog = &Catalog{log: log, runs: map[uint64]lsm.Partitions{}, deferredFiles: map[uint64][]*table.File{}}
		e.DamagedAtOpen, err = e.Catalog.openAllRuns(e.Directory, func(file *DamagedFile) error { return e.repairFile(file.FileDescriptor, file.damage) })
	}
	if err == nil {
		err = e.openRetainedFiles()
	}
	if err != nil {
		return nil, err
	}
	// OpenReceivers would delete the released files too, and fail if one is gone.
	e.Directory.WaitForRemovals()
	transfers, err = transfer.OpenReceivers(e.ctx, e.Directory)
	if err = errors.Join(err, e.SyncDirectory(path), e.SyncDirectory(e.DataDirectory)); err != nil {
		return nil, err
	}
	return transfers, nil
}

// Close must follow the end of all Tasks.
func (e *Engine) Close() (err error) {
	if e.Catalog != nil {
		err = e.Catalog.close()
	}
	if e.Directory != nil {
		err = errors.Join(err, e.Directory.Close())
	}
	return err
}

// CheckError stops the node after a failed read or write of its disk. A
// write that the disk budget rejected has not failed, and can be repeated, as can a transfer.
// So can the read of a damaged file, whose repair it starts.
func (e *Engine) CheckError(err error) error {
	if err == nil || errors.Is(err, diskspace.ErrNoSpace) || errors.Is(err, table.ErrIncompleteTransfer) {
		return err
	}
	if damage, isDamage := errors.AsType[*table.CorruptionError](err); isDamage && e.startRepair(damage) {
		return pb.ErrWrongStore
	}
	if !errors.Is(err, multiraft.ErrStopped) && !errors.Is(err, context.Canceled) {
		e.Fail(fmt.Errorf("data engine: %w", err))
	}
	return pb.ErrWrongStore
}

// WakeScheduler reports a change that may make a flush or a compaction due.
func (e *Engine) WakeScheduler() { queue.Signal(e.signal) }

// IsOpen reports whether Open has been called.
func (e *Engine) IsOpen() bool { return e.Directory != nil }

// GetMemtableBytes returns the memory of all memtables.
func (e *Engine) GetMemtableBytes() int64 { return e.Directory.GetMemtableBytes() }

// GetOverheadBytes returns the result of lsm.Directory.GetOverheadBytes.
func (e *Engine) GetOverheadBytes() int64 { return e.Directory.GetOverheadBytes() }

// GetFileUsage returns the size of all files of the engine, and the number of its run files.
func (e *Engine) GetFileUsage() (dataBytes, runFileCount int64) {
	return e.Disk.GetFileTotals(engineDirectoryName).ByteCount, e.Disk.GetFileTotals(engineDirectoryName, runDirectoryName).FileCount
}

// GetCompactionDebt returns the estimated garbage of all replicas, and the most runs that a partition has.
func (e *Engine) GetCompactionDebt() (garbageBytes, maxRunCount int64) {
	totals := cmp.Or(e.totals.Load(), &compactionTotals{})
	return totals.garbageBytes, totals.maxRunCount
}

// IsCompactionLagging reports whether a partition has OverloadRunCount runs that wait for a merge.
func (e *Engine) IsCompactionLagging() bool { return e.isCompactionLagging.Load() }

// ReadMetrics adds the engine's gauges to scrape. unflushedBytes is the sum over all trees.
func (e *Engine) ReadMetrics(scrape monitor.Scrape, unflushedBytes int64) {
	totals := cmp.Or(e.totals.Load(), &compactionTotals{})
	scrape.AddGauge("store_partitions", "Subranges of all replicas.", float64(totals.partitionCount))
	scrape.AddGauge("store_run_file_bytes", "Size of the run files of all replicas.", float64(totals.diskBytes))
	scrape.AddGauge("store_garbage_bytes", "Estimated garbage in the run files.", float64(totals.garbageBytes))
	scrape.AddGauge("store_unexamined_bytes", "Writes that a stored safe point has yet to pass, before compression.", float64(totals.unexaminedBytes+unflushedBytes))
	scrape.AddGauge("store_pending_compaction_bytes", "Uncompressed size of the subranges with compaction work due or running.", float64(totals.pendingBytes+e.adoptingBytes.Load()))
	scrape.AddGauge("store_memtable_bytes", "Memory of all memtables.", float64(e.GetMemtableBytes()))
}

// getMemtableLimits returns the memory of all memtables above which the largest
// are flushed, and that above which replicas stop applying.
func (e *Engine) getMemtableLimits() (flushBytes, stallBytes int64) {
	return e.MemoryBytes / 3, e.MemoryBytes * 2 / 3
}

// getShippingLimit returns the memory of all memtables above which a follower does not wait for its leader's flush.
func (e *Engine) getShippingLimit() int64 { return e.MemoryBytes / 2 }

// WaitForMemory returns once a replica may add to its memtable.
func (e *Engine) WaitForMemory(shardID uint64, stopping <-chan struct{}) error {
	_, stallBytes := e.getMemtableLimits()
	if e.GetMemtableBytes() < stallBytes {
		return nil
	}
	defer func(startTime time.Time) {
		e.Logger.Warn("shard waited for memtables to be flushed", "shard", shardID, "duration", time.Since(startTime))
	}(time.Now())
	for e.GetMemtableBytes() >= stallBytes {
		select {
		case <-stopping:
			return multiraft.ErrStopped
		case <-time.After(passInterval):
		}
	}
	return nil
}
