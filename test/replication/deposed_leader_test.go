package replication

import (
	"context"
	"sync"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/require"
	"go.etcd.io/raft/v3/raftpb"

	"github.com/cutwater/cutwater/clustertest"
	"github.com/cutwater/cutwater/internal/rpc"
	"github.com/cutwater/cutwater/proto/pb"
)

// deposeLeader isolates the leader of a group until the other nodes have elected
// a successor. Meanwhile the old leader receives duplicates of a heartbeat response
// that once confirmed a read, so it keeps its role, as a paused process would.
func (f *fixture) deposeLeader(groupID uint64, nodes []*clustertest.Node) (deposed *clustertest.Node, reconnect func()) {
	f.t.Helper()
	var recorded atomic.Pointer[pb.RaftBatch]
	var deposedName atomic.Pointer[string]
	var mutex sync.Mutex
	removeFilter := f.addFilter(func(m message) bool {
		mutex.Lock()
		defer mutex.Unlock()
		if name := deposedName.Load(); name != nil {
			return m.isInGroup(groupID) && m.involvesNode(*name) && m.from != "router"
		}
		if m.isInGroup(groupID) && m.hasType(raftpb.MsgHeartbeatResp) && len(m.raft.Context) > 0 {
			recorded.Store(m.copyAsBatch())
			deposedName.Store(&m.to)
		}
		return false
	})
	f.waitUntil("the leader has confirmed a read", func() bool {
		// The coordinators confirm a read for this call, the stores for their stable timestamps.
		f.getStatus()
		return deposedName.Load() != nil
	})
	for _, node := range nodes {
		if node.Name == *deposedName.Load() {
			deposed = node
		}
	}
	stream, err := pb.NewRaftClient(f.dialNode(deposed)).Deliver(f.ctx)
	require.NoError(f.t, err)
	stopDuplicates := f.startTask(func(ctx context.Context) {
		rpc.Repeat(ctx, pollInterval, func() { _ = stream.Send(recorded.Load()) })
	})
	f.findLeader(groupID, excludeNode(nodes, deposed))
	return deposed, func() {
		stopDuplicates()
		removeFilter()
	}
}

// waitForHeartbeats returns once a leader has had time to answer any request that
// needs no quorum. It also counts campaigns, because a leader that is starved of CPU
// for an election timeout steps down.
func (f *fixture) waitForHeartbeats(groupID uint64, leader *clustertest.Node) {
	f.t.Helper()
	f.waitForMessages(leader.Name+" sends heartbeats", 6, func(m message) bool {
		return m.from == leader.Name && m.isInGroup(groupID) && m.hasType(raftpb.MsgHeartbeat, raftpb.MsgPreVote)
	})
}

// hideFromClient makes the node refuse the client's requests, which then go to other stores.
func (f *fixture) hideFromClient(node *clustertest.Node) (removeFilter func()) {
	return f.addFilter(func(m message) bool { return m.from == "client" && m.to == node.Name })
}

// Failure: late or duplicated heartbeat responses confirm a new read, and a deposed
// leader returns a value that its successor has overwritten.
func TestDeposedLeaderServesNoReadDespiteDuplicatedResponses(t *testing.T) {
	clustertest.RunInVirtualTime(t, func(t *testing.T) {
		f := startFixture(t, clustertest.Options{})
		f.setCell(leftRow, "old")
		deposed, reconnect := f.deposeLeader(firstShardID, f.StoreNodes)
		deposedID := f.getStoreID(deposed)
		f.hideFromClient(deposed)
		f.setCell(leftRow, "new")

		read := newRead(leftRow, f.allocateTimestamp())
		result := startCall(func() error {
			_, err := f.callStore(deposedID, read)
			return err
		})
		f.waitForHeartbeats(firstShardID, deposed)
		reconnect()
		requireFailure(t, pb.Failure_WRONG_STORE, <-result)
	})
}

// Failure: a deposed leader advances its stable timestamp past a commit of its
// successor, and then serves that timestamp without any quorum.
func TestDeposedLeaderDoesNotAdvanceStableTimestamp(t *testing.T) {
	clustertest.RunInVirtualTime(t, func(t *testing.T) {
		f := startFixture(t, clustertest.Options{})
		deposed, _ := f.deposeLeader(firstShardID, f.StoreNodes)
		successorTimestamp := f.allocateTimestamp()
		f.waitForHeartbeats(firstShardID, deposed)

		response, err := f.callStore(f.getStoreID(deposed), newRead(leftRow, 0))
		if err != nil {
			requireFailure(t, pb.Failure_WRONG_STORE, err)
		}
		require.Less(t, response.GetRead().GetTimestamp(), successorTimestamp)
	})
}

// Failure: a command that was evaluated in one term is acknowledged, or proposed
// again, after the next leader has committed a conflicting one at its log index.
func TestProposalOfEndedTermIsNeitherAcknowledgedNorRepeated(t *testing.T) {
	clustertest.RunInVirtualTime(t, func(t *testing.T) {
		f := startFixture(t, clustertest.Options{})
		deposed, reconnect := f.deposeLeader(firstShardID, f.StoreNodes)
		deposedID := f.getStoreID(deposed)
		showToClient := f.hideFromClient(deposed)

		prewrite := newPrewrite(leftRow, leftRow, f.allocateTimestamp())
		appendCount := f.countMessages(func(m message) bool {
			return m.from == deposed.Name && m.hasCommand(func(command *pb.Command) bool { return len(command.GetLocking().GetLocks()) > 0 })
		})
		result := startCall(func() error {
			_, err := f.callStore(deposedID, prewrite)
			return err
		})
		f.waitUntil("the deposed leader has appended the lock", func() bool { return appendCount.Load() > 0 || len(result) > 0 })
		f.setCell(leftRow, "successor")
		reconnect()
		showToClient()
		requireFailure(t, pb.Failure_WRONG_STORE, <-result)

		f.transferLeader(leftRow, deposed)
		requireFailure(t, pb.Failure_CONFLICT, f.callRow(leftRow, prewrite))
		require.Equal(t, "successor", f.getCell(leftRow))
		f.workload.verifyReplicas()
	})
}

// Failure: a deposed leader that has missed an observer's removal confirms its
// registration, and the successor notifies it of nothing.
func TestDeposedLeaderConfirmsNoRegistration(t *testing.T) {
	clustertest.RunInVirtualTime(t, func(t *testing.T) {
		f := startFixture(t, clustertest.Options{})
		newRegistration := func() *pb.Request {
			column := &pb.ObservedColumn{Observer: "removed", TablePrefix: []byte("other:"), Column: []byte("c")}
			return &pb.Request{Start: []byte("other:"), End: []byte("other;"), Body: &pb.Request_Observe{Observe: column}}
		}
		require.NoError(t, f.callRow(leftRow, newRegistration()))
		deposed, reconnect := f.deposeLeader(firstShardID, f.StoreNodes)
		deposedID := f.getStoreID(deposed)
		f.hideFromClient(deposed)
		f.retryUntilSuccess("remove the observer", func() error { return f.client.Unsubscribe(f.ctx, "removed") })

		result := startCall(func() error {
			_, err := f.callStore(deposedID, newRegistration())
			return err
		})
		f.waitForHeartbeats(firstShardID, deposed)
		reconnect()
		requireFailure(t, pb.Failure_WRONG_STORE, <-result)
	})
}
