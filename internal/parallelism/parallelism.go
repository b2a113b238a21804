// Package parallelism runs a lightly loaded process with a GOMAXPROCS of 1.
//
// With more, each handoff between goroutines wakes a thread, which spins, finds no work and sleeps
// again. That costs more than most messages do: see journal/wake-ups.md.
package parallelism

import (
	"context"
	"math"
	"runtime"
	"runtime/metrics"
	"sync"
	"time"

	"github.com/cutwater/cutwater/internal/pacing"
	"github.com/cutwater/cutwater/internal/rpc"
)

const (
	// Samples coincide with a store's maintenance passes.
	sampleInterval = 100 * time.Millisecond
	// A sample is busy if it has more CPU time than maxSerialCPUTime, or if a runnable goroutine has waited
	// for maxSerialWait, as behind reads of a slow disk. GOMAXPROCS falls after minLowLoadSampleCount others.
	maxSerialCPUTime      = sampleInterval / 2
	maxSerialWait         = 8 * time.Millisecond
	minLowLoadSampleCount = 10
)

var (
	coreCount = runtime.GOMAXPROCS(0)
	process   = controller{setSerial: func(isSerial bool) {
		if isSerial {
			runtime.GOMAXPROCS(1)
		} else {
			runtime.GOMAXPROCS(coreCount)
		}
	}}
)

// GetCoreCount returns the GOMAXPROCS of a busy process.
func GetCoreCount() int { return coreCount }

// RunLongTask runs task, and meanwhile keeps all cores available, so that no request waits for it.
func RunLongTask(task func() error) error {
	process.addTasks(1)
	defer process.addTasks(-1)
	return task()
}

// FollowLoad adjusts GOMAXPROCS until ctx ends. A process calls it at most once.
func FollowLoad(ctx context.Context) {
	defer process.recordSample(math.MaxInt64, 0)
	waits := []metrics.Sample{{Name: "/sched/latencies:seconds"}}
	var previousCPUTime time.Duration
	var previousWaitCount uint64
	for rpc.Sleep(ctx, pacing.GetAlignedDelay(time.Now(), sampleInterval)) == nil {
		metrics.Read(waits)
		cpuTime, waitCount := time.Duration(rpc.ReadUsage().CpuMicroseconds)*time.Microsecond, countLongWaits(waits[0].Value.Float64Histogram())
		process.recordSample(cpuTime-previousCPUTime, waitCount-previousWaitCount)
		previousCPUTime, previousWaitCount = cpuTime, waitCount
	}
}

func countLongWaits(waits *metrics.Float64Histogram) (count uint64) {
	for index, bucketCount := range waits.Counts {
		if waits.Buckets[index] >= maxSerialWait.Seconds() {
			count += bucketCount
		}
	}
	return count
}

// controller calls setSerial at each change of the state.
type controller struct {
	setSerial func(isSerial bool)

	mutex                         sync.Mutex
	isSerial                      bool
	taskCount, lowLoadSampleCount int
	// hasTaskInSample is set if a task has run since the last sample, whose CPU time then predicts nothing.
	hasTaskInSample bool
}

func (c *controller) addTasks(count int) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.taskCount += count
	c.hasTaskInSample = true
	c.updateState(false)
}

func (c *controller) recordSample(cpuTime time.Duration, longWaitCount uint64) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if c.lowLoadSampleCount++; longWaitCount > 0 || (cpuTime > maxSerialCPUTime && !c.hasTaskInSample) {
		c.lowLoadSampleCount = 0
	}
	c.hasTaskInSample = c.taskCount > 0
	c.updateState(c.taskCount == 0 && cpuTime <= maxSerialCPUTime && c.lowLoadSampleCount >= minLowLoadSampleCount)
}

func (c *controller) updateState(isSerial bool) {
	if isSerial != c.isSerial {
		c.isSerial = isSerial
		c.setSerial(isSerial)
	}
}
