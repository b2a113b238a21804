package observer

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
)

func TestSlotLimitFollowsCommitRateWithinMemory(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		pool, fixedPool := newSlotPool(Options{MemoryBytes: 16 << 30}), newSlotPool(Options{Concurrency: 9})
		commitBatches := func(batchesPerSecond int, fillRatio float64) {
			for range 10 * batchesPerSecond {
				time.Sleep(time.Second / time.Duration(batchesPerSecond))
				sample := commitSample{fillRatio: fillRatio, commitTime: time.Second}
				pool.recordCommit(sample)
				fixedPool.recordCommit(sample)
			}
			require.Equal(t, 9, fixedPool.countFree())
		}
		require.Equal(t, minSlotLimit, pool.countFree())
		commitBatches(100, 0.01)
		require.Equal(t, minSlotLimit, pool.countFree())
		commitBatches(100, 1)
		require.Equal(t, 63, pool.countFree())

		const usedCount, expectedLimit = 20, 6
		for range usedCount {
			require.True(t, pool.acquireSlot(t.Context()))
		}
		commitBatches(4, 1)
		for remainingCount := usedCount - 1; remainingCount >= 0; remainingCount-- {
			pool.releaseSlot()
			require.Equal(t, max(expectedLimit-remainingCount, 0), pool.countFree())
		}
	})
}

func TestSmallFastCommitAllowsBurst(t *testing.T) {
	t.Parallel()
	for sample, expectedLimit := range map[commitSample]int{
		{0.01, time.Millisecond / 2, 100 * time.Millisecond}:  defaultSlotCount,
		{0.01, time.Millisecond / 2, time.Second}:             minSlotLimit,
		{0.01, 10 * time.Millisecond, 100 * time.Millisecond}: minSlotLimit,
	} {
		pool := newSlotPool(Options{MemoryBytes: 16 << 30})
		pool.recordCommit(sample)
		require.Equal(t, expectedLimit, pool.countFree(), sample)
	}
}
