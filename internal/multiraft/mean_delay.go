package multiraft

import (
	"sync"
	"time"
)

// meanDelays has the samples since the last Host.TakeMeanDelays.
type meanDelays struct{ sync, loop durationMean }

// durationMean is safe for concurrent use.
type durationMean struct {
	mutex       sync.Mutex
	sum         time.Duration
	sampleCount int
}

func (m *durationMean) addSample(duration time.Duration) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	// A mean of zero microseconds stands for no sample.
	m.sum, m.sampleCount = m.sum+max(duration, time.Microsecond), m.sampleCount+1
}

// takeMean returns zero if there has been no sample since the last call.
func (m *durationMean) takeMean() (mean time.Duration) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	mean, m.sum, m.sampleCount = m.sum/time.Duration(max(m.sampleCount, 1)), 0, 0
	return mean
}

func (h *Host) recordLoopDelay(delay time.Duration) {
	h.recordDelay(delay)
	h.meanDelays.loop.addSample(delay)
}

// TakeMeanDelays returns the means, since the last call, of the log's fsyncs and of a tick's wait
// for the event loop. An unfinished log write counts if it is older than that mean.
func (h *Host) TakeMeanDelays() (syncDuration, loopDelay time.Duration) {
	return max(h.meanDelays.sync.takeMean(), h.getPendingWriteAge()), h.meanDelays.loop.takeMean()
}
