package protocol_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/cutwater/cutwater/client"
	"github.com/cutwater/cutwater/clustertest"
)

func TestSnapshotLeaseOutlivesCoordinatorLeader(t *testing.T) {
	clustertest.RunInVirtualTime(t, func(t *testing.T) {
		f := startFixture(t, clustertest.Options{Retention: 2 * time.Second})
		const ttl = 25 * time.Second
		timestamp := client.Timestamp(f.allocateTimestamp())
		require.NoError(t, f.client.NewSnapshotLease(timestamp).Renew(f.ctx, ttl))
		f.cluster.CoordinatorNodes[0].Stop()
		f.cluster.CoordinatorNodes[0].Start()
		time.Sleep(ttl - time.Second)
		require.NoError(t, f.client.PinSnapshotWithTTL(f.ctx, timestamp))
		time.Sleep(ttl)
		require.ErrorIs(t, f.client.PinSnapshotWithTTL(f.ctx, timestamp), client.ErrSnapshotTooOld)
	})
}

func TestReleaseOfLeaseOutlivesCoordinatorLeader(t *testing.T) {
	for _, isReleasedFirst := range []bool{true, false} {
		t.Run(fmt.Sprintf("isReleasedFirst=%t", isReleasedFirst), func(t *testing.T) {
			clustertest.RunInVirtualTime(t, func(t *testing.T) {
				// With this retention, the collector stores its state only every 5 s.
				const retention = 40 * time.Second
				f := startFixture(t, clustertest.Options{Retention: retention})
				timestamp := client.Timestamp(f.allocateTimestamp())
				lease := f.client.NewSnapshotLease(timestamp)
				require.NoError(t, lease.Renew(f.ctx, time.Hour))
				if isReleasedFirst {
					require.NoError(t, lease.Release(f.ctx))
				}
				f.cluster.CoordinatorNodes[0].Stop()
				f.cluster.CoordinatorNodes[0].Start()
				if !isReleasedFirst {
					require.NoError(t, lease.Release(f.ctx))
				}
				time.Sleep(2 * retention)
				require.ErrorIs(t, f.client.PinSnapshotWithTTL(t.Context(), timestamp), client.ErrSnapshotTooOld)
			})
		})
	}
}

// Failure: only the first lease is stored, since it covers the second.
func TestLeaseOutlivesCoordinatorLeaderAndReleaseOfLongerLease(t *testing.T) {
	clustertest.RunInVirtualTime(t, func(t *testing.T) {
		// With this retention, the collector stores its state only every 5 s.
		const retention = 40 * time.Second
		f := startFixture(t, clustertest.Options{Retention: retention})
		timestamp := client.Timestamp(f.allocateTimestamp())
		longerLease := f.client.NewSnapshotLease(timestamp)
		require.NoError(t, longerLease.Renew(f.ctx, time.Hour))
		require.NoError(t, f.client.NewSnapshotLease(timestamp).Renew(f.ctx, 10*time.Minute))
		f.cluster.CoordinatorNodes[0].Stop()
		f.cluster.CoordinatorNodes[0].Start()
		require.NoError(t, longerLease.Release(f.ctx))
		time.Sleep(2 * retention)
		require.NoError(t, f.client.PinSnapshotWithTTL(t.Context(), timestamp))
	})
}
