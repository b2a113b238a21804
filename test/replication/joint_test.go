package replication

import (
	"context"
	"fmt"
	"math/rand/v2"
	"slices"
	"sync/atomic"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"
	"go.etcd.io/raft/v3/raftpb"

	"github.com/cutwater/cutwater/clustertest"
	"github.com/cutwater/cutwater/proto/pb"
)

func (m message) entersJointMembership() bool {
	return slices.ContainsFunc(m.listMembershipChanges(), func(change *raftpb.ConfChangeV2) bool { return len(change.Changes) > 1 })
}

func (m message) leavesJointMembership() bool {
	return slices.ContainsFunc(m.listMembershipChanges(), (*raftpb.ConfChangeV2).LeaveJoint)
}

// startMove repeats a move of the first shard until it is complete or cancelled.
func (f *fixture) startMove(source, target *clustertest.Node) (cancelMove func()) {
	move := newMove(firstShardID, f.getStoreID(source), f.getStoreID(target))
	return f.startTask(func(ctx context.Context) {
		for ctx.Err() == nil {
			if _, err := f.router.CallRow(ctx, encodeRow(leftRow), move); err == nil {
				return
			}
		}
	})
}

// holdJointMembership abandons a move of the first shard from its leader source, once the membership
// is joint. The source cannot remove itself, and its transfers of leadership fail until resumeTransfers.
func (f *fixture) holdJointMembership(source, target *clustertest.Node) (resumeTransfers func()) {
	f.t.Helper()
	f.transferLeader(leftRow, source)
	resumeTransfers = f.addFilter(func(m message) bool { return m.isInGroup(firstShardID) && m.hasType(raftpb.MsgTimeoutNow) })
	defer f.startMove(source, target)()
	f.waitUntil("the target has applied the joint membership", func() bool { return f.getLocalShard(target, leftRow).GetMembership().IsJoint() })
	return resumeTransfers
}

// waitForReplacement returns once the first shard has no member on source, and is not joint.
func (f *fixture) waitForReplacement(source *clustertest.Node) {
	f.t.Helper()
	sourceID := f.getStoreID(source)
	f.waitUntil("the source is removed", func() bool {
		membership := f.getShard(leftRow).Membership
		return membership.FindNode(sourceID) == nil && !membership.IsJoint()
	})
}

// Each of the four stores of a move is lost as soon as an entry of the replacement is sent.
func TestShardSurvivesLossOfAnyStoreAtEachEntryOfReplacement(t *testing.T) {
	t.Parallel()
	for step, isStep := range map[string]func(message) bool{"entry": message.entersJointMembership, "exit": message.leavesJointMembership} {
		for sourceIndex := range 2 {
			for lostIndex := range 4 {
				t.Run(fmt.Sprintf("%s,source=%d,lost=%d", step, sourceIndex, lostIndex), func(t *testing.T) {
					clustertest.RunInVirtualTime(t, func(t *testing.T) {
						f := startFixture(t, clustertest.Options{})
						f.transferLeader(leftRow, f.StoreNodes[0])
						f.setCell(leftRow, "before the move")
						target := f.AddStore()
						lost := f.StoreNodes[lostIndex]
						var hasStep atomic.Bool
						f.addFilter(func(m message) bool {
							if m.isInGroup(firstShardID) && isStep(m) && !hasStep.Swap(true) {
								return false
							}
							return hasStep.Load() && m.involvesNode(lost.Name)
						})
						cancelMove := f.startMove(f.StoreNodes[sourceIndex], target)
						f.waitUntil("the entry is sent", hasStep.Load)
						cancelMove()
						lost.Stop()
						require.Equal(t, "before the move", f.getCell(leftRow))
						f.setCell(leftRow, "after the loss")

						f.declareLost(lost)
						f.enableBalancer()
						f.waitForVoters(excludeNode(f.StoreNodes, lost)...)
						require.Equal(t, "after the loss", f.getCell(leftRow))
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
				f := startFixture(t, clustertest.Options{StoreCount: storeCount})
				source := f.StoreNodes[0]
				resumeTransfers := f.holdJointMembership(source, f.AddStore())
				f.setCell(leftRow, "while joint")
				resumeTransfers()
				f.waitForReplacement(source)
				require.Equal(t, storeCount, f.getShard(leftRow).Membership.CountVoters())
				require.Equal(t, "while joint", f.getCell(leftRow))
			})
		})
	}
}

func TestJointShardNeitherSplitsNorMerges(t *testing.T) {
	clustertest.RunInVirtualTime(t, func(t *testing.T) {
		f := startFixture(t, clustertest.Options{})
		f.splitShard(rightRow)
		source, target := f.StoreNodes[0], f.AddStore()
		resumeTransfers := f.holdJointMembership(source, target)
		// Both shards have voters on the same four stores.
		require.NoError(t, f.callRow(rightRow, newMove(f.getShard(rightRow).Id, 0, f.getStoreID(target))))
		requireFailure(t, pb.Failure_INVALID, f.requestMerge(leftRow, f.getShard(rightRow)))

		split := startCall(func() error { return f.callRow(boundaryRow, newSplit(boundaryRow)) })
		f.waitForMessages("a split is proposed", 1, func(m message) bool {
			return m.hasCommand(func(command *pb.Command) bool { return command.GetSplit() != nil })
		})
		require.True(t, f.getShard(leftRow).ContainsRow(encodeRow(boundaryRow)))
		resumeTransfers()
		require.NoError(t, <-split)
		require.Equal(t, 3, f.getShard(boundaryRow).Membership.CountVoters())
	})
}

func TestJointShardRecoversFromPowerLoss(t *testing.T) {
	clustertest.RunInVirtualTime(t, func(t *testing.T) {
		f := startFixture(t, clustertest.Options{})
		source := f.StoreNodes[0]
		resumeTransfers := f.holdJointMembership(source, f.AddStore())
		f.setCell(leftRow, "while joint")
		f.cutPower(rand.New(rand.NewPCG(1, 1)), f.StoreNodes...)
		resumeTransfers()
		for _, node := range f.StoreNodes {
			node.Start()
		}
		f.waitForReplacement(source)
		require.Equal(t, "while joint", f.getCell(leftRow))
		f.workload.verifyReplicas()
	})
}

// The replica starts from the joint membership of the snapshot, and applies the exit.
func TestVoterCatchesUpBySnapshotOfJointShard(t *testing.T) {
	clustertest.RunInVirtualTime(t, func(t *testing.T) {
		f := startFixture(t, clustertest.Options{LogRetentionBytes: smallLogRetentionBytes})
		source, lagging := f.StoreNodes[0], f.StoreNodes[2]
		f.transferLeader(leftRow, source)
		resumeEntries := f.withholdEntries(firstShardID, lagging)
		resumeTransfers := f.holdJointMembership(source, f.AddStore())
		f.resumeBySnapshot(resumeEntries, leftRow, lagging)
		f.waitUntil("the snapshot is installed", func() bool { return f.getLocalShard(lagging, leftRow).GetMembership().IsJoint() })
		f.StoreNodes[1].Stop()
		resumeTransfers()
		f.waitForReplacement(source)
		f.setCell(leftRow, "committed by the lagging and the new voter")
	})
}

// Half of the four voters survive, and are a majority of one set only.
func TestSalvageRecoversJointShard(t *testing.T) {
	t.Parallel()
	for _, lostIndex := range []int{0, 3} {
		t.Run(fmt.Sprint("lost=", lostIndex), func(t *testing.T) {
			clustertest.RunInVirtualTime(t, func(t *testing.T) {
				f := startFixture(t, clustertest.Options{})
				resumeTransfers := f.holdJointMembership(f.StoreNodes[0], f.AddStore())
				f.setCell(leftRow, "while joint")
				f.workload.verifyReplicas()
				require.Len(t, f.loseStores(f.StoreNodes[lostIndex], f.StoreNodes[1]), 1)
				resumeTransfers()
				require.Equal(t, "while joint", f.getCell(leftRow))
				f.enableBalancer()
				f.waitForVoters(f.StoreNodes...)
			})
		})
	}
}

func TestCoordinatorsCompleteReplacementAfterPowerLossWhileJoint(t *testing.T) {
	clustertest.RunInVirtualTime(t, func(t *testing.T) {
		f := startFixture(t, clustertest.Options{CoordinatorCount: 3, StoreCount: 1})
		f.waitForCoordinatorRecovery()
		shardID := f.allocateShardID()
		isExit := func(m message) bool { return m.isInGroup(coordinatorGroupID) && m.leavesJointMembership() }
		exitCount, resumeExit := f.countMessages(isExit), f.addFilter(isExit)
		restartWithDisk(f.CoordinatorNodes[0], vfs.NewCrashableMem())
		f.waitUntil("the exit is proposed", func() bool { return exitCount.Load() > 0 })
		f.cutPower(rand.New(rand.NewPCG(1, 1)), f.CoordinatorNodes...)
		resumeExit()
		for _, node := range f.CoordinatorNodes {
			node.Start()
		}
		for _, node := range f.CoordinatorNodes {
			f.waitForCoordinatorReadiness(node)
		}
		f.CoordinatorNodes[1].Stop()
		require.Greater(t, f.allocateShardID(), shardID)
	})
}
