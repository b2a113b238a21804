package client

import (
	"context"
	"fmt"
	"sync"
	"time"

	"golang.org/x/sync/singleflight"

	"github.com/cutwater/cutwater/internal/network/rpc"
	"github.com/cutwater/cutwater/internal/protocol/timing"
)

const (
	maxPollDelay = 250 * time.Millisecond
)

// sharedPolls merges the polls of concurrent waiters. Each poll asks many shards, so
// its successor waits for as long as it took.
type sharedPolls struct {
	calls singleflight.Group
	// nextStartTimes has a time.Time for each key of calls.
	nextStartTimes sync.Map
	// getTimeoutExtension, if not nil, returns what to add to timing.ProgressPollTimeout.
	getTimeoutExtension func() time.Duration
}

// PollProgress is GetProgress for a caller that repeats it until a timestamp is
// reached. Concurrent callers share one poll, which may have begun before the call.
// They must not modify the result's BlockedRows.
func (c *Client) PollProgress(ctx context.Context, subscription Subscription) (Progress, error) {
	// A poll of an earlier history or timeline says nothing about this one.
	return joinPoll(ctx, &c.polls, fmt.Sprintf("%s %s %#v", c.GetHistoryStart(), c.router.GetTimeline().ID, subscription), func(ctx context.Context) (Progress, error) { return c.GetProgress(ctx, subscription) })
}

// PollStableTimestamp is to GetStableTimestamp what PollProgress is to GetProgress.
func (c *Client) PollStableTimestamp(ctx context.Context) (Timestamp, error) {
	return joinPoll(ctx, &c.polls, c.router.GetTimeline().ID.String(), c.GetStableTimestamp)
}

func joinPoll[Result any](ctx context.Context, polls *sharedPolls, key string, poll func(context.Context) (Result, error)) (Result, error) {
	shared := polls.calls.DoChan(key, func() (any, error) {
		ctx, cancel := context.WithCancelCause(context.WithoutCancel(ctx))
		defer cancel(nil)
		defer time.AfterFunc(timing.ProgressPollTimeout, func() {
			if polls.getTimeoutExtension != nil {
				_ = rpc.Sleep(ctx, polls.getTimeoutExtension())
			}
			cancel(ErrUnavailable)
		}).Stop()
		if nextStart, exists := polls.nextStartTimes.Load(key); exists {
			_ = rpc.Sleep(ctx, time.Until(nextStart.(time.Time)))
		}
		startTime := time.Now()
		result, err := poll(ctx)
		polls.nextStartTimes.Store(key, time.Now().Add(min(time.Since(startTime), maxPollDelay)))
		return result, err
	})
	select {
	case result := <-shared:
		return result.Val.(Result), result.Err
	case <-ctx.Done():
		return *new(Result), fmt.Errorf("wait for the shards' progress: %w", context.Cause(ctx))
	}
}
