package leadership

import (
	"errors"
	"fmt"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"go.etcd.io/raft/v3/raftpb"

	"github.com/cutwater/cutwater/client"
	"github.com/cutwater/cutwater/clustertest"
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
		f.AddFilter(func(m fixture.Message) bool { return m.HasType(raftpb.MsgTransferLeader) })
		removeFilter := dropCoordinatorCalls(f, leader)
		for deadline := time.Now().Add(12 * time.Second); time.Now().Before(deadline); time.Sleep(100 * time.Millisecond) {
			require.False(t, readStatus(f).Shards[0].Available)
		}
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
		require.NoError(t, err)
	})
}

// Failure: the unregistered entries exceed Raft's flow control window, so the follower never gets the last one.
func TestSilentLeaderWithUnregisteredEntriesIsReplaced(t *testing.T) {
	clustertest.RunInVirtualTime(t, func(t *testing.T) {
		f, leader, follower := startWithStoppedFollower(t)
		allowTransfers := f.AddFilter(func(m fixture.Message) bool { return m.HasType(raftpb.MsgTransferLeader) })
		defer dropCoordinatorCalls(f, leader)()
		var writes sync.WaitGroup
		for index := range 600 {
			writes.Go(func() {
				ctx := f.NewDeadline(time.Second)
				if transaction, err := f.Client.Begin(ctx); err == nil {
					transaction.Set(client.Key{Table: fixture.TableName, Row: fmt.Sprint(fixture.LeftRow, index), Column: fixture.PlainColumn}, []byte("value"))
					_, _ = transaction.Commit(ctx) // Its result is unknown.
				}
			})
			time.Sleep(30 * time.Millisecond)
		}
		allowTransfers()
		time.Sleep(5 * time.Second)
		require.NoError(t, f.Workload.CommitTransaction(f.NewDeadline(30*time.Second)))
		require.Equal(t, follower.Name, readStatus(f).Shards[0].Leader)
		writes.Wait()
	})
}

func TestStatusReportsShardAsAvailableWhileAllDisksAreSlow(t *testing.T) {
	clustertest.RunInVirtualTime(t, func(t *testing.T) {
		f := fixture.Start(t, clustertest.Options{CoordinatorCount: 3})
		for _, fault := range f.AttachDiskFaults(slices.Concat(f.StoreNodes, f.CoordinatorNodes)) {
			fault.DelayOperations(fixture.IsLogSync, 1200*time.Millisecond)
			defer fault.RemoveInjector()
		}
		writes := fixture.StartCall(func() error {
			return errors.Join(f.Workload.CommitTransaction(f.Ctx), f.Workload.CommitTransaction(f.Ctx))
		})
		for range 100 {
			require.True(t, readStatus(f).Shards[0].Available)
			time.Sleep(100 * time.Millisecond)
		}
		require.NoError(t, <-writes)
	})
}

func TestStatusReportsShardOfSilentLeaderAsUnavailableWhileAllStoresRun(t *testing.T) {
	clustertest.RunInVirtualTime(t, func(t *testing.T) {
		f := fixture.Start(t, clustertest.Options{})
		f.TransferLeader(fixture.LeftRow, f.StoreNodes[0])
		defer dropCoordinatorCalls(f, f.StoreNodes[0])()
		require.False(t, readStatus(f).Shards[0].Available)
		f.WaitUntil("another store leads", func() bool { return readStatus(f).Shards[0].Available })
		require.NoError(t, f.Workload.CommitTransaction(f.NewDeadline(time.Second)))
	})
}
