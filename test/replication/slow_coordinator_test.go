package replication

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/cutwater/cutwater/clustertest"
	"github.com/cutwater/cutwater/test/knownbug"
)

// measureCommit returns the duration of a transaction that writes one cell.
func (f *fixture) measureCommit() time.Duration {
	f.t.Helper()
	startTime := time.Now()
	f.setCell(leftRow, "value")
	return time.Since(startTime)
}

// Failure: each apply resets the stall, so the leader stays, and each registration waits for its disk.
func TestCoordinatorWithSlowDiskHandsOverToFasterPeer(t *testing.T) {
	for _, delay := range []time.Duration{400 * time.Millisecond, 1200 * time.Millisecond, 2500 * time.Millisecond} {
		t.Run(delay.String(), func(t *testing.T) {
			clustertest.RunInVirtualTime(t, func(t *testing.T) {
				f := startFixture(t, clustertest.Options{CoordinatorCount: 3, StoreCount: 1})
				faults := f.attachDiskFaults(f.CoordinatorNodes)
				leader := f.findLeader(coordinatorGroupID, f.CoordinatorNodes)
				faults[leader].delayOperations(isLogSync, delay)
				defer faults[leader].removeInjector()
				for deadline := time.Now().Add(15 * time.Second); time.Now().Before(deadline); time.Sleep(100 * time.Millisecond) {
					f.setCell(leftRow, "value")
				}
				require.NotEqual(t, leader.Name, f.findLeader(coordinatorGroupID, f.CoordinatorNodes).Name)
				require.Less(t, f.measureCommit(), delay)
			})
		})
	}
}

// With one replica each commit is registered, and so waits for the disks of the coordinators.
func TestCommitDoesNotWaitForSlowCoordinatorDisks(t *testing.T) {
	clustertest.RunInVirtualTime(t, func(t *testing.T) {
		const delay = 1200 * time.Millisecond
		f := startFixture(t, clustertest.Options{CoordinatorCount: 3, StoreCount: 1})
		for _, fault := range f.attachDiskFaults(f.CoordinatorNodes) {
			fault.delayOperations(isLogSync, delay)
			defer fault.removeInjector()
		}
		leader := f.findLeader(coordinatorGroupID, f.CoordinatorNodes)
		shortestDuration := time.Hour
		for range 5 {
			shortestDuration = min(shortestDuration, f.measureCommit())
		}
		require.Equal(t, leader.Name, f.findLeader(coordinatorGroupID, f.CoordinatorNodes).Name)
		knownbug.ExpectFailure(t, "slow-coordinator-disks-delay-commits", func(t require.TestingT) {
			require.Less(t, shortestDuration, delay)
		})
	})
}
