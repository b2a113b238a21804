package rpc

import (
	"context"
	"math/rand/v2"
	"time"
)

// Backoff yields jittered delays that double from Initial up to Max.
type Backoff struct {
	Initial, Max time.Duration
	current      time.Duration
}

// TakeDelay returns the next delay, which is between half and all of its nominal value.
func (b *Backoff) TakeDelay() time.Duration {
	b.current = min(max(2*b.current, b.Initial), b.Max)
	return b.current/2 + rand.N(b.current/2+1)
}

// ResetDelay makes the next delay Initial.
func (b *Backoff) ResetDelay() { b.current = 0 }

// Wait sleeps for the next delay, or returns the cause of the end of ctx.
func (b *Backoff) Wait(ctx context.Context) error { return Sleep(ctx, b.TakeDelay()) }

// Sleep waits for duration, or returns the cause of the end of ctx.
func Sleep(ctx context.Context, duration time.Duration) error {
	timer := time.NewTimer(duration)
	defer timer.Stop()
	select {
	case <-timer.C:
	case <-ctx.Done():
	}
	return context.Cause(ctx)
}

// Repeat calls action after every interval until ctx ends.
func Repeat(ctx context.Context, interval time.Duration, action func()) {
	for Sleep(ctx, interval) == nil {
		action()
	}
}
