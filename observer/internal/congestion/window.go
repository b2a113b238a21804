// Package congestion decides how much work a worker has in flight, and how large each run is. It has no
// I/O and no clock. journal/decisions/work-in-flight.md has the alternatives and the measurements.
package congestion

import (
	"cmp"
	"slices"
	"time"

	"github.com/cutwater/cutwater/internal/base/invariants"
)

const (
	// storesPerQueuedBatch sets the part of a window that does not depend on the latency. That part lets the
	// window grow, and keeps a large cluster working if its latency is high for another cause than a queue.
	storesPerQueuedBatch = 6
	// sampleRetention is long enough to contain a batch that has met no paused store or flush.
	sampleRetention = 2 * time.Second
	// A batch below minRepresentativeSize may not touch the slowest store, so it says nothing about the others.
	minRepresentativeSize = 0.5
	// The stores are congested if batches wait for them for congestedFraction of the target.
	congestedFraction = 0.6
)

// Sample describes a transaction that has committed. Sizes are in full batches.
type Sample struct {
	Start, End time.Time
	// StoreTime is the part of its duration in which it waited for the stores.
	StoreTime time.Duration
	// Size is its own size, and InFlight that of all the worker's transactions at Start, itself included.
	Size, InFlight float64

	// rate is the batches a second that the stores have finished for the worker from Start to End.
	rate float64
}

// Window bounds the batches that one worker has in flight for one observer.
//
// The bound is what the stores finish for that worker within a target latency, plus a share for each of its
// stores. So the windows of all workers and observers add up to what the cluster finishes in that time, and
// need no coordination. Where they compete, they converge to the ratio of their shares.
//
// The rate is the highest of the recent samples. A queue delays every batch and so lowers it, whereas a
// paused store delays only some. The zero value is ready for use.
type Window struct {
	samples []Sample
}

// RecordSample adds a sample. The age of the others counts from its start, so the batches that have waited
// through an outage do not displace those from before it.
func (w *Window) RecordSample(sample Sample) {
	if invariants.Enabled {
		invariants.Check(sample.Size <= sample.InFlight && !sample.End.Before(sample.Start), "invalid sample %+v", sample)
	}
	isExpired := func(old Sample) bool { return sample.Start.Sub(old.End) > sampleRetention }
	w.samples = append(slices.DeleteFunc(w.samples, isExpired), sample)
	var finishedSize float64
	for _, other := range w.samples {
		if other.End.After(sample.Start) {
			finishedSize += other.Size
		}
	}
	// Batches that began later and overtook this one do not show how fast its stores are.
	duration := max(sample.End.Sub(sample.Start), time.Millisecond)
	w.samples[len(w.samples)-1].rate = min(finishedSize, sample.InFlight) / duration.Seconds()
}

// GetLimit returns the full batches that a worker with storeCount assigned stores may have in flight.
func (w *Window) GetLimit(targetLatency time.Duration, storeCount int) float64 {
	var rate float64
	for _, sample := range w.samples {
		rate = max(rate, sample.rate)
	}
	return rate*targetLatency.Seconds() + max(float64(storeCount)/storesPerQueuedBatch, 1)
}

// GetMinStoreTime returns the least StoreTime of the recent batches, or zero. It measures the standing queue
// of the slowest store. Small batches count only if there are no others.
func (w *Window) GetMinStoreTime() time.Duration {
	if len(w.samples) == 0 {
		return 0
	}
	return slices.MinFunc(w.samples, func(first, second Sample) int {
		return cmp.Or(
			cmp.Compare(min(second.Size, minRepresentativeSize), min(first.Size, minRepresentativeSize)),
			cmp.Compare(first.StoreTime, second.StoreTime))
	}).StoreTime
}

// IsCongested reports whether a further worker would only add to the queues of the stores. Batches that are
// slow on average show that, since a window that is too small grows by itself. If isLimitedByMemory, it cannot
// grow, and only a standing queue counts.
func (w *Window) IsCongested(targetLatency time.Duration, isLimitedByMemory bool) bool {
	maxSeconds := congestedFraction * targetLatency.Seconds()
	if isLimitedByMemory {
		return w.GetMinStoreTime().Seconds() > maxSeconds
	}
	var excess float64
	for _, sample := range w.samples {
		// A worker that lacks CPU is also slow to send requests and to read responses.
		ownTime := sample.End.Sub(sample.Start) - sample.StoreTime
		excess += sample.Size * (sample.StoreTime.Seconds() - max(maxSeconds, ownTime.Seconds()))
	}
	return excess > 0
}
