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

// Failure: the clock has passed each ceiling by the time that it is committed.
func TestOracleServesWhileAllCoordinatorDisksAreSlow(t *testing.T) {
	for _, delay := range []time.Duration{1100 * time.Millisecond, 2500 * time.Millisecond, 4 * time.Second} {
		t.Run(delay.String(), func(t *testing.T) {
			clustertest.RunInVirtualTime(t, func(t *testing.T) {
				f := startFixture(t, clustertest.Options{CoordinatorCount: 3, StoreCount: 1})
				for _, fault := range f.attachDiskFaults(f.CoordinatorNodes) {
					fault.delayOperations(isLogSync, delay)
					defer fault.removeInjector()
				}
				leader := f.findLeader(coordinatorGroupID, f.CoordinatorNodes)
				time.Sleep(2 * time.Second)
				f.requireTimestampWithin(4 * delay)
				// No allocation waits for a ceiling now. One still waits for an apply if the leader
				// has taken two writes for entries that its followers synced together.
				delayedCount := 0
				for range 100 {
					startTime := time.Now()
					if f.requireTimestampWithin(4 * delay); time.Since(startTime) > 100*time.Millisecond {
						delayedCount++
					}
					time.Sleep(delay / 10)
				}
				require.Less(t, delayedCount, 20)
				require.Equal(t, leader.Name, f.findLeader(coordinatorGroupID, f.CoordinatorNodes).Name)
			})
		})
	}
}

// Failure: each attempt times out before its command is committed, so no shard elects a leader.
func TestShardElectsLeaderWhileAllCoordinatorDisksAreSlow(t *testing.T) {
	clustertest.RunInVirtualTime(t, func(t *testing.T) {
		f := startFixture(t, clustertest.Options{CoordinatorCount: 3})
		for _, fault := range f.attachDiskFaults(f.CoordinatorNodes) {
			fault.delayOperations(isLogSync, 2*time.Second)
			defer fault.removeInjector()
		}
		f.findLeader(firstShardID, f.StoreNodes).Kill()
		time.Sleep(30 * time.Second)
		ctx, cancel := context.WithTimeout(f.ctx, 5*time.Second)
		defer cancel()
		_, err := f.router.CallRow(ctx, encodeRow("a"), newRead("a", 0))
		require.NoError(t, err)
	})
}
