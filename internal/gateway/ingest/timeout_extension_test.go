package ingest

import (
	"context"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/cutwater/cutwater/client"
	"github.com/cutwater/cutwater/internal/network/rpc"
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

// Failure: with fsyncs of 1 s, an interrupted transfer, an election and the write take more than twice WriteTimeout.
func TestWriteTimeoutIsExtendedUpToThreeTimes(t *testing.T) {
	runBatcherTest(t, largeLimits, func(t *testing.T, f *fixture) {
		maxTimeout := 3 * largeLimits.WriteTimeout
		f.config.GetTimeoutExtension = func() time.Duration { return time.Hour }
		f.setFault(func(ctx context.Context) error { return rpc.Sleep(ctx, maxTimeout-time.Second) })
		require.NoError(t, f.sendRequest(1, "a.org"))

		f.setFault(blockUntilDone)
		startTime := time.Now()
		require.ErrorIs(t, f.sendRequest(1, "a.org"), client.ErrUnavailable)
		require.Less(t, time.Since(startTime), maxTimeout+time.Second)
	})
}
