package admission

import (
	"cmp"
	"errors"

	"github.com/dustin/go-humanize"

	"github.com/cutwater/cutwater/internal/storage/diskspace"
	"github.com/cutwater/cutwater/internal/storage/lsm/table"
	"github.com/cutwater/cutwater/proto/pb"
)

// A write takes space on the followers' disks too, and through its observers on all disks. So a store
// admits by a pb.DiskQuota, which the coordinators derive from the disks that any shard needs for a
// quorum. Each store that leads shards on those disks reserves from an equal share of it.

const (
	// rowCopyCount is how often a disk may hold a written row at one time: in the log, as a lock in a
	// checkpoint and in the one that replaces it, and in a run. A notification is only in the checkpoints.
	rowCopyCount, notificationCopyCount = 4, 2
	// minShareBytes admits a transaction of 1 MiB for as long as there is any space for its class.
	minShareBytes = rowCopyCount << 20
	// observerDeletionBytes of the space for deletions is only for observers. The space of a deleted
	// row is freed only after their runs.
	observerDeletionBytes = 8 << 20
)

func countDiskBytes(rowBytes int64, notifications Notifications) int64 {
	return rowCopyCount*rowBytes + notificationCopyCount*notifications.DiskBytes
}

// countRowDiskBytes returns the disk space of the rows of r, without their notifications.
func (r *Request) countRowDiskBytes() int64 {
	return max(countDiskBytes(r.ByteCount, Notifications{}), table.EstimateRepeatedKeyBytes(r.KeyBytes))
}

func formatBytes(byteCount int64) string { return humanize.IBytes(uint64(byteCount)) }

func (c *Controller) getFlushBytes() int64 {
	// The first heartbeat precedes the opening of the engine.
	if !c.Engine.IsOpen() {
		return 0
	}
	return c.Engine.GetFlushBytes()
}

// getLocalSpareBytes returns the space of the store's own disk for class. Memtables count as written.
func (c *Controller) getLocalSpareBytes(class Class) int64 {
	switch {
	case class == Reclaim:
		return c.Disk.GetSpareBytes(diskspace.Deletion) - observerDeletionBytes - c.getFlushBytes()
	case class == Indexing && c.isDiskFull():
		// The disk admits no new backlog, so the accepted one may take all space above the headroom.
		return c.Disk.GetAvailableBytes() - c.Disk.GetHeadroomBytes() - c.getFlushBytes()
	default:
		return c.Disk.GetSpareBytes(diskspace.Background) - c.getFlushBytes()
	}
}

func (c *Controller) isDiskFull() bool {
	return c.Disk.GetSpareBytes(diskspace.ClientWrite) < c.getFlushBytes()
}

// GetDiskStatus returns the status of the store's disk, without LogBytes.
func (c *Controller) GetDiskStatus() *pb.DiskStatus {
	status := &pb.DiskStatus{
		StoreName: c.StoreName, AvailableBytes: c.Disk.GetAvailableBytes(), ReserveBytes: c.Disk.GetReserveBytes(), IsOverheadUnknown: !c.Engine.IsOpen(),
		Shortage: c.Disk.GetShortage(), IsIndexingRejected: c.backlogs.hasRecentRejection(),
		SpareBytes:         c.Disk.GetSpareBytes(diskspace.Rebalance) - c.getFlushBytes(),
		IndexingSpareBytes: c.getLocalSpareBytes(Indexing), DeletionSpareBytes: c.getLocalSpareBytes(Reclaim), BacklogBytes: c.estimateBacklogBytes(),
	}
	status.DataBytes, status.RunFileCount = c.Engine.GetFileUsage()
	if !status.IsOverheadUnknown {
		// A file that is written or deleted concurrently must not count as lost space.
		status.OverheadBytes, status.AvailableBytes = c.Engine.GetOverheadBytes(), c.Disk.GetAvailableBytes()
		status.OverheadBytes = max(status.OverheadBytes, c.Engine.GetOverheadBytes())
	}
	if c.isDiskFull() {
		status.Level = pb.DiskStatus_FULL
	} else if status.SpareBytes < 0 {
		status.Level = pb.DiskStatus_LOW
	}
	return status
}

// CompareFullness orders disks by the writes for which they have no space. A nil disk has space for all.
func CompareFullness(first, second *pb.DiskStatus) int {
	getRank := func(disk *pb.DiskStatus) pb.DiskStatus_Level {
		switch {
		case disk.GetDeletionSpareBytes() < 0:
			return pb.DiskStatus_FULL + 2
		case disk.GetIndexingSpareBytes() < 0:
			return pb.DiskStatus_FULL + 1
		default:
			return disk.GetLevel()
		}
	}
	return cmp.Compare(getRank(first), getRank(second))
}

// CanLead returns false if the store's own disk rejects writes that another leader would admit.
func (c *Controller) CanLead() bool {
	return c.getLocalSpareBytes(Normal) >= 0 || CompareFullness(c.GetDiskStatus(), c.diskQuota.Load().GetLimitingDisk()) <= 0
}

// SetDiskQuota takes the quota of a heartbeat response, which is nil if the coordinators have none yet.
func (c *Controller) SetDiskQuota(quota *pb.DiskQuota) {
	if quota != nil {
		c.reserveBacklogSpace(quota.BacklogBytes, c.diskQuota.Swap(quota) == nil)
		c.Disk.SetBacklogStalled(c.backlogs.stall.detectStall(quota.IsIndexingRejected, c.Disk.GetWrittenBytes()))
	}
	c.diskReservations.expireReleased()
}

// checkDiskSpace returns the space for the class of request, unless that has no room for it.
func (c *Controller) checkDiskSpace(request *Request) (quotaBytes int64, err error) {
	defer func() {
		// The request of IsAdmitting has no rows.
		if err != nil && !errors.Is(err, pb.ErrPending) && request.Class == Indexing && request.ByteCount > 0 {
			c.backlogs.recordRejection()
		}
	}()
	quota := c.diskQuota.Load()
	if quotaBytes, err = c.getQuotaBytes(request, quota); err != nil {
		return 0, err
	}
	// A transaction that cannot fit must not begin. Its own writes lower the quota of its further prewrites.
	if diskBytes := countDiskBytes(request.Transaction.ByteCount, Notifications{}); diskBytes > quotaBytes && c.lockBudget.getHolder(request.Transaction.StartTimestamp).byteCount == 0 {
		return 0, newDiskSizeFailure(diskBytes, quotaBytes)
	}
	shareBytes := max(quotaBytes/max(quota.GetLeaderCount(), 1), minShareBytes)
	if diskBytes := request.countRowDiskBytes(); diskBytes > shareBytes {
		return 0, newDiskSizeFailure(diskBytes, shareBytes)
	}
	for observer := range request.Notifications.ThrottledCounts {
		if indexingBytes, limitBytes := c.backlogs.estimateIndexingBytes(observer, shareBytes); request.Class == Normal && indexingBytes > limitBytes {
			return 0, pb.NewFailure(pb.Failure_OVERLOADED, "the backlog on store %q may need %s of disk space, and the share of observer %q of the free space is %s",
				c.StoreName, formatBytes(indexingBytes), observer, formatBytes(limitBytes))
		}
	}
	// The last reservation may exceed the share, so that small writes do not starve a large one.
	if c.diskReservations.getReservedBytes() >= shareBytes {
		return 0, pb.ErrPending
	}
	return quotaBytes, nil
}

func (c *Controller) getQuotaBytes(request *Request, quota *pb.DiskQuota) (int64, error) {
	localBytes, quotaBytes := c.getLocalSpareBytes(request.Class), quota.GetIndexingSpareBytes()
	if quota == nil {
		quotaBytes = localBytes
	} else if request.Class == Reclaim {
		quotaBytes = quota.DeletionSpareBytes
	}
	if request.Class == Reclaim && len(request.Transaction.DrainedObservers) > 0 {
		localBytes, quotaBytes = localBytes+observerDeletionBytes, quotaBytes+observerDeletionBytes
	}
	switch {
	case localBytes < 0:
		return 0, newDiskFullFailure(c.GetDiskStatus())
	case quotaBytes < 0 || (request.Class <= Normal && quota.GetLimitingDisk() != nil):
		return 0, newDiskFullFailure(quota.GetLimitingDisk())
	default:
		return max(quotaBytes, minShareBytes), nil
	}
}

func newDiskFullFailure(disk *pb.DiskStatus) error {
	remedy := "add space or stores, or delete data"
	if disk.GetDeletionSpareBytes() < 0 {
		remedy = "that is too little even for deletions: stop any other program that fills the disk and add space, or start a stopped store"
	}
	failure := pb.NewFailure(pb.Failure_OVERLOADED, "store %q has %s of disk space available and keeps %s in reserve; %s",
		disk.GetStoreName(), formatBytes(disk.GetAvailableBytes()), formatBytes(disk.GetReserveBytes()), remedy)
	if shortage := disk.GetShortage(); shortage != "" {
		failure = pb.NewFailure(pb.Failure_OVERLOADED, "on store %q, %s", disk.GetStoreName(), shortage)
	}
	failure.IsDiskFull = true
	return failure
}

func newDiskSizeFailure(diskBytes, shareBytes int64) error {
	failure := pb.NewFailure(pb.Failure_OVERLOADED, "the transaction writes %s, and the free disk space of the stores admits at most %s in one; use smaller transactions, add space or stores, or delete data",
		formatBytes(diskBytes/rowCopyCount), formatBytes(shareBytes/rowCopyCount))
	failure.IsDiskFull, failure.IsTooLarge = true, true
	return failure
}
