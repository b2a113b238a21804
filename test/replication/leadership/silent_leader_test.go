package leadership

import (
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/cutwater/cutwater/clustertest"
	"github.com/cutwater/cutwater/test/knownbug"
	"github.com/cutwater/cutwater/test/replication/fixture"
)

// dropCoordinatorCalls drops the unary calls of store to the coordinators, which include its heartbeats and commit registrations.
func dropCoordinatorCalls(f *fixture.Fixture, store *clustertest.Node) (removeFilter func()) {
	return f.AddFilter(func(m fixture.Message) bool {
		return strings.HasPrefix(m.To, "coordinator") && m == fixture.Message{From: store.Name, To: m.To}
	})
}

// startWithStoppedFollower returns the leader of the shard of fixture.LeftRow, and its running follower.
func startWithStoppedFollower(t *testing.T) (f *fixture.Fixture, leader, follower *clustertest.Node) {
	f = fixture.Start(t, clustertest.Options{})
	f.TransferLeader(fixture.LeftRow, f.StoreNodes[0])
	f.StoreNodes[2].Stop()
	f.Workload.CommitTransactions(1)
	time.Sleep(5 * time.Second)
	return f, f.StoreNodes[0], f.StoreNodes[1]
}

func TestStatusReportsShardOfSilentLeaderAsUnavailable(t *testing.T) {
	clustertest.RunInVirtualTime(t, func(t *testing.T) {
		f, leader, _ := startWithStoppedFollower(t)
		removeFilter := dropCoordinatorCalls(f, leader)
		time.Sleep(10 * time.Second)
		require.False(t, readStatus(f).Shards[0].Available)
		removeFilter()
		f.Workload.CommitTransactions(1)
		time.Sleep(5 * time.Second)
		require.True(t, readStatus(f).Shards[0].Available)
	})
}

func TestStatusReportsShardWithSilentFollowerAsAvailable(t *testing.T) {
	clustertest.RunInVirtualTime(t, func(t *testing.T) {
		f, _, follower := startWithStoppedFollower(t)
		dropCoordinatorCalls(f, follower)
		time.Sleep(10 * time.Second)
		require.True(t, readStatus(f).Shards[0].Available)
		f.Workload.CommitTransactions(1)
	})
}

func TestStatusReportsShardAsAvailableUnderNewCoordinatorLeader(t *testing.T) {
	clustertest.RunInVirtualTime(t, func(t *testing.T) {
		f, _, _ := startWithStoppedFollower(t)
		fixture.StopNodes(f.CoordinatorNodes)
		fixture.StartNodes(f.CoordinatorNodes)
		for range 50 {
			require.True(t, readStatus(f).Shards[0].Available)
			time.Sleep(100 * time.Millisecond)
		}
	})
}

func TestSilentLeaderIsReplacedWhileFollowerIsDown(t *testing.T) {
	clustertest.RunInVirtualTime(t, func(t *testing.T) {
		f, leader, _ := startWithStoppedFollower(t)
		removeFilter := dropCoordinatorCalls(f, leader)
		time.Sleep(10 * time.Second)
		err := f.Workload.CommitTransaction(f.NewDeadline(30 * time.Second))
		removeFilter()
		knownbug.ExpectFailure(t, "silent-leader-stays-while-follower-is-down", func(t require.TestingT) { require.NoError(t, err) })
	})
}
