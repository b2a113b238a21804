package raft

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/cutwater/cutwater/clustertest"
	"github.com/cutwater/cutwater/proto/pb"
	"github.com/cutwater/cutwater/test/replication/fixture"
)

// Failure: late or duplicated heartbeat responses confirm a new read, and a deposed
// leader returns a value that its successor has overwritten.
func TestDeposedLeaderServesNoReadDespiteDuplicatedResponses(t *testing.T) {
	clustertest.RunInVirtualTime(t, func(t *testing.T) {
		f := fixture.Start(t, clustertest.Options{})
		f.SetCell(fixture.LeftRow, "old")
		deposed, reconnect := f.DeposeLeader(fixture.FirstShardID, f.StoreNodes)
		deposedID := f.GetStoreID(deposed)
		f.HideFromClient(deposed)
		f.SetCell(fixture.LeftRow, "new")

		read := fixture.NewRead(fixture.LeftRow, f.AllocateTimestamp())
		result := fixture.StartCall(func() error {
			_, err := f.CallStore(deposedID, read)
			return err
		})
		f.WaitForHeartbeats(fixture.FirstShardID, deposed)
		reconnect()
		fixture.RequireFailure(t, pb.Failure_WRONG_STORE, <-result)
	})
}

// Failure: a deposed leader advances its stable timestamp past a commit of its
// successor, and then serves that timestamp without any quorum.
func TestDeposedLeaderDoesNotAdvanceStableTimestamp(t *testing.T) {
	clustertest.RunInVirtualTime(t, func(t *testing.T) {
		f := fixture.Start(t, clustertest.Options{})
		deposed, _ := f.DeposeLeader(fixture.FirstShardID, f.StoreNodes)
		successorTimestamp := f.AllocateTimestamp()
		f.WaitForHeartbeats(fixture.FirstShardID, deposed)

		response, err := f.CallStore(f.GetStoreID(deposed), fixture.NewRead(fixture.LeftRow, 0))
		if err != nil {
			fixture.RequireFailure(t, pb.Failure_WRONG_STORE, err)
		}
		require.Less(t, response.GetRead().GetTimestamp(), successorTimestamp)
	})
}

// Failure: a command that was evaluated in one term is acknowledged, or proposed
// again, after the next leader has committed a conflicting one at its log index.
func TestProposalOfEndedTermIsNeitherAcknowledgedNorRepeated(t *testing.T) {
	clustertest.RunInVirtualTime(t, func(t *testing.T) {
		f := fixture.Start(t, clustertest.Options{})
		deposed, reconnect := f.DeposeLeader(fixture.FirstShardID, f.StoreNodes)
		deposedID := f.GetStoreID(deposed)
		showToClient := f.HideFromClient(deposed)

		prewrite := fixture.NewPrewrite(fixture.LeftRow, fixture.LeftRow, f.AllocateTimestamp())
		appendCount := f.CountMessages(func(m fixture.Message) bool {
			return m.From == deposed.Name && m.HasCommand(func(command *pb.Command) bool { return len(command.GetLocking().GetLocks()) > 0 })
		})
		result := fixture.StartCall(func() error {
			_, err := f.CallStore(deposedID, prewrite)
			return err
		})
		f.WaitUntil("the deposed leader has appended the lock", func() bool { return appendCount.Load() > 0 || len(result) > 0 })
		f.SetCell(fixture.LeftRow, "successor")
		reconnect()
		showToClient()
		fixture.RequireFailure(t, pb.Failure_WRONG_STORE, <-result)

		f.TransferLeader(fixture.LeftRow, deposed)
		fixture.RequireFailure(t, pb.Failure_CONFLICT, f.CallRow(fixture.LeftRow, prewrite))
		require.Equal(t, "successor", f.GetCell(fixture.LeftRow))
		f.Workload.VerifyReplicas()
	})
}

// Failure: a deposed leader that has missed an observer's removal confirms its
// registration, and the successor notifies it of nothing.
func TestDeposedLeaderConfirmsNoRegistration(t *testing.T) {
	clustertest.RunInVirtualTime(t, func(t *testing.T) {
		f := fixture.Start(t, clustertest.Options{})
		newRegistration := func() *pb.Request {
			column := &pb.ObservedColumn{Observer: "removed", TablePrefix: []byte("other:"), Column: []byte("c")}
			return &pb.Request{Start: []byte("other:"), End: []byte("other;"), Body: &pb.Request_Observe{Observe: column}}
		}
		require.NoError(t, f.CallRow(fixture.LeftRow, newRegistration()))
		deposed, reconnect := f.DeposeLeader(fixture.FirstShardID, f.StoreNodes)
		deposedID := f.GetStoreID(deposed)
		f.HideFromClient(deposed)
		f.RetryUntilSuccess("remove the observer", func() error { return f.Client.Unsubscribe(f.Ctx, "removed") })

		result := fixture.StartCall(func() error {
			_, err := f.CallStore(deposedID, newRegistration())
			return err
		})
		f.WaitForHeartbeats(fixture.FirstShardID, deposed)
		reconnect()
		fixture.RequireFailure(t, pb.Failure_WRONG_STORE, <-result)
	})
}
