// Package singlecore sets GOMAXPROCS to 1 while a process needs only a part of one core.
//
// With more, each handoff between goroutines wakes a thread that finds no work, or moves the request
// to a core with cold caches. That is over half of the cost of a query: see journal/decisions/single-core.md.
package singlecore

import (
	"context"
	"runtime"
	"time"

	"github.com/cutwater/cutwater/internal/rpc"
	"github.com/cutwater/cutwater/internal/timeslice"
)

var coreCount = runtime.GOMAXPROCS(0)

// GetCoreCount returns the GOMAXPROCS of a busy process.
func GetCoreCount() int { return coreCount }

// FollowLoad adjusts GOMAXPROCS until ctx ends. A process has at most one call in progress.
func FollowLoad(ctx context.Context) error {
	poller, err := newPollerPipe()
	if err != nil {
		return err
	}
	setSingleCore := func(isSingleCore bool) {
		if isSingleCore || coreCount == 1 {
			runtime.GOMAXPROCS(1)
			activePoller.Store(poller)
		} else {
			activePoller.Store(nil)
			runtime.GOMAXPROCS(coreCount)
		}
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
