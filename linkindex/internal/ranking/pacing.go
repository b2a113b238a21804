package ranking

import (
	"slices"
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
	// Buckets share a run while their last runs had sharedRunBytes together. The runs of a bucket are serial,
	// so a busy one keeps up only if it has the time and the maxRunBytes of a run to itself.
	sharedRunBytes = maxRunBytes / 2
)

// pacer has what recent runs imply for the interval between two.
type pacer struct {
	mutex        sync.Mutex
	lastRunBytes int
	// bound is the time in which the busiest buckets get targetRunBytes, or zero if they have a backlog.
	bound    time.Duration
	boundEnd time.Time
	// bucketBytes has the size of the updates of each bucket's last run.
	bucketBytes [bucketCount]int
}

func (p *pacer) recordBucket(b bucketScan) {
	byteCount := 0
	for _, cell := range b.cells {
		byteCount += len(cell.Value)
	}
	p.mutex.Lock()
	defer p.mutex.Unlock()
	p.bucketBytes[b.number] = byteCount
}

// getBucketWeight is observer.Observer.GetRowWeight.
func (p *pacer) getBucketWeight(row string) float64 {
	bucket, exists := slices.BinarySearch(bucketRows[:], row)
	if !exists {
		return 0
	}
	p.mutex.Lock()
	defer p.mutex.Unlock()
	return float64(p.bucketBytes[bucket]) / sharedRunBytes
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
