package storage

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
