package replication

import (
	"context"
	"slices"
	"sync/atomic"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"
	"go.etcd.io/raft/v3/raftpb"

	"github.com/cutwater/cutwater/clustertest"
	"github.com/cutwater/cutwater/proto/pb"
)

// electionDuration is the virtual time in which a group that is able to elect a leader does so.
const electionDuration = 15 * time.Second

// requireNoLeader fails if node answers a read of row as its leader within electionDuration.
func (f *fixture) requireNoLeader(node *clustertest.Node, row string) {
	f.t.Helper()
	nodeID := f.getStoreID(node)
	for deadline := time.Now().Add(electionDuration); time.Now().Before(deadline); time.Sleep(100 * time.Millisecond) {
		_, err := f.callStore(nodeID, newRead(row, f.allocateTimestamp()))
		requireFailure(f.t, pb.Failure_WRONG_STORE, err)
	}
}

// Failure: a disk remembers that it is the only voter, and elects itself beside the real group.
func TestRolledBackSoleVoterDoesNotElectItself(t *testing.T) {
	t.Parallel()
	for name, isMerged := range map[string]bool{"shard has grown": false, "shard was merged away": true} {
		t.Run(name, func(t *testing.T) {
			clustertest.RunInVirtualTime(t, func(t *testing.T) {
				f := startFixture(t, clustertest.Options{StoreCount: 1})
				rolledBack := f.StoreNodes[0]
				if f.setCell(rightRow, "old"); isMerged {
					f.splitShard(boundaryRow)
				}
				disk := f.copyCurrentDisk(rolledBack)
				if isMerged {
					f.mergeShards(leftRow, rightRow)
				}
				f.addVoter(f.AddStore())
				f.addVoter(f.AddStore())
				f.setCell(rightRow, "new")
				reconnect := f.addFilter(func(m message) bool { return m.involvesNode(rolledBack.Name) && (m.raft != nil || m.chunk != nil) })
				restartWithDisk(rolledBack, disk)
				f.requireNoLeader(rolledBack, rightRow)
				reconnect()
				f.transferLeader(rightRow, rolledBack)
				require.Equal(t, "new", f.getCell(rightRow))
				f.workload.verifyReplicas()
			})
		})
	}
}

// Failure: the disk names three members. One has since been removed while it was down, and
// one is lost. The two that run form a quorum of that membership.
func TestRolledBackStoreRevivesNoFormerMembership(t *testing.T) {
	clustertest.RunInVirtualTime(t, func(t *testing.T) {
		f := startFixture(t, clustertest.Options{})
		rolledBack, removed, wiped, spare := f.StoreNodes[0], f.StoreNodes[1], f.StoreNodes[2], f.AddStore()
		f.setCell(leftRow, "old")
		disk, wipedID := f.copyCurrentDisk(rolledBack), f.getStoreID(wiped)
		f.transferLeader(leftRow, rolledBack)
		removed.Stop()
		f.moveReplica(leftRow, removed, spare)
		restartWithDisk(wiped, vfs.NewCrashableMem())
		f.waitUntil("the wiped store has a new identity", func() bool { return f.getStoreID(wiped) != wipedID })
		request := newMove(firstShardID, wipedID, f.getStoreID(wiped))
		f.retryUntilSuccess("replace the lost replica", func() error { return f.callRow(leftRow, request) })
		f.setCell(leftRow, "new")

		wiped.Stop()
		spare.Stop()
		restartWithDisk(rolledBack, disk)
		removed.Start()
		f.requireNoLeader(rolledBack, leftRow)
		f.requireNoLeader(removed, leftRow)
		wiped.Start()
		spare.Start()
		require.Equal(t, "new", f.getCell(leftRow))
	})
}

// Of four voters, the leader removes a dead one, reports that, and is lost before the other two
// learn that the removal is committed. They are a quorum only of the new membership.
func TestSurvivorsLearnOfRemovalFromCoordinators(t *testing.T) {
	clustertest.RunInVirtualTime(t, func(t *testing.T) {
		f := startFixture(t, clustertest.Options{})
		leader, dead := f.StoreNodes[0], f.StoreNodes[1]
		f.addVoter(f.AddStore())
		f.transferLeader(leftRow, leader)
		f.setCell(leftRow, "value")
		leaderID, request := f.getStoreID(leader), newMove(firstShardID, f.getStoreID(dead), 0)
		var removalIndex atomic.Uint64
		f.addFilter(func(m message) bool {
			if m.from != leader.Name || !m.isInGroup(firstShardID) {
				return false
			}
			for _, entry := range m.raft.Entries {
				if entry.Type != 0 {
					removalIndex.CompareAndSwap(0, entry.Index)
				}
			}
			return removalIndex.Load() != 0 && m.raft.Commit >= removalIndex.Load()
		})
		dead.Stop()
		f.startTask(func(context.Context) { _, _ = f.callStore(leaderID, request) })
		f.waitUntil("the removal is reported", func() bool {
			return removalIndex.Load() != 0 && len(f.getStatus().Shards[0].Report.Shard.Membership.Members) == 3
		})
		leader.Stop()
		require.Equal(t, "value", f.getCell(leftRow))
	})
}

// resizeCoordinators restarts the nodes with the list of their addresses, and waits until they
// are the voters.
func (f *fixture) resizeCoordinators(nodes []*clustertest.Node) {
	f.t.Helper()
	for _, node := range f.CoordinatorNodes {
		node.Stop()
	}
	f.CoordinatorNodes = nodes
	for _, node := range nodes {
		node.Start()
	}
	f.waitForCoordinatorMembers()
}

// waitForCoordinatorMembers returns once each coordinator has stored that they all are the voters.
func (f *fixture) waitForCoordinatorMembers() {
	f.t.Helper()
	var clients []pb.CoordinatorClient
	for _, node := range f.CoordinatorNodes {
		clients = append(clients, pb.NewCoordinatorClient(f.dialNode(node)))
	}
	for _, client := range clients {
		f.waitUntil("the coordinators are the voters", func() bool {
			response, err := client.GetPeerMembership(f.ctx, &pb.Empty{})
			membership := response.GetMembership()
			return err == nil && membership.CountVoters() == len(clients) && !slices.ContainsFunc(clients, func(other pb.CoordinatorClient) bool {
				identity, err := other.Identify(f.ctx, &pb.Empty{})
				return err != nil || membership.FindNode(identity.NodeId) == nil || membership.FindNode(identity.NodeId).IsLearner
			})
		})
	}
}

// growCoordinators makes a group of five into one of three, and then into one of five again.
// It returns the disks of the three.
func (f *fixture) growCoordinators() (disks []*vfs.MemFS) {
	nodes := f.CoordinatorNodes
	f.waitForCoordinatorMembers()
	f.resizeCoordinators(nodes[:3])
	for _, node := range nodes[:3] {
		f.allocateShardID()
		disks = append(disks, node.CopyDisk())
	}
	for _, node := range nodes[3:] {
		node.Disk = vfs.NewCrashableMem()
	}
	f.resizeCoordinators(nodes)
	return disks
}

// countVotesAfterRestart restarts the coordinators, and counts their votes and campaigns.
func (f *fixture) countVotesAfterRestart(nodes []*clustertest.Node, disks []*vfs.MemFS, afterRestart func()) int64 {
	for _, node := range nodes {
		node.Stop()
		f.markCrashed(node.Name)
	}
	voteCount := f.countMessages(func(m message) bool {
		isVote := m.hasType(raftpb.MsgPreVote, raftpb.MsgVote) || (m.hasType(raftpb.MsgVoteResp) && !m.raft.Reject)
		return isVote && slices.ContainsFunc(nodes, func(node *clustertest.Node) bool { return node.Name == m.from })
	})
	for index, node := range nodes {
		restartWithDisk(node, disks[index])
	}
	afterRestart()
	time.Sleep(electionDuration)
	return voteCount.Load()
}

// Failure: two of five coordinators remember a group of three, whose third has been replaced.
// They excuse it as lost, and elect a second leader.
func TestRolledBackCoordinatorsReviveNoFormerMembership(t *testing.T) {
	clustertest.RunInVirtualTime(t, func(t *testing.T) {
		f := startFixture(t, clustertest.Options{CoordinatorCount: 5, StoreCount: 1})
		disks, rolledBack := f.growCoordinators(), f.CoordinatorNodes[:2]
		restartWithDisk(f.CoordinatorNodes[2], vfs.NewCrashableMem())
		f.waitForCoordinatorMembers()
		shardID := f.allocateShardID()
		isRolledBack := func(name string) bool { return name == rolledBack[0].Name || name == rolledBack[1].Name }
		reconnect := f.addFilter(func(m message) bool { return m.raft != nil && isRolledBack(m.to) && !isRolledBack(m.from) })
		require.Zero(t, f.countVotesAfterRestart(rolledBack, disks, func() {}))
		reconnect()
		f.waitForCoordinatorMembers()
		require.Greater(t, f.allocateShardID(), shardID)
	})
}

// Failure: a coordinator is restored together with its list of three addresses. It excuses the
// two members at other addresses, which alone hold the last commit.
func TestCoordinatorWithOldAddressListExcusesNoMember(t *testing.T) {
	clustertest.RunInVirtualTime(t, func(t *testing.T) {
		f := startFixture(t, clustertest.Options{CoordinatorCount: 5, StoreCount: 1})
		disks, nodes := f.growCoordinators(), f.CoordinatorNodes
		reconnectLagging := f.addFilter(func(m message) bool {
			return m.raft != nil && (m.involvesNode(nodes[1].Name) || m.involvesNode(nodes[2].Name))
		})
		// The store and the router know all five addresses.
		shardID := f.allocateShardID()
		nodes[3].Stop()
		nodes[4].Stop()
		f.CoordinatorNodes = nodes[:3]
		require.Zero(t, f.countVotesAfterRestart(nodes[:1], disks, reconnectLagging))
		f.CoordinatorNodes = nodes
		restartWithDisk(nodes[0], nodes[0].Disk)
		nodes[3].Start()
		nodes[4].Start()
		require.Greater(t, f.allocateShardID(), shardID)
	})
}

// Two of three coordinators have moved to new addresses. The third is restored with its old
// list, and the old addresses answer with a retired member and an empty node.
func TestCoordinatorWithOldAddressListFormsNoQuorumWithRetiredMember(t *testing.T) {
	clustertest.RunInVirtualTime(t, func(t *testing.T) {
		f := startFixture(t, clustertest.Options{CoordinatorCount: 3, StoreCount: 1})
		former, disks := f.moveTwoCoordinators(func() {})
		f.CoordinatorNodes, disks[2] = former, vfs.NewCrashableMem()
		require.Zero(t, f.countVotesAfterRestart(former, disks, func() {}))
	})
}
