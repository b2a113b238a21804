package ingest

import (
	"context"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/cutwater/cutwater/client"
	"github.com/cutwater/cutwater/internal/rpc"
)

// Failure: a page whose timestamps come from a delayed coordinator fails after WriteTimeout.
func TestWriteTimeoutIsExtendedForDelayedCoordinator(t *testing.T) {
	runBatcherTest(t, largeLimits, func(t *testing.T, f *fixture) {
		const extension = 5 * time.Second
		f.config.GetTimeoutExtension = func() time.Duration { return extension }
		f.setFault(func(ctx context.Context) error { return rpc.Sleep(ctx, largeLimits.WriteTimeout+extension-time.Second) })
		require.NoError(t, f.sendRequest(1, "a.org"))

		f.setFault(blockUntilDone)
		startTime := time.Now()
		require.ErrorIs(t, f.sendRequest(1, "a.org"), client.ErrUnavailable)
		require.Less(t, time.Since(startTime), largeLimits.WriteTimeout+extension+time.Second)
	})
}
