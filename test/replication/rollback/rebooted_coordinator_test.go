package rollback

import (
	"sync/atomic"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"
	"go.etcd.io/raft/v3/raftpb"

	"github.com/cutwater/cutwater/test/replication/fixture"
)

// The copy lacks a commit, of which one holder is left. Every running member is needed for a quorum.
func TestRebootedCoordinatorServesWhileMinorityIsDown(t *testing.T) {
	t.Parallel()
	for name, isLeaderDown := range map[string]bool{"leader is down": true, "leader runs": false} {
		t.Run(name, func(t *testing.T) {
			runForGroupSizes(t, []int{4, 6}, func(g coordinatorGroup) {
				g.StoreNodes[0].Stop()
				rebooted, reconnect := g.holders[0], g.isolateNodes(g.lagging)
				disk := rebooted.CopyDisk()
				shardID := g.AllocateShardID()
				killNodes(g.holders[2:]...)
				if isLeaderDown {
					killNodes(rebooted, g.leader)
				} else {
					killNodes(rebooted, g.holders[1])
				}
				reconnect()
				fixture.RestartWithDisk(rebooted, disk)
				require.Greater(g.T, g.AllocateShardID(), shardID)
				g.StoreNodes[0].Start()
				g.SetCell(fixture.LeftRow, "committed")
			})
		})
	}
}

func TestRebootedCoordinatorServesAfterReplacementWhileMinorityIsDown(t *testing.T) {
	runForGroupSizes(t, []int{6}, func(g coordinatorGroup) {
		fixture.RestartWithDisk(g.holders[0], vfs.NewCrashableMem())
		g.WaitForCoordinatorMembers()
		shardID := g.AllocateShardID()
		killNodes(g.lagging...)
		fixture.RestartWithDisk(g.holders[1], g.holders[1].Disk)
		require.Greater(g.T, g.AllocateShardID(), shardID)
	})
}

// Failure: two old copies count each other as current, and elect a leader with the lagging members.
func TestRebootedCoordinatorsWaitWithoutBlockingSetOfCurrentPeers(t *testing.T) {
	runForGroupSizes(t, []int{5, 6}, func(g coordinatorGroup) {
		g.StoreNodes[0].Stop()
		rebooted, reconnect := g.holders[:2], g.isolateNodes(g.lagging)
		disks := []*vfs.MemFS{rebooted[0].CopyDisk(), rebooted[1].CopyDisk()}
		shardID := g.AllocateShardID()
		killNodes(g.leader)
		killNodes(g.holders...)
		reconnect()
		require.Zero(g.T, g.CountVotesAfterRestart(rebooted, disks, func() {}))
		g.leader.Start()
		require.Greater(g.T, g.AllocateShardID(), shardID)
	})
}

// Failure: the change cannot commit without the rebooted member, which waits until it has.
func TestCoordinatorRebootsAtEachStepOfReplacementWhilePeerIsDown(t *testing.T) {
	t.Parallel()
	for name, hasStep := range map[string]func(fixture.Message) bool{
		"learner":     func(m fixture.Message) bool { return m.HasMembershipChange(raftpb.ConfChangeAddLearnerNode) },
		"joint entry": fixture.Message.EntersJointMembership,
		"joint exit":  fixture.Message.LeavesJointMembership,
	} {
		t.Run(name, func(t *testing.T) {
			runForGroupSizes(t, []int{6}, func(g coordinatorGroup) {
				rebooted, shardID, isProposed := g.holders[0], g.AllocateShardID(), new(atomic.Bool)
				reconnect := g.AddFilter(func(m fixture.Message) bool {
					isProposed.CompareAndSwap(false, m.IsInGroup(fixture.CoordinatorGroupID) && hasStep(m))
					return isProposed.Load() && m.InvolvesNode(rebooted.Name)
				})
				killNodes(g.lagging...)
				fixture.RestartWithDisk(g.lagging[0], vfs.NewCrashableMem())
				g.WaitUntil("the leader proposes the step", isProposed.Load)
				rebooted.Kill()
				reconnect()
				fixture.RestartWithDisk(rebooted, rebooted.Disk)
				require.Greater(g.T, g.AllocateShardID(), shardID)
			})
		})
	}
}
