package gateway

import (
	"context"
	"sync"
	"time"

	"github.com/cutwater/cutwater/client"
	"github.com/cutwater/cutwater/internal/rpc"
)

const (
	// minPinnedAge is the age below which a snapshot gets only one of the first half of the
	// pins, so that short listings leave room for long ones.
	minPinnedAge = time.Second
	// cursorPinTimeout is how long a pin outlives the last request for its snapshot.
	cursorPinTimeout = time.Minute
	// maxJobPinTimeout is how long a long job may be interrupted and still resume.
	maxJobPinTimeout = 15 * time.Minute
	maxCursorPins    = 256
	ageTimeout       = time.Second
)

// cursorPins keeps the snapshots of the cursors in use from garbage collection, so
// that a listing may take longer than the retention period.
type cursorPins struct {
	// ctx ends when the gateway stops, and releases the pins.
	ctx               context.Context
	pin               func(context.Context, client.Timestamp) (release func(), err error)
	allocateTimestamp func(context.Context) (client.Timestamp, error)

	mutex sync.Mutex
	// expiryBySnapshot and startBySnapshot have an entry for each goroutine that runs holdPin.
	expiryBySnapshot, startBySnapshot map[client.Timestamp]time.Time
}

func newCursorPins(ctx context.Context, cluster *client.Client) *cursorPins {
	return &cursorPins{ctx: ctx, expiryBySnapshot: map[client.Timestamp]time.Time{}, startBySnapshot: map[client.Timestamp]time.Time{},
		allocateTimestamp: cluster.AllocateTimestamp,
		pin: func(ctx context.Context, timestamp client.Timestamp) (func(), error) {
			return pinTimestamp(client.WithPinPurpose(ctx, "the cursor of a list or a feed"), cluster, timestamp)
		},
	}
}

// extendPin keeps snapshot for at least timeout. It does not wait for the coordinator. A
// snapshot that it cannot pin stays readable for the retention period, and the next
// request tries again.
func (p *cursorPins) extendPin(snapshot client.Timestamp, timeout time.Duration) {
	pinLimit := maxCursorPins
	// A negative age is unknown: the gateway's clock is behind the timestamps.
	if age := time.Since(snapshot.Time()); age >= 0 && age < minPinnedAge {
		pinLimit /= 2
	}
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if _, isHeld := p.expiryBySnapshot[snapshot]; !isHeld {
		if len(p.expiryBySnapshot) >= pinLimit {
			return
		}
		p.startBySnapshot[snapshot] = time.Now()
		go p.holdPin(snapshot)
	}
	if expiry := time.Now().Add(timeout); !expiry.Before(p.expiryBySnapshot[snapshot]) {
		p.expiryBySnapshot[snapshot] = expiry
	}
}

// pinCursor pins the snapshot of a cursor, unless it is zero. It precedes the read, which may wait.
func (s *service) pinCursor(snapshot client.Token) {
	if !snapshot.IsZero() {
		s.cursorPins.extendPin(snapshot.Timestamp(), cursorPinTimeout)
	}
}

// extendJobPin is extendPin for a verification or a backup. The longer one has
// run, the longer it is worth holding garbage for its resumption.
func (p *cursorPins) extendJobPin(snapshot client.Timestamp) {
	p.extendPin(snapshot, min(p.getJobDuration(snapshot), maxJobPinTimeout))
}

// extendExportPin is extendJobPin without its bound: a consumer may need as long as the export
// took to load it, before it starts a change feed from its snapshot.
func (p *cursorPins) extendExportPin(snapshot client.Timestamp) {
	p.extendPin(snapshot, p.getJobDuration(snapshot))
}

// getJobDuration returns how long the job that reads snapshot has run, and at least cursorPinTimeout.
func (p *cursorPins) getJobDuration(snapshot client.Timestamp) time.Duration {
	age := time.Since(snapshot.Time())
	if age > cursorPinTimeout {
		age = p.measureAge(snapshot, min(age, maxJobPinTimeout))
	}
	p.mutex.Lock()
	defer p.mutex.Unlock()
	// The wall clock may be behind the timestamps.
	if startTime, isHeld := p.startBySnapshot[snapshot]; isHeld {
		age = max(age, time.Since(startTime))
	}
	return max(age, cursorPinTimeout)
}

// measureAge uses the oracle's clock, since the gateway's may be ahead. It returns defaultAge
// if the oracle does not answer within ageTimeout.
func (p *cursorPins) measureAge(snapshot client.Timestamp, defaultAge time.Duration) time.Duration {
	ctx, cancel := context.WithTimeout(p.ctx, ageTimeout)
	defer cancel()
	now, err := p.allocateTimestamp(ctx)
	if err != nil {
		return defaultAge
	}
	return now.Time().Sub(snapshot.Time())
}

func (p *cursorPins) holdPin(snapshot client.Timestamp) {
	release, err := p.pin(p.ctx, snapshot)
	if err == nil {
		defer release()
	}
	for {
		p.mutex.Lock()
		remaining := time.Until(p.expiryBySnapshot[snapshot])
		if err != nil || remaining <= 0 {
			delete(p.expiryBySnapshot, snapshot)
			delete(p.startBySnapshot, snapshot)
			p.mutex.Unlock()
			return
		}
		p.mutex.Unlock()
		err = rpc.Sleep(p.ctx, remaining)
	}
}
