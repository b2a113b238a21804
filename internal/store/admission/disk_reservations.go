package admission

import (
	"sync"
	"sync/atomic"
	"time"

	"github.com/cutwater/cutwater/internal/protocol/timing"
	"github.com/cutwater/cutwater/internal/storage/diskspace"
)

const (
	// quotaDelay covers the time from a write until a quota reflects it: the heartbeat of a follower,
	// a planning pass of the coordinators, and the heartbeat of the leader, of which one may be late.
	quotaDelay = 3*timing.StoreHeartbeatInterval + timing.PlacementInterval
	// indexingFactor is the disk space that observers are assumed to need for each byte of an
	// observed row.
	indexingFactor = 8
	// minBacklogRowBytes is also the size of a row that another leader has admitted.
	minBacklogRowBytes = 256
	// backlogReleaseDelay is how long the quotas show no backlog before its space is released. It
	// covers the time until a new leader has counted its rows.
	backlogReleaseDelay = 10 * time.Second
	// backlogSpaceDivisor gives the share of the space above the headroom up to which the reservation
	// for a backlog grows. Three stores on one disk leave at least two fifths of it free.
	backlogSpaceDivisor = 5
	// indexingRejectionPeriod is how long a store reports a rejection. A blocked row is retried every 2 s.
	indexingRejectionPeriod = 5 * time.Second
	// A rejected backlog is stalled once the store has written less than backlogProgressBytes in
	// backlogStallDelay. That exceeds quotaDelay, for which writes may pause between their reservations.
	backlogStallDelay    = 2 * quotaDelay
	backlogProgressBytes = 1 << 20
)

// diskReservations is the disk space of the writes that the last quota does not reflect. All
// its counters are totals since the store started.
type diskReservations struct {
	admittedBytes, releasedBytes, expiredBytes atomic.Int64
	// samples belongs to the caller of expireReleased.
	samples []releaseSample
}

type releaseSample struct {
	time          time.Time
	releasedBytes int64
}

func (r *diskReservations) getReservedBytes() int64 {
	return r.admittedBytes.Load() - r.expiredBytes.Load()
}

// expireReleased ends the reservations that were released before a call at least quotaDelay ago.
func (r *diskReservations) expireReleased() {
	now := time.Now()
	for r.samples = append(r.samples, releaseSample{now, r.releasedBytes.Load()}); now.Sub(r.samples[0].time) >= quotaDelay; r.samples = r.samples[1:] {
		r.expiredBytes.Store(r.samples[0].releasedBytes)
	}
}

// backlogs measures the rows of the led shards that wait for each observer that throttles writes.
type backlogs struct {
	mutex      sync.Mutex
	byObserver map[string]backlog
	// unthrottled has the rows of all other observers. Their space is preallocated, but they limit no write.
	unthrottled backlog
	// rejectionTime is when a write of the class Indexing last had no disk space.
	rejectionTime time.Time
	// stall belongs to the caller of SetDiskQuota, and does not need the mutex.
	stall backlogStall
}

type backlog struct{ rowCount, byteCount int64 }

func (b backlog) addRows(rowCount, byteCount int64) backlog {
	return backlog{b.rowCount + rowCount, b.byteCount + byteCount}
}

// scaleToRowCount keeps the average size of the rows.
func (b backlog) scaleToRowCount(rowCount int64) backlog {
	return backlog{rowCount, b.byteCount / max(b.rowCount, 1) * rowCount}
}

func (b backlog) estimateOutputBytes() int64 {
	return indexingFactor * max(b.byteCount, b.rowCount*minBacklogRowBytes)
}

// backlogReservation is the preallocated space for the runs of accepted rows. A lower estimate does
// not reduce it, since a new leader does not know the sizes of its rows. Nor does less free space,
// which another program may have taken. Only the growth of the store's files does, and the end of
// the backlog. It belongs to the caller of SetDiskQuota.
type backlogReservation struct {
	// peakBytes is the largest reservation, and peakTotalBytes the largest sum of one and the store's files.
	peakBytes, peakTotalBytes int64
	// emptyTime is that of the first of the latest updates without a backlog, or zero.
	emptyTime time.Time
}

// updateBytes returns the new size, which is at least minBytes. fileBytes is the size of the store's files.
func (r *backlogReservation) updateBytes(hasBacklog bool, minBytes, fileBytes int64) int64 {
	switch {
	case hasBacklog:
		r.emptyTime = time.Time{}
	case r.emptyTime.IsZero():
		r.emptyTime = time.Now()
	case time.Since(r.emptyTime) >= backlogReleaseDelay:
		r.peakBytes, r.peakTotalBytes = 0, 0
	}
	r.peakBytes, r.peakTotalBytes = max(r.peakBytes, minBytes), max(r.peakTotalBytes, fileBytes+minBytes)
	return min(r.peakBytes, r.peakTotalBytes-fileBytes)
}

// backlogStall detects a backlog that waits while the store writes almost nothing. A busy store does not
// count: its writes cause flushes and truncations, and its followers need the retained log.
type backlogStall struct {
	// startTime is the later of the start of the wait and the last progress, or zero without a wait.
	startTime         time.Time
	startWrittenBytes int64
}

// detectStall takes whether the backlog of any store waits for disk space, and the total of the store's writes.
func (s *backlogStall) detectStall(isWaiting bool, writtenBytes int64) bool {
	if !isWaiting {
		*s = backlogStall{}
		return false
	}
	if s.startTime.IsZero() || writtenBytes-s.startWrittenBytes >= backlogProgressBytes {
		*s = backlogStall{time.Now(), writtenBytes}
	}
	return time.Since(s.startTime) >= backlogStallDelay
}

// reserveBacklogSpace takes pb.DiskQuota.BacklogBytes.
func (c *Controller) reserveBacklogSpace(estimatedBytes int64, isFirstQuota bool) {
	growthLimitBytes := min(c.Disk.GetReserveBytes()/2, (c.Disk.GetAvailableBytes()-c.Disk.GetHeadroomBytes())/backlogSpaceDivisor)
	minBytes := max(min(estimatedBytes, growthLimitBytes), 0)
	if isFirstQuota {
		minBytes = max(minBytes, c.Disk.GetBacklogBytes())
	}
	fileBytes := c.Disk.GetFileTotals(diskspace.LogDirectoryName).ByteCount + c.Disk.GetFileTotals(diskspace.EngineDirectoryName).ByteCount
	c.Disk.ReserveForBacklog(c.backlogReservation.updateBytes(estimatedBytes > 0, minBytes, fileBytes))
}

// estimateBacklogBytes returns pb.DiskStatus.BacklogBytes. The recent writes stand for those that
// the store accepts before a quota shows that a disk has filled.
func (c *Controller) estimateBacklogBytes() (byteCount int64) {
	c.backlogs.mutex.Lock()
	defer c.backlogs.mutex.Unlock()
	byteCount = c.backlogs.unthrottled.estimateOutputBytes()
	for _, rows := range c.backlogs.byObserver {
		byteCount += rows.estimateOutputBytes()
	}
	if byteCount == 0 {
		return 0
	}
	return byteCount + c.diskReservations.getReservedBytes()
}

func (b *backlogs) addRows(notifications Notifications, byteCount int64) {
	if len(notifications.ThrottledCounts) == 0 && notifications.UnthrottledCount == 0 {
		return
	}
	b.mutex.Lock()
	defer b.mutex.Unlock()
	for observer, rowCount := range notifications.ThrottledCounts {
		b.byObserver[observer] = b.byObserver[observer].addRows(rowCount, byteCount)
	}
	if notifications.UnthrottledCount > 0 {
		b.unthrottled = b.unthrottled.addRows(notifications.UnthrottledCount, byteCount)
	}
}

func (b *backlogs) recordRejection() {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	b.rejectionTime = time.Now()
}

// hasRecentRejection returns pb.DiskStatus.IsIndexingRejected. The row counts omit the rows that a rejection has blocked.
func (b *backlogs) hasRecentRejection() bool {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	return time.Since(b.rejectionTime) < indexingRejectionPeriod
}

// estimateIndexingBytes returns the space that the backlog of observer needs, and its limit:
// what the other backlogs leave of shareBytes, but at least an equal part.
func (b *backlogs) estimateIndexingBytes(observer string, shareBytes int64) (indexingBytes, limitBytes int64) {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	limitBytes = shareBytes
	for name, rows := range b.byObserver {
		if byteCount := rows.estimateOutputBytes(); name == observer {
			indexingBytes = byteCount
		} else {
			limitBytes -= byteCount
		}
	}
	return indexingBytes, max(limitBytes, shareBytes/int64(max(len(b.byObserver), 1)))
}

// SetBacklogs takes the number of rows in the led shards that wait for each observer that throttles
// writes, and for all others. They are assumed to have the average size of the admitted ones.
func (c *Controller) SetBacklogs(rowCounts map[string]int64, unthrottledRowCount int64) {
	b := &c.backlogs
	b.mutex.Lock()
	defer b.mutex.Unlock()
	updated := make(map[string]backlog, len(rowCounts))
	for observer, rowCount := range rowCounts {
		updated[observer] = b.byObserver[observer].scaleToRowCount(rowCount)
	}
	b.byObserver, b.unthrottled = updated, b.unthrottled.scaleToRowCount(unthrottledRowCount)
}
