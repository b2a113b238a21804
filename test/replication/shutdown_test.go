package replication

import (
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/require"
	"go.etcd.io/raft/v3/raftpb"

	"github.com/cutwater/cutwater/clustertest"
	"github.com/cutwater/cutwater/proto/pb"
)

func TestStoppingStoreHandsOverItsShards(t *testing.T) {
	clustertest.RunInVirtualTime(t, func(t *testing.T) {
		f := startFixture(t, clustertest.Options{})
		stopping := f.StoreNodes[0]
		f.splitShard(boundaryRow)
		f.workload.verifyReplicas()
		f.transferLeader(leftRow, stopping)
		f.transferLeader(rightRow, stopping)
		transferCount := f.countMessages(func(m message) bool { return m.from == stopping.Name && m.hasType(raftpb.MsgTimeoutNow) })
		stopping.Shutdown()
		f.workload.commitTransactions(3)
		require.GreaterOrEqual(t, transferCount.Load(), int64(2))
	})
}

func TestStoppingCoordinatorHandsOverTheOracle(t *testing.T) {
	clustertest.RunInVirtualTime(t, func(t *testing.T) {
		f := startFixture(t, clustertest.Options{CoordinatorCount: 3, StoreCount: 1})
		for _, node := range f.CoordinatorNodes {
			coordinator := pb.NewCoordinatorClient(f.dialNode(node))
			f.waitUntil(node.Name+" is ready", func() bool {
				identity, _ := coordinator.Identify(f.ctx, &pb.Empty{})
				return identity.GetIsReady()
			})
		}
		before := f.allocateTimestamp()
		stopping := f.findLeader(coordinatorGroupID, f.CoordinatorNodes)
		transferCount := f.countMessages(func(m message) bool { return m.from == stopping.Name && m.hasType(raftpb.MsgTimeoutNow) })
		stopping.Shutdown()
		require.Greater(t, f.allocateTimestamp(), before)
		require.Positive(t, transferCount.Load())
	})
}

func TestStoreThatIsCatchingUpRefusesLeadership(t *testing.T) {
	clustertest.RunInVirtualTime(t, func(t *testing.T) {
		f := startFixture(t, clustertest.Options{})
		restarted := f.StoreNodes[2]
		f.transferLeader(leftRow, f.StoreNodes[0])
		restartedID := f.getStoreID(restarted)
		restarted.Stop()
		f.workload.commitTransactions(3)
		resumeEntries := f.withholdEntries(firstShardID, restarted)
		restarted.Start()
		f.waitForMessages("the replica follows its leader", 5, func(m message) bool { return m.from == restarted.Name && m.hasType(raftpb.MsgHeartbeatResp) })
		_, err := f.callStore(restartedID, &pb.Request{Body: &pb.Request_HandOverClaims{HandOverClaims: &pb.HandOverClaimsRequest{}}})
		require.ErrorContains(t, err, "is catching up")
		resumeEntries()
		f.transferLeader(leftRow, restarted)
	})
}

func TestStoppingStoreWaitsForPeerThatIsCatchingUp(t *testing.T) {
	clustertest.RunInVirtualTime(t, func(t *testing.T) {
		f := startFixture(t, clustertest.Options{})
		stopping, peers := f.StoreNodes[0], f.StoreNodes[1:]
		f.transferLeader(leftRow, stopping)
		f.workload.commitTransactions(3)
		f.workload.verifyReplicas()
		peers[0].Stop()
		f.workload.commitTransactions(3)
		// The restarted peer accepts one entry, so that Raft counts it as a successor, and then no other.
		var hasAccepted atomic.Bool
		resumeAppends := f.addFilter(func(m message) bool {
			if !m.isInGroup(firstShardID) {
				return false
			}
			if m.from == peers[0].Name && m.hasType(raftpb.MsgAppResp) && !m.raft.Reject {
				hasAccepted.Store(true)
			}
			if m.to != peers[0].Name || !m.hasType(raftpb.MsgApp) {
				return false
			}
			m.raft.Entries = m.raft.Entries[:min(len(m.raft.Entries), 1)]
			return hasAccepted.Load()
		})
		peers[0].Start()
		f.waitUntil("the restarted peer accepts an entry", hasAccepted.Load)
		peers[1].Stop()
		offerCount := f.countMessages(func(m message) bool { return m.to == peers[0].Name && m.request.GetHandOverClaims() != nil })
		transferCount := f.countMessages(func(m message) bool { return m.to == peers[0].Name && m.hasType(raftpb.MsgTimeoutNow) })
		stopped := startCall(func() error { stopping.Shutdown(); return nil })
		f.waitUntil("the offer is repeated, or the store has stopped", func() bool { return offerCount.Load() > 3 || len(stopped) > 0 })
		require.Greater(t, offerCount.Load(), int64(3))
		resumeAppends()
		require.NoError(t, <-stopped)
		require.Positive(t, transferCount.Load())
	})
}
