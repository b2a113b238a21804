package store

import (
	"cmp"

	"github.com/dustin/go-humanize"

	"github.com/cutwater/cutwater/internal/diskspace"
	"github.com/cutwater/cutwater/internal/lsm"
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

// fitToDisk sets the defaults that depend on the disk.
func (s *store) fitToDisk() {
	reserveBytes := s.Disk.GetReserveBytes()
	s.config.SplitBytes = cmp.Or(s.config.SplitBytes, min(defaultSplitBytes, reserveBytes/splitReserveDivisor))
	// A log shorter than half the memory forces flushes of memtables that are not full.
	s.LogRetentionBytes = cmp.Or(s.LogRetentionBytes, min(s.config.MemoryBytes/2, reserveBytes/logReserveDivisor))
}

// getDiskLevel counts pendingBytes as written, except against the writes that use the reserve.
func (s *store) getDiskLevel(pendingBytes int64) pb.DiskStatus_Level {
	switch {
	case s.Disk.IsExhausted():
		return pb.DiskStatus_EXHAUSTED
	case s.Disk.GetSpareBytes(diskspace.NewWork) < pendingBytes:
		return pb.DiskStatus_FULL
	case s.Disk.GetSpareBytes(diskspace.Growth) < pendingBytes:
		return pb.DiskStatus_LOW
	default:
		return pb.DiskStatus_OK
	}
}

func (s *store) getDiskStatus() *pb.DiskStatus {
	var memtableBytes, overheadBytes int64
	availableBytes := s.Disk.GetAvailableBytes()
	// The first heartbeat precedes the opening of the engine.
	if s.directory != nil {
		memtableBytes, overheadBytes = s.directory.GetMemtableBytes(), s.directory.GetOverheadBytes()
		// A file that is written or deleted meanwhile must not count as lost space.
		availableBytes = s.Disk.GetAvailableBytes()
		overheadBytes = max(overheadBytes, s.directory.GetOverheadBytes())
	}
	return &pb.DiskStatus{
		Level: s.getDiskLevel(memtableBytes), StoreName: s.Name, AvailableBytes: availableBytes, OverheadBytes: overheadBytes, ReserveBytes: s.Disk.GetReserveBytes(),
		SpareBytes: s.Disk.GetSpareBytes(diskspace.Growth) - memtableBytes,
		DataBytes:  s.Disk.GetFileTotals(engineDirectoryName).ByteCount, LogBytes: s.GetLogBytes(),
		RunFileCount: s.Disk.GetFileTotals(engineDirectoryName, runDirectoryName).FileCount, IsOverheadUnknown: s.directory == nil,
		RefusesDeletions: !s.canStoreDeletions(),
	}
}

// checkDisks fails if the cluster's limiting disk has reached refusedLevel, or this store's is
// exhausted. The store's own disk is no better guide, since a write expands to rows on all stores.
func (s *store) checkDisks(refusedLevel pb.DiskStatus_Level) error {
	disk := s.limitingDisk.Load()
	if s.getDiskLevel(0) == pb.DiskStatus_EXHAUSTED {
		disk = s.getDiskStatus()
	} else if disk.GetLevel() < refusedLevel {
		return nil
	}
	failure := pb.NewFailure(pb.Failure_OVERLOADED, "store %q has %s of disk space available and keeps %s in reserve; add space or stores, or delete data",
		disk.StoreName, humanize.IBytes(uint64(disk.AvailableBytes)), humanize.IBytes(uint64(disk.ReserveBytes)))
	failure.IsDiskFull = true
	return failure
}

// setLimitingDisk takes the disk of a pb.HeartbeatResponse.
func (s *store) setLimitingDisk(disk *pb.DiskStatus) {
	s.limitingDisk.Store(disk)
	s.Disk.SetDeletionOnly(disk.GetLevel() == pb.DiskStatus_EXHAUSTED)
}

// hasSpaceForDeletions reports whether this store and the cluster's limiting disk take deletions.
// A backlog stops at the level before, so it cannot take the space of the deletions that would let
// it continue.
func (s *store) hasSpaceForDeletions() bool {
	return s.canStoreDeletions() && !s.limitingDisk.Load().GetRefusesDeletions()
}

// canStoreDeletions keeps deletions from taking the space that the removal of their garbage needs.
// Below a quarter of the reserve, they pause once the versions above the safe point reach a share of
// the remaining space. They continue when the safe point has passed those, and so made garbage.
func (s *store) canStoreDeletions() bool {
	totals := s.compactionTotals.Load()
	if totals == nil {
		return s.Disk.GetSpareBytes(diskspace.Replication) >= 0
	}
	memtableBytes := s.directory.GetMemtableBytes()
	return memtableBytes <= s.Disk.GetSpareBytes(diskspace.Replication) ||
		memtableBytes+totals.unexaminedBytes <= s.Disk.GetSpareBytes(diskspace.Deletion)/pendingSpaceDivisor
}

// getDiskFlushBytes returns the memory of all memtables that the disk is sure to hold.
func (s *store) getDiskFlushBytes() int64 {
	return max(s.Disk.GetSpareBytes(diskspace.Deletion)/pendingSpaceDivisor, smallMemtableBytes)
}

// checkCompactionGrowth refuses a written compaction that would keep the space of accepted
// work. One frees less than it writes if other partitions have the same files. If it drops
// most of its input it is installed all the same, since it is a step toward freeing those files.
func (r *replica) checkCompactionGrowth(compaction *lsm.Compaction) error {
	disk := r.store.Disk
	if disk.GetSpareBytes(diskspace.Snapshot) >= 0 {
		return nil
	}
	if writtenBytes, inputBytes, freedBytes := compaction.MeasureFiles(); writtenBytes > max(freedBytes, inputBytes/2) {
		return disk.CheckSpace(diskspace.Snapshot, -freedBytes)
	}
	return nil
}
