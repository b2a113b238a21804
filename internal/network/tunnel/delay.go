package tunnel

import (
	"time"

	"github.com/cutwater/cutwater/internal/base/queue"
)

const (
	// minDelay is the least duration of a probe that extends timeouts. They allow for less.
	minDelay = 250 * time.Millisecond
	// maxDelay is the timeout of a probe that measures the delay. Over a slower link, the
	// keep-alives of package framing end a connection.
	maxDelay = 6 * time.Second
	// routedConnectTimeout allows for the four round trips of a connection with TLS, which are
	// those of two probes. watchHandshakes gives up earlier on a node that is silent.
	routedConnectTimeout = 2 * maxDelay
)

// ReportTimeout notes that a request to address has timed out, and measures whether the
// link's delay is the cause.
func (t *Table) ReportTimeout(address string) { t.findLink(address).startDelayMeasurement() }

// GetTimeoutExtension returns what the timeout of one round trip to address must be extended
// by. It is zero unless the node answers probes late, so a node that is down or paused is
// given up as soon as before.
func (t *Table) GetTimeoutExtension(address string) time.Duration {
	if l := t.findLink(address); l != nil {
		return 2 * time.Duration(l.delay.Load())
	}
	return 0
}

// isDelayed reports that the node answers, but later than a search would accept a path.
func (l *link) isDelayed() bool { return time.Duration(l.delay.Load()) >= probeTimeout }

// startDelayMeasurement probes the link until a probe is fast or fails. Each probe follows the
// last at once, which corrects the duration of one that has waited for a paused node.
func (l *link) startDelayMeasurement() {
	if l == nil || !l.isMeasuringDelay.CompareAndSwap(false, true) {
		return
	}
	go func() {
		defer l.isMeasuringDelay.Store(false)
		defer l.delay.Store(0)
		for l.table.isMember(l.address) {
			startTime := time.Now()
			err := l.table.probePathWithin(l.table.ctx, l.path.Load().peerAddress, l.address, maxDelay)
			if err != nil || time.Since(startTime) < minDelay {
				return
			}
			l.delay.Store(int64(time.Since(startTime)))
			queue.Signal(l.table.faultSignal)
		}
	}()
}
