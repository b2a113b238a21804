package routing

import (
	"context"
	"time"
)

// A leader answers each request for an unfinished move at once, and its copy can take minutes. So the
// interval between them grows to 1/longPollDivisor of the call's duration, up to maxLongPollInterval.
const (
	longPollDivisor     = 32
	maxLongPollInterval = time.Second
)

type longOperationKey struct{}

// WithLongOperation marks the calls of ctx as the polls of one operation, which starts now and may last minutes.
func WithLongOperation(ctx context.Context) context.Context {
	return context.WithValue(ctx, longOperationKey{}, time.Now())
}

// getMaxPollInterval returns the longest delay after a PENDING answer.
func getMaxPollInterval(ctx context.Context) time.Duration {
	interval := newBackoff().Max
	if startTime, isLong := ctx.Value(longOperationKey{}).(time.Time); isLong {
		return max(interval, min(time.Since(startTime)/longPollDivisor, maxLongPollInterval))
	}
	return interval
}
