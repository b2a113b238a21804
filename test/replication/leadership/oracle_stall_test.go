package leadership

import (
	"context"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/cutwater/cutwater/clustertest"
	"github.com/cutwater/cutwater/test/replication/fixture"
)

func requireTimestampWithin(f *fixture.Fixture, timeout time.Duration) {
	f.T.Helper()
	ctx, cancel := context.WithTimeout(f.Ctx, timeout)
	defer cancel()
	_, err := f.Router.AllocateTimestamp(ctx)
	require.NoError(f.T, err)
}

// Failure: the leader goes on sending heartbeats, and never raises its ceiling again.
func TestCoordinatorWithHungDiskHandsOverTheOracle(t *testing.T) {
	clustertest.RunInVirtualTime(t, func(t *testing.T) {
		f := fixture.Start(t, clustertest.Options{CoordinatorCount: 3, StoreCount: 1})
		faults := f.AttachDiskFaults(f.CoordinatorNodes)
		leader := f.FindLeader(fixture.CoordinatorGroupID, f.CoordinatorNodes)
		_, unblock := faults[leader].BlockOperations(fixture.IsLogSync)
		defer unblock()
		time.Sleep(2 * time.Second)
		requireTimestampWithin(f, 5*time.Second)
		require.NotEqual(t, leader.Name, f.FindLeader(fixture.CoordinatorGroupID, f.CoordinatorNodes).Name)
	})
}

// Failure: the clock has passed each ceiling by the time that it is committed.
func TestOracleServesWhileAllCoordinatorDisksAreSlow(t *testing.T) {
	for _, delay := range []time.Duration{1100 * time.Millisecond, 2500 * time.Millisecond, 4 * time.Second} {
		t.Run(delay.String(), func(t *testing.T) {
			clustertest.RunInVirtualTime(t, func(t *testing.T) {
				f := fixture.Start(t, clustertest.Options{CoordinatorCount: 3, StoreCount: 1})
				for _, fault := range f.AttachDiskFaults(f.CoordinatorNodes) {
					fault.DelayOperations(fixture.IsLogSync, delay)
					defer fault.RemoveInjector()
				}
				leader := f.FindLeader(fixture.CoordinatorGroupID, f.CoordinatorNodes)
				time.Sleep(2 * time.Second)
				requireTimestampWithin(f, 4*delay)
				// No allocation waits for a ceiling now. One still waits for an apply if the leader
				// has taken two writes for entries that its followers synced together.
				delayedCount := 0
				for range 100 {
					startTime := time.Now()
					if requireTimestampWithin(f, 4*delay); time.Since(startTime) > 100*time.Millisecond {
						delayedCount++
					}
					time.Sleep(delay / 10)
				}
				require.Less(t, delayedCount, 20)
				require.Equal(t, leader.Name, f.FindLeader(fixture.CoordinatorGroupID, f.CoordinatorNodes).Name)
			})
		})
	}
}

// Failure: each attempt times out before its command is committed, so no shard elects a leader.
func TestShardElectsLeaderWhileAllCoordinatorDisksAreSlow(t *testing.T) {
	clustertest.RunInVirtualTime(t, func(t *testing.T) {
		f := fixture.Start(t, clustertest.Options{CoordinatorCount: 3})
		for _, fault := range f.AttachDiskFaults(f.CoordinatorNodes) {
			fault.DelayOperations(fixture.IsLogSync, 2*time.Second)
			defer fault.RemoveInjector()
		}
		f.FindLeader(fixture.FirstShardID, f.StoreNodes).Kill()
		time.Sleep(30 * time.Second)
		ctx, cancel := context.WithTimeout(f.Ctx, 5*time.Second)
		defer cancel()
		_, err := f.Router.CallRow(ctx, fixture.EncodeRow("a"), fixture.NewRead("a", 0))
		require.NoError(t, err)
	})
}
