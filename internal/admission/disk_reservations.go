package admission

import (
	"sync"
	"sync/atomic"
	"time"

	"github.com/cutwater/cutwater/internal/timing"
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

// backlog measures the rows of the led shards that wait for observers that throttle writes.
type backlog struct {
	mutex               sync.Mutex
	rowCount, byteCount int64
}

func (b *backlog) addRows(rowCount, byteCount int64) {
	if rowCount > 0 {
		b.mutex.Lock()
		defer b.mutex.Unlock()
		b.rowCount, b.byteCount = b.rowCount+rowCount, b.byteCount+byteCount
	}
}

func (b *backlog) estimateIndexingBytes() int64 {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	return indexingFactor * max(b.byteCount, b.rowCount*minBacklogRowBytes)
}

// SetBacklog takes the number of rows in the led shards that wait for observers that throttle
// writes. They are assumed to have the average size of the admitted ones.
func (c *Controller) SetBacklog(rowCount int64) {
	b := &c.backlog
	b.mutex.Lock()
	defer b.mutex.Unlock()
	b.rowCount, b.byteCount = rowCount, b.byteCount/max(b.rowCount, 1)*rowCount
}
