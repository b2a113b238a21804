package observer_test

import (
	"context"
	"fmt"
	"log/slog"
	"runtime"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/cutwater/cutwater/client"
	"github.com/cutwater/cutwater/clustertest"
	"github.com/cutwater/cutwater/clustertest/memnet"
	"github.com/cutwater/cutwater/observer"
)

func measureLiveHeapBytes() int64 {
	// The second collection empties each sync.Pool.
	runtime.GC()
	runtime.GC()
	var stats runtime.MemStats
	runtime.ReadMemStats(&stats)
	return int64(stats.HeapAlloc)
}

// Failure: each concurrent batch holds its data, however large that is. The test measures
// the heap of the process, so it is not parallel.
func TestConcurrentLargeRunsHoldMemoryOfOne(t *testing.T) {
	for _, memoryBytes := range []int64{768 << 20, 1 << 30, 3 << 29} {
		t.Run(fmt.Sprintf("%dMiB", memoryBytes>>20), func(t *testing.T) { checkConcurrentLargeRuns(t, memoryBytes) })
	}
}

func checkConcurrentLargeRuns(t *testing.T, memoryBytes int64) {
	const largeRowCount, valueBytes, valueCount = 3, 1 << 20, 48
	value, valueKey := make([]byte, valueBytes), newKey("values", "large")
	for name, accessValue := range map[string]func(context.Context, client.ReadWriter, string) ([]client.Cell, error){
		"reads": func(ctx context.Context, transaction client.ReadWriter, _ string) ([]client.Cell, error) {
			return transaction.BatchGet(ctx, []client.Key{valueKey})
		},
		"writes": func(_ context.Context, transaction client.ReadWriter, row string) ([]client.Cell, error) {
			transaction.Set(newKey("values", row), value)
			return nil, nil
		},
	} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				// The timers of the stopped nodes expire before the virtual time ends.
				t.Cleanup(func() { time.Sleep(time.Minute) })
				ctx, cancel := context.WithTimeout(t.Context(), testTimeout)
				defer cancel()
				f := &fixture{t, ctx, clustertest.Start(t, clustertest.Options{Network: new(memnet.Network)}).NewClient()}
				f.commitWrites(func(transaction client.ReadWriter) { transaction.Set(valueKey, value) })

				var startedCount, holdingCount atomic.Int64
				mayCommit := make(chan struct{})
				target := observer.Observer{Name: "large", Table: "source", Column: "c", MaxBatchRows: 1}
				target.Observe = func(ctx context.Context, transaction client.ReadWriter, rows []string) error {
					transaction.Add(newKey("totals", target.Name), 1)
					if rows[0] == "small" {
						return nil
					}
					startedCount.Add(1)
					var heldCells []client.Cell
					defer func() { runtime.KeepAlive(heldCells) }()
					for range valueCount {
						cells, err := accessValue(ctx, transaction, rows[0])
						if heldCells = append(heldCells, cells...); err != nil {
							return err
						}
					}
					holdingCount.Add(1)
					defer holdingCount.Add(-1)
					select {
					case <-mayCommit:
					case <-ctx.Done():
					}
					// A refused run must not commit, even without an error.
					return nil
				}
				f.startWorkerWithOptions(observer.Options{MemoryBytes: memoryBytes, Logger: slog.New(slog.DiscardHandler)}, target)
				initialBytes := measureLiveHeapBytes()

				f.setRows(largeRowCount, "value")
				time.Sleep(10 * time.Second)
				require.EqualValues(t, largeRowCount, startedCount.Load())
				require.Positive(t, holdingCount.Load())
				require.Less(t, measureLiveHeapBytes()-initialBytes, int64(2*valueCount*valueBytes), "bytes that %d runs hold", holdingCount.Load())

				committed := f.commitWrites(func(transaction client.ReadWriter) { transaction.Set(newKey("source", "small"), nil) })
				time.Sleep(5 * time.Second)
				require.EqualValues(t, 1, f.getTotal(target), "a small run waits for the large ones")

				close(mayCommit)
				f.waitForObserver(target, committed)
				require.EqualValues(t, largeRowCount+1, f.getTotal(target))
				require.LessOrEqual(t, startedCount.Load(), int64(2*largeRowCount-1), "a run was refused twice")
			})
		})
	}
}
