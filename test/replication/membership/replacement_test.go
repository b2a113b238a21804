package membership

import (
	"context"
	"fmt"
	"slices"
	"sync/atomic"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"
	"go.etcd.io/raft/v3/raftpb"

	"github.com/cutwater/cutwater/client/admin"
	"github.com/cutwater/cutwater/clustertest"
	"github.com/cutwater/cutwater/internal/network/routing"
	"github.com/cutwater/cutwater/internal/network/rpc"
	"github.com/cutwater/cutwater/proto/pb"
	"github.com/cutwater/cutwater/test/replication/fixture"
)

func listCoordinatorStates(f *fixture.Fixture) (states []string) {
	for _, coordinator := range f.GetStatus().Coordinators {
		states = append(states, coordinator.State)
	}
	return slices.Sorted(slices.Values(states))
}

// wipeCoordinator returns once the empty coordinator reports that it is ready.
func wipeCoordinator(f *fixture.Fixture, node *clustertest.Node) {
	f.T.Helper()
	fixture.RestartWithDisk(node, vfs.NewCrashableMem())
	waitForCoordinatorReadiness(f, node)
}

func waitForCoordinatorReadiness(f *fixture.Fixture, node *clustertest.Node) {
	f.T.Helper()
	connection := pb.NewCoordinatorClient(f.DialNode(node))
	f.WaitUntil(node.Name+" is ready", func() bool {
		identity, _ := connection.Identify(f.Ctx, &pb.Empty{})
		return identity.GetIsReady()
	})
}

// Failure: the promotion precedes the removal of the voter that is gone, so the shard needs
// three of four voters, and with them the new disk.
func TestShardSurvivesLossOfReplacementAtItsPromotion(t *testing.T) {
	t.Parallel()
	for _, isNamesake := range []bool{true, false} {
		t.Run(fmt.Sprintf("isNamesake=%t", isNamesake), func(t *testing.T) {
			clustertest.RunInVirtualTime(t, func(t *testing.T) {
				f := fixture.Start(t, clustertest.Options{DeadStoreTimeout: time.Second})
				f.TransferLeader(fixture.LeftRow, f.StoreNodes[0])
				// With a balancer that has started, a namesake is promoted before Raft notices the silence.
				f.AdvanceTime(3 * time.Second)
				replacement := f.StoreNodes[2]
				replacedID := f.GetStoreID(replacement)
				if replacement.Stop(); isNamesake {
					fixture.RestartWithDisk(replacement, vfs.NewCrashableMem())
				} else {
					replacement = f.AddStore()
				}
				f.WaitUntil("the replacement is registered", func() bool { return f.GetStoreID(replacement) != replacedID })
				var hasPromotion atomic.Bool
				resumeMoves := f.AddFilter(func(m fixture.Message) bool {
					if m.IsInGroup(fixture.FirstShardID) && m.HasMembershipChange(raftpb.ConfChangeAddNode) {
						hasPromotion.Store(true)
					}
					return hasPromotion.Load() && m.Request.GetMove() != nil
				})
				f.EnableBalancer()
				f.WaitUntil("the learner is promoted", hasPromotion.Load)
				f.SetCell(fixture.LeftRow, "before the second loss")

				replacement.Stop()
				resumeMoves()
				f.SetCell(fixture.LeftRow, "after the second loss")
				f.WaitForVoters(f.StoreNodes[0], f.StoreNodes[1], f.AddStore())
			})
		})
	}
}

// Failure: the replacement is ready while the replaced member still counts toward the quorum.
func TestCoordinatorCanBeWipedOnceLastReplacementIsReady(t *testing.T) {
	t.Parallel()
	for name, secondIndex := range map[string]int{"the replacement": 0, "another member": 1} {
		t.Run(name, func(t *testing.T) {
			clustertest.RunInVirtualTime(t, func(t *testing.T) {
				f := fixture.Start(t, clustertest.Options{CoordinatorCount: 3, StoreCount: 1})
				f.WaitForCoordinatorRecovery()
				shardID := f.AllocateShardID()
				wipeCoordinator(f, f.CoordinatorNodes[0])
				wipeCoordinator(f, f.CoordinatorNodes[secondIndex])
				require.Greater(t, f.AllocateShardID(), shardID)
			})
		})
	}
}

func TestReplacedCoordinatorIsRemovedWhileAnotherIsDown(t *testing.T) {
	clustertest.RunInVirtualTime(t, func(t *testing.T) {
		f := fixture.Start(t, clustertest.Options{CoordinatorCount: 5, StoreCount: 1})
		f.WaitForCoordinatorRecovery()
		nodes, shardID := f.CoordinatorNodes, f.AllocateShardID()
		nodes[4].Stop()
		wipeCoordinator(f, nodes[3])
		nodes[2].Stop()
		require.Greater(t, f.AllocateShardID(), shardID)

		// The member that was down has kept its vote.
		nodes[1].Stop()
		nodes[4].Start()
		require.Greater(t, f.AllocateShardID(), shardID)
	})
}

// An earlier release could leave six voters at five addresses. After the restart of the
// upgrade, the leader has seen neither the replaced member nor the one that is down.
func TestSurplusCoordinatorVoterIsRemovedAfterRestart(t *testing.T) {
	clustertest.RunInVirtualTime(t, func(t *testing.T) {
		f := fixture.Start(t, clustertest.Options{CoordinatorCount: 6, StoreCount: 1})
		f.WaitForCoordinatorRecovery()
		nodes, shardID := f.CoordinatorNodes, f.AllocateShardID()
		for _, node := range nodes {
			node.Stop()
		}
		f.CoordinatorNodes = nodes[:5]
		for _, node := range nodes[:4] {
			node.Start()
		}
		waitForCoordinatorReadiness(f, nodes[3])
		nodes[3].Stop()
		require.Greater(t, f.AllocateShardID(), shardID)

		nodes[3].Start()
		nodes[4].Start()
		f.WaitUntil("all five are voters", func() bool {
			return slices.Equal(listCoordinatorStates(f), []string{"follower", "follower", "follower", "follower", "leader"})
		})
	})
}

// Failure: the replacement has sent the coordinators' leader no recent heartbeat, as after a
// failover or during a restart, and so the former store marks it as lost.
func TestFormerStoreDoesNotEvictItsReplacement(t *testing.T) {
	clustertest.RunInVirtualTime(t, func(t *testing.T) {
		f := fixture.Start(t, clustertest.Options{})
		former := f.StoreNodes[2]
		formerID := f.GetStoreID(former)
		former.Stop()
		f.AdvanceTime(3 * time.Second)
		replacement := f.AddStoreAs(former.Name, "")
		f.WaitUntil("the replacement is registered", func() bool { return f.GetStoreID(replacement) != formerID })
		f.EnableBalancer()
		f.WaitForVoters(f.StoreNodes[0], f.StoreNodes[1], replacement)

		replacement.Stop()
		f.AdvanceTime(3 * time.Second)
		former.Start()
		require.ErrorContains(t, f.WaitForExit(former), "is in use")
		replacement.Start()
		f.WaitForVoters(f.StoreNodes[0], f.StoreNodes[1], replacement)
		f.Workload.VerifyReplicas()

		// The remedy that the error names.
		replacement.Stop()
		f.RetryUntilSuccess("declare the replacement lost", func() error { return admin.New(f.Client).DeclareLost(f.Ctx, replacement.Name) })
		former.Start()
		f.WaitUntil("the former store is registered", func() bool { return f.GetStoreID(former) == formerID })
	})
}

func TestNewLeaderLetsNoEmptyNamesakeEvictRunningStore(t *testing.T) {
	clustertest.RunInVirtualTime(t, func(t *testing.T) {
		f := fixture.Start(t, clustertest.Options{StoreCount: 1})
		running, coordinator := f.StoreNodes[0], f.CoordinatorNodes[0]
		reconnect := f.AddFilter(func(m fixture.Message) bool { return m.From == running.Name && m.To == coordinator.Name })
		coordinator.Stop()
		coordinator.Start()
		f.GetStatus()
		sendHeartbeat := func(ctx context.Context) error {
			_, err := routing.CallCoordinator(ctx, f.Router, pb.CoordinatorClient.Heartbeat, &pb.HeartbeatRequest{Usage: &pb.ProcessUsage{Build: rpc.GetBuild()}, Store: &pb.StoreRecord{NodeId: 1, Name: running.Name, Address: "another-address"}})
			return err
		}
		ctx, cancel := context.WithTimeout(f.Ctx, 500*time.Millisecond)
		defer cancel()
		require.ErrorIs(t, sendHeartbeat(ctx), context.DeadlineExceeded)
		reconnect()
		require.ErrorContains(t, sendHeartbeat(f.Ctx), "is in use")
	})
}

// Failure: the store that is down counts as lost, so the one that was rolled back recovers
// without it, from a replica that lacks the commit.
func TestStoreWhoseAddressIsTakenIsNotLost(t *testing.T) {
	clustertest.RunInVirtualTime(t, func(t *testing.T) {
		f := fixture.Start(t, clustertest.Options{})
		down, rolledBack, lagging := f.StoreNodes[0], f.StoreNodes[1], f.StoreNodes[2]
		f.TransferLeader(fixture.LeftRow, down)
		f.Workload.VerifyReplicas()
		reconnect := f.IsolateReplica(fixture.FirstShardID, lagging.Name)
		oldDisk := rolledBack.CopyDisk()
		f.SetCell(fixture.LeftRow, "committed")
		down.Stop()
		fixture.RestartWithDisk(rolledBack, oldDisk)
		reconnect()
		other := f.AddStoreAs("other", down.Address)
		f.GetStoreID(other)
		f.AdvanceTime(10 * time.Second)

		other.Stop()
		down.Start()
		require.Equal(t, "committed", f.GetCell(fixture.LeftRow))
	})
}

func TestStoreWithoutNameDoesNotMarkFormerHolderOfItsAddressAsLost(t *testing.T) {
	clustertest.RunInVirtualTime(t, func(t *testing.T) {
		f := fixture.Start(t, clustertest.Options{StoreCount: 1})
		const address = "reused-address"
		for nodeID := range uint64(2) {
			_, err := routing.CallCoordinator(f.Ctx, f.Router, pb.CoordinatorClient.Heartbeat, &pb.HeartbeatRequest{Usage: &pb.ProcessUsage{Build: rpc.GetBuild()}, Store: &pb.StoreRecord{NodeId: nodeID + 1, Name: address, Address: address}})
			require.NoError(t, err)
			f.AdvanceTime(3 * time.Second)
		}
		require.Len(t, f.GetStatus().Stores, 3)
		require.ErrorContains(t, admin.New(f.Client).DeclareLost(f.Ctx, address), "give the ID instead")
		require.NoError(t, admin.New(f.Client).DeclareLost(f.Ctx, "0000000000000001"))
		require.Len(t, f.GetStatus().Stores, 2)
	})
}

func TestDelayedHeartbeatDoesNotUndoDeclarationOfLoss(t *testing.T) {
	clustertest.RunInVirtualTime(t, func(t *testing.T) {
		f := fixture.Start(t, clustertest.Options{})
		lost := f.StoreNodes[2]
		lostID := f.GetStoreID(lost)
		directory := f.Router.GetDirectory()
		delayed := &pb.HeartbeatRequest{Usage: &pb.ProcessUsage{Build: rpc.GetBuild()}, ClusterId: f.GetStatus().History.ClusterId, Store: directory.Stores[lostID], DirectoryVersion: directory.Version}
		isLost := func() bool {
			return slices.ContainsFunc(f.GetStatus().Stores, func(status *pb.StoreStatus) bool { return status.State == "lost" })
		}
		reconnect := f.AddFilter(func(m fixture.Message) bool { return m.From == lost.Name })
		f.DeclareLost(lost)
		_, err := routing.CallCoordinator(f.Ctx, f.Router, pb.CoordinatorClient.Heartbeat, delayed)
		require.NoError(t, err)
		require.True(t, isLost())

		reconnect()
		f.WaitUntil("the running store is no longer lost", func() bool { return !isLost() })
	})
}

// Failure: the move waits for good to remove its source first. The source was dead when the move
// began, but has returned, and the quorum needs it because another voter is gone.
func TestMoveEndsIfItsDeadSourceReturnsAndAnotherVoterIsGone(t *testing.T) {
	clustertest.RunInVirtualTime(t, func(t *testing.T) {
		f := fixture.Start(t, clustertest.Options{})
		f.TransferLeader(fixture.LeftRow, f.StoreNodes[0])
		sourceID, targetID := f.GetStoreID(f.StoreNodes[1]), f.GetStoreID(f.AddStore())
		f.StoreNodes[2].Stop()
		f.AdvanceTime(3 * time.Second)
		move := fixture.NewMove(fixture.FirstShardID, sourceID, targetID)
		move.GetMove().MinVoterCount = 3
		ctx, cancel := context.WithTimeout(f.Ctx, 30*time.Second)
		defer cancel()
		_, err := f.Router.CallRow(ctx, fixture.EncodeRow(fixture.LeftRow), move)
		require.NoError(t, err)
		membership := f.GetShard(fixture.LeftRow).Membership
		require.Nil(t, membership.FindNode(sourceID))
		require.Equal(t, 3, membership.CountVoters())
	})
}

// Failure: the source is removed before the promotion although it answers.
// The promotion then needs both other voters.
func TestMovePromotesFirstIfItsDeadSourceHasReturned(t *testing.T) {
	clustertest.RunInVirtualTime(t, func(t *testing.T) {
		f := fixture.Start(t, clustertest.Options{})
		f.TransferLeader(fixture.LeftRow, f.StoreNodes[0])
		sourceID, target := f.GetStoreID(f.StoreNodes[1]), f.AddStore()
		targetID := f.GetStoreID(target)
		// The third voter fails silently once the learner has answered, and so still counts as live.
		var hasFailed atomic.Bool
		f.AddFilter(func(m fixture.Message) bool {
			if m.From == target.Name && m.IsInGroup(fixture.FirstShardID) && m.HasType(raftpb.MsgAppResp) {
				hasFailed.Store(true)
			}
			return hasFailed.Load() && m.InvolvesNode(f.StoreNodes[2].Name)
		})
		move := fixture.NewMove(fixture.FirstShardID, sourceID, targetID)
		move.GetMove().MinVoterCount = 3
		ctx, cancel := context.WithTimeout(f.Ctx, 30*time.Second)
		defer cancel()
		_, err := f.Router.CallRow(ctx, fixture.EncodeRow(fixture.LeftRow), move)
		require.NoError(t, err)
		f.SetCell(fixture.LeftRow, "committed by the leader and the new voter")
	})
}

// A voter is lost during the promotion of a learner, and the source of the move then catches up.
// Failure: the source has been removed, so the two remaining voters were the quorum.
func TestShardSurvivesLossOfVoterAtPromotionIfSourceReturns(t *testing.T) {
	t.Parallel()
	for _, isSourceSilent := range []bool{false, true} {
		t.Run(fmt.Sprint("isSourceSilent=", isSourceSilent), func(t *testing.T) {
			clustertest.RunInVirtualTime(t, func(t *testing.T) {
				f := fixture.Start(t, clustertest.Options{})
				f.TransferLeader(fixture.LeftRow, f.StoreNodes[0])
				source, lost := f.StoreNodes[1], f.StoreNodes[2]
				move := fixture.NewMove(fixture.FirstShardID, f.GetStoreID(source), f.GetStoreID(f.AddStore()))
				move.GetMove().MinVoterCount = 3
				var hasPromotion atomic.Bool
				f.AddFilter(func(m fixture.Message) bool {
					if m.IsInGroup(fixture.FirstShardID) && m.HasMembershipChange(raftpb.ConfChangeAddNode) {
						hasPromotion.Store(true)
					}
					if hasPromotion.Load() {
						return m.InvolvesNode(lost.Name)
					}
					return m.IsInGroup(fixture.FirstShardID) && m.InvolvesNode(source.Name) && (isSourceSilent || m.HasType(raftpb.MsgApp))
				})
				for index := range 300 {
					f.SetCell(fixture.LeftRow, fmt.Sprint(index))
				}
				f.AdvanceTime(3 * time.Second)
				ctx, cancel := context.WithTimeout(f.Ctx, 30*time.Second)
				defer cancel()
				_, err := f.Router.CallRow(ctx, fixture.EncodeRow(fixture.LeftRow), move)
				require.True(t, hasPromotion.Load())
				require.NoError(t, err)
			})
		})
	}
}

// Failure: the failed voter still counts as live, and the source commits its own removal on its return.
func TestMoveAppendsNoRemovalAfterAnotherVoterHasFailed(t *testing.T) {
	clustertest.RunInVirtualTime(t, func(t *testing.T) {
		f := fixture.Start(t, clustertest.Options{})
		f.TransferLeader(fixture.LeftRow, f.StoreNodes[0])
		source, failed, target := f.StoreNodes[1], f.StoreNodes[2], f.AddStore()
		move := fixture.NewMove(fixture.FirstShardID, f.GetStoreID(source), f.GetStoreID(target))
		move.GetMove().MinVoterCount = 3
		reconnectSource := f.IsolateReplica(fixture.FirstShardID, source.Name)
		f.AdvanceTime(3 * time.Second)
		var hasFailed atomic.Bool
		f.AddFilter(func(m fixture.Message) bool {
			if m.From == target.Name && m.IsInGroup(fixture.FirstShardID) && m.HasType(raftpb.MsgAppResp) {
				hasFailed.Store(true)
			}
			return hasFailed.Load() && m.InvolvesNode(failed.Name)
		})
		ctx, cancel := context.WithTimeout(f.Ctx, 10*time.Second)
		defer cancel()
		_, err := f.Router.CallRow(ctx, fixture.EncodeRow(fixture.LeftRow), move)
		require.Error(t, err)
		require.True(t, hasFailed.Load())
		reconnectSource()
		f.AdvanceTime(10 * time.Second)
		ctx, cancel = context.WithTimeout(f.Ctx, 30*time.Second)
		defer cancel()
		_, err = f.Router.CallRow(ctx, fixture.EncodeRow(fixture.LeftRow), move)
		require.NoError(t, err)
	})
}
