package replication

import (
	"slices"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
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

// Failure: the rebuilt group lists no store yet, which counts as drained; or it has lost the drain mark.
func TestDrainContinuesAfterRebuild(t *testing.T) {
	clustertest.RunInVirtualTime(t, func(t *testing.T) {
		f := startFixture(t, clustertest.Options{StoreCount: 1})
		drained := f.StoreNodes[0]
		drainedID := f.getStoreID(drained)
		f.getStoreID(f.AddStore())
		f.advanceTime(3 * time.Second)
		// No store learns of the drain mark, and none reports to the rebuilt group.
		reconnect := f.addFilter(func(m message) bool { return m.from == drained.Name || m.from == f.StoreNodes[1].Name })
		drain := startCall(func() error { return f.client.Drain(f.ctx, drained.Name) })
		f.waitUntil("the store is draining", func() bool { return f.getStoreState(drainedID) == "draining" })
		f.RebuildCoordinators()
		f.advanceTime(10 * time.Second)
		require.Empty(t, drain)

		reconnect()
		f.enableBalancer()
		f.waitUntil("the drain ends", func() bool { return len(drain) > 0 })
		require.NoError(t, <-drain)
		require.Nil(t, f.getShard(leftRow).Membership.FindNode(drainedID))
	})
}

// Failure: the drain waits for the new store of that name, and drains it in a later history.
func TestDrainEndsOnceNamesakeHasReplacedItsStore(t *testing.T) {
	t.Parallel()
	for _, state := range []string{"live", "suspect", "lost"} {
		t.Run(state, func(t *testing.T) {
			clustertest.RunInVirtualTime(t, func(t *testing.T) {
				f := startFixture(t, clustertest.Options{})
				f.workload.verifyReplicas()
				replaced := f.StoreNodes[2]
				replacedID := f.getStoreID(replaced)
				f.getStoreID(f.AddStore())
				if state != "live" {
					replaced.Kill()
				}
				f.advanceTime(3 * time.Second)
				if state == "lost" {
					f.retryUntilSuccess("declare the store lost", func() error { return f.client.DeclareLost(f.ctx, replaced.Name) })
				}
				drain := startCall(func() error { return f.client.Drain(f.ctx, replaced.Name) })
				f.waitUntil("the store has the drain mark", func() bool {
					return slices.ContainsFunc(f.getStatus().Stores, func(status *pb.StoreStatus) bool { return status.Store.IsDraining })
				})
				f.advanceTime(time.Second)
				restartWithDisk(replaced, vfs.NewCrashableMem())
				f.enableBalancer()
				f.waitUntil("the drain ends", func() bool { return len(drain) > 0 })
				require.NoError(t, <-drain)
				require.Nil(t, f.getShard(leftRow).Membership.FindNode(replacedID))
				require.Equal(t, "live", f.getStoreState(f.getStoreID(replaced)))
			})
		})
	}
}
