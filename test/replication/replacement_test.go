package replication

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
	"google.golang.org/protobuf/proto"

	"github.com/cutwater/cutwater/clustertest"
	"github.com/cutwater/cutwater/internal/routing"
	"github.com/cutwater/cutwater/internal/rpc"
	"github.com/cutwater/cutwater/proto/pb"
)

// listMembershipChanges returns the changes that a Raft message carries. One without Changes
// leaves a joint membership.
func (m message) listMembershipChanges() (changes []*raftpb.ConfChangeV2) {
	for _, entry := range m.raft.GetEntries() {
		single, joint := &raftpb.ConfChange{}, &raftpb.ConfChangeV2{}
		if entry.Type == int32(raftpb.EntryConfChange) && proto.Unmarshal(entry.Data, single) == nil {
			changes = append(changes, single.AsV2())
		} else if entry.Type == int32(raftpb.EntryConfChangeV2) && proto.Unmarshal(entry.Data, joint) == nil {
			changes = append(changes, joint)
		}
	}
	return changes
}

// hasMembershipChange reports whether a Raft message carries a change of changeType.
func (m message) hasMembershipChange(changeType raftpb.ConfChangeType) bool {
	return slices.ContainsFunc(m.listMembershipChanges(), func(change *raftpb.ConfChangeV2) bool {
		return slices.ContainsFunc(change.Changes, func(single *raftpb.ConfChangeSingle) bool { return single.GetType() == changeType })
	})
}

// advanceTime lets the cluster run for duration, in which something must not happen.
func (f *fixture) advanceTime(duration time.Duration) {
	f.t.Helper()
	require.NoError(f.t, rpc.Sleep(f.ctx, duration))
}

// addStoreAs starts an empty store with a name, and at address unless that is empty.
func (f *fixture) addStoreAs(name, address string) *clustertest.Node {
	node := f.AddStore()
	node.Kill()
	if node.Name = name; address != "" {
		node.Address = address
	}
	restartWithDisk(node, vfs.NewCrashableMem())
	return node
}

func (f *fixture) listCoordinatorStates() (states []string) {
	for _, coordinator := range f.getStatus().Coordinators {
		states = append(states, coordinator.State)
	}
	return slices.Sorted(slices.Values(states))
}

// wipeCoordinator returns once the empty coordinator reports that it is ready.
func (f *fixture) wipeCoordinator(node *clustertest.Node) {
	f.t.Helper()
	restartWithDisk(node, vfs.NewCrashableMem())
	f.waitForCoordinatorReadiness(node)
}

func (f *fixture) waitForCoordinatorReadiness(node *clustertest.Node) {
	f.t.Helper()
	connection := pb.NewCoordinatorClient(f.dialNode(node))
	f.waitUntil(node.Name+" is ready", func() bool {
		identity, _ := connection.Identify(f.ctx, &pb.Empty{})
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
				f := startFixture(t, clustertest.Options{DeadStoreTimeout: time.Second})
				f.transferLeader(leftRow, f.StoreNodes[0])
				// With a balancer that has started, a namesake is promoted before Raft notices the silence.
				f.advanceTime(3 * time.Second)
				replacement := f.StoreNodes[2]
				replacedID := f.getStoreID(replacement)
				if replacement.Stop(); isNamesake {
					restartWithDisk(replacement, vfs.NewCrashableMem())
				} else {
					replacement = f.AddStore()
				}
				f.waitUntil("the replacement is registered", func() bool { return f.getStoreID(replacement) != replacedID })
				var hasPromotion atomic.Bool
				resumeMoves := f.addFilter(func(m message) bool {
					if m.isInGroup(firstShardID) && m.hasMembershipChange(raftpb.ConfChangeAddNode) {
						hasPromotion.Store(true)
					}
					return hasPromotion.Load() && m.request.GetMove() != nil
				})
				f.enableBalancer()
				f.waitUntil("the learner is promoted", hasPromotion.Load)
				f.setCell(leftRow, "before the second loss")

				replacement.Stop()
				resumeMoves()
				f.setCell(leftRow, "after the second loss")
				f.waitForVoters(f.StoreNodes[0], f.StoreNodes[1], f.AddStore())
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
				f := startFixture(t, clustertest.Options{CoordinatorCount: 3, StoreCount: 1})
				f.waitForCoordinatorRecovery()
				shardID := f.allocateShardID()
				f.wipeCoordinator(f.CoordinatorNodes[0])
				f.wipeCoordinator(f.CoordinatorNodes[secondIndex])
				require.Greater(t, f.allocateShardID(), shardID)
			})
		})
	}
}

func TestReplacedCoordinatorIsRemovedWhileAnotherIsDown(t *testing.T) {
	clustertest.RunInVirtualTime(t, func(t *testing.T) {
		f := startFixture(t, clustertest.Options{CoordinatorCount: 5, StoreCount: 1})
		f.waitForCoordinatorRecovery()
		nodes, shardID := f.CoordinatorNodes, f.allocateShardID()
		nodes[4].Stop()
		f.wipeCoordinator(nodes[3])
		nodes[2].Stop()
		require.Greater(t, f.allocateShardID(), shardID)

		// The member that was down has kept its vote.
		nodes[1].Stop()
		nodes[4].Start()
		require.Greater(t, f.allocateShardID(), shardID)
	})
}

// An earlier release could leave six voters at five addresses. After the restart of the
// upgrade, the leader has seen neither the replaced member nor the one that is down.
func TestSurplusCoordinatorVoterIsRemovedAfterRestart(t *testing.T) {
	clustertest.RunInVirtualTime(t, func(t *testing.T) {
		f := startFixture(t, clustertest.Options{CoordinatorCount: 6, StoreCount: 1})
		f.waitForCoordinatorRecovery()
		nodes, shardID := f.CoordinatorNodes, f.allocateShardID()
		for _, node := range nodes {
			node.Stop()
		}
		f.CoordinatorNodes = nodes[:5]
		for _, node := range nodes[:4] {
			node.Start()
		}
		f.waitForCoordinatorReadiness(nodes[3])
		nodes[3].Stop()
		require.Greater(t, f.allocateShardID(), shardID)

		nodes[3].Start()
		nodes[4].Start()
		f.waitUntil("all five are voters", func() bool {
			return slices.Equal(f.listCoordinatorStates(), []string{"follower", "follower", "follower", "follower", "leader"})
		})
	})
}

// Failure: the replacement has sent the coordinators' leader no recent heartbeat, as after a
// failover or during a restart, and so the former store marks it as lost.
func TestFormerStoreDoesNotEvictItsReplacement(t *testing.T) {
	clustertest.RunInVirtualTime(t, func(t *testing.T) {
		f := startFixture(t, clustertest.Options{})
		former := f.StoreNodes[2]
		formerID := f.getStoreID(former)
		former.Stop()
		f.advanceTime(3 * time.Second)
		replacement := f.addStoreAs(former.Name, "")
		f.waitUntil("the replacement is registered", func() bool { return f.getStoreID(replacement) != formerID })
		f.enableBalancer()
		f.waitForVoters(f.StoreNodes[0], f.StoreNodes[1], replacement)

		replacement.Stop()
		f.advanceTime(3 * time.Second)
		former.Start()
		require.ErrorContains(t, f.waitForExit(former), "is in use")
		replacement.Start()
		f.waitForVoters(f.StoreNodes[0], f.StoreNodes[1], replacement)
		f.workload.verifyReplicas()

		// The remedy that the error names.
		replacement.Stop()
		f.retryUntilSuccess("declare the replacement lost", func() error { return f.client.DeclareLost(f.ctx, replacement.Name) })
		former.Start()
		f.waitUntil("the former store is registered", func() bool { return f.getStoreID(former) == formerID })
	})
}

func TestNewLeaderLetsNoEmptyNamesakeEvictRunningStore(t *testing.T) {
	clustertest.RunInVirtualTime(t, func(t *testing.T) {
		f := startFixture(t, clustertest.Options{StoreCount: 1})
		running, coordinator := f.StoreNodes[0], f.CoordinatorNodes[0]
		reconnect := f.addFilter(func(m message) bool { return m.from == running.Name && m.to == coordinator.Name })
		coordinator.Stop()
		coordinator.Start()
		f.getStatus()
		sendHeartbeat := func(ctx context.Context) error {
			_, err := routing.CallCoordinator(ctx, f.router, pb.CoordinatorClient.Heartbeat, &pb.HeartbeatRequest{Store: &pb.StoreRecord{NodeId: 1, Name: running.Name, Address: "another-address"}})
			return err
		}
		ctx, cancel := context.WithTimeout(f.ctx, 500*time.Millisecond)
		defer cancel()
		require.ErrorIs(t, sendHeartbeat(ctx), context.DeadlineExceeded)
		reconnect()
		require.ErrorContains(t, sendHeartbeat(f.ctx), "is in use")
	})
}

// Failure: the store that is down counts as lost, so the one that was rolled back recovers
// without it, from a replica that lacks the commit.
func TestStoreWhoseAddressIsTakenIsNotLost(t *testing.T) {
	clustertest.RunInVirtualTime(t, func(t *testing.T) {
		f := startFixture(t, clustertest.Options{})
		down, rolledBack, lagging := f.StoreNodes[0], f.StoreNodes[1], f.StoreNodes[2]
		f.transferLeader(leftRow, down)
		f.workload.verifyReplicas()
		reconnect := f.isolateReplica(firstShardID, lagging.Name)
		oldDisk := rolledBack.CopyDisk()
		f.setCell(leftRow, "committed")
		down.Stop()
		restartWithDisk(rolledBack, oldDisk)
		reconnect()
		other := f.addStoreAs("other", down.Address)
		f.getStoreID(other)
		f.advanceTime(10 * time.Second)

		other.Stop()
		down.Start()
		require.Equal(t, "committed", f.getCell(leftRow))
	})
}

func TestStoreWithoutNameDoesNotMarkFormerHolderOfItsAddressAsLost(t *testing.T) {
	clustertest.RunInVirtualTime(t, func(t *testing.T) {
		f := startFixture(t, clustertest.Options{StoreCount: 1})
		const address = "reused-address"
		for nodeID := range uint64(2) {
			_, err := routing.CallCoordinator(f.ctx, f.router, pb.CoordinatorClient.Heartbeat, &pb.HeartbeatRequest{Store: &pb.StoreRecord{NodeId: nodeID + 1, Name: address, Address: address}})
			require.NoError(t, err)
			f.advanceTime(3 * time.Second)
		}
		require.Len(t, f.getStatus().Stores, 3)
		require.ErrorContains(t, f.client.DeclareLost(f.ctx, address), "give the ID instead")
		require.NoError(t, f.client.DeclareLost(f.ctx, "0000000000000001"))
		require.Len(t, f.getStatus().Stores, 2)
	})
}

func TestDelayedHeartbeatDoesNotUndoDeclarationOfLoss(t *testing.T) {
	clustertest.RunInVirtualTime(t, func(t *testing.T) {
		f := startFixture(t, clustertest.Options{})
		lost := f.StoreNodes[2]
		lostID := f.getStoreID(lost)
		directory := f.router.GetDirectory()
		delayed := &pb.HeartbeatRequest{ClusterId: f.getStatus().History.ClusterId, Store: directory.Stores[lostID], DirectoryVersion: directory.Version}
		isLost := func() bool {
			return slices.ContainsFunc(f.getStatus().Stores, func(status *pb.StoreStatus) bool { return status.State == "lost" })
		}
		reconnect := f.addFilter(func(m message) bool { return m.from == lost.Name })
		f.declareLost(lost)
		_, err := routing.CallCoordinator(f.ctx, f.router, pb.CoordinatorClient.Heartbeat, delayed)
		require.NoError(t, err)
		require.True(t, isLost())

		reconnect()
		f.waitUntil("the running store is no longer lost", func() bool { return !isLost() })
	})
}

// Failure: the move waits for good to remove its source first. The source was dead when the move
// began, but has returned, and the quorum needs it because another voter is gone.
func TestMoveEndsIfItsDeadSourceReturnsAndAnotherVoterIsGone(t *testing.T) {
	clustertest.RunInVirtualTime(t, func(t *testing.T) {
		f := startFixture(t, clustertest.Options{})
		f.transferLeader(leftRow, f.StoreNodes[0])
		sourceID, targetID := f.getStoreID(f.StoreNodes[1]), f.getStoreID(f.AddStore())
		f.StoreNodes[2].Stop()
		f.advanceTime(3 * time.Second)
		move := newMove(firstShardID, sourceID, targetID)
		move.GetMove().MinVoterCount = 3
		ctx, cancel := context.WithTimeout(f.ctx, 30*time.Second)
		defer cancel()
		_, err := f.router.CallRow(ctx, encodeRow(leftRow), move)
		require.NoError(t, err)
		membership := f.getShard(leftRow).Membership
		require.Nil(t, membership.FindNode(sourceID))
		require.Equal(t, 3, membership.CountVoters())
	})
}

// Failure: the source is removed before the promotion although it answers.
// The promotion then needs both other voters.
func TestMovePromotesFirstIfItsDeadSourceHasReturned(t *testing.T) {
	clustertest.RunInVirtualTime(t, func(t *testing.T) {
		f := startFixture(t, clustertest.Options{})
		f.transferLeader(leftRow, f.StoreNodes[0])
		sourceID, target := f.getStoreID(f.StoreNodes[1]), f.AddStore()
		targetID := f.getStoreID(target)
		// The third voter fails silently once the learner has answered, and so still counts as live.
		var hasFailed atomic.Bool
		f.addFilter(func(m message) bool {
			if m.from == target.Name && m.isInGroup(firstShardID) && m.hasType(raftpb.MsgAppResp) {
				hasFailed.Store(true)
			}
			return hasFailed.Load() && m.involvesNode(f.StoreNodes[2].Name)
		})
		move := newMove(firstShardID, sourceID, targetID)
		move.GetMove().MinVoterCount = 3
		ctx, cancel := context.WithTimeout(f.ctx, 30*time.Second)
		defer cancel()
		_, err := f.router.CallRow(ctx, encodeRow(leftRow), move)
		require.NoError(t, err)
		f.setCell(leftRow, "committed by the leader and the new voter")
	})
}

// A voter is lost during the promotion of a learner, and the source of the move then catches up.
// Failure: the source has been removed, so the two remaining voters were the quorum.
func TestShardSurvivesLossOfVoterAtPromotionIfSourceReturns(t *testing.T) {
	t.Parallel()
	for _, isSourceSilent := range []bool{false, true} {
		t.Run(fmt.Sprint("isSourceSilent=", isSourceSilent), func(t *testing.T) {
			clustertest.RunInVirtualTime(t, func(t *testing.T) {
				f := startFixture(t, clustertest.Options{})
				f.transferLeader(leftRow, f.StoreNodes[0])
				source, lost := f.StoreNodes[1], f.StoreNodes[2]
				move := newMove(firstShardID, f.getStoreID(source), f.getStoreID(f.AddStore()))
				move.GetMove().MinVoterCount = 3
				var hasPromotion atomic.Bool
				f.addFilter(func(m message) bool {
					if m.isInGroup(firstShardID) && m.hasMembershipChange(raftpb.ConfChangeAddNode) {
						hasPromotion.Store(true)
					}
					if hasPromotion.Load() {
						return m.involvesNode(lost.Name)
					}
					return m.isInGroup(firstShardID) && m.involvesNode(source.Name) && (isSourceSilent || m.hasType(raftpb.MsgApp))
				})
				for index := range 300 {
					f.setCell(leftRow, fmt.Sprint(index))
				}
				f.advanceTime(3 * time.Second)
				ctx, cancel := context.WithTimeout(f.ctx, 30*time.Second)
				defer cancel()
				_, err := f.router.CallRow(ctx, encodeRow(leftRow), move)
				require.True(t, hasPromotion.Load())
				require.NoError(t, err)
			})
		})
	}
}

// Failure: the failed voter still counts as live, and the source commits its own removal on its return.
func TestMoveAppendsNoRemovalAfterAnotherVoterHasFailed(t *testing.T) {
	clustertest.RunInVirtualTime(t, func(t *testing.T) {
		f := startFixture(t, clustertest.Options{})
		f.transferLeader(leftRow, f.StoreNodes[0])
		source, failed, target := f.StoreNodes[1], f.StoreNodes[2], f.AddStore()
		move := newMove(firstShardID, f.getStoreID(source), f.getStoreID(target))
		move.GetMove().MinVoterCount = 3
		reconnectSource := f.isolateReplica(firstShardID, source.Name)
		f.advanceTime(3 * time.Second)
		var hasFailed atomic.Bool
		f.addFilter(func(m message) bool {
			if m.from == target.Name && m.isInGroup(firstShardID) && m.hasType(raftpb.MsgAppResp) {
				hasFailed.Store(true)
			}
			return hasFailed.Load() && m.involvesNode(failed.Name)
		})
		ctx, cancel := context.WithTimeout(f.ctx, 10*time.Second)
		defer cancel()
		_, err := f.router.CallRow(ctx, encodeRow(leftRow), move)
		require.Error(t, err)
		require.True(t, hasFailed.Load())
		reconnectSource()
		f.advanceTime(10 * time.Second)
		ctx, cancel = context.WithTimeout(f.ctx, 30*time.Second)
		defer cancel()
		_, err = f.router.CallRow(ctx, encodeRow(leftRow), move)
		require.NoError(t, err)
	})
}
