package replication

import (
	"testing"

	"github.com/stretchr/testify/require"
	"go.etcd.io/raft/v3/raftpb"

	"github.com/cutwater/cutwater/clustertest"
	"github.com/cutwater/cutwater/proto/pb"
)

func TestStoppingStoreHandsOverItsShards(t *testing.T) {
	f := startFixture(t, clustertest.Options{})
	stopping := f.StoreNodes[0]
	f.splitShard(boundaryRow)
	f.workload.verifyReplicas()
	f.transferLeader(leftRow, stopping)
	f.transferLeader(rightRow, stopping)
	// A store that is not ready refuses to lead, so the runbook stops a node only once the others are.
	for _, node := range f.StoreNodes[1:] {
		for _, row := range []string{leftRow, rightRow} {
			offer := &pb.Request{Body: &pb.Request_HandOverClaims{HandOverClaims: &pb.HandOverClaimsRequest{ShardStart: encodeRow(row)}}}
			f.retryUntilSuccess(node.Name+" accepts the shard of row "+row, func() error {
				_, err := f.callStore(f.getStoreID(node), offer)
				return err
			})
		}
	}
	transferCount := f.countMessages(func(m message) bool { return m.from == stopping.Name && m.hasType(raftpb.MsgTimeoutNow) })
	stopping.Shutdown()
	f.workload.commitTransactions(3)
	require.GreaterOrEqual(t, transferCount.Load(), int64(2))
}

func TestStoppingCoordinatorHandsOverTheOracle(t *testing.T) {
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
}

func TestStoreThatIsCatchingUpRefusesLeadership(t *testing.T) {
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
}
