package admission

import (
	"github.com/dustin/go-humanize"

	"github.com/cutwater/cutwater/internal/diskspace"
	"github.com/cutwater/cutwater/internal/lsm/compaction"
	"github.com/cutwater/cutwater/proto/pb"
)

// On a small disk, the defaults of the log retention and the split size shrink to shares of
// the reserve, so that a collection fits in it beside a log that lags.
const (
	defaultSplitBytes                      = 2 << 30
	logReserveDivisor, splitReserveDivisor = 4, 2
)

// pendingSpaceDivisor gives the writes that may yet take disk space their share of what is left for deletions.
const pendingSpaceDivisor = 4

// GetDefaultSizes returns the defaults that depend on the disk, for an engine with memoryBytes.
func GetDefaultSizes(disk *diskspace.Budget, memoryBytes int64) (splitBytes, logRetentionBytes int64) {
	reserveBytes := disk.GetReserveBytes()
	// A log shorter than half the memory forces flushes of memtables that are not full.
	return min(defaultSplitBytes, reserveBytes/splitReserveDivisor), min(memoryBytes/2, reserveBytes/logReserveDivisor)
}

// GetDiskLevel counts pendingBytes as written, except against the writes that use the reserve.
func GetDiskLevel(disk *diskspace.Budget, pendingBytes int64) pb.DiskStatus_Level {
	switch {
	case disk.IsExhausted():
		return pb.DiskStatus_EXHAUSTED
	case disk.GetSpareBytes(diskspace.NewWork) < pendingBytes:
		return pb.DiskStatus_FULL
	case disk.GetSpareBytes(diskspace.Growth) < pendingBytes:
		return pb.DiskStatus_LOW
	default:
		return pb.DiskStatus_OK
	}
}

// GetDiskStatus describes the store's disk, except for LogBytes.
func (c *Controller) GetDiskStatus() *pb.DiskStatus {
	var memtableBytes, overheadBytes int64
	availableBytes := c.Disk.GetAvailableBytes()
	// The first heartbeat precedes the opening of the engine.
	if c.Engine.IsOpen() {
		memtableBytes, overheadBytes = c.Engine.GetMemtableBytes(), c.Engine.GetOverheadBytes()
		// A file that is written or deleted meanwhile must not count as lost space.
		availableBytes = c.Disk.GetAvailableBytes()
		overheadBytes = max(overheadBytes, c.Engine.GetOverheadBytes())
	}
	dataBytes, runFileCount := c.Engine.GetFileUsage()
	return &pb.DiskStatus{
		Level: GetDiskLevel(c.Disk, memtableBytes), StoreName: c.StoreName, AvailableBytes: availableBytes, OverheadBytes: overheadBytes, ReserveBytes: c.Disk.GetReserveBytes(),
		SpareBytes: c.Disk.GetSpareBytes(diskspace.Growth) - memtableBytes,
		DataBytes:  dataBytes, RunFileCount: runFileCount, IsOverheadUnknown: !c.Engine.IsOpen(),
		RefusesDeletions: !c.CanStoreDeletions(),
	}
}

// CheckDisks fails if the cluster's limiting disk has reached refusedLevel, or this store's is
// exhausted. The store's own disk is no better guide, since a write expands to rows on all stores.
func (c *Controller) CheckDisks(refusedLevel pb.DiskStatus_Level) error {
	disk := c.limitingDisk.Load()
	if GetDiskLevel(c.Disk, 0) == pb.DiskStatus_EXHAUSTED {
		disk = c.GetDiskStatus()
	} else if disk.GetLevel() < refusedLevel {
		return nil
	}
	failure := pb.NewFailure(pb.Failure_OVERLOADED, "store %q has %s of disk space available and keeps %s in reserve; add space or stores, or delete data",
		disk.StoreName, humanize.IBytes(uint64(disk.AvailableBytes)), humanize.IBytes(uint64(disk.ReserveBytes)))
	failure.IsDiskFull = true
	return failure
}

// SetLimitingDisk takes the disk of a pb.HeartbeatResponse.
func (c *Controller) SetLimitingDisk(disk *pb.DiskStatus) {
	c.limitingDisk.Store(disk)
	c.Disk.SetDeletionOnly(disk.GetLevel() == pb.DiskStatus_EXHAUSTED)
}

// HasSpaceForDeletions reports whether this store and the cluster's limiting disk take deletions.
// A backlog stops at the level before, so it cannot take the space of the deletions that would let
// it continue.
func (c *Controller) HasSpaceForDeletions() bool {
	return c.CanStoreDeletions() && !c.limitingDisk.Load().GetRefusesDeletions()
}

// CanStoreDeletions keeps deletions from taking the space that the removal of their garbage needs.
// Below a quarter of the reserve, they pause once the versions above the safe point reach a share of
// the remaining space. They continue when the safe point has passed those, and so made garbage.
func (c *Controller) CanStoreDeletions() bool {
	unexaminedBytes, isKnown := c.Engine.GetUnexaminedBytes()
	if !isKnown {
		return c.Disk.GetSpareBytes(diskspace.Replication) >= 0
	}
	memtableBytes := c.Engine.GetMemtableBytes()
	return memtableBytes <= c.Disk.GetSpareBytes(diskspace.Replication) ||
		memtableBytes+unexaminedBytes <= c.Disk.GetSpareBytes(diskspace.Deletion)/pendingSpaceDivisor
}

// GetDiskFlushBytes returns the memory of all memtables that the disk is sure to hold.
func GetDiskFlushBytes(disk *diskspace.Budget) int64 {
	return disk.GetSpareBytes(diskspace.Deletion) / pendingSpaceDivisor
}

// CheckCompactionGrowth refuses a written compaction that would keep the space of accepted
// work. One frees less than it writes if other partitions have the same files. If it drops
// most of its input it is installed all the same, since it is a step toward freeing those files.
func CheckCompactionGrowth(disk *diskspace.Budget, planned *compaction.Compaction) error {
	if disk.GetSpareBytes(diskspace.Snapshot) >= 0 {
		return nil
	}
	if writtenBytes, inputBytes, freedBytes := planned.MeasureFiles(); writtenBytes > max(freedBytes, inputBytes/2) {
		return disk.CheckSpace(diskspace.Snapshot, -freedBytes)
	}
	return nil
}

// GetLimitingDisk returns the argument of the last SetLimitingDisk.
func (c *Controller) GetLimitingDisk() *pb.DiskStatus { return c.limitingDisk.Load() }
