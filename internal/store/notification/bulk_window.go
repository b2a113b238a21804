package notification

import (
	"math"
	"time"
)

const (
	// minBulkWindow keeps bulk writes moving when other writes alone exceed the target age.
	minBulkWindow = 16
	// initialBulkWindow takes a worker a fraction of the target age.
	initialBulkWindow = 256
)

// Backlog describes the rows that an observer has yet to process, apart from quarantined ones and those of a backfill.
type Backlog struct {
	RowCount int
	// MaxAge is how long the oldest has been queued.
	MaxAge time.Duration
}

// MeasureBacklog returns that of observer.
func (s *Queues) MeasureBacklog(observer string, now time.Time) Backlog {
	q := s.byObserver[observer]
	if q == nil {
		return Backlog{}
	}
	return Backlog{q.runnable.count + q.retrying.count, max(q.runnable.getAge(now), q.retrying.getAge(now))}
}

// BulkWindow is the backlog of one observer in one shard up to which bulk writes are
// admitted. Like delay-based congestion control, it grows while the backlog is younger
// than a target age, and shrinks otherwise. So bulk writes fill the capacity that others
// leave, and delay those by about the target. Shards that share workers see the same age,
// and need no coordination. The zero value is ready for use.
type BulkWindow struct {
	size float64
	// freeCount is what was free at updateTime, less the rows admitted since.
	freeCount  int
	updateTime time.Time
	// hasRefused is set if the window has been the limit since updateTime.
	hasRefused bool
}

// GetUpdateTime returns the time of the last Update.
func (w *BulkWindow) GetUpdateTime() time.Time { return w.updateTime }

// Update adapts the window to backlog, which includes the admitted rows that are not
// committed yet. It should be called many times within targetAge.
func (w *BulkWindow) Update(backlog Backlog, targetAge time.Duration, now time.Time) {
	// The age shows a change of the window only after targetAge. Such a loop oscillates
	// from a gain of π/2 for each targetAge, and overshoots little at this one.
	const gain = 0.75
	elapsed := min(float64(now.Sub(w.updateTime))/float64(targetAge), 1)
	headroom := max(1-float64(backlog.MaxAge)/float64(targetAge), -1)
	switch {
	case w.size == 0:
		w.size = initialBulkWindow
	case headroom < 0 || w.hasRefused:
		// A window that grew while it was not the limit would admit a later burst whole.
		w.size = max(w.size*math.Exp(gain*headroom*elapsed), minBulkWindow)
	}
	w.freeCount, w.updateTime, w.hasRefused = int(w.size)-backlog.RowCount, now, false
}

// TryAdmit takes room for rowCount rows, of any number, if the window has any left.
func (w *BulkWindow) TryAdmit(rowCount int) bool {
	if w.freeCount <= 0 {
		w.hasRefused = true
		return false
	}
	w.freeCount -= rowCount
	return true
}
