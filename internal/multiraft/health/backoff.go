package health

import (
	"maps"
	"time"
)

// backoffTable has an exponential backoff for each ID. Its duration doubles from minDuration to
// maxDuration, and is reset once no backoff has been active for maxDuration.
type backoffTable struct {
	minDuration, maxDuration time.Duration
	backoffs                 map[uint64]backoff
}

type backoff struct {
	duration time.Duration
	endTime  time.Time
}

func newBackoffTable(minDuration, maxDuration time.Duration) backoffTable {
	return backoffTable{minDuration, maxDuration, map[uint64]backoff{}}
}

func (t backoffTable) isActive(now time.Time, id uint64) bool {
	return !now.After(t.backoffs[id].endTime)
}

// startBackoff begins the next backoff of id, or restarts the active one.
func (t backoffTable) startBackoff(now time.Time, id uint64) {
	duration := t.backoffs[id].duration
	if !t.isActive(now, id) {
		duration = min(max(2*duration, t.minDuration), t.maxDuration)
	}
	t.backoffs[id] = backoff{duration, now.Add(duration)}
}

func (t backoffTable) removeExpired(now time.Time) {
	maps.DeleteFunc(t.backoffs, func(_ uint64, b backoff) bool { return now.Sub(b.endTime) > t.maxDuration })
}
