package recovery

import (
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/cutwater/cutwater/clustertest"
	"github.com/cutwater/cutwater/internal/protocol/migration"
	"github.com/cutwater/cutwater/test/replication/fixture"
)

// Failure: the coordinator founds a cluster of its own, whose answers stop the stores and the clients.
func TestCoordinatorWithoutItsListIsPassedOver(t *testing.T) {
	clustertest.RunInVirtualTime(t, func(t *testing.T) {
		f := fixture.Start(t, clustertest.Options{CoordinatorCount: 3})
		f.WaitForCoordinatorRecovery()
		// The timestamp binds the router to the cluster.
		f.AllocateTimestamp()
		shardID := f.AllocateShardID()
		// A process that starts tries the first address first.
		stray := f.CoordinatorNodes[0]
		reconnectPeers := f.AddFilter(func(m fixture.Message) bool {
			return m.To == stray.Name && m.From != stray.Name && strings.HasPrefix(m.From, "coordinator")
		})
		stray.Stop()
		stray.Disk = vfs.NewCrashableMem()
		startCoordinatorAlone(f, stray)
		for _, store := range f.StoreNodes {
			fixture.RestartWithDisk(store, store.Disk)
		}
		require.Greater(t, f.AllocateShardID(), shardID)
		f.SetCell(fixture.LeftRow, "value")

		reconnectPeers()
		f.AdvanceTime(2 * time.Second)
		f.ConnectClients()
		require.Equal(t, "value", f.GetCell(fixture.LeftRow))
	})
}

// startCoordinatorAlone starts a coordinator whose list has only its own address.
func startCoordinatorAlone(f *fixture.Fixture, node *clustertest.Node) {
	nodes := f.CoordinatorNodes
	f.CoordinatorNodes = []*clustertest.Node{node}
	node.Start()
	synctest.Wait()
	f.CoordinatorNodes = nodes
}

// The command up learns of a rollback from the exit of its coordinators.
func TestCoordinatorsDetectSecondRollbackToSameSnapshot(t *testing.T) {
	clustertest.RunInVirtualTime(t, func(t *testing.T) {
		f := fixture.Start(t, clustertest.Options{CoordinatorCount: 3, StoreCount: 1})
		f.WaitForCoordinatorRecovery()
		fixture.StopNodes(f.StoreNodes)
		synctest.Wait()
		var snapshots []*vfs.MemFS
		for _, coordinator := range f.CoordinatorNodes {
			snapshots = append(snapshots, coordinator.CopyDisk())
		}
		f.AllocateShardID()
		f.AdvanceTime(time.Second)
		fixture.StopNodes(f.CoordinatorNodes)
		countExitsAfterRollback := func() (exitCount int) {
			for index, coordinator := range f.CoordinatorNodes {
				coordinator.Disk = snapshots[index].CrashClone(vfs.CrashCloneCfg{})
				coordinator.Start()
			}
			f.AdvanceTime(fixture.ElectionDuration)
			for _, coordinator := range f.CoordinatorNodes {
				if coordinator.HasExited() {
					require.ErrorContains(t, coordinator.WaitForExit(), "lacks writes")
					exitCount++
				}
				coordinator.Stop()
			}
			return exitCount
		}
		require.Positive(t, countExitsAfterRollback())
		require.Positive(t, countExitsAfterRollback())
	})
}

// Failure: the status shows three replicas and no lost store, so the operator replaces the next one.
func TestReplicasAreRebuiltOnceAddressOfTheirStoreIsTaken(t *testing.T) {
	clustertest.RunInVirtualTime(t, func(t *testing.T) {
		f := fixture.Start(t, clustertest.Options{DeadStoreTimeout: time.Hour})
		f.Workload.VerifyReplicas()
		replaced := f.StoreNodes[2]
		replacedID := f.GetStoreID(replaced)
		replaced.Stop()
		replacement := f.AddStoreAs("other", replaced.Address)
		f.GetStoreID(replacement)
		require.Equal(t, "lost", f.GetStoreState(replacedID))
		f.EnableBalancer()
		f.WaitForVoters(f.StoreNodes[0], f.StoreNodes[1], replacement)
		f.WaitUntil("the replaced store has no replica", func() bool { return f.GetStoreState(replacedID) == "dead" })
	})
}

func TestFirstShardBeginsAtClusterVersion(t *testing.T) {
	clustertest.RunInVirtualTime(t, func(t *testing.T) {
		f := fixture.Start(t, clustertest.Options{StoreCount: 1})
		f.WaitUntil("the shard reports the cluster version", func() bool {
			shards := f.GetStatus().Shards
			return len(shards) > 0 && shards[0].Report.ClusterVersion == migration.MaxClusterVersion
		})
		require.EqualValues(t, 1, f.GetShard(fixture.LeftRow).Epoch)
	})
}
