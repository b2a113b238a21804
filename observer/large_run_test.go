package observer_test

import (
	"context"
	"log/slog"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/cutwater/cutwater/client"
	"github.com/cutwater/cutwater/clustertest"
	"github.com/cutwater/cutwater/clustertest/memnet"
	"github.com/cutwater/cutwater/observer"
)

// maxWaitingRunCount is the number of waiting runs above which a worker is saturated.
const maxWaitingRunCount = 16

// runBehindLargeRows writes a small row after largeRowCount large ones, the first of whose runs
// blocks, on a worker with two batch slots. It returns the number of runs that have committed 5 s
// later. After extraDelay it unblocks that run, and requires that each row commits once.
func runBehindLargeRows(t *testing.T, largeRowCount int, extraDelay time.Duration) (earlyCommitCount int64) {
	const memoryBytes, concurrency, valueBytes, valueCount = 768 << 20, 2, 1 << 20, 25
	ctx, cancel := context.WithTimeout(t.Context(), testTimeout+extraDelay)
	defer cancel()
	f := &fixture{t, ctx, clustertest.Start(t, clustertest.Options{Network: new(memnet.Network)}).NewClient()}

	var activeCount, admittedCount, refusedCount atomic.Int64
	value, mayReturn := make([]byte, valueBytes), make(chan struct{})
	target := observer.Observer{Name: "large", Table: "source", Column: "c", MaxBatchRows: 1}
	target.Observe = func(ctx context.Context, transaction client.ReadWriter, rows []string) error {
		assert.LessOrEqual(t, activeCount.Add(1), int64(concurrency), "concurrent calls of Observe")
		defer activeCount.Add(-1)
		transaction.Add(newKey("totals", target.Name), 1)
		if rows[0] == "small" {
			return nil
		}
		for range valueCount {
			transaction.Set(newKey("values", rows[0]), value)
		}
		transaction.Delete(newKey("values", rows[0]))
		if ctx.Err() != nil {
			refusedCount.Add(1)
			return ctx.Err()
		}
		if admittedCount.Add(1) > 1 {
			return nil
		}
		<-mayReturn
		// The batch keeps its slot for the retry, while its large-run slot passes to a waiting run.
		return client.ErrConflict
	}
	f.startWorkerWithOptions(observer.Options{MemoryBytes: memoryBytes, Logger: slog.New(slog.DiscardHandler)}, target)

	f.setRows(largeRowCount, "value")
	time.Sleep(15 * time.Second)
	assert.EqualValues(t, largeRowCount-1, refusedCount.Load(), "waiting runs")
	committed := f.commitWrites(func(transaction client.ReadWriter) { transaction.Set(newKey("source", "small"), nil) })
	time.Sleep(5 * time.Second)
	earlyCommitCount = f.getTotal(target)

	time.Sleep(extraDelay)
	close(mayReturn)
	f.waitForObserver(target, committed)
	require.EqualValues(t, largeRowCount+1, f.getTotal(target))
	require.Equal(t, extraDelay > 0, refusedCount.Load() > int64(largeRowCount), "%d runs were refused", refusedCount.Load())
	return earlyCommitCount
}

// Failure: runs that wait for a large-run slot keep their batch slots.
func TestSmallRowCommitsWhileLargeRunsWait(t *testing.T) {
	clustertest.RunInVirtualTime(t, func(t *testing.T) {
		require.EqualValues(t, 1, runBehindLargeRows(t, maxWaitingRunCount+8, 0))
	})
}

func TestLargeRunsAreClaimedAgainAfterSlotWaitTimeout(t *testing.T) {
	clustertest.RunInVirtualTime(t, func(t *testing.T) {
		require.EqualValues(t, 1, runBehindLargeRows(t, 4, time.Minute))
	})
}
