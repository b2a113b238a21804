package concurrency

// maxRefreshedTransactionCount bounds the work that follows each apply. With more
// transactions in flight the stable timestamp waits for the next update, which also lets
// the readers of a hot counter share one sum.
const maxRefreshedTransactionCount = 64

// Timestamps tells which checks a read can omit.
type Timestamps struct {
	// Confirmed is a timestamp whose reads need no confirmation of leadership: each lock
	// that can commit at or below it is in the index or has been released.
	//
	// That holds for a timestamp that was allocated before leadership was confirmed, since
	// a transaction has all its locks before it takes its commit timestamp. It also holds
	// for each commit timestamp that the log has applied: it was allocated before its entry
	// was proposed, so those locks precede that entry.
	Confirmed uint64
	// Stable is a timestamp at or below which nothing more can commit, so its reads check
	// no lock either. It is zero until the first call of AdvanceStableTimestamp.
	Stable uint64
}

// GetTimestamps returns timestamps that never decrease.
func (m *Manager) GetTimestamps() Timestamps { return m.timestamps }

// AdvanceStableTimestamp raises the stable timestamp as far as the locks allow, and
// returns it. The result is at least 1. The caller must have confirmed its leadership
// after timestamp was allocated.
func (m *Manager) AdvanceStableTimestamp(timestamp uint64) uint64 {
	m.timestamps.Confirmed = max(m.timestamps.Confirmed, timestamp)
	stable := m.timestamps.Confirmed
	for lock := range m.locks.listAll() {
		stable = min(stable, lock.Bound)
	}
	m.timestamps.Stable = max(m.timestamps.Stable, stable, 1)
	return m.timestamps.Stable
}

// GetRangeStableTimestamp returns a timestamp at or below which nothing more can commit in the
// rows [start, end). It is at least the stable timestamp, is zero while that is, and never decreases.
func (m *Manager) GetRangeStableTimestamp(start, end []byte) uint64 {
	if m.timestamps.Stable == 0 {
		return 0
	}
	stable := m.timestamps.Confirmed
	for lock := range m.locks.listAll() {
		if lock.Bound < stable && lock.HasRowInRange(start, end) {
			stable = lock.Bound
		}
	}
	return max(stable, m.timestamps.Stable)
}

// RefreshStableTimestamp lets the stable timestamp follow the releases that have been
// applied, so that a commit is visible without a further round of messages.
func (m *Manager) RefreshStableTimestamp() {
	if t := m.timestamps; t.Stable != 0 && t.Stable < t.Confirmed && len(m.locks.byTransaction) <= maxRefreshedTransactionCount {
		m.AdvanceStableTimestamp(t.Confirmed)
	}
}
