package raft

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/cutwater/cutwater/clustertest"
	"github.com/cutwater/cutwater/proto/pb"
	"github.com/cutwater/cutwater/test/replication/fixture"
)

// Failure: a View that a lock has lowered reaches a deposed leader, whose stable timestamp
// may be below a snapshot that an earlier run of the gateway has returned.
func TestDeposedLeaderServesNoReadWithLaterPreferredTimestamp(t *testing.T) {
	clustertest.RunInVirtualTime(t, func(t *testing.T) {
		f := fixture.Start(t, clustertest.Options{})
		read := fixture.NewRead(fixture.LeftRow, f.AllocateTimestamp())
		time.Sleep(time.Second)
		deposed, reconnect := f.DeposeLeader(fixture.FirstShardID, f.StoreNodes)
		deposedID := f.GetStoreID(deposed)
		_, err := f.CallStore(deposedID, read)
		require.NoError(t, err)

		read.GetRead().PreferredTimestamp = f.AllocateTimestamp()
		result := fixture.StartCall(func() error {
			_, err := f.CallStore(deposedID, read)
			return err
		})
		f.WaitForHeartbeats(fixture.FirstShardID, deposed)
		reconnect()
		fixture.RequireFailure(t, pb.Failure_WRONG_STORE, <-result)
	})
}

// Failure: a leader that resumes from a pause answers a default query from before a takedown that has returned.
func TestDeposedLeaderStartsNoView(t *testing.T) {
	clustertest.RunInVirtualTime(t, func(t *testing.T) {
		f := fixture.Start(t, clustertest.Options{})
		deposed, reconnect := f.DeposeLeader(fixture.FirstShardID, f.StoreNodes)
		deposedID, read := f.GetStoreID(deposed), fixture.NewRead(fixture.LeftRow, 0)
		read.GetRead().MinTimestamp = 1
		result := fixture.StartCall(func() error {
			_, err := f.CallStore(deposedID, read)
			return err
		})
		f.WaitForHeartbeats(fixture.FirstShardID, deposed)
		reconnect()
		fixture.RequireFailure(t, pb.Failure_WRONG_STORE, <-result)
	})
}

func TestLeaderStartsViewsWithoutCoordinators(t *testing.T) {
	clustertest.RunInVirtualTime(t, func(t *testing.T) {
		f := fixture.Start(t, clustertest.Options{})
		f.SetCell(fixture.LeftRow, "value")
		// The router learns the leader.
		require.NoError(t, f.CallRow(fixture.LeftRow, fixture.NewRead(fixture.LeftRow, 0)))
		// An update of the stable timestamp follows the new stream.
		time.Sleep(time.Second)
		for _, node := range f.CoordinatorNodes {
			node.Stop()
		}
		for range 3 {
			time.Sleep(2 * time.Second)
			read := fixture.NewRead(fixture.LeftRow, 0)
			read.GetRead().MinTimestamp = 1
			require.NoError(t, f.CallRow(fixture.LeftRow, read))
		}
	})
}
