// Package singlecore sets GOMAXPROCS to 1 while a process needs only a part of one core.
//
// With more, each handoff between goroutines wakes a thread that finds no work, or moves the request
// to a core with cold caches. That is over half of the cost of a query: see journal/decisions/single-core.md.
package singlecore

import (
	"context"
	"runtime"
	"sync"
	"time"

	"github.com/cutwater/cutwater/internal/network/rpc"
	"github.com/cutwater/cutwater/internal/process/timeslice"
)

var coreCount = runtime.GOMAXPROCS(0)

// GetCoreCount returns the GOMAXPROCS of a busy process.
func GetCoreCount() int { return coreCount }

// burstCoreCount is the GOMAXPROCS of a process on one core during AllowBurst.
const burstCoreCount = 3

// limit serializes the changes of GOMAXPROCS and activePoller.
var limit struct {
	mutex      sync.Mutex
	burstCount int
}

// applyLimit must be called with limit.mutex held.
func applyLimit() {
	switch {
	case activePoller.Load() == nil:
		runtime.GOMAXPROCS(coreCount)
	case limit.burstCount > 0:
		runtime.GOMAXPROCS(min(burstCoreCount, coreCount))
	default:
		runtime.GOMAXPROCS(1)
	}
}

// AllowBurst gives a process that is on one core a few more for duration, so that work which cannot
// call Yield delays no request.
func AllowBurst(duration time.Duration) {
	addBursts := func(count int) {
		limit.mutex.Lock()
		defer limit.mutex.Unlock()
		limit.burstCount += count
		applyLimit()
	}
	if activePoller.Load() != nil {
		addBursts(1)
		time.AfterFunc(duration, func() { addBursts(-1) })
	}
}

// FollowLoad adjusts GOMAXPROCS until ctx ends. A process has at most one call in progress.
func FollowLoad(ctx context.Context) error {
	poller, err := newPollerPipe()
	if err != nil {
		return err
	}
	setSingleCore := func(isSingleCore bool) {
		limit.mutex.Lock()
		defer limit.mutex.Unlock()
		if isSingleCore || coreCount == 1 {
			activePoller.Store(poller)
		} else {
			activePoller.Store(nil)
		}
		applyLimit()
	}
	defer setSingleCore(false)
	var c controller
	scheduler := timeslice.NewScheduler()
	for {
		interval, startTime, startMicroseconds := c.getSampleInterval(), time.Now(), rpc.ReadUsage().CpuMicroseconds
		if time.Sleep(interval); ctx.Err() != nil {
			return nil
		}
		current := sample{duration: time.Since(startTime), cpuTime: time.Duration(rpc.ReadUsage().CpuMicroseconds-startMicroseconds) * time.Microsecond}
		current.waitingCount = int64(scheduler.CountRunnable()) + poller.waitingCount.Load()
		if wasSingleCore := c.isSingleCore; c.recordSample(current) != wasSingleCore {
			setSingleCore(c.isSingleCore)
		}
	}
}
