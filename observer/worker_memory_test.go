package observer

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/cutwater/cutwater/test/knownbug"
)

// Resident memory depends on the timing of the collector, so this test compares the number of
// batches that a worker admits with a measured size, and measures nothing itself.
func TestConcurrentBatchesOfLargePagesFitMemoryBytes(t *testing.T) {
	t.Parallel()
	// largeBatchBytes is half of the least peak in
	// journal/bug-blocks4-worker-exceeds-memory-with-concurrent-batches.md with two batches.
	const largeBatchBytes = 435 << 20
	knownbug.ExpectFailure(t, "worker-exceeds-memory-with-concurrent-batches", func(t require.TestingT) {
		for _, memoryBytes := range []int64{512 << 20, 768 << 20, 1024 << 20} {
			batchCount := int64(Options{MemoryBytes: memoryBytes}.getConcurrency())
			require.LessOrEqual(t, batchCount*largeBatchBytes, memoryBytes, "batchCount %d", batchCount)
		}
	})
}
