package diskspace

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"math"
	"sync"
	"sync/atomic"
	"syscall"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/dustin/go-humanize"
)

// Priority selects the space that a write must leave available.
type Priority int

// The priorities, in the order in which a filling disk rejects them.
const (
	// Rebalance is data from other nodes, and garbage that pinned snapshots keep.
	Rebalance Priority = iota
	// ClientWrite leaves the reserve.
	ClientWrite
	// Background is the work that accepted writes cause: observers' runs, compactions and repairs.
	// It leaves half of the reserve.
	Background
	// Deletion leaves the space to rewrite any one file.
	Deletion
	// Reclamation is a flush, a compaction that frees space, or the snapshot that replaces a voter's files.
	Reclamation
	// Replication is an append to the Raft log. It leaves space for votes and the catalog.
	Replication
)

const (
	// StoreHeadroomBytes is the headroom of an empty store. It holds the flush of
	// a memtable of the maximum size, and after the truncation of the log, the entries of deletions.
	StoreHeadroomBytes = 64 << 20
	// The headroom grows by this share of the node's files, so that a large store can delete the
	// largest pages, and many at a time.
	fileHeadroomDivisor, maxFileHeadroomBytes = 16, 128 << 20
	// CoordinatorHeadroomBytes holds a coordinator's log and a copy of its state.
	CoordinatorHeadroomBytes = 32 << 20
	// MinStoreCapacityBytes is the least disk on which the reserve of an empty store has its usual share.
	MinStoreCapacityBytes = maxReserveDivisor * 2 * StoreHeadroomBytes
	// MinFlushSpaceBytes is the available space below which a store flushes no memtable.
	MinFlushSpaceBytes = reclamationFloorBytes

	// The reserve is standardReserveBytes, which holds a default log, the memtables and two
	// collections. It is at least a twentieth of the capacity, so that a large disk gives
	// time to react, and at most a third, so that a small one is usable.
	standardReserveBytes                 = 8 << 30
	minReserveDivisor, maxReserveDivisor = 20, 3

	deletionFloorBytes, reclamationFloorBytes, replicationFloorBytes = 16 << 20, 8 << 20, 2 << 20

	// unallocatedBytes is the free space that a growing ballast leaves to other processes.
	unallocatedBytes = 32 << 20
	// stepBytes is how much the node writes between two readings of the free space, and the least
	// growth of the ballast.
	stepBytes = 1 << 20
	// pollInterval is how soon the node notices what other programs write or delete.
	pollInterval = time.Second
	// pollsPerMeasurement spaces the walks of the directory, each of which costs a system
	// call per file. GetFileTotals is at most that old.
	pollsPerMeasurement = 2
	// unknownBytes is the free space of a file system that reports none.
	unknownBytes = math.MaxInt64 / 4
)

// ErrNoSpace is wrapped by every rejection of a Budget.
var ErrNoSpace = errors.New("not enough disk space")

// Budget tracks the space under one data directory. It is safe for concurrent use.
// A nil Budget rejects nothing.
type Budget struct {
	fs                vfs.FS
	directory         string
	baseHeadroomBytes int64
	logger            *slog.Logger
	countFreeInodes   inodeCounter
	// closed ends every wait.
	closed chan struct{}

	availableBytes, capacityBytes, headroomBytes, largestFileBytes atomic.Int64
	// These are the last arguments of ReserveForFlushes, ReserveForBacklog and ReserveForAppends.
	flushBytes, backlogBytes, appendBytes atomic.Int64
	// checkpointBytes is the sum of the reservations of ReserveForCheckpoint.
	checkpointBytes atomic.Int64
	// unmeasuredBytes have been written since availableBytes was read.
	unmeasuredBytes atomic.Int64
	// writtenBytes is the total of all writes.
	writtenBytes atomic.Int64
	// isBacklogStalled is the last argument of SetBacklogStalled.
	isBacklogStalled atomic.Bool
	// totalsByPath is replaced by each walk of the directory.
	totalsByPath atomic.Pointer[map[string]FileTotals]
	// shortages has the bit of each present shortage.
	shortages atomic.Uint32

	mutex   sync.Mutex
	ballast ballast
	inodes  spareInodes
}

// NewBudget measures directory, which the caller must have locked, and preallocates as much of the
// headroom as fits. baseHeadroomBytes is that of an empty directory.
func NewBudget(fs vfs.FS, directory string, baseHeadroomBytes int64, logger *slog.Logger) *Budget {
	return newBudget(fs, directory, baseHeadroomBytes, logger, countFreeInodes)
}

func newUnmeasuredBudget(fs vfs.FS, directory string, logger *slog.Logger, countFreeInodes inodeCounter) *Budget {
	return &Budget{
		fs: fs, directory: directory, logger: logger, countFreeInodes: countFreeInodes, closed: make(chan struct{}),
		inodes:  spareInodes{fs: fs, directory: fs.PathJoin(directory, spareInodeDirectoryName)},
		ballast: ballast{fs: fs, path: fs.PathJoin(directory, ballastFileName), logger: logger},
	}
}

func newBudget(fs vfs.FS, directory string, baseHeadroomBytes int64, logger *slog.Logger, countFreeInodes inodeCounter) *Budget {
	b := newUnmeasuredBudget(fs, directory, logger, countFreeInodes)
	b.baseHeadroomBytes = baseHeadroomBytes
	if baseHeadroomBytes == StoreHeadroomBytes {
		// Only the size of the ballast records what the store's previous run has reserved for the backlog.
		b.measureFiles()
		b.ballast.measureAllocation()
		b.backlogBytes.Store(max(b.ballast.allocatedBytes-b.headroomBytes.Load(), 0))
	}
	b.measureCapacity()
	return b
}

// Run follows the free space until ctx ends. From then on no write waits for space.
func (b *Budget) Run(ctx context.Context) {
	defer close(b.closed)
	for pollCount := 1; b.waitForPoll(ctx.Done()); pollCount++ {
		// Near the limits, space that another program takes or frees must change the reserve immediately.
		if pollCount%pollsPerMeasurement == 0 || b.GetSpareBytes(Rebalance) < 0 {
			b.measureCapacity()
		}
	}
}

// waitForPoll reads the free space after pollInterval. It returns false if cancelled or b closes first.
func (b *Budget) waitForPoll(cancelled <-chan struct{}) bool {
	select {
	case <-time.After(pollInterval):
		b.refreshAvailable()
		return true
	case <-cancelled:
	case <-b.closed:
	}
	return false
}

// GetAvailableBytes returns the free space of the file system plus the preallocated headroom.
func (b *Budget) GetAvailableBytes() int64 { return b.availableBytes.Load() }

// GetCapacityBytes returns the size of the node's files plus the available space. Unlike the
// size of the file system, it omits what other programs use.
func (b *Budget) GetCapacityBytes() int64 { return b.capacityBytes.Load() }

// ReserveForFlushes has byteCount preallocated beside the headroom, in place of the last call's.
func (b *Budget) ReserveForFlushes(byteCount int64) { b.flushBytes.Store(byteCount) }

// ReserveForBacklog is ReserveForFlushes for the output of accepted writes.
func (b *Budget) ReserveForBacklog(byteCount int64) { b.backlogBytes.Store(byteCount) }

// GetBacklogBytes returns the last argument of ReserveForBacklog, and before that, what the
// existing ballast had above the headroom.
func (b *Budget) GetBacklogBytes() int64 { return b.backlogBytes.Load() }

// SetBacklogStalled records whether the writes of observers are rejected for lack of space while the node is idle.
func (b *Budget) SetBacklogStalled(isStalled bool) { b.isBacklogStalled.Store(isStalled) }

// GetBufferSpaceBytes returns the free space of which the memtables and the retained log may each take a
// share. That is the space for deletions. A stalled backlog may use only the space above the headroom, so
// it lowers the result to that, and a flush and a truncation then free what they can for it.
func (b *Budget) GetBufferSpaceBytes() int64 {
	if b != nil && b.isBacklogStalled.Load() {
		return b.GetAvailableBytes() - b.GetHeadroomBytes()
	}
	return b.GetSpareBytes(Deletion)
}

// GetWrittenBytes returns the total size of the writes through GetFS.
func (b *Budget) GetWrittenBytes() int64 { return b.writtenBytes.Load() }

// ReserveForAppends withholds byteCount from the priority Reclamation and from relocations, in place
// of the last call's. It is the size of the accepted entries that the Raft log has yet to write.
func (b *Budget) ReserveForAppends(byteCount int64) { b.appendBytes.Store(byteCount) }

// HasRelocationSpace reports whether a log can copy byteCount in order to release a segment. That
// may take half of the space for votes, since a log that has stopped appending frees space in no other way.
// It ignores checkpointBytes, since the catalog relocates after it has written a checkpoint, within that reservation.
func (b *Budget) HasRelocationSpace(byteCount int64) bool {
	return b == nil || b.GetAvailableBytes()-b.unmeasuredBytes.Load()-b.appendBytes.Load()-replicationFloorBytes/2 >= byteCount
}

// ReserveForCheckpoint withholds byteCount from appends, flushes and other checkpoints until release is
// called. It fails with ErrNoSpace on the terms of HasRelocationSpace: a checkpoint lets a log be truncated.
func (b *Budget) ReserveForCheckpoint(byteCount int64) (release func(), err error) {
	if b == nil {
		return func() {}, nil
	}
	for {
		reservedBytes := b.checkpointBytes.Load()
		if !b.HasRelocationSpace(reservedBytes + byteCount) {
			return nil, fmt.Errorf("%w: a checkpoint has %s, and %s are available", ErrNoSpace, humanize.IBytes(uint64(byteCount)), humanize.IBytes(uint64(b.GetAvailableBytes())))
		}
		if b.checkpointBytes.CompareAndSwap(reservedBytes, reservedBytes+byteCount) {
			return func() { b.checkpointBytes.Add(-byteCount) }, nil
		}
	}
}

// WaitForCheckpointSpace repeats ReserveForCheckpoint, and returns context.Canceled if ctx or Run ends first.
func (b *Budget) WaitForCheckpointSpace(ctx context.Context, byteCount int64) (release func(), err error) {
	for {
		if release, err := b.ReserveForCheckpoint(byteCount); err == nil {
			return release, nil
		}
		if !b.waitForPoll(ctx.Done()) {
			return nil, context.Canceled
		}
	}
}

// GetHeadroomBytes returns the space that the node needs to free space by itself.
func (b *Budget) GetHeadroomBytes() int64 { return b.headroomBytes.Load() }

// GetReserveBytes returns the available space below which clients' writes are rejected.
func (b *Budget) GetReserveBytes() int64 {
	return max(b.GetNominalReserveBytes(), 2*b.headroomBytes.Load())
}

// GetNominalReserveBytes is GetReserveBytes for a node with only small files.
func (b *Budget) GetNominalReserveBytes() int64 {
	capacity := b.GetCapacityBytes()
	return max(min(standardReserveBytes, capacity/maxReserveDivisor), capacity/minReserveDivisor, 2*b.baseHeadroomBytes)
}

// GetSpareBytes returns how much may be written with priority. It is negative once that is rejected.
func (b *Budget) GetSpareBytes(priority Priority) int64 {
	if b == nil {
		return unknownBytes
	}
	reserveBytes, checkpointBytes := b.GetReserveBytes(), b.checkpointBytes.Load()
	floorBytes := [...]int64{
		Rebalance: reserveBytes * 3 / 2, ClientWrite: reserveBytes, Background: reserveBytes / 2,
		Deletion: deletionFloorBytes + b.largestFileBytes.Load(), Reclamation: reclamationFloorBytes + b.appendBytes.Load() + checkpointBytes,
		Replication: replicationFloorBytes + b.unmeasuredBytes.Load() + checkpointBytes,
	}
	spareBytes := b.GetAvailableBytes() - floorBytes[priority]
	if priority <= ClientWrite && b.shortages.Load() != 0 {
		return min(spareBytes, -1)
	}
	return spareBytes
}

// CheckSpace returns an error that wraps ErrNoSpace unless byteCount may be written with
// priority. It does no I/O and reserves nothing: a long write calls it for each part.
func (b *Budget) CheckSpace(priority Priority, byteCount int64) error {
	if b.GetSpareBytes(priority) >= byteCount {
		return nil
	}
	return fmt.Errorf("%w: %s are available, and the reserve is %s", ErrNoSpace, humanize.IBytes(uint64(b.GetAvailableBytes())), humanize.IBytes(uint64(b.GetReserveBytes())))
}

// WaitForSpace returns nil once CheckSpace does, and context.Canceled if ctx or Run ends first.
func (b *Budget) WaitForSpace(ctx context.Context, priority Priority, byteCount int64) error {
	for b.GetSpareBytes(priority) < byteCount {
		if !b.waitForPoll(ctx.Done()) {
			return context.Canceled
		}
	}
	return nil
}

func (b *Budget) recordWrite(byteCount int) {
	b.writtenBytes.Add(int64(byteCount))
	if b.unmeasuredBytes.Add(int64(byteCount)) >= stepBytes {
		b.refreshAvailable()
	}
}

// refreshAvailable reads the free space, and brings the ballast as close to the headroom as that allows.
func (b *Budget) refreshAvailable() { b.adjustBallast(unallocatedBytes) }

// adjustBallast is refreshAvailable with a ballast that does not grow into the last minFreeBytes.
func (b *Budget) adjustBallast(minFreeBytes int64) {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	writtenBytes := b.unmeasuredBytes.Load()
	defer b.unmeasuredBytes.Add(-writtenBytes)
	usage, err := b.fs.GetDiskUsage(b.directory)
	isUnsupported := errors.Is(err, vfs.ErrUnsupported) || errors.Is(err, errors.ErrUnsupported) || (err == nil && usage.TotalBytes == 0)
	b.setShortage(unknownFreeSpace, err != nil && !isUnsupported, "error", err)
	if isUnsupported {
		b.availableBytes.Store(unknownBytes)
		return
	}
	// An operator may have deleted the file.
	b.ballast.measureAllocation()
	if err != nil {
		b.availableBytes.Store(max(b.GetAvailableBytes()-writtenBytes, b.ballast.allocatedBytes))
		return
	}
	availableBytes, headroomBytes := int64(min(usage.AvailBytes, unknownBytes))+b.ballast.allocatedBytes, b.headroomBytes.Load()+b.flushBytes.Load()
	ballastBytes := headroomBytes + b.backlogBytes.Load()
	b.availableBytes.Store(availableBytes)
	if targetBytes := min(ballastBytes, availableBytes-minFreeBytes); targetBytes >= b.ballast.allocatedBytes+stepBytes {
		err = b.ballast.growTo(targetBytes)
	} else if b.ballast.allocatedBytes > ballastBytes+headroomBytes/4 {
		b.ballast.shrinkTo(ballastBytes)
	}
	// The free space omits a user's quota. A write that exceeds it shrinks the ballast, which then cannot grow.
	b.setShortage(exceededQuota, errors.Is(err, syscall.EDQUOT), "error", err)
}

// releaseHeadroom returns byteCount of the ballast to the file system. It returns false if none was left.
func (b *Budget) releaseHeadroom(byteCount int64) bool {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	previousBytes := b.ballast.allocatedBytes
	if previousBytes > 0 {
		b.ballast.shrinkTo(previousBytes - byteCount)
	}
	return b.ballast.allocatedBytes < previousBytes
}

// measureFiles walks the directory, and updates the headroom.
func (b *Budget) measureFiles() FileTotals {
	totalsByPath := map[string]FileTotals{}
	totals := measureEntries(b.fs, b.directory, []string{LogDirectoryName, EngineDirectoryName}, totalsByPath)
	b.totalsByPath.Store(&totalsByPath)
	b.largestFileBytes.Store(totals.largestFileBytes / stepBytes * stepBytes)
	b.headroomBytes.Store(b.baseHeadroomBytes + b.largestFileBytes.Load() + min(totals.ByteCount/fileHeadroomDivisor/stepBytes*stepBytes, maxFileHeadroomBytes))
	return totals
}

func (b *Budget) measureCapacity() {
	totals := b.measureFiles()
	b.refreshAvailable()
	// Rounding up restores the blocks of the directories and the small files.
	b.capacityBytes.Store((b.GetAvailableBytes() + totals.ByteCount + stepBytes - 1) / stepBytes * stepBytes)
	b.mutex.Lock()
	defer b.mutex.Unlock()
	b.refreshInodes(totals.FileCount)
}
