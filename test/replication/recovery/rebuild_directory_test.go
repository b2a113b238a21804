package recovery

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/cutwater/cutwater/client/admin"
	"github.com/cutwater/cutwater/clustertest"
	"github.com/cutwater/cutwater/internal/network/routing"
	"github.com/cutwater/cutwater/internal/network/rpc"
	"github.com/cutwater/cutwater/internal/recovery/salvage"
	"github.com/cutwater/cutwater/proto/pb"
	"github.com/cutwater/cutwater/test/replication/fixture"
)

// Failure: the first heartbeat of a running store lacks its list of stores, and registers it without the mark.
func TestRebuildKeepsDrainOfRunningStore(t *testing.T) {
	clustertest.RunInVirtualTime(t, func(t *testing.T) {
		f := fixture.Start(t, clustertest.Options{StoreCount: 1})
		drained := f.AddStore()
		drainedID := f.GetStoreID(drained)
		require.NoError(t, admin.New(f.Client).Drain(f.Ctx, drained.Name))
		f.AdvanceTime(time.Second)
		reconnect := f.AddFilter(func(m fixture.Message) bool { return m.From == f.StoreNodes[0].Name })
		f.RebuildCoordinators()
		f.AdvanceTime(3 * time.Second)
		reconnect()
		f.AllocateTimestamp()
		f.EnableBalancer()
		f.AdvanceTime(3 * time.Second)
		require.Equal(t, "drained", f.GetStoreState(drainedID))
	})
}

func TestNamesakeReplacesStoreThatRebuildRestoresLater(t *testing.T) {
	clustertest.RunInVirtualTime(t, func(t *testing.T) {
		f := fixture.Start(t, clustertest.Options{})
		f.Workload.VerifyReplicas()
		f.AdvanceTime(time.Second)
		running, replacement := f.StoreNodes[0], f.StoreNodes[2]
		replacedID := f.GetStoreID(replacement)
		// This is the first heartbeat of a store that has kept running: it has no list of stores.
		first := &pb.HeartbeatRequest{Usage: &pb.ProcessUsage{Build: rpc.GetBuild()}, ClusterId: f.GetStatus().History.ClusterId, Store: &pb.StoreRecord{NodeId: f.GetStoreID(running), Name: running.Name, Address: running.Address}}
		reconnect := f.AddFilter(func(m fixture.Message) bool { return m.From == running.Name || m.From == f.StoreNodes[1].Name })
		replacement.Stop()
		f.RebuildCoordinators()
		_, err := routing.CallCoordinator(f.Ctx, f.Router, pb.CoordinatorClient.Heartbeat, first)
		require.NoError(t, err)
		fixture.RestartWithDisk(replacement, vfs.NewCrashableMem())
		require.NotEqual(t, replacedID, f.GetStoreID(replacement))
		reconnect()
		f.AllocateTimestamp()
		require.True(t, slices.ContainsFunc(f.GetStatus().Stores, func(status *pb.StoreStatus) bool {
			return status.Store.NodeId == replacedID && status.Store.IsLost
		}))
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

// Failure: the command learns of the earlier history from the store, and waits for the
// coordinators to report it, which they do only after the recovery.
func TestRecoveryDuringRebuildEndsInLaterHistory(t *testing.T) {
	clustertest.RunInVirtualTime(t, func(t *testing.T) {
		f := fixture.Start(t, clustertest.Options{})
		f.RebuildCoordinators()
		f.SetCell(fixture.LeftRow, "value")
		f.Workload.VerifyReplicas()
		lostIDs := []uint64{f.GetStoreID(f.StoreNodes[1]), f.GetStoreID(f.StoreNodes[2])}
		f.StoreNodes[1].Stop()
		f.StoreNodes[2].Stop()
		f.RebuildCoordinators()
		f.ConnectClients()
		for _, nodeID := range lostIDs {
			f.RetryUntilSuccess("declare the ID lost", func() error { return admin.New(f.Client).DeclareLost(f.Ctx, fmt.Sprintf("%016x", nodeID)) })
		}
		_, err := salvage.Run(f.NewDeadline(20*time.Second), f.Router)
		require.NoError(t, err)
		require.Equal(t, "value", f.GetCell(fixture.LeftRow))
	})
}
