package client

import (
	"context"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

func TestConcurrentWaitersShareOnePacedPoll(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		const pollDuration = 100 * time.Millisecond
		var polls sharedPolls
		pollCount := 0
		poll := func(ctx context.Context) (int, error) {
			<-time.After(pollDuration)
			pollCount++
			return pollCount, ctx.Err()
		}
		// The caller that starts the poll gives up, which must not fail the others.
		ctx, cancel := context.WithTimeout(t.Context(), pollDuration/2)
		defer cancel()
		_, err := joinPoll(ctx, &polls, "key", poll)
		require.ErrorIs(t, err, context.DeadlineExceeded)
		var waiters sync.WaitGroup
		for range 100 {
			waiters.Go(func() {
				result, err := joinPoll(t.Context(), &polls, "key", poll)
				assert.NoError(t, err)
				assert.Equal(t, 1, result)
			})
		}
		waiters.Wait()

		startTime := time.Now()
		result, err := joinPoll(t.Context(), &polls, "key", poll)
		require.NoError(t, err)
		require.Equal(t, 2, result)
		require.Equal(t, 2*pollDuration, time.Since(startTime))
	})
}
