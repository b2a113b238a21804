package replication

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"go.etcd.io/raft/v3/raftpb"

	"github.com/cutwater/cutwater/clustertest"
	"github.com/cutwater/cutwater/proto/pb"
)

func TestDelayedMoveGivesDrainedStoreNoReplica(t *testing.T) {
	clustertest.RunInVirtualTime(t, func(t *testing.T) {
		f := startFixture(t, clustertest.Options{StoreCount: 1})
		drained := f.AddStore()
		delayedMove := newMove(firstShardID, f.getStoreID(f.StoreNodes[0]), f.getStoreID(drained))
		require.NoError(t, f.client.Drain(f.ctx, drained.Name))
		requireFailure(t, pb.Failure_INVALID, f.callRow(leftRow, delayedMove))
		require.Nil(t, f.getShard(leftRow).Membership.FindNode(f.getStoreID(drained)))
	})
}

// The entry that adds the learner is in the leader's log only, so the shard map lacks it.
func TestDrainWaitsForMoveThatHasNotBeenReported(t *testing.T) {
	clustertest.RunInVirtualTime(t, func(t *testing.T) {
		f := startFixture(t, clustertest.Options{})
		f.transferLeader(leftRow, f.StoreNodes[0])
		drained := f.AddStore()
		drainedID := f.getStoreID(drained)
		// A new coordinator leader delays a drain.
		f.advanceTime(3 * time.Second)
		proposalCount := f.countMessages(func(m message) bool { return m.hasMembershipChange(raftpb.ConfChangeAddLearnerNode) })
		resumeEntries := f.addFilter(func(m message) bool { return m.hasMembershipChange(raftpb.ConfChangeAddLearnerNode) })
		move := startCall(func() error {
			request := newRowRequest(leftRow, newMove(firstShardID, 0, drainedID))
			_, err := f.router.CallStore(f.ctx, f.getStoreID(f.StoreNodes[0]), request)
			return err
		})
		f.waitUntil("the learner is proposed", func() bool { return proposalCount.Load() > 0 })
		f.enableBalancer()
		drain := startCall(func() error { return f.client.Drain(f.ctx, drained.Name) })
		f.advanceTime(time.Second)
		require.Empty(t, drain)

		resumeEntries()
		requireFailure(t, pb.Failure_PENDING, <-move)
		require.NoError(t, <-drain)
		require.Nil(t, f.getShard(leftRow).Membership.FindNode(drainedID))
	})
}
