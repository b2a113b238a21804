package multiraft

import (
	"sync"
	"time"

	"github.com/cutwater/cutwater/internal/protocol/timing"
	"github.com/cutwater/cutwater/proto/pb"
)

// minMeterInterval keeps a heartbeat that closely follows another from reporting no sample.
const minMeterInterval = timing.StoreHeartbeatInterval / 2

// delayMeter summarizes one kind of delay for each heartbeat. It is safe for concurrent use.
type delayMeter struct {
	mutex sync.Mutex
	// current began at startTime, when last ended.
	current, last, secondLast delayInterval
	startTime                 time.Time
}

type delayInterval struct {
	sum, peak   time.Duration
	sampleCount int
}

func (m *delayMeter) addSample(delay time.Duration) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	// A mean of zero microseconds stands for no sample.
	m.current.sum += max(delay, time.Microsecond)
	m.current.peak = max(m.current.peak, delay)
	m.current.sampleCount++
}

// takeSummary ends the current interval, unless that is shorter than minMeterInterval. It returns the mean
// of the last interval, and the peak of the last two, so that the coordinator's passes miss no peak.
func (m *delayMeter) takeSummary() (mean, peak time.Duration) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	if now := time.Now(); now.Sub(m.startTime) >= minMeterInterval {
		m.secondLast, m.last, m.current, m.startTime = m.last, m.current, delayInterval{}, now
	}
	return m.last.sum / time.Duration(max(m.last.sampleCount, 1)), max(m.last.peak, m.secondLast.peak)
}

// ReportDelays adds the delays of the disk, the event loop and the links since the last call to request.
// An unfinished log write counts with its age.
func (h *Host) ReportDelays(request *pb.HeartbeatRequest) {
	if h.config.TakeLongestRead != nil {
		h.diskDelays.addSample(h.config.TakeLongestRead())
	}
	meanSync, _ := h.syncDelays.takeSummary()
	_, peakDiskDelay := h.diskDelays.takeSummary()
	meanLoopDelay, peakLoopDelay := h.loopDelays.takeSummary()
	request.MeanSyncUs = max(meanSync, h.getPendingWriteAge()).Microseconds()
	request.PeakDiskDelayUs = max(peakDiskDelay, h.getPendingWriteAge()).Microseconds()
	request.MeanLoopDelayUs, request.PeakLoopDelayUs = meanLoopDelay.Microseconds(), peakLoopDelay.Microseconds()
	request.AppendDelaysUs = h.transport.TakeAppendDelays()
}

// TakePeakLoopDelay returns the longest recent wait of a tick for the event loop of the replica's node.
// It is for a node that does not call Host.ReportDelays.
func (g *Group) TakePeakLoopDelay() time.Duration {
	_, peak := g.host.loopDelays.takeSummary()
	return peak
}
