package leadership

import (
	"fmt"
	"slices"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"go.etcd.io/raft/v3/raftpb"

	"github.com/cutwater/cutwater/clustertest"
	"github.com/cutwater/cutwater/proto/pb"
	"github.com/cutwater/cutwater/test/knownbug"
	"github.com/cutwater/cutwater/test/replication/fixture"
)

// measureCommit returns the duration of a transaction that writes one cell.
func measureCommit(f *fixture.Fixture) time.Duration {
	f.T.Helper()
	startTime := time.Now()
	f.SetCell(fixture.LeftRow, "value")
	return time.Since(startTime)
}

// Failure: each apply resets the stall, so the leader stays, and each registration waits for its disk.
func TestCoordinatorWithSlowDiskHandsOverToFasterPeer(t *testing.T) {
	for _, delay := range []time.Duration{150 * time.Millisecond, 400 * time.Millisecond, 1200 * time.Millisecond, 2500 * time.Millisecond} {
		t.Run(delay.String(), func(t *testing.T) {
			clustertest.RunInVirtualTime(t, func(t *testing.T) {
				f := fixture.Start(t, clustertest.Options{CoordinatorCount: 3, StoreCount: 1})
				faults := f.AttachDiskFaults(f.CoordinatorNodes)
				leader := f.FindLeader(fixture.CoordinatorGroupID, f.CoordinatorNodes)
				faults[leader].DelayOperations(fixture.IsLogSync, delay)
				defer faults[leader].RemoveInjector()
				for deadline := time.Now().Add(15 * time.Second); time.Now().Before(deadline); time.Sleep(100 * time.Millisecond) {
					f.SetCell(fixture.LeftRow, "value")
				}
				require.NotEqual(t, leader.Name, f.FindLeader(fixture.CoordinatorGroupID, f.CoordinatorNodes).Name)
				require.Less(t, measureCommit(f), delay)
			})
		})
	}
}

// Failure: a slow raise of the ceiling stops the timestamps, and no further raise shows that the disk is fast again.
func TestTimestampsFollowClockAgainAfterSlowCommit(t *testing.T) {
	clustertest.RunInVirtualTime(t, func(t *testing.T) {
		var clockOffset atomic.Int64
		getClock := func() time.Time { return time.Now().Add(time.Duration(clockOffset.Load())) }
		f := fixture.Start(t, clustertest.Options{CoordinatorCount: 1, StoreCount: 1, Clock: getClock})
		fault := f.AttachDiskFaults(f.CoordinatorNodes)[f.CoordinatorNodes[0]]
		f.WaitUntil("the clock has reached the timeline of the restart", func() bool { return !pb.GetTimestampTime(f.AllocateTimestamp()).After(getClock()) })
		// measureAdvance returns by how much the timestamps advance in duration.
		measureAdvance := func(duration time.Duration) time.Duration {
			first, err := f.Client.AllocateTimestamp(f.Ctx)
			require.NoError(t, err)
			last := first
			for deadline := time.Now().Add(duration); time.Now().Before(deadline); time.Sleep(100 * time.Millisecond) {
				last, err = f.Client.AllocateTimestamp(f.Ctx)
				require.NoError(t, err)
			}
			return time.Duration((last-first)>>pb.TimestampCounterBits) * time.Millisecond
		}
		fault.DelayOperations(fixture.IsLogSync, 600*time.Millisecond)
		measureAdvance(5 * time.Second)
		clockOffset.Store(int64(-120 * time.Second))
		fault.RemoveInjector()
		measureAdvance(120 * time.Second)
		require.Greater(t, measureAdvance(30*time.Second), 28*time.Second)
	})
}

// With one replica each commit is registered, and so waits for the disks of the coordinators.
func TestCommitDoesNotWaitForSlowCoordinatorDisks(t *testing.T) {
	clustertest.RunInVirtualTime(t, func(t *testing.T) {
		const delay = 1200 * time.Millisecond
		f := fixture.Start(t, clustertest.Options{CoordinatorCount: 3, StoreCount: 1})
		for _, fault := range f.AttachDiskFaults(f.CoordinatorNodes) {
			fault.DelayOperations(fixture.IsLogSync, delay)
			defer fault.RemoveInjector()
		}
		leader := f.FindLeader(fixture.CoordinatorGroupID, f.CoordinatorNodes)
		shortestDuration := time.Hour
		for range 5 {
			shortestDuration = min(shortestDuration, measureCommit(f))
		}
		require.Equal(t, leader.Name, f.FindLeader(fixture.CoordinatorGroupID, f.CoordinatorNodes).Name)
		knownbug.ExpectFailure(t, "slow-coordinator-disks-delay-commits", func(t require.TestingT) {
			require.Less(t, shortestDuration, delay)
		})
	})
}

// Failure: the leadership alternates between coordinators with slow disks.
func TestCoordinatorLeadershipSettlesWithSeveralSlowDisks(t *testing.T) {
	for _, test := range []struct {
		coordinatorCount, slowCount int
		delay                       time.Duration
	}{{6, 2, 400 * time.Millisecond}, {3, 3, 70 * time.Millisecond}, {3, 3, 150 * time.Millisecond}} {
		t.Run(fmt.Sprintf("%d of %d at %s", test.slowCount, test.coordinatorCount, test.delay), func(t *testing.T) {
			clustertest.RunInVirtualTime(t, func(t *testing.T) {
				f := fixture.Start(t, clustertest.Options{CoordinatorCount: test.coordinatorCount, StoreCount: 1})
				faults := f.AttachDiskFaults(f.CoordinatorNodes)
				leader := f.FindLeader(fixture.CoordinatorGroupID, f.CoordinatorNodes)
				slowNodes := append(fixture.ExcludeNode(f.CoordinatorNodes, leader)[:test.slowCount-1], leader)
				for _, node := range slowNodes {
					faults[node].DelayOperations(fixture.IsLogSync, test.delay)
					defer faults[node].RemoveInjector()
				}
				transferCount := f.CountMessages(func(m fixture.Message) bool { return m.HasType(raftpb.MsgTimeoutNow) })
				for deadline := time.Now().Add(40 * time.Second); time.Now().Before(deadline); time.Sleep(100 * time.Millisecond) {
					f.SetCell(fixture.LeftRow, "value")
				}
				if test.slowCount == test.coordinatorCount {
					require.Zero(t, transferCount.Load())
				} else {
					require.False(t, slices.Contains(slowNodes, f.FindLeader(fixture.CoordinatorGroupID, f.CoordinatorNodes)))
				}
			})
		})
	}
}
