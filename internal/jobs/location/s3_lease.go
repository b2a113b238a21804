package location

import (
	"context"
	"fmt"
	"net/http"
	"time"

	"github.com/aws/smithy-go/middleware"
	smithyhttp "github.com/aws/smithy-go/transport/http"

	"github.com/cutwater/cutwater/internal/network/rpc"
)

const (
	// validityMargin is the end of a lease, on which its owner does not rely. It allows for clock rates.
	validityMargin    = 2 * renewalInterval
	leasePollInterval = 50 * time.Millisecond
)

// leaseKey is the context key of the *lease that a request needs.
type leaseKey struct{}

// isValid reports whether no other process can have taken the lock.
func (l *lease) isValid() bool {
	// The monotonic clock stops while the machine is suspended, and the wall clock does not.
	renewal := l.lastRenewal.Load()
	return max(time.Since(renewal.startTime), time.Since(renewal.startTime.Round(0))) < renewal.duration-validityMargin
}

// extendDuration makes the next renewals state at least requiredDuration. At roundTrip, that covers
// the age of a renewal, a read of the lock and a deletion, with a reserve.
func (l *lease) extendDuration(roundTrip time.Duration) (requiredDuration time.Duration) {
	// With few distinct values, a deletion seldom waits for a renewal.
	for requiredDuration = minLeaseDuration; requiredDuration < min(4*(roundTrip+renewalInterval), maxLeaseDuration); {
		requiredDuration *= 2
	}
	l.mutex.Lock()
	defer l.mutex.Unlock()
	l.nextDuration = max(l.nextDuration, requiredDuration)
	return requiredDuration
}

func (l *lease) getNextDuration() time.Duration {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	return l.nextDuration
}

// waitUntilLocked returns once the lease of ctx is valid, if it has one. It outlasts an outage of the
// server during which no other process takes the lock.
func waitUntilLocked(ctx context.Context) error {
	l, hasLease := ctx.Value(leaseKey{}).(*lease)
	if !hasLease {
		return nil
	}
	for deadline := time.Now().Add(readTimeout); ; {
		switch {
		case l.isLost.Load():
			return errLockExpired
		case l.isValid():
			return nil
		case time.Now().After(deadline):
			return fmt.Errorf("the lock %s was not renewed for %s", l.parent.getURL(lockObjectName), readTimeout)
		}
		if err := rpc.Sleep(ctx, leasePollInterval); err != nil {
			return err
		}
	}
}

// addLeaseCheck delays each attempt to change an object until the lock of its context is valid.
func addLeaseCheck(stack *middleware.Stack) error {
	return stack.Finalize.Insert(middleware.FinalizeMiddlewareFunc("CutwaterLeaseCheck", func(ctx context.Context, input middleware.FinalizeInput, next middleware.FinalizeHandler) (middleware.FinalizeOutput, middleware.Metadata, error) {
		if request, ok := input.Request.(*smithyhttp.Request); ok && request.Method != http.MethodGet && request.Method != http.MethodHead {
			if err := waitUntilLocked(ctx); err != nil {
				return middleware.FinalizeOutput{}, middleware.Metadata{}, err
			}
		}
		return next.HandleFinalize(ctx, input)
	}), "Retry", middleware.After)
}
