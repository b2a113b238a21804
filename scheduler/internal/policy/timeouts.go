package policy

import "time"

// StallPolicy decides how long an attempt may report no progress before its task is repeated.
type StallPolicy struct {
	// MinTimeout applies until tasks are known to take longer.
	MinTimeout time.Duration

	totalDuration  time.Duration
	completedCount int
}

// RecordCompletion adds the duration of an attempt that has succeeded.
func (p *StallPolicy) RecordCompletion(duration time.Duration) {
	p.totalDuration += duration
	p.completedCount++
}

// GetTimeout returns the timeout of an attempt whose task has been repeated repeatCount times. Each
// repeat doubles it, so a task that is only slow completes, and wastes less time than its last timeout.
func (p *StallPolicy) GetTimeout(repeatCount int) time.Duration {
	const maxDoublingCount = 12
	meanDuration := p.totalDuration / time.Duration(max(p.completedCount, 1))
	return max(p.MinTimeout, 2*meanDuration) << min(repeatCount, maxDoublingCount)
}

const (
	// HeartbeatInterval is how often the owner of a job rewrites its record.
	HeartbeatInterval = time.Second
	// TakeoverTimeout is how long a record may stay unchanged before another process becomes its owner.
	TakeoverTimeout = 6 * HeartbeatInterval
)

// OwnerMonitor decides when the owner of a job counts as failed. It uses only the clock of the process
// that waits, since the time in the cluster's timestamps can stand still. The zero value is ready for use.
type OwnerMonitor struct {
	recordTimestamp uint64
	firstReadTime   time.Time
}

// HasOwnerFailed reports whether every call since TakeoverTimeout before now had recordTimestamp.
func (m *OwnerMonitor) HasOwnerFailed(recordTimestamp uint64, now time.Time) bool {
	if recordTimestamp != m.recordTimestamp || m.firstReadTime.IsZero() {
		m.recordTimestamp, m.firstReadTime = recordTimestamp, now
	}
	return now.Sub(m.firstReadTime) >= TakeoverTimeout
}
