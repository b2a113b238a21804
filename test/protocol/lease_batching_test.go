package protocol_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"github.com/cutwater/cutwater/client"
	"github.com/cutwater/cutwater/clustertest"
)

// Failure: each lease takes its own log entry, under the mutex that requests for feeds need.
func TestConcurrentLeasesShareLogEntries(t *testing.T) {
	clustertest.RunInVirtualTime(t, func(t *testing.T) {
		const leaseCount, roundTripTime = 30, 150 * time.Millisecond
		f := startFixture(t, clustertest.Options{CoordinatorCount: 3})
		timestamp := client.Timestamp(f.allocateTimestamp())
		var coordinatorNames []string
		for _, node := range f.cluster.CoordinatorNodes {
			coordinatorNames = append(coordinatorNames, node.Name)
		}
		f.network.AddDelay(coordinatorNames, coordinatorNames, roundTripTime/2)

		startTime := time.Now()
		var group errgroup.Group
		for range leaseCount {
			group.Go(func() error { return f.client.NewSnapshotLease(timestamp).Renew(f.ctx, time.Minute) })
		}
		require.NoError(t, group.Wait())
		require.GreaterOrEqual(t, time.Since(startTime), roundTripTime)
		require.Less(t, time.Since(startTime), 10*roundTripTime)
	})
}
