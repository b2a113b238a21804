package bench

import (
	"context"
	"errors"
	"fmt"
	"time"

	"github.com/cutwater/cutwater/internal/api"
	"github.com/cutwater/cutwater/internal/network/rpc"
)

const (
	minRetryDelay = 50 * time.Millisecond
	maxRetryDelay = time.Second
	// stallTimeout ends a run in which one request or probe makes no progress.
	stallTimeout = 10 * time.Minute
)

// retryRequest repeats attempt after Retry-After and a jittered backoff.
// It also returns the number of failed attempts.
func retryRequest[Response any](ctx context.Context, attempt func(context.Context) (Response, error)) (Response, int64, error) {
	ctx, cancel := context.WithTimeout(ctx, stallTimeout)
	defer cancel()
	backoff := rpc.Backoff{Initial: minRetryDelay, Max: maxRetryDelay}
	for retryCount := int64(0); ; retryCount++ {
		response, err := attempt(ctx)
		// A shard that is unavailable for longer than the gateway's timeout must not end a long run.
		failure, isFailure := errors.AsType[*api.Error](err)
		if isTimeout := isFailure && failure.Code == api.CodeTimeout; !isTimeout && !api.IsRetryable(err) {
			return response, retryCount, err
		}
		if cause := rpc.Sleep(ctx, api.GetRetryAfter(err)+backoff.TakeDelay()); cause != nil {
			return response, retryCount, fmt.Errorf("%w; last error: %w", cause, err)
		}
	}
}

// sleepUntil returns nil at wakeTime, or the cause of ctx if that ends first.
func sleepUntil(ctx context.Context, wakeTime time.Time) error {
	return rpc.Sleep(ctx, time.Until(wakeTime))
}

// getScheduledTime returns when event number number of a schedule is due.
func getScheduledTime(startTime time.Time, number int64, ratePerSecond int) time.Time {
	return startTime.Add(time.Duration(float64(number) / float64(ratePerSecond) * float64(time.Second)))
}
