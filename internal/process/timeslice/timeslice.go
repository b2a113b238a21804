// Package timeslice gives short tasks priority over long computations while a process is short of CPU.
//
// Go runs each runnable goroutine for 10 ms in turn. Behind 64 readers on four cores, each step of
// a commit would wait 160 ms, and every transaction of the cluster waits for its slowest store.
package timeslice

import (
	"runtime"
	"runtime/metrics"
	"time"
)

const (
	// sliceDuration separates a task's checks of the run queue, each of which takes about 1 µs.
	sliceDuration = 500 * time.Microsecond
	// A background task pauses for up to maxPauseCount times pauseDuration after each slice, so it
	// keeps about a tenth of a core.
	pauseDuration = time.Millisecond
	maxPauseCount = 4
	// foregroundSliceCount slices of each task have no pause, so that a query of a few rows has none.
	foregroundSliceCount = 10
)

// Scheduler is safe for concurrent use. A nil Scheduler delays nothing, which suits nodes that
// share a process.
type Scheduler struct {
	// CountRunnable returns the goroutines that wait for a core.
	CountRunnable func() uint64
}

// NewScheduler returns the Scheduler of this process.
func NewScheduler() *Scheduler {
	return &Scheduler{CountRunnable: func() uint64 {
		samples := []metrics.Sample{
			{Name: "/sched/goroutines/runnable:goroutines"}, {Name: "/sched/goroutines/running:goroutines"},
		}
		metrics.Read(samples)
		// If GOMAXPROCS exceeds the cores, some running goroutines wait in the kernel's run queue.
		coreCount := uint64(runtime.NumCPU())
		return samples[0].Value.Uint64() + max(samples[1].Value.Uint64(), coreCount) - coreCount
	}}
}

// IsSaturated reports whether more goroutines wait than idle cores would have started at once.
func (s *Scheduler) IsSaturated() bool {
	return s != nil && s.CountRunnable() > uint64(runtime.GOMAXPROCS(0))/4
}

// Task is a computation of one goroutine.
type Task struct {
	Scheduler *Scheduler
	// IsBackground makes the task sleep while the process is saturated. Any other only goes to the
	// end of the run queue.
	IsBackground bool

	sliceStart time.Time
	sliceCount int
}

// Yield lets waiting goroutines run if the task has used its slice. The caller holds no mutex.
func (t *Task) Yield() {
	if t.Scheduler == nil || time.Since(t.sliceStart) < sliceDuration {
		return
	}
	switch t.sliceCount++; {
	case t.IsBackground && t.sliceCount > foregroundSliceCount:
		for count := 0; count < maxPauseCount && t.Scheduler.IsSaturated(); count++ {
			time.Sleep(pauseDuration)
		}
	case t.sliceCount > 1 && t.Scheduler.IsSaturated():
		runtime.Gosched()
	}
	t.sliceStart = time.Now()
}
