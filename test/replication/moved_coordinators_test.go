package replication

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/cutwater/cutwater/clustertest"
	"github.com/cutwater/cutwater/proto/pb"
)

// moveTwoCoordinators replaces the second and third of three coordinators at new addresses, and
// stops the group. It returns the former nodes, and copies of their disks.
func (f *fixture) moveTwoCoordinators(afterMove func()) (former []*clustertest.Node, disks []*vfs.MemFS) {
	f.waitForCoordinatorMembers()
	former = slices.Clone(f.CoordinatorNodes)
	for _, node := range former {
		disks = append(disks, node.CopyDisk())
	}
	for index := 1; index <= 2; index++ {
		stopNodes(f.CoordinatorNodes)
		f.ReplaceCoordinator(index)
		f.resizeCoordinators(f.CoordinatorNodes)
	}
	afterMove()
	stopNodes(f.CoordinatorNodes)
	return former, disks
}

// followCoordinators restarts the stores and the clients with the present list, and commits a row.
func (f *fixture) followCoordinators() {
	stopNodes(f.StoreNodes)
	startNodes(f.StoreNodes)
	f.connectClients()
	f.setCell(leftRow, "committed")
	f.advanceTime(time.Second)
}

// Failure: the restored coordinator and a retired one excuse the third, and elect a second leader.
func TestOldCoordinatorsWaitForStoresThatKnowOfTheirMove(t *testing.T) {
	clustertest.RunInVirtualTime(t, func(t *testing.T) {
		f := startFixture(t, clustertest.Options{CoordinatorCount: 3})
		ignorant := f.StoreNodes[2]
		f.workload.verifyReplicas()
		ignorantDisk := ignorant.CopyDisk()
		former, disks := f.moveTwoCoordinators(f.followCoordinators)
		current, currentDisk := f.CoordinatorNodes, former[0].Disk
		stopNodes(f.StoreNodes)
		f.CoordinatorNodes, disks[2] = former, vfs.NewCrashableMem()
		f.connectClients()
		require.Zero(t, f.countVotesAfterRestart(former, disks, func() { restartWithDisk(ignorant, ignorantDisk) }))
		require.Contains(t, fmt.Sprint(f.client.ListRecoveryWaits(f.ctx)), "waits for store-")
		require.Zero(t, f.countVotesAfterRestart(former, disks, func() { restartWithDisk(f.StoreNodes[0], f.StoreNodes[0].Disk) }))
		require.Contains(t, fmt.Sprint(f.client.ListRecoveryWaits(f.ctx)), "the stores know a later membership")

		stopNodes(former)
		f.CoordinatorNodes, former[0].Disk = current, currentDisk
		startNodes(current)
		f.followCoordinators()
	})
}

// The store has the old list, and its heartbeats never reach the leader that commits the move.
func TestLeaderTellsSilentStoreOfItsMove(t *testing.T) {
	clustertest.RunInVirtualTime(t, func(t *testing.T) {
		f := startFixture(t, clustertest.Options{CoordinatorCount: 3, StoreCount: 1})
		f.enableBalancer()
		reconnect := f.addFilter(func(m message) bool { return m.from == f.StoreNodes[0].Name })
		former, disks := f.moveTwoCoordinators(func() { f.advanceTime(5 * time.Second) })
		reconnect()
		f.CoordinatorNodes, disks[2] = former, vfs.NewCrashableMem()
		require.Zero(t, f.countVotesAfterRestart(former, disks, func() {}))
	})
}

// Every voter of the old membership answers, so the group elects a leader before any store runs.
func TestLeaderOfFormerMembershipExits(t *testing.T) {
	clustertest.RunInVirtualTime(t, func(t *testing.T) {
		f := startFixture(t, clustertest.Options{CoordinatorCount: 3, StoreCount: 1})
		former, disks := f.moveTwoCoordinators(f.followCoordinators)
		stopNodes(f.StoreNodes)
		f.CoordinatorNodes = former
		f.connectClients()
		require.NotZero(t, f.countVotesAfterRestart(former, disks, func() {}))
		startNodes(f.StoreNodes)
		_, err := f.router.AllocateTimestamp(f.newDeadline(electionDuration))
		require.Error(t, err)
		f.waitUntil("no quorum is left", func() bool {
			return len(slices.DeleteFunc(slices.Clone(former), (*clustertest.Node).HasExited)) < 2
		})
		for _, node := range former {
			if node.HasExited() {
				require.ErrorContains(t, node.WaitForExit(), "the stores know a later membership")
			}
		}
	})
}

// fetchCoordinatorMembership returns the newest membership that node has stored as committed.
func (f *fixture) fetchCoordinatorMembership(node *clustertest.Node) (membership *pb.Membership) {
	client := pb.NewCoordinatorClient(f.dialNode(node))
	f.retryUntilSuccess("read the membership of "+node.Name, func() error {
		response, err := client.GetPeerMembership(f.ctx, &pb.Empty{})
		membership = response.GetMembership()
		return err
	})
	return membership
}

// Failure: the group moves while no quorum of the shard can record that.
func TestCoordinatorsChangeMembersOnlyWithQuorumOfStores(t *testing.T) {
	clustertest.RunInVirtualTime(t, func(t *testing.T) {
		f := startFixture(t, clustertest.Options{CoordinatorCount: 3})
		f.waitForCoordinatorMembers()
		stopNodes(f.StoreNodes[1:])
		version := f.fetchCoordinatorMembership(f.CoordinatorNodes[0]).Version
		restartWithDisk(f.CoordinatorNodes[2], vfs.NewCrashableMem())
		f.advanceTime(15 * time.Second)
		require.Equal(t, version, f.fetchCoordinatorMembership(f.CoordinatorNodes[0]).Version)
		f.StoreNodes[1].Start()
		f.waitForCoordinatorMembers()
	})
}

// Failure: the store, whose heartbeats are lost, knows nothing of the move, and lets old copies elect a leader.
func TestOldCoordinatorsFormNoGroupIfNoHeartbeatWasAnsweredSinceTheirMove(t *testing.T) {
	clustertest.RunInVirtualTime(t, func(t *testing.T) {
		f := startFixture(t, clustertest.Options{CoordinatorCount: 3, StoreCount: 1})
		reconnect := f.addFilter(func(m message) bool { return m.from == f.StoreNodes[0].Name })
		former, disks := f.moveTwoCoordinators(func() {})
		reconnect()
		f.CoordinatorNodes, disks[2] = former, vfs.NewCrashableMem()
		require.Zero(t, f.countVotesAfterRestart(former, disks, func() {}))
	})
}

// Failure: the copies are from just before a learner replaced a voter, which is the last that the store knows.
func TestOldCoordinatorsWaitForLearnerThatMayHaveReplacedVoter(t *testing.T) {
	clustertest.RunInVirtualTime(t, func(t *testing.T) {
		f := startFixture(t, clustertest.Options{CoordinatorCount: 3, StoreCount: 1})
		f.waitForCoordinatorMembers()
		reconnect := f.addFilter(func(m message) bool { return m.from == f.StoreNodes[0].Name })
		former := slices.Clone(f.CoordinatorNodes)
		learnerVersion := f.fetchCoordinatorMembership(former[0]).Version + 1
		allowReplacement := f.addFilter(func(m message) bool {
			return m.request.GetDescribe().GetCoordinatorGroup().GetMembershipVersion() == learnerVersion
		})
		stopNodes(former)
		f.ReplaceCoordinator(1)
		startNodes([]*clustertest.Node{former[0], former[2]})
		f.waitUntil("the learner is added", func() bool { return f.fetchCoordinatorMembership(former[0]).Version == learnerVersion })
		f.advanceTime(time.Second)
		disks := []*vfs.MemFS{former[0].CopyDisk(), former[1].CopyDisk(), vfs.NewCrashableMem()}
		allowReplacement()
		f.waitForCoordinatorMembers()
		stopNodes(f.CoordinatorNodes)
		reconnect()
		f.CoordinatorNodes = former
		require.Zero(t, f.countVotesAfterRestart(former, disks, func() {}))
	})
}

// All nodes lose power, and one coordinator its disk. The group has not moved.
func TestCoordinatorIsReplacedAfterPowerLossOnceStoresReport(t *testing.T) {
	clustertest.RunInVirtualTime(t, func(t *testing.T) {
		f := startFixture(t, clustertest.Options{CoordinatorCount: 3})
		f.waitForCoordinatorMembers()
		f.setCell(leftRow, "value")
		stopNodes(slices.Concat(f.StoreNodes, f.CoordinatorNodes))
		f.CoordinatorNodes[2].Disk = vfs.NewCrashableMem()
		for _, node := range slices.Concat(f.CoordinatorNodes, f.StoreNodes[:2]) {
			restartWithDisk(node, node.Disk)
		}
		f.waitForCoordinatorMembers()
		f.StoreNodes[2].Start()
		require.Equal(t, "value", f.getCell(leftRow))
	})
}
