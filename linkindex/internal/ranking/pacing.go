package ranking

import (
	"sync"
	"time"
)

const (
	// After a run of busyRunBytes, the next waits for busyRoundInterval, so that a popular target is
	// read and written once for many links. A small run, as before a wait, delays nothing.
	busyRunBytes      = 16 << 10
	busyRoundInterval = 700 * time.Millisecond
	// The first stage of a small cluster leaves more of the permitted lag of 3 s to that interval.
	maxRoundInterval, roundIntervalPerStore = 1400 * time.Millisecond, 30 * time.Millisecond
	// Above targetRunBytes, a run's duration adds to the lag. The interval is then shorter for boundDuration.
	targetRunBytes = maxRunBytes / 4
	boundDuration  = 3 * time.Second
)

// pacer has what recent runs imply for the interval between two.
type pacer struct {
	mutex        sync.Mutex
	lastRunBytes int
	// bound is the time in which the busiest buckets get targetRunBytes, or zero if they have a backlog.
	bound    time.Duration
	boundEnd time.Time
}

// recordRun takes the size of a run's updates, and the age of the oldest.
func (p *pacer) recordRun(byteCount int, age time.Duration, isIncomplete bool) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if p.lastRunBytes = byteCount; !isIncomplete && byteCount < targetRunBytes/2 {
		return
	}
	var bound time.Duration
	if !isIncomplete {
		bound = min(age, time.Minute) * targetRunBytes / time.Duration(byteCount)
	}
	if now := time.Now(); bound <= p.bound+p.bound/2 || now.After(p.boundEnd) {
		p.bound, p.boundEnd = bound, now.Add(boundDuration)
	}
}

func (p *pacer) limitInterval(interval time.Duration) time.Duration {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if time.Now().Before(p.boundEnd) {
		interval = min(interval, p.bound)
	}
	return interval * time.Duration(min(p.lastRunBytes, busyRunBytes)) / busyRunBytes
}

func (v *Views) getRoundInterval() time.Duration {
	if v.finalState.Load() == nil {
		// A fill proceeds only while the runs keep up.
		return v.pacer.limitInterval(busyRoundInterval)
	}
	return v.pacer.limitInterval(max(busyRoundInterval, maxRoundInterval-time.Duration(v.cluster.CountStores())*roundIntervalPerStore))
}
