package multiraft

import (
	"sync"
	"time"

	"github.com/cutwater/cutwater/internal/protocol/timing"
)

// minMeanInterval keeps a heartbeat that closely follows another from reporting no sample.
const minMeanInterval = timing.StoreHeartbeatInterval / 2

// meanDelays has the samples since the last Host.TakeMeanDelays.
type meanDelays struct{ sync, loop durationMean }

// durationMean is safe for concurrent use.
type durationMean struct {
	mutex       sync.Mutex
	sum         time.Duration
	sampleCount int
	// lastMean was taken at lastTime.
	lastMean time.Duration
	lastTime time.Time
}

func (m *durationMean) addSample(duration time.Duration) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	// A mean of zero microseconds stands for no sample.
	m.sum, m.sampleCount = m.sum+max(duration, time.Microsecond), m.sampleCount+1
}

// takeMean returns zero if there has been no sample since the last call. Within minMeanInterval it
// repeats its result.
func (m *durationMean) takeMean() time.Duration {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	if now := time.Now(); now.Sub(m.lastTime) >= minMeanInterval {
		m.lastMean, m.lastTime = m.sum/time.Duration(max(m.sampleCount, 1)), now
		m.sum, m.sampleCount = 0, 0
	}
	return m.lastMean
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
