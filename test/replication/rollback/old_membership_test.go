package rollback

import (
	"context"
	"sync/atomic"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/cutwater/cutwater/clustertest"
	"github.com/cutwater/cutwater/test/replication/fixture"
)

// Failure: a disk remembers that it is the only voter, and elects itself beside the real group.
func TestRolledBackSoleVoterDoesNotElectItself(t *testing.T) {
	t.Parallel()
	for name, isMerged := range map[string]bool{"shard has grown": false, "shard was merged away": true} {
		t.Run(name, func(t *testing.T) {
			clustertest.RunInVirtualTime(t, func(t *testing.T) {
				f := fixture.Start(t, clustertest.Options{StoreCount: 1})
				rolledBack := f.StoreNodes[0]
				if f.SetCell(fixture.RightRow, "old"); isMerged {
					f.SplitShard(fixture.BoundaryRow)
				}
				disk := f.CopyCurrentDisk(rolledBack)
				if isMerged {
					f.MergeShards(fixture.LeftRow, fixture.RightRow)
				}
				f.AddVoter(f.AddStore())
				f.AddVoter(f.AddStore())
				f.SetCell(fixture.RightRow, "new")
				reconnect := f.AddFilter(func(m fixture.Message) bool {
					return m.InvolvesNode(rolledBack.Name) && (m.Raft != nil || m.Chunk != nil)
				})
				fixture.RestartWithDisk(rolledBack, disk)
				f.RequireNoLeader(rolledBack, fixture.RightRow)
				reconnect()
				f.TransferLeader(fixture.RightRow, rolledBack)
				require.Equal(t, "new", f.GetCell(fixture.RightRow))
				f.Workload.VerifyReplicas()
			})
		})
	}
}

// Failure: the disk names three members. One has since been removed while it was down, and
// one is lost. The two that run form a quorum of that membership.
func TestRolledBackStoreRevivesNoFormerMembership(t *testing.T) {
	clustertest.RunInVirtualTime(t, func(t *testing.T) {
		f := fixture.Start(t, clustertest.Options{})
		rolledBack, removed, wiped, spare := f.StoreNodes[0], f.StoreNodes[1], f.StoreNodes[2], f.AddStore()
		f.SetCell(fixture.LeftRow, "old")
		disk, wipedID := f.CopyCurrentDisk(rolledBack), f.GetStoreID(wiped)
		f.TransferLeader(fixture.LeftRow, rolledBack)
		removed.Stop()
		f.MoveReplica(fixture.LeftRow, removed, spare)
		fixture.RestartWithDisk(wiped, vfs.NewCrashableMem())
		f.WaitUntil("the wiped store has a new identity", func() bool { return f.GetStoreID(wiped) != wipedID })
		request := fixture.NewMove(fixture.FirstShardID, wipedID, f.GetStoreID(wiped))
		f.RetryUntilSuccess("replace the lost replica", func() error { return f.CallRow(fixture.LeftRow, request) })
		f.SetCell(fixture.LeftRow, "new")

		wiped.Stop()
		spare.Stop()
		fixture.RestartWithDisk(rolledBack, disk)
		removed.Start()
		f.RequireNoLeader(rolledBack, fixture.LeftRow)
		f.RequireNoLeader(removed, fixture.LeftRow)
		wiped.Start()
		spare.Start()
		require.Equal(t, "new", f.GetCell(fixture.LeftRow))
	})
}

// Of four voters, the leader removes a dead one, reports that, and is lost before the other two
// learn that the removal is committed. They are a quorum only of the new membership.
func TestSurvivorsLearnOfRemovalFromCoordinators(t *testing.T) {
	clustertest.RunInVirtualTime(t, func(t *testing.T) {
		f := fixture.Start(t, clustertest.Options{})
		leader, dead := f.StoreNodes[0], f.StoreNodes[1]
		f.AddVoter(f.AddStore())
		f.TransferLeader(fixture.LeftRow, leader)
		f.SetCell(fixture.LeftRow, "value")
		leaderID, request := f.GetStoreID(leader), fixture.NewMove(fixture.FirstShardID, f.GetStoreID(dead), 0)
		var removalIndex atomic.Uint64
		f.AddFilter(func(m fixture.Message) bool {
			if m.From != leader.Name || !m.IsInGroup(fixture.FirstShardID) {
				return false
			}
			for _, entry := range m.Raft.Entries {
				if entry.Type != 0 {
					removalIndex.CompareAndSwap(0, entry.Index)
				}
			}
			return removalIndex.Load() != 0 && m.Raft.Commit >= removalIndex.Load()
		})
		dead.Stop()
		f.StartTask(func(context.Context) { _, _ = f.CallStore(leaderID, request) })
		f.WaitUntil("the removal is reported", func() bool {
			return removalIndex.Load() != 0 && len(f.GetStatus().Shards[0].Report.Shard.Membership.Members) == 3
		})
		leader.Stop()
		require.Equal(t, "value", f.GetCell(fixture.LeftRow))
	})
}

// growCoordinators makes a group of five into one of three, and then into one of five again.
// It returns the disks of the three.
func growCoordinators(f *fixture.Fixture) (disks []*vfs.MemFS) {
	nodes := f.CoordinatorNodes
	f.WaitForCoordinatorMembers()
	f.ResizeCoordinators(nodes[:3])
	for _, node := range nodes[:3] {
		f.AllocateShardID()
		disks = append(disks, node.CopyDisk())
	}
	for _, node := range nodes[3:] {
		node.Disk = vfs.NewCrashableMem()
	}
	f.ResizeCoordinators(nodes)
	return disks
}

// Failure: two of five coordinators remember a group of three, whose third has been replaced.
// They excuse it as lost, and elect a second leader.
func TestRolledBackCoordinatorsReviveNoFormerMembership(t *testing.T) {
	clustertest.RunInVirtualTime(t, func(t *testing.T) {
		f := fixture.Start(t, clustertest.Options{CoordinatorCount: 5, StoreCount: 1})
		disks, rolledBack := growCoordinators(f), f.CoordinatorNodes[:2]
		fixture.RestartWithDisk(f.CoordinatorNodes[2], vfs.NewCrashableMem())
		f.WaitForCoordinatorMembers()
		shardID := f.AllocateShardID()
		isRolledBack := func(name string) bool { return name == rolledBack[0].Name || name == rolledBack[1].Name }
		reconnect := f.AddFilter(func(m fixture.Message) bool { return m.Raft != nil && isRolledBack(m.To) && !isRolledBack(m.From) })
		require.Zero(t, f.CountVotesAfterRestart(rolledBack, disks, func() {}))
		reconnect()
		f.WaitForCoordinatorMembers()
		require.Greater(t, f.AllocateShardID(), shardID)
	})
}

// Failure: a coordinator is restored together with its list of three addresses. It excuses the
// two members at other addresses, which alone hold the last commit.
func TestCoordinatorWithOldAddressListExcusesNoMember(t *testing.T) {
	clustertest.RunInVirtualTime(t, func(t *testing.T) {
		f := fixture.Start(t, clustertest.Options{CoordinatorCount: 5, StoreCount: 1})
		disks, nodes := growCoordinators(f), f.CoordinatorNodes
		reconnectLagging := f.AddFilter(func(m fixture.Message) bool {
			return m.Raft != nil && (m.InvolvesNode(nodes[1].Name) || m.InvolvesNode(nodes[2].Name))
		})
		// The store and the router know all five addresses.
		shardID := f.AllocateShardID()
		nodes[3].Stop()
		nodes[4].Stop()
		f.CoordinatorNodes = nodes[:3]
		require.Zero(t, f.CountVotesAfterRestart(nodes[:1], disks, reconnectLagging))
		f.CoordinatorNodes = nodes
		fixture.RestartWithDisk(nodes[0], nodes[0].Disk)
		nodes[3].Start()
		nodes[4].Start()
		require.Greater(t, f.AllocateShardID(), shardID)
	})
}

// Two of three coordinators have moved to new addresses. The third is restored with its old
// list, and the old addresses answer with a retired member and an empty node.
func TestCoordinatorWithOldAddressListFormsNoQuorumWithRetiredMember(t *testing.T) {
	clustertest.RunInVirtualTime(t, func(t *testing.T) {
		f := fixture.Start(t, clustertest.Options{CoordinatorCount: 3, StoreCount: 1})
		former, disks := f.MoveTwoCoordinators(func() {})
		f.CoordinatorNodes, disks[2] = former, vfs.NewCrashableMem()
		require.Zero(t, f.CountVotesAfterRestart(former, disks, func() {}))
	})
}
