package membership

import (
	"context"
	"fmt"
	"math/rand/v2"
	"sync/atomic"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"
	"go.etcd.io/raft/v3/raftpb"

	"github.com/cutwater/cutwater/clustertest"
	"github.com/cutwater/cutwater/proto/pb"
	"github.com/cutwater/cutwater/test/replication/fixture"
)

// startMove repeats a move of the first shard until it is complete or cancelled.
func startMove(f *fixture.Fixture, source, target *clustertest.Node) (cancelMove func()) {
	move := fixture.NewMove(fixture.FirstShardID, f.GetStoreID(source), f.GetStoreID(target))
	return f.StartTask(func(ctx context.Context) {
		for ctx.Err() == nil {
			if _, err := f.Router.CallRow(ctx, fixture.EncodeRow(fixture.LeftRow), move); err == nil {
				return
			}
		}
	})
}

// holdJointMembership abandons a move of the first shard from its leader source, once the membership
// is joint. The source cannot remove itself, and its transfers of leadership fail until resumeTransfers.
func holdJointMembership(f *fixture.Fixture, source, target *clustertest.Node) (resumeTransfers func()) {
	f.T.Helper()
	f.TransferLeader(fixture.LeftRow, source)
	resumeTransfers = f.AddFilter(func(m fixture.Message) bool {
		return m.IsInGroup(fixture.FirstShardID) && m.HasType(raftpb.MsgTimeoutNow)
	})
	defer startMove(f, source, target)()
	f.WaitUntil("the target has applied the joint membership", func() bool { return f.GetLocalShard(target, fixture.LeftRow).GetMembership().IsJoint() })
	return resumeTransfers
}

// waitForReplacement returns once the first shard has no member on source, and is not joint.
func waitForReplacement(f *fixture.Fixture, source *clustertest.Node) {
	f.T.Helper()
	sourceID := f.GetStoreID(source)
	f.WaitUntil("the source is removed", func() bool {
		membership := f.GetShard(fixture.LeftRow).Membership
		return membership.FindNode(sourceID) == nil && !membership.IsJoint()
	})
}

// Each of the four stores of a move is lost as soon as an entry of the replacement is sent.
func TestShardSurvivesLossOfAnyStoreAtEachEntryOfReplacement(t *testing.T) {
	t.Parallel()
	for step, isStep := range map[string]func(fixture.Message) bool{"entry": fixture.Message.EntersJointMembership, "exit": fixture.Message.LeavesJointMembership} {
		for sourceIndex := range 2 {
			for lostIndex := range 4 {
				t.Run(fmt.Sprintf("%s,source=%d,lost=%d", step, sourceIndex, lostIndex), func(t *testing.T) {
					clustertest.RunInVirtualTime(t, func(t *testing.T) {
						f := fixture.Start(t, clustertest.Options{})
						f.TransferLeader(fixture.LeftRow, f.StoreNodes[0])
						f.SetCell(fixture.LeftRow, "before the move")
						target := f.AddStore()
						lost := f.StoreNodes[lostIndex]
						var hasStep atomic.Bool
						f.AddFilter(func(m fixture.Message) bool {
							if m.IsInGroup(fixture.FirstShardID) && isStep(m) && !hasStep.Swap(true) {
								return false
							}
							return hasStep.Load() && m.InvolvesNode(lost.Name)
						})
						cancelMove := startMove(f, f.StoreNodes[sourceIndex], target)
						f.WaitUntil("the entry is sent", hasStep.Load)
						cancelMove()
						lost.Stop()
						require.Equal(t, "before the move", f.GetCell(fixture.LeftRow))
						f.SetCell(fixture.LeftRow, "after the loss")

						f.DeclareLost(lost)
						f.EnableBalancer()
						f.WaitForVoters(fixture.ExcludeNode(f.StoreNodes, lost)...)
						require.Equal(t, "after the loss", f.GetCell(fixture.LeftRow))
					})
				})
			}
		}
	}
}

func TestOutgoingLeaderCompletesAbandonedReplacement(t *testing.T) {
	t.Parallel()
	for storeCount := 1; storeCount <= 3; storeCount++ {
		t.Run(fmt.Sprint("storeCount=", storeCount), func(t *testing.T) {
			clustertest.RunInVirtualTime(t, func(t *testing.T) {
				f := fixture.Start(t, clustertest.Options{StoreCount: storeCount})
				source := f.StoreNodes[0]
				resumeTransfers := holdJointMembership(f, source, f.AddStore())
				f.SetCell(fixture.LeftRow, "while joint")
				resumeTransfers()
				waitForReplacement(f, source)
				require.Equal(t, storeCount, f.GetShard(fixture.LeftRow).Membership.CountVoters())
				require.Equal(t, "while joint", f.GetCell(fixture.LeftRow))
			})
		})
	}
}

func TestJointShardNeitherSplitsNorMerges(t *testing.T) {
	clustertest.RunInVirtualTime(t, func(t *testing.T) {
		f := fixture.Start(t, clustertest.Options{})
		f.SplitShard(fixture.RightRow)
		source, target := f.StoreNodes[0], f.AddStore()
		resumeTransfers := holdJointMembership(f, source, target)
		// Both shards have voters on the same four stores.
		require.NoError(t, f.CallRow(fixture.RightRow, fixture.NewMove(f.GetShard(fixture.RightRow).Id, 0, f.GetStoreID(target))))
		fixture.RequireFailure(t, pb.Failure_INVALID, f.RequestMerge(fixture.LeftRow, f.GetShard(fixture.RightRow)))

		split := fixture.StartCall(func() error { return f.CallRow(fixture.BoundaryRow, fixture.NewSplit(fixture.BoundaryRow)) })
		f.WaitForMessages("a split is proposed", 1, func(m fixture.Message) bool {
			return m.HasCommand(func(command *pb.Command) bool { return command.GetSplit() != nil })
		})
		require.True(t, f.GetShard(fixture.LeftRow).ContainsRow(fixture.EncodeRow(fixture.BoundaryRow)))
		resumeTransfers()
		require.NoError(t, <-split)
		require.Equal(t, 3, f.GetShard(fixture.BoundaryRow).Membership.CountVoters())
	})
}

func TestJointShardRecoversFromPowerLoss(t *testing.T) {
	clustertest.RunInVirtualTime(t, func(t *testing.T) {
		f := fixture.Start(t, clustertest.Options{})
		source := f.StoreNodes[0]
		resumeTransfers := holdJointMembership(f, source, f.AddStore())
		f.SetCell(fixture.LeftRow, "while joint")
		f.CutPower(rand.New(rand.NewPCG(1, 1)), f.StoreNodes...)
		resumeTransfers()
		for _, node := range f.StoreNodes {
			node.Start()
		}
		waitForReplacement(f, source)
		require.Equal(t, "while joint", f.GetCell(fixture.LeftRow))
		f.Workload.VerifyReplicas()
	})
}

// The replica starts from the joint membership of the snapshot, and applies the exit.
func TestVoterCatchesUpBySnapshotOfJointShard(t *testing.T) {
	clustertest.RunInVirtualTime(t, func(t *testing.T) {
		f := fixture.Start(t, clustertest.Options{LogRetentionBytes: fixture.SmallLogRetentionBytes})
		source, lagging := f.StoreNodes[0], f.StoreNodes[2]
		f.TransferLeader(fixture.LeftRow, source)
		resumeEntries := f.WithholdEntries(fixture.FirstShardID, lagging)
		resumeTransfers := holdJointMembership(f, source, f.AddStore())
		f.ResumeBySnapshot(resumeEntries, fixture.LeftRow, lagging)
		f.WaitUntil("the snapshot is installed", func() bool { return f.GetLocalShard(lagging, fixture.LeftRow).GetMembership().IsJoint() })
		f.StoreNodes[1].Stop()
		resumeTransfers()
		waitForReplacement(f, source)
		f.SetCell(fixture.LeftRow, "committed by the lagging and the new voter")
	})
}

// Half of the four voters survive, and are a majority of one set only.
func TestRecoveryOfJointShard(t *testing.T) {
	t.Parallel()
	for _, lostIndex := range []int{0, 3} {
		t.Run(fmt.Sprint("lost=", lostIndex), func(t *testing.T) {
			clustertest.RunInVirtualTime(t, func(t *testing.T) {
				f := fixture.Start(t, clustertest.Options{})
				resumeTransfers := holdJointMembership(f, f.StoreNodes[0], f.AddStore())
				f.SetCell(fixture.LeftRow, "while joint")
				f.Workload.VerifyReplicas()
				require.Len(t, f.LoseStores(f.StoreNodes[lostIndex], f.StoreNodes[1]).Shards, 1)
				resumeTransfers()
				require.Equal(t, "while joint", f.GetCell(fixture.LeftRow))
				f.EnableBalancer()
				f.WaitForVoters(f.StoreNodes...)
			})
		})
	}
}

func TestCoordinatorsCompleteReplacementAfterPowerLossWhileJoint(t *testing.T) {
	clustertest.RunInVirtualTime(t, func(t *testing.T) {
		f := fixture.Start(t, clustertest.Options{CoordinatorCount: 3, StoreCount: 1})
		f.WaitForCoordinatorRecovery()
		shardID := f.AllocateShardID()
		isExit := func(m fixture.Message) bool {
			return m.IsInGroup(fixture.CoordinatorGroupID) && m.LeavesJointMembership()
		}
		exitCount, resumeExit := f.CountMessages(isExit), f.AddFilter(isExit)
		fixture.RestartWithDisk(f.CoordinatorNodes[0], vfs.NewCrashableMem())
		f.WaitUntil("the exit is proposed", func() bool { return exitCount.Load() > 0 })
		f.CutPower(rand.New(rand.NewPCG(1, 1)), f.CoordinatorNodes...)
		resumeExit()
		for _, node := range f.CoordinatorNodes {
			node.Start()
		}
		for _, node := range f.CoordinatorNodes {
			waitForCoordinatorReadiness(f, node)
		}
		f.CoordinatorNodes[1].Stop()
		require.Greater(t, f.AllocateShardID(), shardID)
	})
}
