package storage

import "time"

// A larger memtable gives fewer runs, which compress better and are merged less often. Its upper
// limit bounds the duration of a flush, and the log that a restart or a new leader has to apply.
// journal/decisions/collection-policy.md has the measurements.
const (
	minMemtableLimitBytes, maxMemtableLimitBytes = 64 << 20, 256 << 20
	memtableLimitDivisor                         = 8
)

// getMaxMemtableBytes returns the size at which a memtable is flushed, in an engine with memoryBytes.
func getMaxMemtableBytes(memoryBytes int64) int64 {
	return min(max(memoryBytes/memtableLimitDivisor, minMemtableLimitBytes), maxMemtableLimitBytes)
}

// flushPace spreads a flush evenly over the time and the memory that it may use.
//
// Every transaction waits for its slowest store, so a flush that takes a whole core for a second slows the
// whole cluster for that second. A flush therefore pauses for other work while it is ahead of its pace.
// It still runs at full speed on an idle core. journal/decisions/flush-pacing.md has the measurements.
type flushPace struct {
	// The flush is to end by endTime, and before all memtables of the store have grown to endBytes.
	startTime, endTime   time.Time
	startBytes, endBytes int64
}

// newFlushPace returns the pace of a flush that starts now, and that followers await until deadline or until
// their memtables have limitBytes. It leaves half of the time and a quarter of the memory to the transfer.
func newFlushPace(now, deadline time.Time, memtableBytes, limitBytes int64) flushPace {
	return flushPace{
		startTime: now, endTime: now.Add(max(deadline.Sub(now), 0) / 2),
		startBytes: memtableBytes, endBytes: memtableBytes + max(limitBytes-memtableBytes, 0)*3/4,
	}
}

// isAhead reports whether a flush that has done the share progress of its work may pause.
func (p flushPace) isAhead(progress float64, now time.Time, memtableBytes int64) bool {
	return progress*float64(p.endTime.Sub(p.startTime)) > float64(now.Sub(p.startTime)) &&
		progress*float64(p.endBytes-p.startBytes) > float64(max(memtableBytes-p.startBytes, 0))
}
