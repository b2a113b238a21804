package protocol_test

import (
	"context"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/cutwater/cutwater/clustertest"
	"github.com/cutwater/cutwater/internal/link"
	"github.com/cutwater/cutwater/test/knownbug"
)

// Each attempt times out before its response arrives, and the next one has no longer.
func TestTimestampPassesDelayedCoordinatorLink(t *testing.T) {
	clustertest.RunInVirtualTime(t, func(t *testing.T) {
		const responseDelay = 1600 * time.Millisecond
		f := startFixture(t, clustertest.Options{})
		delayedClient := f.cluster.NewClient(link.WithDialer(f.network.NewHost("delayed-client").Dial))
		_, err := delayedClient.Begin(f.ctx)
		require.NoError(t, err)
		f.network.AddDelay([]string{"coordinator-1", "coordinator-2", "coordinator-3"}, []string{"delayed-client"}, responseDelay)
		t.Cleanup(func() { time.Sleep(2 * responseDelay) })
		ctx, cancel := context.WithTimeout(f.ctx, time.Minute)
		defer cancel()
		_, err = delayedClient.Begin(ctx)
		knownbug.ExpectFailure(t, "slow-coordinator-link-fails-ingest", func(t require.TestingT) { require.NoError(t, err) })
	})
}
