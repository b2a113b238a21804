package diskspace

import (
	"errors"

	"github.com/cockroachdb/pebble/v2/vfs"
)

// The ballast is an empty file with allocated blocks. Other programs can take the reserve,
// but not those. Without it, as on a file system that cannot preallocate, a node on a full
// disk waits for space.
const (
	ballastFileName = "BALLAST"
	// ballastBytes holds the new segments of the log and the catalog at a start, and
	// hours of elections and safe points.
	ballastBytes = 32 << 20
)

// GetEmergencyBytes returns how much may be written to commit entries that leaders accepted
// before the disk filled. That includes the ballast, which a write releases when it needs to,
// apart from the half that a start requires.
func (b *Budget) GetEmergencyBytes() int64 {
	if b == nil {
		return unknownBytes
	}
	return b.GetAvailableBytes() + b.allocatedBallastBytes.Load() - ballastBytes/2
}

func (b *Budget) getBallastPath() string { return b.fs.PathJoin(b.directory, ballastFileName) }

// measureBallast reads how much the deletion of the ballast would free. The existence of the
// file does not show that: its size is zero, so a copy of it has no blocks.
func (b *Budget) measureBallast() {
	var byteCount int64
	if info, err := b.fs.Stat(b.getBallastPath()); err == nil {
		byteCount = ballastBytes
		if allocatedBytes, isKnown := getAllocatedBytes(info); isKnown {
			byteCount = min(allocatedBytes, ballastBytes)
		}
	}
	b.allocatedBallastBytes.Store(byteCount)
}

func (b *Budget) releaseBallast() {
	b.mutex.Lock()
	b.removeBallast()
	b.mutex.Unlock()
	b.refreshAvailable()
}

// removeBallast must be called with the mutex held.
func (b *Budget) removeBallast() (isRemoved bool) {
	b.hasBallast = false
	b.allocatedBallastBytes.Store(0)
	return b.fs.Remove(b.getBallastPath()) == nil
}

// adjustBallast releases the ballast on a full disk, and allocates it once there is room
// again. It reports whether it may have changed the free space. The caller holds the mutex.
func (b *Budget) adjustBallast(availableBytes int64) (isChanged bool) {
	switch {
	case availableBytes < 2*minFloorBytes:
		return b.removeBallast()
	case !b.hasBallast && availableBytes >= minReserveBytes:
		file, err := b.fs.OpenReadWrite(b.getBallastPath(), vfs.WriteCategoryUnspecified)
		if b.hasBallast = err == nil; b.hasBallast {
			err = errors.Join(file.Preallocate(0, ballastBytes), file.Close())
			b.measureBallast()
			if allocatedBytes := b.allocatedBallastBytes.Load(); allocatedBytes < ballastBytes {
				b.logger.Warn("the ballast is not allocated; on a full disk, the node waits for space instead of starting or voting",
					"path", b.getBallastPath(), "allocated_bytes", allocatedBytes, "expected_bytes", ballastBytes, "error", err)
			}
		}
		return b.hasBallast
	default:
		return false
	}
}
