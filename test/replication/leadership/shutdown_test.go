package leadership

import (
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/require"
	"go.etcd.io/raft/v3/raftpb"

	"github.com/cutwater/cutwater/clustertest"
	"github.com/cutwater/cutwater/proto/pb"
	"github.com/cutwater/cutwater/test/replication/fixture"
)

func TestStoppingStoreHandsOverItsShards(t *testing.T) {
	clustertest.RunInVirtualTime(t, func(t *testing.T) {
		f := fixture.Start(t, clustertest.Options{})
		stopping := f.StoreNodes[0]
		f.SplitShard(fixture.BoundaryRow)
		f.Workload.VerifyReplicas()
		f.TransferLeader(fixture.LeftRow, stopping)
		f.TransferLeader(fixture.RightRow, stopping)
		transferCount := f.CountMessages(func(m fixture.Message) bool { return m.From == stopping.Name && m.HasType(raftpb.MsgTimeoutNow) })
		stopping.Shutdown()
		f.Workload.CommitTransactions(3)
		require.GreaterOrEqual(t, transferCount.Load(), int64(2))
	})
}

func TestStoppingCoordinatorHandsOverTheOracle(t *testing.T) {
	clustertest.RunInVirtualTime(t, func(t *testing.T) {
		f := fixture.Start(t, clustertest.Options{CoordinatorCount: 3, StoreCount: 1})
		for _, node := range f.CoordinatorNodes {
			coordinator := pb.NewCoordinatorClient(f.DialNode(node))
			f.WaitUntil(node.Name+" is ready", func() bool {
				identity, _ := coordinator.Identify(f.Ctx, &pb.Empty{})
				return identity.GetIsReady()
			})
		}
		before := f.AllocateTimestamp()
		stopping := f.FindLeader(fixture.CoordinatorGroupID, f.CoordinatorNodes)
		transferCount := f.CountMessages(func(m fixture.Message) bool { return m.From == stopping.Name && m.HasType(raftpb.MsgTimeoutNow) })
		stopping.Shutdown()
		require.Greater(t, f.AllocateTimestamp(), before)
		require.Positive(t, transferCount.Load())
	})
}

func TestStoreThatIsCatchingUpRefusesLeadership(t *testing.T) {
	clustertest.RunInVirtualTime(t, func(t *testing.T) {
		f := fixture.Start(t, clustertest.Options{})
		restarted := f.StoreNodes[2]
		f.TransferLeader(fixture.LeftRow, f.StoreNodes[0])
		restartedID := f.GetStoreID(restarted)
		restarted.Stop()
		f.Workload.CommitTransactions(3)
		resumeEntries := f.WithholdEntries(fixture.FirstShardID, restarted)
		restarted.Start()
		f.WaitForMessages("the replica follows its leader", 5, func(m fixture.Message) bool { return m.From == restarted.Name && m.HasType(raftpb.MsgHeartbeatResp) })
		offer := &pb.Request_OfferLeadership{OfferLeadership: &pb.OfferLeadershipRequest{}}
		_, err := f.CallStore(restartedID, &pb.Request{Body: offer})
		require.ErrorContains(t, err, "is catching up")
		resumeEntries()
		f.TransferLeader(fixture.LeftRow, restarted)
	})
}

func TestStoppingStoreWaitsForPeerThatIsCatchingUp(t *testing.T) {
	clustertest.RunInVirtualTime(t, func(t *testing.T) {
		f := fixture.Start(t, clustertest.Options{})
		stopping, peers := f.StoreNodes[0], f.StoreNodes[1:]
		f.TransferLeader(fixture.LeftRow, stopping)
		f.Workload.CommitTransactions(3)
		f.Workload.VerifyReplicas()
		peers[0].Stop()
		f.Workload.CommitTransactions(3)
		// The restarted peer accepts one entry, so that Raft counts it as a successor, and then no other.
		var hasAccepted atomic.Bool
		resumeAppends := f.AddFilter(func(m fixture.Message) bool {
			if !m.IsInGroup(fixture.FirstShardID) {
				return false
			}
			if m.From == peers[0].Name && m.HasType(raftpb.MsgAppResp) && !m.Raft.Reject {
				hasAccepted.Store(true)
			}
			if m.To != peers[0].Name || !m.HasType(raftpb.MsgApp) {
				return false
			}
			m.Raft.Entries = m.Raft.Entries[:min(len(m.Raft.Entries), 1)]
			return hasAccepted.Load()
		})
		peers[0].Start()
		f.WaitUntil("the restarted peer accepts an entry", hasAccepted.Load)
		peers[1].Stop()
		offerCount := f.CountMessages(func(m fixture.Message) bool {
			return m.To == peers[0].Name && m.Request.GetOfferLeadership() != nil
		})
		transferCount := f.CountMessages(func(m fixture.Message) bool { return m.To == peers[0].Name && m.HasType(raftpb.MsgTimeoutNow) })
		stopped := fixture.StartCall(func() error { stopping.Shutdown(); return nil })
		f.WaitUntil("the offer is repeated, or the store has stopped", func() bool { return offerCount.Load() > 3 || len(stopped) > 0 })
		require.Greater(t, offerCount.Load(), int64(3))
		resumeAppends()
		require.NoError(t, <-stopped)
		require.Positive(t, transferCount.Load())
	})
}
