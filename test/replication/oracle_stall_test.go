package replication

import (
	"context"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/cutwater/cutwater/clustertest"
)

func (f *fixture) requireTimestampWithin(timeout time.Duration) {
	f.t.Helper()
	ctx, cancel := context.WithTimeout(f.ctx, timeout)
	defer cancel()
	_, err := f.router.AllocateTimestamp(ctx)
	require.NoError(f.t, err)
}

// Failure: the leader goes on sending heartbeats, and never raises its ceiling again.
func TestCoordinatorWithHungDiskHandsOverTheOracle(t *testing.T) {
	clustertest.RunInVirtualTime(t, func(t *testing.T) {
		f := startFixture(t, clustertest.Options{CoordinatorCount: 3, StoreCount: 1})
		faults := f.attachDiskFaults(f.CoordinatorNodes)
		leader := f.findLeader(coordinatorGroupID, f.CoordinatorNodes)
		_, unblock := faults[leader].blockOperations(isLogSync)
		defer unblock()
		time.Sleep(2 * time.Second)
		f.requireTimestampWithin(5 * time.Second)
		require.NotEqual(t, leader.Name, f.findLeader(coordinatorGroupID, f.CoordinatorNodes).Name)
	})
}
