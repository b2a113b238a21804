package gateway

import (
	"context"
	"errors"
	"sync"
	"time"

	"github.com/cutwater/cutwater/client"
	"github.com/cutwater/cutwater/internal/protocol/timing"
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
	// leaseRenewalInterval is also how far a lease outlasts its pin, so that few requests need a renewal.
	leaseRenewalInterval = timing.PinTTL / 5
)

// cursorPins keeps the snapshots of the cursors in use from garbage collection, so
// that a listing may take longer than the retention period.
type cursorPins struct {
	// ctx ends when the gateway stops. The leases then last until their expiry, for the other gateways.
	ctx               context.Context
	newLease          func(client.Timestamp) snapshotLease
	allocateTimestamp func(context.Context) (client.Timestamp, error)

	mutex sync.Mutex
	// pinBySnapshot has an entry for each goroutine that runs holdPin.
	pinBySnapshot map[client.Timestamp]*cursorPin
}

// snapshotLease has the methods of client.SnapshotLease.
type snapshotLease interface {
	Renew(ctx context.Context, ttl time.Duration) error
	Release(ctx context.Context) error
}

type cursorPin struct {
	// leaseExpiry is what the last renewal has requested.
	startTime, expiry, leaseExpiry time.Time
	// renewalRequests gets an element when expiry passes leaseExpiry.
	renewalRequests chan struct{}
}

func newCursorPins(ctx context.Context, cluster *client.Client) *cursorPins {
	return &cursorPins{
		ctx: client.WithPinPurpose(ctx, "the cursor of a list or a feed"), pinBySnapshot: map[client.Timestamp]*cursorPin{},
		newLease:          func(snapshot client.Timestamp) snapshotLease { return cluster.NewSnapshotLease(snapshot) },
		allocateTimestamp: cluster.AllocateTimestamp,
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
	pin := p.pinBySnapshot[snapshot]
	if pin == nil {
		if len(p.pinBySnapshot) >= pinLimit {
			return
		}
		pin = &cursorPin{startTime: time.Now(), renewalRequests: make(chan struct{}, 1)}
		p.pinBySnapshot[snapshot] = pin
		go p.holdPin(snapshot, pin)
	}
	if expiry := time.Now().Add(timeout); expiry.After(pin.expiry) {
		pin.expiry = expiry
	}
	if pin.expiry.After(pin.leaseExpiry) && len(pin.renewalRequests) == 0 && !pin.leaseExpiry.IsZero() {
		pin.renewalRequests <- struct{}{}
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
	if pin, isHeld := p.pinBySnapshot[snapshot]; isHeld {
		age = max(age, time.Since(pin.startTime))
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

// holdPin renews the lease of pin until its expiry.
func (p *cursorPins) holdPin(snapshot client.Timestamp, pin *cursorPin) {
	lease := p.newLease(snapshot)
	for err := error(nil); ; {
		p.mutex.Lock()
		remaining := time.Until(pin.expiry)
		pin.leaseExpiry = pin.expiry.Add(leaseRenewalInterval)
		isEnded := remaining <= 0 || errors.Is(err, client.ErrSnapshotTooOld)
		if isEnded {
			delete(p.pinBySnapshot, snapshot)
		}
		p.mutex.Unlock()
		if isEnded {
			_ = lease.Release(p.ctx) // It expires anyway.
			return
		}
		if err = lease.Renew(p.ctx, remaining+leaseRenewalInterval); errors.Is(err, client.ErrSnapshotTooOld) {
			continue
		}
		select {
		case <-p.ctx.Done():
			return
		case <-pin.renewalRequests:
		case <-time.After(min(remaining, leaseRenewalInterval)):
		}
	}
}
