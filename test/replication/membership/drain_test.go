package membership

import (
	"slices"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"
	"go.etcd.io/raft/v3/raftpb"

	"github.com/cutwater/cutwater/client/admin"
	"github.com/cutwater/cutwater/clustertest"
	"github.com/cutwater/cutwater/proto/pb"
	"github.com/cutwater/cutwater/test/replication/fixture"
)

func TestDelayedMoveGivesDrainedStoreNoReplica(t *testing.T) {
	clustertest.RunInVirtualTime(t, func(t *testing.T) {
		f := fixture.Start(t, clustertest.Options{StoreCount: 1})
		drained := f.AddStore()
		delayedMove := fixture.NewMove(fixture.FirstShardID, f.GetStoreID(f.StoreNodes[0]), f.GetStoreID(drained))
		require.NoError(t, admin.New(f.Client).Drain(f.Ctx, drained.Name))
		fixture.RequireFailure(t, pb.Failure_INVALID, f.CallRow(fixture.LeftRow, delayedMove))
		require.Nil(t, f.GetShard(fixture.LeftRow).Membership.FindNode(f.GetStoreID(drained)))
	})
}

// The entry that adds the learner is in the leader's log only, so the shard map lacks it.
func TestDrainWaitsForMoveThatHasNotBeenReported(t *testing.T) {
	clustertest.RunInVirtualTime(t, func(t *testing.T) {
		f := fixture.Start(t, clustertest.Options{})
		f.TransferLeader(fixture.LeftRow, f.StoreNodes[0])
		drained := f.AddStore()
		drainedID := f.GetStoreID(drained)
		// A new coordinator leader delays a drain.
		f.AdvanceTime(3 * time.Second)
		proposalCount := f.CountMessages(func(m fixture.Message) bool { return m.HasMembershipChange(raftpb.ConfChangeAddLearnerNode) })
		resumeEntries := f.AddFilter(func(m fixture.Message) bool { return m.HasMembershipChange(raftpb.ConfChangeAddLearnerNode) })
		move := fixture.StartCall(func() error {
			request := fixture.NewRowRequest(fixture.LeftRow, fixture.NewMove(fixture.FirstShardID, 0, drainedID))
			_, err := f.Router.CallStore(f.Ctx, f.GetStoreID(f.StoreNodes[0]), request)
			return err
		})
		f.WaitUntil("the learner is proposed", func() bool { return proposalCount.Load() > 0 })
		f.EnableBalancer()
		drain := fixture.StartCall(func() error { return admin.New(f.Client).Drain(f.Ctx, drained.Name) })
		f.AdvanceTime(time.Second)
		require.Empty(t, drain)

		resumeEntries()
		fixture.RequireFailure(t, pb.Failure_PENDING, <-move)
		require.NoError(t, <-drain)
		require.Nil(t, f.GetShard(fixture.LeftRow).Membership.FindNode(drainedID))
	})
}

// Failure: the command takes the new cluster for drained, or that has lost the drain mark.
func TestDrainContinuesAfterRecovery(t *testing.T) {
	clustertest.RunInVirtualTime(t, func(t *testing.T) {
		f := fixture.Start(t, clustertest.Options{StoreCount: 1})
		drained := f.StoreNodes[0]
		f.GetStoreID(f.AddStore())
		f.AdvanceTime(3 * time.Second)
		operator := admin.New(f.Client)
		drain := fixture.StartCall(func() error { return operator.Drain(f.Ctx, drained.Name) })
		f.WaitUntil("the store is draining", func() bool { return f.GetStoreState(f.GetStoreID(drained)) == "draining" })
		f.AdvanceTime(2 * time.Second)
		f.Recover(f.StoreNodes...)
		require.Error(t, <-drain)

		f.EnableBalancer()
		f.WaitUntil("the drain ends", func() bool { return f.GetStoreState(f.GetStoreID(drained)) == "drained" })
		require.Nil(t, f.GetShard(fixture.LeftRow).Membership.FindNode(f.GetStoreID(drained)))
	})
}

// Failure: the drain waits for the new store of that name, and drains it in a later history.
func TestDrainEndsOnceNamesakeHasReplacedItsStore(t *testing.T) {
	t.Parallel()
	for _, state := range []string{"live", "suspect", "lost"} {
		t.Run(state, func(t *testing.T) {
			clustertest.RunInVirtualTime(t, func(t *testing.T) {
				f := fixture.Start(t, clustertest.Options{})
				f.Workload.VerifyReplicas()
				replaced := f.StoreNodes[2]
				replacedID := f.GetStoreID(replaced)
				f.GetStoreID(f.AddStore())
				if state != "live" {
					replaced.Kill()
				}
				f.AdvanceTime(3 * time.Second)
				if state == "lost" {
					f.RetryUntilSuccess("declare the store lost", func() error { return admin.New(f.Client).DeclareLost(f.Ctx, replaced.Name) })
				}
				drain := fixture.StartCall(func() error { return admin.New(f.Client).Drain(f.Ctx, replaced.Name) })
				f.WaitUntil("the store has the drain mark", func() bool {
					return slices.ContainsFunc(f.GetStatus().Stores, func(status *pb.StoreStatus) bool { return status.Store.IsDraining })
				})
				f.AdvanceTime(time.Second)
				fixture.RestartWithDisk(replaced, vfs.NewCrashableMem())
				f.EnableBalancer()
				f.WaitUntil("the drain ends", func() bool { return len(drain) > 0 })
				require.NoError(t, <-drain)
				require.Nil(t, f.GetShard(fixture.LeftRow).Membership.FindNode(replacedID))
				require.Equal(t, "live", f.GetStoreState(f.GetStoreID(replaced)))
			})
		})
	}
}
