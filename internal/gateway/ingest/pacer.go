package ingest

import (
	"time"

	"github.com/cutwater/cutwater/internal/pacing"
)

// delayPerPage is how long a batch may follow the last, for each further page that one had.
// A lone page is never delayed, and above one page per delayPerPage batches grow until
// they span a round.
const delayPerPage = time.Millisecond

// pacer decides when queued pages are sent. It has no clock or goroutine.
//
// A steady stream is sent once a round, at pacing.PhaseIngest. Otherwise pages are sent as
// soon as arrivals pause, since their senders may be waiting for the answers.
type pacer struct {
	schedule pacing.Schedule
	// Pages have arrived without a pause from streamStart to lastArrival.
	streamStart, lastArrival time.Time
	// firstArrival is that of the oldest queued page, or zero.
	firstArrival time.Time

	lastSend      time.Time
	lastPageCount int
	// isAwaitingAnswer is set until the last batch has its first answer.
	isAwaitingAnswer bool
}

// getMinInterval returns the least time from the last batch to the next, unless that is full.
func (p *pacer) getMinInterval() time.Duration {
	if p.isAwaitingAnswer {
		return p.schedule.GetTick()
	}
	return min(p.schedule.GetTick(), time.Duration(max(p.lastPageCount-1, 0))*delayPerPage)
}

// getPauseTime returns when arrivals count as paused, if no more come. The gap is half the
// delay that the last batch allows, so that senders who wait have the rest for their answers.
func (p *pacer) getPauseTime() time.Time {
	return p.lastArrival.Add(min(p.schedule.GetTick(), time.Duration(max(p.lastPageCount-1, 0))*delayPerPage/2))
}

func (p *pacer) recordArrival(now time.Time) {
	if now.Sub(p.lastArrival) >= p.schedule.GetPeriod() {
		p.lastPageCount = 0
	}
	if now.After(p.getPauseTime()) {
		p.streamStart = now
	}
	if p.lastArrival = now; p.firstArrival.IsZero() {
		p.firstArrival = now
	}
}

// getSendTime returns when the queued pages are due, and whether stores may hold them until
// their next tick. An arrival never makes the time earlier.
func (p *pacer) getSendTime() (sendTime time.Time, isPaced bool) {
	sendTime = p.lastSend.Add(max(p.getMinInterval(), p.getPauseTime().Sub(p.lastSend)))
	if phase := p.firstArrival.Add(p.schedule.GetPhaseDelay(p.firstArrival, pacing.PhaseIngest)); phase.Before(sendTime) {
		return phase, p.lastArrival.Sub(p.streamStart) >= p.schedule.GetPeriod()
	}
	return sendTime, false
}

func (p *pacer) recordSend(now time.Time, pageCount int) {
	p.firstArrival, p.lastSend, p.lastPageCount, p.isAwaitingAnswer = time.Time{}, now, pageCount, true
}
