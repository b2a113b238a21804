package observer_test

import (
	"context"
	"fmt"
	"log/slog"
	"runtime"
	"slices"
	"strconv"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"google.golang.org/grpc"

	"github.com/cutwater/cutwater/client"
	"github.com/cutwater/cutwater/client/admin"
	"github.com/cutwater/cutwater/clustertest"
	"github.com/cutwater/cutwater/clustertest/memnet"
	"github.com/cutwater/cutwater/internal/network/tunnel"
	"github.com/cutwater/cutwater/observer"
)

const (
	// With batches of scalingBatchRows, a load of 1 is about 130 rows a second.
	scalingBatchRows = 16
	writeInterval    = 100 * time.Millisecond
)

// scalingFixture runs the feedback loop of workers, stores and coordinator in virtual time.
type scalingFixture struct {
	*fixture
	network *memnet.Network
	cluster *clustertest.Cluster
	// writtenCount and observedCount count rows.
	writtenCount, observedCount atomic.Int64
	// onBatch, unless it is nil, is called for each batch.
	onBatch func()

	mutex sync.Mutex
	phase phaseResult
}

// phaseResult describes the time since the previous one.
type phaseResult struct {
	// maxLag is the longest time from the scheduled write of a row to the end of its Observe.
	maxLag               time.Duration
	rowCount, batchCount int
	// activeCounts has the number of active workers after each writeInterval.
	activeCounts []int
}

func (p phaseResult) getDuration() time.Duration {
	return time.Duration(len(p.activeCounts)) * writeInterval
}

// serialResource is a processor that serves one batch at a time.
type serialResource struct {
	timePerRow time.Duration
	mutex      sync.Mutex
	idleTime   time.Time
}

func (r *serialResource) serveRows(rowCount int) {
	r.mutex.Lock()
	delay := max(time.Until(r.idleTime), 0) + time.Duration(rowCount)*r.timePerRow
	r.idleTime = time.Now().Add(delay)
	r.mutex.Unlock()
	time.Sleep(delay)
}

// startScalingFixture returns an idle cluster with 16 workers, each of which needs timePerRow in Observe.
func startScalingFixture(
	t *testing.T, memoryBytes int64, timePerRow time.Duration, options ...grpc.DialOption,
) *scalingFixture {
	f := &scalingFixture{network: new(memnet.Network)}
	f.cluster = clustertest.Start(t, clustertest.Options{Network: f.network})
	f.fixture = &fixture{t, t.Context(), f.cluster.NewClient()}
	for range 16 {
		processor := &serialResource{timePerRow: timePerRow}
		dialer := tunnel.WithDialer(f.network.NewHost("worker").Dial)
		worker := &fixture{t, f.ctx, f.cluster.NewClient(append(slices.Clone(options), dialer)...)}
		worker.startWorkerWithOptions(observer.Options{MemoryBytes: memoryBytes, Logger: slog.New(slog.DiscardHandler)}, observer.Observer{
			Name: "scaling", Table: "source", Column: "c", MaxBatchRows: scalingBatchRows,
			Observe: func(_ context.Context, _ client.ReadWriter, rows []string) error {
				processor.serveRows(len(rows))
				f.recordBatch(rows)
				return nil
			},
		})
	}
	time.Sleep(2 * time.Second)
	return f
}

// recordBatch takes the time of each row's write from its name.
func (f *scalingFixture) recordBatch(rows []string) {
	writeTime, err := strconv.ParseInt(rows[0], 10, 64)
	assert.NoError(f.t, err)
	f.mutex.Lock()
	defer f.mutex.Unlock()
	f.phase.maxLag = max(f.phase.maxLag, time.Since(time.Unix(0, writeTime)))
	f.phase.rowCount += len(rows)
	f.phase.batchCount++
	if f.onBatch != nil {
		f.onBatch()
	}
	f.observedCount.Add(int64(len(rows)))
}

func (f *scalingFixture) delayWorkers(roundTrip time.Duration) {
	f.network.AddDelay([]string{"worker"}, []string{"store-1"}, roundTrip)
}

// runPhase writes rowsPerSecond in an open loop until isDone holds.
func (f *scalingFixture) runPhase(rowsPerSecond int, isDone func() bool) phaseResult {
	var writers sync.WaitGroup
	defer writers.Wait()
	var activeCounts []int
	for ticks := time.Tick(writeInterval); !isDone(); <-ticks {
		firstRow, rowCount := time.Now().UnixNano(), int64(time.Duration(rowsPerSecond)*writeInterval/time.Second)
		f.writtenCount.Add(rowCount)
		writers.Go(func() {
			_, err := f.client.Update(f.ctx, func(transaction client.ReadWriter) error {
				for index := range rowCount {
					transaction.Set(newKey("source", fmt.Sprint(firstRow+index)), nil)
				}
				return nil
			})
			assert.NoError(f.t, err)
		})
		status, err := admin.New(f.client).GetStatus(f.ctx)
		require.NoError(f.t, err)
		activeCounts = append(activeCounts, len(slices.DeleteFunc(status.Workers, func(w admin.WorkerStatus) bool { return w.StoreCount == 0 })))
	}
	f.mutex.Lock()
	defer f.mutex.Unlock()
	result := f.phase
	f.phase, result.activeCounts = phaseResult{}, activeCounts
	f.t.Logf("%d rows/s for %s: lag at most %s, %d rows in %d batches, active workers %v",
		rowsPerSecond, result.getDuration(), result.maxLag, result.rowCount, result.batchCount, slices.Compact(slices.Clone(activeCounts)))
	return result
}

func (f *scalingFixture) runLoad(rowsPerSecond int, duration time.Duration) phaseResult {
	startTime := time.Now()
	return f.runPhase(rowsPerSecond, func() bool { return time.Since(startTime) >= duration })
}

func (f *scalingFixture) drainBacklog() phaseResult {
	startTime := time.Now()
	return f.runPhase(0, func() bool {
		return f.observedCount.Load() >= f.writtenCount.Load() || time.Since(startTime) > testTimeout
	})
}

func TestLoadStepWithSlowTransactionsActivatesWorkers(t *testing.T) {
	t.Parallel()
	const maxLag = 2 * time.Second
	for memoryBytes, rowsPerSecond := range map[int64]int{512 << 20: 100, 4 << 30: 800} {
		t.Run(fmt.Sprintf("%dMiB", memoryBytes>>20), func(t *testing.T) {
			clustertest.RunInVirtualTime(t, func(t *testing.T) {
				f := startScalingFixture(t, memoryBytes, 0)
				f.delayWorkers(100 * time.Millisecond)
				assert.Less(t, f.runLoad(rowsPerSecond, 8*time.Second).maxLag, maxLag)
				idle := f.runLoad(0, 40*time.Second)
				require.Less(t, idle.maxLag, maxLag)
				require.Equal(t, f.writtenCount.Load(), f.observedCount.Load())
				require.Equal(t, 1, idle.activeCounts[len(idle.activeCounts)-1])
			})
		})
	}
}

func TestSteadyLoadKeepsOneWorkerAndOneBatchInEachRound(t *testing.T) {
	clustertest.RunInVirtualTime(t, func(t *testing.T) {
		const roundCount, roundPeriod = 60, 240 * time.Millisecond
		f := startScalingFixture(t, 4<<30, 0)
		// The first changes after a pause wait for no round, and their number of batches depends on its phase.
		require.Equal(t, 1, slices.Max(f.runLoad(50, time.Second).activeCounts))
		steady := f.runLoad(50, roundCount*roundPeriod)
		require.Equal(t, 1, slices.Max(steady.activeCounts))
		require.LessOrEqual(t, steady.batchCount, roundCount+1)
	})
}

func TestBacklogAfterOutageDrainsInFullBatches(t *testing.T) {
	clustertest.RunInVirtualTime(t, func(t *testing.T) {
		f := startScalingFixture(t, 4<<30, 0)
		f.delayWorkers(100 * time.Millisecond)
		unblock := f.network.Block([]string{"worker"}, []string{"store-1", "coordinator-1"})
		f.runLoad(1000, 8*time.Second)
		unblock()
		drain := f.drainBacklog()
		require.Less(t, drain.getDuration(), 6*time.Second)
		require.Greater(t, drain.rowCount, drain.batchCount*scalingBatchRows*3/4)
	})
}

// Failure: the first worker fills all slots that its memory allows with 5 s of work. The test
// sets the number of cores of the process, so it is not parallel.
func TestSlowWorkersShareLoadStep(t *testing.T) {
	defer runtime.GOMAXPROCS(runtime.GOMAXPROCS(2))
	synctest.Test(t, func(t *testing.T) {
		// The timers of the stopped nodes expire before the virtual time ends.
		t.Cleanup(func() { time.Sleep(time.Minute) })
		f := startScalingFixture(t, 4<<30, 20*time.Millisecond)
		require.Less(t, max(f.runLoad(200, 6*time.Second).maxLag, f.drainBacklog().maxLag), 3*time.Second)
	})
}
