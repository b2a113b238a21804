package ingest

import (
	"time"

	"github.com/cutwater/cutwater/internal/protocol/pacing"
)

// delayPerPage is how long a batch may follow the last, for each further page that one had.
// A lone page is never delayed, and above one page per delayPerPage batches grow until
// they span a round.
const delayPerPage = time.Millisecond

// synchronousPauseCount is the number of long pauses, without a steady round in between,
// that show senders who wait for their answers. A stream that stalls once has one or two.
const synchronousPauseCount = 4

// synchronousRoundCount is how long that finding lasts. Testing it again delays one batch.
const synchronousRoundCount = 6

// pacer decides when queued pages are sent. It has no clock or goroutine.
//
// A steady stream is sent once a round, at pacing.PhaseIngest. Otherwise pages are sent as
// soon as arrivals pause, since their senders may be waiting for the answers. Senders that
// keep pausing are not made to wait for each other either: their pages are sent without a
// pause, except once in synchronousRoundCount rounds, to find out whether they still pause.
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

	// pauseCount counts the batches that waited for a long pause since the last paced one.
	pauseCount int
	// Pages that arrive before synchronousUntil do not wait for a pause.
	synchronousUntil time.Time
}

// getMinInterval returns the least time from the last batch to the next, unless that is full.
func (p *pacer) getMinInterval() time.Duration {
	if p.isAwaitingAnswer {
		return p.schedule.GetTick()
	}
	return min(p.schedule.GetTick(), time.Duration(max(p.lastPageCount-1, 0))*delayPerPage)
}

// getPauseLength returns the gap between arrivals that counts as a pause. It is half the
// delay that the last batch allows, so that senders who wait have the rest for their answers.
func (p *pacer) getPauseLength() time.Duration {
	return min(p.schedule.GetTick(), time.Duration(max(p.lastPageCount-1, 0))*delayPerPage/2)
}

func (p *pacer) recordArrival(now time.Time) {
	if now.Sub(p.lastArrival) >= p.schedule.GetPeriod() {
		p.lastPageCount = 0
	}
	if now.Sub(p.lastArrival) > p.getPauseLength() {
		p.streamStart = now
	}
	if p.lastArrival = now; p.firstArrival.IsZero() {
		p.firstArrival = now
	}
}

// getSendTime returns when the queued pages are due, and whether stores may hold them until
// their next tick. An arrival never makes the time earlier.
func (p *pacer) getSendTime() (sendTime time.Time, isPaced bool) {
	waitStart := p.lastArrival
	if p.firstArrival.Before(p.synchronousUntil) {
		waitStart = p.firstArrival
	}
	sendTime = p.lastSend.Add(max(p.getMinInterval(), waitStart.Sub(p.lastSend)+p.getPauseLength()))
	if phase := p.firstArrival.Add(p.schedule.GetPhaseDelay(p.firstArrival, pacing.PhaseIngest)); phase.Before(sendTime) {
		return phase, min(p.lastArrival.Sub(p.streamStart), p.lastArrival.Sub(p.synchronousUntil)) >= p.schedule.GetPeriod()
	}
	return sendTime, false
}

func (p *pacer) recordSend(now time.Time, pageCount int, isPaced bool) {
	if isPaced {
		p.pauseCount = 0
	} else if !p.firstArrival.Before(p.synchronousUntil) && now.Sub(p.lastArrival) >= max(p.getPauseLength(), p.schedule.GetTick()/4) {
		if p.pauseCount++; p.pauseCount >= synchronousPauseCount {
			p.synchronousUntil = now.Add(p.schedule.GetPeriod() * synchronousRoundCount)
		}
	}
	p.firstArrival, p.lastSend, p.lastPageCount, p.isAwaitingAnswer = time.Time{}, now, pageCount, true
}
