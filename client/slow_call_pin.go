package client

import (
	"context"
	"math/rand/v2"
	"time"

	"github.com/cutwater/cutwater/internal/network/routing"
	"github.com/cutwater/cutwater/internal/network/rpc"
	"github.com/cutwater/cutwater/internal/protocol/timing"
	"github.com/cutwater/cutwater/proto/pb"
)

// slowCallDelay is how long a call runs before its timestamp is pinned.
const slowCallDelay = 750 * time.Millisecond

// slowCallPin keeps the timestamp of a client's oldest slow call from garbage collection, and so
// those of its other calls. It is one pin, however many calls wait for an unavailable shard.
type slowCallPin struct {
	router *routing.Router
	pinID  uint64
	// semaphore is held by the call whose timestamp is pinned. Calls queue for it in the order of
	// their starts, and the last renewal of one lasts until the first of the next.
	semaphore chan struct{}
}

func newSlowCallPin(router *routing.Router) *slowCallPin {
	return &slowCallPin{router: router, pinID: rand.Uint64(), semaphore: make(chan struct{}, 1)}
}

// pinAfterDelay keeps timestamp from slowCallDelay on, until at most timing.PinTTL after end is called.
func (p *slowCallPin) pinAfterDelay(ctx context.Context, timestamp uint64) (end func()) {
	ctx, cancel := context.WithCancel(ctx)
	timer := time.AfterFunc(slowCallDelay, func() {
		select {
		case p.semaphore <- struct{}{}:
			defer func() { <-p.semaphore }()
		case <-ctx.Done():
			return
		}
		request := &pb.PinRequest{PinId: p.pinID, Holder: describePinHolder(WithPinPurpose(ctx, "a slow write")), Timestamp: timestamp}
		for {
			// Once timestamp is collected, the pin passes to the next call.
			_, err := routing.CallCoordinator(ctx, p.router, pb.CoordinatorClient.PinSnapshot, request)
			if err != nil || rpc.Sleep(ctx, timing.PinTTL/5) != nil {
				return
			}
		}
	})
	return func() {
		timer.Stop()
		cancel()
	}
}
