package pb

// AllocatedCounterCount is the number of counters below the tagged ones. An OracleEpoch has its
// range among them.
const AllocatedCounterCount = firstTaggedCounter

// FindRange returns the least start, at or above minimum, of count consecutive timestamps that
// the epoch may allocate. count must not exceed a CounterCount other than zero.
func (e *OracleEpoch) FindRange(minimum, count uint64) uint64 {
	if e.CounterCount == 0 {
		return SkipTaggedTimestamps(minimum, count)
	}
	rangeStart := minimum - minimum%timestampsPerMillisecond + uint64(e.FirstCounter)
	if first := max(minimum, rangeStart); first+count <= rangeStart+uint64(e.CounterCount) {
		return first
	}
	return rangeStart + timestampsPerMillisecond
}

// MayAllocate reports whether timestamp is one of the epoch's, provided that it precedes the next
// epoch. e may be nil.
func (e *OracleEpoch) MayAllocate(timestamp uint64) bool {
	return e != nil && timestamp >= e.StartTimestamp && e.FindRange(timestamp, 1) == timestamp
}

// IsMillisecondBoundary reports whether timestamp is the first or the last of its millisecond,
// as one that a program has computed from a time is.
func IsMillisecondBoundary(timestamp uint64) bool {
	return (timestamp+1)%timestampsPerMillisecond <= 1
}

// IsNearAllocation reports whether isAllocated holds for timestamp or a neighbor. A watermark
// precedes an allocated timestamp, and the start of a history follows one.
func IsNearAllocation(timestamp uint64, isAllocated func(uint64) bool) bool {
	return isAllocated(timestamp-1) || isAllocated(timestamp) || isAllocated(timestamp+1)
}
