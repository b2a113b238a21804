package gateway

import (
	"context"
	"sync"
	"time"

	"github.com/cutwater/cutwater/client"
	"github.com/cutwater/cutwater/internal/rpc"
)

const (
	// minPinnedAge spares short listings the calls to the coordinator.
	minPinnedAge = time.Second
	// cursorPinTimeout is how long a pin outlives the last request for its snapshot.
	cursorPinTimeout = time.Minute
	// maxJobPinTimeout is how long a long job may be interrupted and still resume.
	maxJobPinTimeout = 15 * time.Minute
	maxCursorPins    = 256
)

// cursorPins keeps the snapshots of the cursors in use from garbage collection, so
// that a listing may take longer than the retention period.
type cursorPins struct {
	// ctx ends when the gateway stops, and releases the pins.
	ctx context.Context
	pin func(context.Context, client.Timestamp) (release func(), err error)

	mutex sync.Mutex
	// expiryBySnapshot has an entry for each goroutine that runs holdPin.
	expiryBySnapshot map[client.Timestamp]time.Time
}

func newCursorPins(ctx context.Context, cluster *client.Client) *cursorPins {
	return &cursorPins{ctx: ctx, expiryBySnapshot: map[client.Timestamp]time.Time{},
		pin: func(ctx context.Context, timestamp client.Timestamp) (func(), error) {
			return pinTimestamp(client.WithPinPurpose(ctx, "the cursor of a list or a feed"), cluster, timestamp)
		},
	}
}

// extendPin keeps snapshot for at least timeout. It does not wait for the coordinator. A
// snapshot that it cannot pin stays readable for the retention period, and the next
// request tries again.
func (p *cursorPins) extendPin(snapshot client.Timestamp, timeout time.Duration) {
	if time.Since(snapshot.Time()) < minPinnedAge {
		return
	}
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if _, isHeld := p.expiryBySnapshot[snapshot]; !isHeld {
		if len(p.expiryBySnapshot) >= maxCursorPins {
			return
		}
		go p.holdPin(snapshot)
	}
	if expiry := time.Now().Add(timeout); !expiry.Before(p.expiryBySnapshot[snapshot]) {
		p.expiryBySnapshot[snapshot] = expiry
	}
}

// extendJobPin is extendPin for a verification, an export or a backup. The longer one has
// run, the longer it is worth holding garbage for its resumption.
func (p *cursorPins) extendJobPin(snapshot client.Timestamp) {
	p.extendPin(snapshot, min(max(time.Since(snapshot.Time()), cursorPinTimeout), maxJobPinTimeout))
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
			p.mutex.Unlock()
			return
		}
		p.mutex.Unlock()
		err = rpc.Sleep(p.ctx, remaining)
	}
}
