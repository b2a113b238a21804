package observer

import (
	"context"
	"math"
	"sync"
	"time"

	"github.com/cutwater/cutwater/internal/base/queue"
	"github.com/cutwater/cutwater/internal/protocol/timing"
	"github.com/cutwater/cutwater/observer/internal/congestion"
)

const (
	// A batch takes about one round without load or network delay. maxQueueingTime is how much longer it may take.
	maxQueueingTime = 400 * time.Millisecond
	// A run leaves the window after maxWindowTime. It then waits for one row or shard, and must not stop the others.
	maxWindowTime = congestion.TargetStoreTime + time.Second
	// minObserverBoundWindow is the least default window of an observer whose own code is the limit.
	minObserverBoundWindow = 4
)

// flowControl applies package congestion to the runs of one observer in one worker. It is safe for concurrent use.
type flowControl struct {
	// signal wakes the gatherer when a run leaves the window.
	signal chan struct{}

	mutex   sync.Mutex
	window  congestion.Window
	sizer   congestion.RunSizer
	network congestion.NetworkDelay
	// Until probeEnd, the worker has just been activated and no run has shown whether the stores are congested.
	probeEnd time.Time
	// inFlightRowCount counts the rows of the runs in the window.
	inFlightRowCount int
	// isObserverBound reports that the last run committed, and spent over two thirds of its time in its own code.
	isObserverBound bool
}

// flowTicket is the share of one run in the window.
type flowTicket struct {
	scale float64
	// sample lacks the fields that are known only at the end of the run.
	sample congestion.Sample
	// leaveWindow may be called more than once.
	leaveWindow func()
}

type runScaleKey struct{}

// GetRunScale returns, for the context of a call of Observe, the fraction of its usual work that the call
// should do. That is 1, unless overloaded stores have made runs wait for seconds. The worker applies it to
// MaxBatchRows, so only an observer that returns ErrIncomplete needs it.
func GetRunScale(ctx context.Context) float64 {
	if scale, exists := ctx.Value(runScaleKey{}).(float64); exists {
		return scale
	}
	return 1
}

func (r *batchRunner) getTargetLatency() time.Duration {
	r.flow.mutex.Lock()
	defer r.flow.mutex.Unlock()
	return r.client.GetSchedule().GetPeriod() + r.flow.network.GetDelay() + maxQueueingTime
}

func (f *flowControl) recordAllocation(duration time.Duration) {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	f.network.RecordAllocation(duration)
}

// getFullBatchRows returns the rows of a full batch at the current scale.
func (r *batchRunner) getFullBatchRows() int {
	// More batches of its few rows would add to the overload.
	if r.observer.GetRoundInterval != nil {
		return r.maxBatchRows
	}
	r.flow.mutex.Lock()
	defer r.flow.mutex.Unlock()
	return int(math.Ceil(float64(r.maxBatchRows) * r.flow.sizer.GetScale()))
}

// countFreeBatches returns how many full batches fit in the window of a worker with storeCount assigned stores.
func (r *batchRunner) countFreeBatches(storeCount int) int {
	// The number of its rows bounds the runs of such an observer in the whole cluster.
	if r.observer.GetRoundInterval != nil {
		return r.slots.getCapacity()
	}
	batchRows, targetLatency := r.getFullBatchRows(), r.getTargetLatency()
	r.flow.mutex.Lock()
	defer r.flow.mutex.Unlock()
	limit := r.flow.window.GetLimit(targetLatency, storeCount)
	if r.flow.isObserverBound {
		limit = max(limit, float64(r.observerBoundWindow))
	}
	return max(int(math.Round(limit-float64(r.flow.inFlightRowCount)/float64(batchRows))), 0)
}

// resetWindow discards the samples of a worker that has stood by. Otherwise each worker that is activated
// under an overload would report its backlog, and so activate the next.
func (r *batchRunner) resetWindow() {
	probeEnd := time.Now().Add(2 * r.getTargetLatency())
	r.flow.mutex.Lock()
	defer r.flow.mutex.Unlock()
	r.flow.window, r.flow.probeEnd = congestion.Window{}, probeEnd
}

// getBottleneck reports whether the stores or the observer's own code limit its throughput. Both may be false.
func (r *batchRunner) getBottleneck() (isCongested, isObserverBound bool) {
	targetLatency := r.getTargetLatency()
	r.flow.mutex.Lock()
	defer r.flow.mutex.Unlock()
	isCongested = r.flow.window.IsCongested(targetLatency, r.slots.countFree() == 0) || time.Now().Before(r.flow.probeEnd)
	return isCongested && !r.flow.isObserverBound, r.flow.isObserverBound
}

// getLateClaimTimeout returns how long a round waits for its other claims once half have arrived. A busy store
// has been that slow in every recent commit, so batches stay full. A store that is slower still is paused.
func (r *batchRunner) getLateClaimTimeout() time.Duration {
	tick := r.client.GetSchedule().GetTick()
	r.flow.mutex.Lock()
	defer r.flow.mutex.Unlock()
	return min(max(r.flow.window.GetMinStoreTime(), tick), 2*gatherTimeout)
}

// enterWindow counts a run on rowCount rows as in flight. It never waits, since the rows are already claimed.
func (r *batchRunner) enterWindow(rowCount int) flowTicket {
	batchRows, f := float64(r.getFullBatchRows()), &r.flow
	leaveWindow := sync.OnceFunc(func() {
		f.mutex.Lock()
		defer f.mutex.Unlock()
		f.inFlightRowCount -= rowCount
		queue.Signal(f.signal)
	})
	timer := time.AfterFunc(maxWindowTime, leaveWindow)
	f.mutex.Lock()
	defer f.mutex.Unlock()
	f.inFlightRowCount += rowCount
	return flowTicket{
		scale: f.sizer.GetScale(),
		sample: congestion.Sample{
			Start: time.Now(), Size: float64(rowCount) / batchRows, InFlight: float64(f.inFlightRowCount) / batchRows,
		},
		leaveWindow: func() { timer.Stop(); leaveWindow() },
	}
}

// recordRun adapts the window and the scale to a run that has ended with err.
func (r *batchRunner) recordRun(run *run, err error) {
	sample, f := run.sample, &r.flow
	sample.End, sample.StoreTime = time.Now(), run.getStoreTime()
	isFull := run.isIncomplete || r.observer.GetRoundInterval == nil && sample.Size >= 0.5
	f.mutex.Lock()
	defer f.mutex.Unlock()
	f.isObserverBound = err == nil && 3*sample.StoreTime < sample.End.Sub(sample.Start)
	if err == nil {
		f.window.RecordSample(sample)
		f.probeEnd = time.Time{}
	}
	// The timeout of the prewrite is shorter than that of the run, and longer than the wait for an unavailable shard.
	hasTimedOut := run.hasTimedOut || err != nil && sample.End.Sub(sample.Start) >= timing.PrewriteTimeout
	if err != nil && !hasTimedOut {
		return
	}
	previousScale := f.sizer.GetScale()
	f.sizer.RecordRun(run.scale, sample.StoreTime, isFull)
	if scale := f.sizer.GetScale(); hasTimedOut || scale < previousScale/2 {
		r.logger.Warn("observer run is slow", "observer", r.observer.Name, "row_count", len(run.rows),
			"duration", sample.End.Sub(sample.Start), "store_wait", sample.StoreTime, "next_run_scale", scale, "error", err)
	}
}
