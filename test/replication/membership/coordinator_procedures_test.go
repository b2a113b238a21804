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
	"github.com/cutwater/cutwater/clustertest/memnet"
	"github.com/cutwater/cutwater/internal/network/routing"
	"github.com/cutwater/cutwater/proto/pb"
	"github.com/cutwater/cutwater/test/replication/fixture"
)

// requireCoordinatorCommit fails unless the group commits within a few elections.
func requireCoordinatorCommit(f *fixture.Fixture) {
	f.T.Helper()
	_, err := routing.CallCoordinator(f.NewDeadline(3*fixture.ElectionDuration), f.Router, pb.CoordinatorClient.AllocateShardID, &pb.Empty{})
	require.NoError(f.T, err)
}

// Failure: the empty coordinator responds first, so the restarted one discards its proof, and waits for the stopped member.
func TestCoordinatorMovesWhileRemainingMemberIsDistant(t *testing.T) {
	clustertest.RunInVirtualTime(t, func(t *testing.T) {
		network := &memnet.Network{}
		f := fixture.Start(t, clustertest.Options{CoordinatorCount: 3, StoreCount: 1, Network: network})
		f.WaitForCoordinatorRecovery()
		restarted, distant := f.CoordinatorNodes[0], f.CoordinatorNodes[1]
		network.AddDelay([]string{distant.Name}, []string{restarted.Name}, 50*time.Millisecond)
		f.ReplaceCoordinator(2)
		f.AdvanceTime(fixture.ElectionDuration)
		for _, node := range []*clustertest.Node{restarted, distant} {
			node.Shutdown()
			node.Start()
			requireCoordinatorCommit(f)
		}
		f.WaitForCoordinatorMembers()
	})
}

func TestCoordinatorGroupDoubles(t *testing.T) {
	t.Parallel()
	for _, size := range []int{1, 2, 3} {
		t.Run(fmt.Sprint("size=", size), func(t *testing.T) {
			clustertest.RunInVirtualTime(t, func(t *testing.T) {
				f := fixture.Start(t, clustertest.Options{CoordinatorCount: size, StoreCount: 1})
				f.SetCell(fixture.LeftRow, "before")
				f.AdvanceTime(2 * time.Second)
				for range size {
					f.AddCoordinator().Stop()
				}
				fixture.StartNodes(f.CoordinatorNodes[size:])
				f.StoreNodes[0].Shutdown()
				f.StoreNodes[0].Start()
				f.ConnectClients()
				for _, node := range f.CoordinatorNodes[:size] {
					node.Shutdown()
					node.Start()
					requireCoordinatorCommit(f)
				}
				f.WaitForCoordinatorMembers()
				require.Equal(t, "before", f.GetCell(fixture.LeftRow))
			})
		})
	}
}

// Failure: no disk has the commit index of the last removal, so the coordinators wait for the removed member.
func TestCoordinatorsStartAfterPowerLossThatFollowsShrink(t *testing.T) {
	t.Parallel()
	for _, sizes := range [][2]int{{4, 3}, {5, 3}, {6, 4}} {
		t.Run(fmt.Sprint("sizes=", sizes), func(t *testing.T) {
			clustertest.RunInVirtualTime(t, func(t *testing.T) {
				// With this clock, no timestamp ceiling is committed after the removal.
				f := fixture.Start(t, clustertest.Options{CoordinatorCount: sizes[0], StoreCount: 1, Clock: new(fixture.ManualClock).GetTime})
				f.WaitForCoordinatorRecovery()
				fixture.StopNodes(f.CoordinatorNodes)
				f.CoordinatorNodes = f.CoordinatorNodes[:sizes[1]]
				fixture.StartNodes(f.CoordinatorNodes)
				f.WaitUntil("the status has the new size", func() bool { return len(f.GetStatus().CoordinatorMembership.Members) == sizes[1] })
				var disks []*vfs.MemFS
				for _, node := range f.CoordinatorNodes {
					f.MarkCrashed(node.Name)
					disks = append(disks, node.CopyDisk())
				}
				fixture.StopNodes(f.CoordinatorNodes)
				for index, node := range f.CoordinatorNodes {
					fixture.RestartWithDisk(node, disks[index])
				}
				requireCoordinatorCommit(f)
			})
		})
	}
}

// Failure: the wait advises only starting the stopped members, which the new list cannot address.
func TestRebootDuringShrinkNamesFormerList(t *testing.T) {
	clustertest.RunInVirtualTime(t, func(t *testing.T) {
		f := fixture.Start(t, clustertest.Options{CoordinatorCount: 5, StoreCount: 1})
		f.WaitForCoordinatorRecovery()
		formerNodes := f.CoordinatorNodes
		fixture.StopNodes(formerNodes)
		f.CoordinatorNodes = formerNodes[:3]
		fixture.RestartWithDisk(formerNodes[0], formerNodes[0].CopyDisk())
		fixture.StartNodes(formerNodes[1:3])
		f.AdvanceTime(3 * fixture.ElectionDuration)
		require.Contains(t, fmt.Sprint(admin.New(f.Client).ListRecoveryWaits(f.Ctx)), "the former --coordinators")

		fixture.StopNodes(f.CoordinatorNodes)
		f.CoordinatorNodes = formerNodes
		fixture.StartNodes(formerNodes)
		requireCoordinatorCommit(f)
	})
}

func TestCoordinatorsNameRecoveryIfHalfOfThemAreEmpty(t *testing.T) {
	t.Parallel()
	for _, size := range []int{2, 4, 6} {
		t.Run(fmt.Sprint("size=", size), func(t *testing.T) {
			clustertest.RunInVirtualTime(t, func(t *testing.T) {
				f := fixture.Start(t, clustertest.Options{CoordinatorCount: size, StoreCount: 1})
				f.WaitForCoordinatorRecovery()
				fixture.StopNodes(f.CoordinatorNodes[:size/2])
				for _, node := range f.CoordinatorNodes[:size/2] {
					fixture.RestartWithDisk(node, vfs.NewCrashableMem())
				}
				f.AdvanceTime(2 * fixture.ElectionDuration)
				for _, identity := range f.Router.IdentifyCoordinators(f.Ctx) {
					require.Contains(t, fmt.Sprint(identity.GetRecoveryWaits()), "cutwater recover")
				}
			})
		})
	}
}

// Failure: the new replicas wait for the dead store, as if they had restarted without a registered commit.
func TestNewClusterServesIfStoreDiesBeforeFirstShardIsPlaced(t *testing.T) {
	clustertest.RunInVirtualTime(t, func(t *testing.T) {
		f := fixture.Start(t, clustertest.Options{})
		nodes := slices.Concat(f.CoordinatorNodes, f.StoreNodes)
		fixture.StopNodes(nodes)
		for _, node := range nodes[:3] {
			fixture.RestartWithDisk(node, vfs.NewCrashableMem())
		}
		f.AdvanceTime(fixture.ElectionDuration)
		f.StoreNodes[1].Kill()
		fixture.RestartWithDisk(f.StoreNodes[2], vfs.NewCrashableMem())
		f.ConnectClients()
		require.NoError(t, f.ReadWithTimeout(fixture.LeftRow, 3*fixture.ElectionDuration))
	})
}

// Failure: the removed coordinator advises to start a peer that runs, or to accept a data loss.
func TestRemovedCoordinatorNamesItsRemovalAfterReboot(t *testing.T) {
	t.Parallel()
	for _, size := range []int{4, 5} {
		t.Run(fmt.Sprint("size=", size), func(t *testing.T) {
			clustertest.RunInVirtualTime(t, func(t *testing.T) {
				f := fixture.Start(t, clustertest.Options{CoordinatorCount: size, StoreCount: 1})
				f.WaitForCoordinatorRecovery()
				formerNodes, removed := f.CoordinatorNodes, f.CoordinatorNodes[3]
				fixture.StopNodes(formerNodes)
				f.CoordinatorNodes = formerNodes[:3]
				fixture.StartNodes(f.CoordinatorNodes)
				f.WaitUntil("the status has the new size", func() bool { return len(f.GetStatus().CoordinatorMembership.Members) == 3 })
				f.CoordinatorNodes = formerNodes
				fixture.RestartWithDisk(removed, removed.CopyDisk())
				f.AdvanceTime(3 * fixture.ElectionDuration)
				waits := admin.New(f.Client).ListRecoveryWaits(f.Ctx)
				require.NotEmpty(t, waits)
				for _, wait := range waits {
					require.Contains(t, fmt.Sprint(wait), "was removed")
					require.NotContains(t, fmt.Sprint(wait), "--accept-data-loss")
				}
				requireCoordinatorCommit(f)
			})
		})
	}
}
