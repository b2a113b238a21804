package membership

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/cutwater/cutwater/client/admin"
	"github.com/cutwater/cutwater/clustertest"
	"github.com/cutwater/cutwater/proto/pb"
	"github.com/cutwater/cutwater/test/replication/fixture"
)

// followCoordinators restarts the stores and the clients with the present list, and commits a row.
func followCoordinators(f *fixture.Fixture) {
	fixture.StopNodes(f.StoreNodes)
	fixture.StartNodes(f.StoreNodes)
	f.ConnectClients()
	f.SetCell(fixture.LeftRow, "committed")
	f.AdvanceTime(time.Second)
}

// Failure: the restored coordinator and a retired one excuse the third, and elect a second leader.
func TestOldCoordinatorsWaitForStoresThatKnowOfTheirMove(t *testing.T) {
	clustertest.RunInVirtualTime(t, func(t *testing.T) {
		f := fixture.Start(t, clustertest.Options{CoordinatorCount: 3})
		ignorant := f.StoreNodes[2]
		f.Workload.VerifyReplicas()
		ignorantDisk := ignorant.CopyDisk()
		former, disks := f.MoveTwoCoordinators(func() { followCoordinators(f) })
		current, currentDisk := f.CoordinatorNodes, former[0].Disk
		fixture.StopNodes(f.StoreNodes)
		f.CoordinatorNodes, disks[2] = former, vfs.NewCrashableMem()
		f.ConnectClients()
		require.Zero(t, f.CountVotesAfterRestart(former, disks, func() { fixture.RestartWithDisk(ignorant, ignorantDisk) }))
		require.Contains(t, fmt.Sprint(admin.New(f.Client).ListRecoveryWaits(f.Ctx)), "waits for store-")
		require.Zero(t, f.CountVotesAfterRestart(former, disks, func() { fixture.RestartWithDisk(f.StoreNodes[0], f.StoreNodes[0].Disk) }))
		require.Contains(t, fmt.Sprint(admin.New(f.Client).ListRecoveryWaits(f.Ctx)), "the stores know a later membership")

		fixture.StopNodes(former)
		f.CoordinatorNodes, former[0].Disk = current, currentDisk
		fixture.StartNodes(current)
		followCoordinators(f)
	})
}

// The store has the old list, and its heartbeats never reach the leader that commits the move.
func TestLeaderTellsSilentStoreOfItsMove(t *testing.T) {
	clustertest.RunInVirtualTime(t, func(t *testing.T) {
		f := fixture.Start(t, clustertest.Options{CoordinatorCount: 3, StoreCount: 1})
		f.EnableBalancer()
		reconnect := f.AddFilter(func(m fixture.Message) bool { return m.From == f.StoreNodes[0].Name })
		former, disks := f.MoveTwoCoordinators(func() { f.AdvanceTime(5 * time.Second) })
		reconnect()
		f.CoordinatorNodes, disks[2] = former, vfs.NewCrashableMem()
		require.Zero(t, f.CountVotesAfterRestart(former, disks, func() {}))
	})
}

// Every voter of the old membership answers, so the group elects a leader before any store runs.
func TestLeaderOfFormerMembershipExits(t *testing.T) {
	clustertest.RunInVirtualTime(t, func(t *testing.T) {
		f := fixture.Start(t, clustertest.Options{CoordinatorCount: 3, StoreCount: 1})
		former, disks := f.MoveTwoCoordinators(func() { followCoordinators(f) })
		fixture.StopNodes(f.StoreNodes)
		f.CoordinatorNodes = former
		f.ConnectClients()
		require.NotZero(t, f.CountVotesAfterRestart(former, disks, func() {}))
		fixture.StartNodes(f.StoreNodes)
		_, err := f.Router.AllocateTimestamp(f.NewDeadline(fixture.ElectionDuration))
		require.Error(t, err)
		f.WaitUntil("no quorum is left", func() bool {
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
func fetchCoordinatorMembership(f *fixture.Fixture, node *clustertest.Node) (membership *pb.Membership) {
	client := pb.NewCoordinatorClient(f.DialNode(node))
	f.RetryUntilSuccess("read the membership of "+node.Name, func() error {
		response, err := client.GetPeerMembership(f.Ctx, &pb.Empty{})
		membership = response.GetMembership()
		return err
	})
	return membership
}

// Failure: the group moves while no quorum of the shard can record that.
func TestCoordinatorsChangeMembersOnlyWithQuorumOfStores(t *testing.T) {
	clustertest.RunInVirtualTime(t, func(t *testing.T) {
		f := fixture.Start(t, clustertest.Options{CoordinatorCount: 3})
		f.WaitForCoordinatorMembers()
		fixture.StopNodes(f.StoreNodes[1:])
		version := fetchCoordinatorMembership(f, f.CoordinatorNodes[0]).Version
		fixture.RestartWithDisk(f.CoordinatorNodes[2], vfs.NewCrashableMem())
		f.AdvanceTime(15 * time.Second)
		require.Equal(t, version, fetchCoordinatorMembership(f, f.CoordinatorNodes[0]).Version)
		f.StoreNodes[1].Start()
		f.WaitForCoordinatorMembers()
	})
}

// Failure: the store, whose heartbeats are lost, knows nothing of the move, and lets old copies elect a leader.
func TestOldCoordinatorsFormNoGroupIfNoHeartbeatWasAnsweredSinceTheirMove(t *testing.T) {
	clustertest.RunInVirtualTime(t, func(t *testing.T) {
		f := fixture.Start(t, clustertest.Options{CoordinatorCount: 3, StoreCount: 1})
		reconnect := f.AddFilter(func(m fixture.Message) bool { return m.From == f.StoreNodes[0].Name })
		former, disks := f.MoveTwoCoordinators(func() {})
		reconnect()
		f.CoordinatorNodes, disks[2] = former, vfs.NewCrashableMem()
		require.Zero(t, f.CountVotesAfterRestart(former, disks, func() {}))
	})
}

// Failure: the copies are from just before a learner replaced a voter, which is the last that the store knows.
func TestOldCoordinatorsWaitForLearnerThatMayHaveReplacedVoter(t *testing.T) {
	clustertest.RunInVirtualTime(t, func(t *testing.T) {
		f := fixture.Start(t, clustertest.Options{CoordinatorCount: 3, StoreCount: 1})
		f.WaitForCoordinatorMembers()
		reconnect := f.AddFilter(func(m fixture.Message) bool { return m.From == f.StoreNodes[0].Name })
		former := slices.Clone(f.CoordinatorNodes)
		learnerVersion := fetchCoordinatorMembership(f, former[0]).Version + 1
		allowReplacement := f.AddFilter(func(m fixture.Message) bool {
			return m.Request.GetDescribe().GetCoordinatorGroup().GetMembershipVersion() == learnerVersion
		})
		fixture.StopNodes(former)
		f.ReplaceCoordinator(1)
		fixture.StartNodes([]*clustertest.Node{former[0], former[2]})
		f.WaitUntil("the learner is added", func() bool { return fetchCoordinatorMembership(f, former[0]).Version == learnerVersion })
		f.AdvanceTime(time.Second)
		disks := []*vfs.MemFS{former[0].CopyDisk(), former[1].CopyDisk(), vfs.NewCrashableMem()}
		allowReplacement()
		f.WaitForCoordinatorMembers()
		fixture.StopNodes(f.CoordinatorNodes)
		reconnect()
		f.CoordinatorNodes = former
		require.Zero(t, f.CountVotesAfterRestart(former, disks, func() {}))
	})
}

// All nodes lose power, and one coordinator its disk. The group has not moved.
func TestCoordinatorIsReplacedAfterPowerLossOnceStoresReport(t *testing.T) {
	clustertest.RunInVirtualTime(t, func(t *testing.T) {
		f := fixture.Start(t, clustertest.Options{CoordinatorCount: 3})
		f.WaitForCoordinatorMembers()
		f.SetCell(fixture.LeftRow, "value")
		fixture.StopNodes(slices.Concat(f.StoreNodes, f.CoordinatorNodes))
		f.CoordinatorNodes[2].Disk = vfs.NewCrashableMem()
		for _, node := range slices.Concat(f.CoordinatorNodes, f.StoreNodes[:2]) {
			fixture.RestartWithDisk(node, node.Disk)
		}
		f.WaitForCoordinatorMembers()
		f.StoreNodes[2].Start()
		require.Equal(t, "value", f.GetCell(fixture.LeftRow))
	})
}
