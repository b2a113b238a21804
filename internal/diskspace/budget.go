// Package diskspace is the disk budget of a node. It keeps a reserve of free space, and
// gives it only to the writers that finish accepted work or free space.
//
// Each writer asks under a Purpose. As the disk fills, the purposes are refused in order,
// so that new work stops first and the node's control writes last.
package diskspace

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"math"
	"sync"
	"sync/atomic"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/dustin/go-humanize"
)

// Purpose is what a write is for.
type Purpose int

// The purposes, in the order in which they are refused.
const (
	// Growth is taking over data from other nodes, and keeping garbage for pinned snapshots.
	Growth Purpose = iota
	// NewWork is a client's write.
	NewWork
	// Snapshot is an incoming copy of a shard, or what a compaction writes beyond what it frees.
	Snapshot
	// AcceptedWork is an observer's write.
	AcceptedWork
	// Replication is a follower's append of entries with data, or a deletion at any rate.
	Replication
	// Compaction is a merge of runs, or a collection whose output may not fit.
	Compaction
	// Deletion is a deletion of the limited amount that precedes the next removal of garbage.
	Deletion
	// DeletionReplication replaces Replication while the cluster admits nothing but deletions.
	DeletionReplication
	// Flush writes a memtable, after which the log can be truncated and garbage removed.
	Flush
	// Reclamation is a compaction that is expected to free more than it writes. It may use the ballast.
	Reclamation
	// Control is a follower's append of a small entry, as after an election.
	Control
)

// floorShares has the share of the reserve that each purpose leaves free.
var floorShares = [...]float64{
	Growth: 1.5, NewWork: 1, Snapshot: 1.0 / 2, AcceptedWork: 1.0 / 3, Replication: 1.0 / 4, Compaction: 1.0 / 6, Control: 0,
}

// fixedFloorBytes has the floors of the purposes that lead out of a full disk. They do not grow
// with the reserve, so that a large disk that another program has nearly filled has a way out too.
var fixedFloorBytes = [...]int64{Deletion: 24 << 20, DeletionReplication: 16 << 20, Flush: 12 << 20, Control: 0}

const (
	// The reserve is standardReserveBytes, which holds a default log, the memtables and two
	// collections. It is at least a twentieth of the capacity, so that a large disk gives
	// time to react, and at most a third, so that a small one is usable.
	standardReserveBytes                 = 8 << 30
	minReserveDivisor, maxReserveDivisor = 20, 3
	// minReserveBytes keeps a released ballast from admitting accepted work.
	minReserveBytes = 4 * ballastBytes
	// minFloorBytes is left to the writes that do not ask: votes and the catalog. Deleting
	// a replica needs those.
	minFloorBytes = 4 << 20
	// criticalSpareBytes is the space for deletions below which their steps hold only a few requests.
	criticalSpareBytes = 4 << 20
	// refreshIntervalBytes is how much the node writes between two readings of the free space.
	refreshIntervalBytes = minFloorBytes / 4
	// pollInterval is how soon the node notices what other programs write or delete.
	pollInterval = time.Second
	// pollsPerMeasurement spaces the walks of the directory, each of which costs a system
	// call per file. GetFileTotals is at most that old.
	pollsPerMeasurement = 2
	// unknownBytes is the free space of a file system that reports none.
	unknownBytes = math.MaxInt64 / 4
)

// ErrNoSpace is wrapped by every refusal of a Budget.
var ErrNoSpace = errors.New("not enough disk space")

// Budget tracks the free space under one data directory. It is safe for concurrent use.
// A nil Budget refuses nothing.
type Budget struct {
	fs        vfs.FS
	directory string
	logger    *slog.Logger
	// closed ends every wait.
	closed chan struct{}

	availableBytes, capacityBytes atomic.Int64
	// unmeasuredBytes have been written since availableBytes was read.
	unmeasuredBytes atomic.Int64
	// totalsByPath is replaced by each walk of the directory.
	totalsByPath atomic.Pointer[map[string]FileTotals]
	// allocatedBallastBytes also counts the ballast of an earlier process.
	allocatedBallastBytes atomic.Int64
	// isDeletionOnly is the last argument of SetDeletionOnly.
	isDeletionOnly atomic.Bool

	mutex      sync.Mutex
	hasBallast bool
}

// NewBudget measures directory, which the caller must have locked. On a full disk it
// releases the ballast, so that the node can start.
func NewBudget(fs vfs.FS, directory string, logger *slog.Logger) *Budget {
	b := &Budget{fs: fs, directory: directory, logger: logger, closed: make(chan struct{})}
	b.measureBallast()
	b.measureCapacity()
	return b
}

// Run follows the free space until ctx ends. From then on no write waits for space.
func (b *Budget) Run(ctx context.Context) {
	defer close(b.closed)
	for pollCount := 1; b.awaitPoll(ctx.Done()); pollCount++ {
		// Near the limits, space that another program takes or frees must change the reserve at once.
		if pollCount%pollsPerMeasurement == 0 || b.GetSpareBytes(Growth) < 0 {
			b.measureCapacity()
		}
	}
}

// awaitPoll reads the free space after pollInterval. It returns false if cancelled or b closes first.
func (b *Budget) awaitPoll(cancelled <-chan struct{}) bool {
	select {
	case <-time.After(pollInterval):
		b.refreshAvailable()
		return true
	case <-cancelled:
	case <-b.closed:
	}
	return false
}

// GetAvailableBytes returns the free space of the file system.
func (b *Budget) GetAvailableBytes() int64 { return b.availableBytes.Load() }

// GetCapacityBytes returns the size of the node's files plus the free space. Unlike the
// size of the file system, it omits what other programs use.
func (b *Budget) GetCapacityBytes() int64 { return b.capacityBytes.Load() }

// GetReserveBytes returns the free space below which new work is refused.
func (b *Budget) GetReserveBytes() int64 {
	capacity := b.GetCapacityBytes()
	return max(min(standardReserveBytes, capacity/maxReserveDivisor), capacity/minReserveDivisor, minReserveBytes)
}

// GetSpareBytes returns how much may be written for purpose. It is negative once that is refused.
func (b *Budget) GetSpareBytes(purpose Purpose) int64 {
	if b == nil {
		return unknownBytes
	}
	spareBytes := b.GetAvailableBytes() - purpose.GetFloorBytes(b.GetReserveBytes())
	switch {
	case purpose == Reclamation:
		return max(spareBytes, b.GetEmergencyBytes())
	case purpose == AcceptedWork && b.allocatedBallastBytes.Load() < ballastBytes:
		// The space of a released ballast is not for a backlog.
		return spareBytes - ballastBytes/2
	default:
		return spareBytes
	}
}

// IsExhausted reports whether accepted work is refused.
func (b *Budget) IsExhausted() bool { return b.GetSpareBytes(AcceptedWork) < 0 }

// IsCritical reports whether deletions are refused, or nearly so. The node then frees whatever it
// can at any cost in rewriting, since no further garbage can arise.
func (b *Budget) IsCritical() bool { return b.GetSpareBytes(Deletion) < criticalSpareBytes }

// SetDeletionOnly tells whether the cluster's leaders refuse all writes but deletions.
func (b *Budget) SetDeletionOnly(isDeletionOnly bool) { b.isDeletionOnly.Store(isDeletionOnly) }

// GetReplicationPurpose returns the purpose of a follower's append of entries with data.
func (b *Budget) GetReplicationPurpose() Purpose {
	if b != nil && b.isDeletionOnly.Load() {
		return DeletionReplication
	}
	return Replication
}

// GetFloorBytes returns the space that the purpose leaves free on a disk with reserveBytes.
func (p Purpose) GetFloorBytes(reserveBytes int64) int64 {
	return max(int64(floorShares[p]*float64(reserveBytes)), fixedFloorBytes[p], minFloorBytes)
}

// CheckSpace returns an error that wraps ErrNoSpace unless byteCount may be written for
// purpose. It does no I/O and reserves nothing: a long write asks again for each part.
func (b *Budget) CheckSpace(purpose Purpose, byteCount int64) error {
	if b.GetSpareBytes(purpose) >= byteCount {
		return nil
	}
	return fmt.Errorf("%w: %s are available, and the reserve is %s", ErrNoSpace, humanize.IBytes(uint64(b.GetAvailableBytes())), humanize.IBytes(uint64(b.GetReserveBytes())))
}

// AwaitSpace returns nil once CheckSpace does, and context.Canceled if ctx or Run ends first.
// It releases the ballast instead of waiting, since garbage is removed only after a flush.
func (b *Budget) AwaitSpace(ctx context.Context, purpose Purpose, byteCount int64) error {
	if b.GetSpareBytes(purpose) < byteCount {
		b.releaseBallast()
	}
	for b.GetSpareBytes(purpose) < byteCount {
		if !b.awaitPoll(ctx.Done()) {
			return context.Canceled
		}
	}
	return nil
}

func (b *Budget) recordWrite(byteCount int) {
	if b.unmeasuredBytes.Add(int64(byteCount)) >= refreshIntervalBytes {
		b.refreshAvailable()
	}
}

func (b *Budget) refreshAvailable() {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	b.unmeasuredBytes.Store(0)
	available := b.readAvailable()
	if b.adjustBallast(available) {
		available = b.readAvailable()
	}
	b.availableBytes.Store(available)
}

func (b *Budget) readAvailable() int64 {
	usage, err := b.fs.GetDiskUsage(b.directory)
	if err != nil || usage.TotalBytes == 0 {
		return unknownBytes
	}
	return int64(min(usage.AvailBytes, unknownBytes))
}

func (b *Budget) measureCapacity() {
	b.refreshAvailable()
	totalsByPath := map[string]FileTotals{}
	b.capacityBytes.Store(b.GetAvailableBytes() + measureDirectory(b.fs, b.directory, totalsByPath).ByteCount)
	b.totalsByPath.Store(&totalsByPath)
}
