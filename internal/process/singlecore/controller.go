package singlecore

import "time"

// A load is a number of cores.
const (
	// A process moves to one core at a load between these, which then falls by about a third.
	minEntryLoad, maxEntryLoad = 0.05, 1.1
	// It moves back at a mean load of exitLoad over loadWindow.
	exitLoad   = 0.7
	loadWindow = time.Second
	// It also does after maxSaturatedCount consecutive samples with saturatedLoad.
	saturatedLoad, maxSaturatedCount = 0.9, 3
	// If other processes use the core, only maxQueuedCount samples with minWaitingCount show that.
	minWaitingCount, maxQueuedCount = 6, 12
	// One sample with saturatedLoad suffices if it is late by preemptionDelay, since a task does not yield.
	preemptionDelay = 10 * time.Millisecond

	singleCoreSampleInterval = 25 * time.Millisecond
	// Each stay on one core of under minStayDuration doubles the delay before the next.
	minStayDuration, maxEntryDelay = 3 * time.Second, 16 * time.Second
)

type sample struct {
	duration, cpuTime time.Duration
	// waitingCount is the number of goroutines that wait for a core at the end.
	waitingCount int64
}

func (s sample) getLoad() float64 { return s.cpuTime.Seconds() / s.duration.Seconds() }

// controller has no clock. Its zero value uses all cores.
type controller struct {
	isSingleCore bool
	// stayDuration is the time since isSingleCore has changed.
	stayDuration, entryDelay    time.Duration
	window                      sample
	saturatedCount, queuedCount int
}

func (c *controller) getSampleInterval() time.Duration {
	if c.isSingleCore {
		return singleCoreSampleInterval
	}
	return loadWindow
}

// recordSample returns the new value of c.isSingleCore.
func (c *controller) recordSample(s sample) bool {
	c.stayDuration += s.duration
	switch {
	case !c.isSingleCore:
		if c.stayDuration >= c.entryDelay && s.getLoad() > minEntryLoad && s.getLoad() < maxEntryLoad {
			*c = controller{isSingleCore: true, entryDelay: c.entryDelay}
		}
	case c.fitsSingleCore(s):
	case c.stayDuration < minStayDuration && s.getLoad() > minEntryLoad:
		*c = controller{entryDelay: min(max(2*c.entryDelay, loadWindow), maxEntryDelay)}
	default:
		*c = controller{}
	}
	return c.isSingleCore
}

func (c *controller) fitsSingleCore(s sample) bool {
	if c.saturatedCount++; s.getLoad() < saturatedLoad {
		c.saturatedCount = 0
	}
	if c.queuedCount++; s.waitingCount < minWaitingCount {
		c.queuedCount = 0
	}
	if c.saturatedCount == maxSaturatedCount || c.queuedCount == maxQueuedCount || (s.getLoad() >= saturatedLoad && s.duration >= singleCoreSampleInterval+preemptionDelay) {
		return false
	}
	c.window.duration, c.window.cpuTime = c.window.duration+s.duration, c.window.cpuTime+s.cpuTime
	if c.window.duration < loadWindow {
		return true
	}
	load := c.window.getLoad()
	c.window = sample{}
	// In an idle process, the frequent samples would be most of the load.
	return load < exitLoad && load > minEntryLoad/2
}
