package storage

import "github.com/cutwater/cutwater/internal/storage/diskspace"

const (
	defaultSplitBytes = 2 << 30
	// On a small disk, the defaults of the log retention and the split size are this share of the
	// reserve, so that a collection fits in it beside a log that lags.
	reserveDivisor = 4
	// memtableSpaceDivisor gives the memtables their share of diskspace.Budget.GetBufferSpaceBytes.
	memtableSpaceDivisor = 4
)

// GetDefaultSizes returns the defaults that depend on the disk, for an engine with memoryBytes.
func GetDefaultSizes(disk *diskspace.Budget, memoryBytes int64) (splitBytes, logRetentionBytes int64) {
	shareBytes := disk.GetNominalReserveBytes() / reserveDivisor
	// A log shorter than half the memory forces flushes of memtables that are not full.
	return min(defaultSplitBytes, shareBytes), min(memoryBytes/2, shareBytes)
}

// GetFlushBytes returns the result of lsm.Directory.GetFlushBytes.
func (e *Engine) GetFlushBytes() int64 { return e.Directory.GetFlushBytes() }

// getDiskFlushBytes returns the estimated output of all memtables above which the disk requires a flush.
func (e *Engine) getDiskFlushBytes() int64 {
	limitBytes := e.Disk.GetBufferSpaceBytes() / memtableSpaceDivisor
	// Admission counts the estimate as written. If only that makes the disk full, no further write
	// arrives to cause the flush, whose output is usually much smaller.
	if spareBytes := e.Disk.GetSpareBytes(diskspace.ClientWrite); spareBytes >= 0 {
		limitBytes = min(limitBytes, spareBytes)
	}
	return max(limitBytes, SmallMemtableBytes)
}

// reserveFlushSpace has the space for half of the memtables preallocated. After their flushes most
// of the log is garbage, and its truncation frees the space for the others.
func (e *Engine) reserveFlushSpace() { e.Disk.ReserveForFlushes(e.GetFlushBytes() / 2) }

// getGarbageShare returns the share of the run files that may be garbage.
func (e *Engine) getGarbageShare() float64 {
	switch {
	case e.Disk.GetSpareBytes(diskspace.Background) < 0:
		return criticalDiskGarbageShare
	case e.Disk.GetSpareBytes(diskspace.Rebalance) < 0:
		return lowDiskGarbageShare
	default:
		return maxGarbageShare
	}
}
