package replication

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/cutwater/cutwater/clustertest"
	"github.com/cutwater/cutwater/internal/routing"
	"github.com/cutwater/cutwater/internal/salvage"
	"github.com/cutwater/cutwater/proto/pb"
)

// getStoreState returns "" if the status does not list nodeID.
func (f *fixture) getStoreState(nodeID uint64) string {
	stores := f.getStatus().Stores
	if index := slices.IndexFunc(stores, func(status *pb.StoreStatus) bool { return status.Store.NodeId == nodeID }); index >= 0 {
		return stores[index].State
	}
	return ""
}

// Failure: the first heartbeat of a running store lacks its list of stores, and registers it without the mark.
func TestRebuildKeepsDrainOfRunningStore(t *testing.T) {
	clustertest.RunInVirtualTime(t, func(t *testing.T) {
		f := startFixture(t, clustertest.Options{StoreCount: 1})
		drained := f.AddStore()
		drainedID := f.getStoreID(drained)
		require.NoError(t, f.client.Drain(f.ctx, drained.Name))
		f.advanceTime(time.Second)
		reconnect := f.addFilter(func(m message) bool { return m.from == f.StoreNodes[0].Name })
		f.RebuildCoordinators()
		f.advanceTime(3 * time.Second)
		reconnect()
		f.allocateTimestamp()
		f.enableBalancer()
		f.advanceTime(3 * time.Second)
		require.Equal(t, "drained", f.getStoreState(drainedID))
	})
}

func TestNamesakeReplacesStoreThatRebuildRestoresLater(t *testing.T) {
	clustertest.RunInVirtualTime(t, func(t *testing.T) {
		f := startFixture(t, clustertest.Options{})
		f.workload.verifyReplicas()
		f.advanceTime(time.Second)
		running, replacement := f.StoreNodes[0], f.StoreNodes[2]
		replacedID := f.getStoreID(replacement)
		// This is the first heartbeat of a store that has kept running: it has no list of stores.
		first := &pb.HeartbeatRequest{ClusterId: f.getStatus().History.ClusterId, Store: &pb.StoreRecord{NodeId: f.getStoreID(running), Name: running.Name, Address: running.Address}}
		reconnect := f.addFilter(func(m message) bool { return m.from == running.Name || m.from == f.StoreNodes[1].Name })
		replacement.Stop()
		f.RebuildCoordinators()
		_, err := routing.CallCoordinator(f.ctx, f.router, pb.CoordinatorClient.Heartbeat, first)
		require.NoError(t, err)
		restartWithDisk(replacement, vfs.NewCrashableMem())
		require.NotEqual(t, replacedID, f.getStoreID(replacement))
		reconnect()
		f.allocateTimestamp()
		require.True(t, slices.ContainsFunc(f.getStatus().Stores, func(status *pb.StoreStatus) bool {
			return status.Store.NodeId == replacedID && status.Store.IsLost
		}))
	})
}

// Failure: the status shows three replicas and no lost store, so the operator replaces the next one.
func TestReplicasAreRebuiltOnceAddressOfTheirStoreIsTaken(t *testing.T) {
	clustertest.RunInVirtualTime(t, func(t *testing.T) {
		f := startFixture(t, clustertest.Options{DeadStoreTimeout: time.Hour})
		f.workload.verifyReplicas()
		replaced := f.StoreNodes[2]
		replacedID := f.getStoreID(replaced)
		replaced.Stop()
		replacement := f.addStoreAs("other", replaced.Address)
		f.getStoreID(replacement)
		require.Equal(t, "lost", f.getStoreState(replacedID))
		f.enableBalancer()
		f.waitForVoters(f.StoreNodes[0], f.StoreNodes[1], replacement)
		f.waitUntil("the replaced store has no replica", func() bool { return f.getStoreState(replacedID) == "dead" })
	})
}

// Failure: the command learns of the earlier history from the store, and waits for the
// coordinators to report it, which they do only after the recovery.
func TestRecoveryDuringRebuildEndsInLaterHistory(t *testing.T) {
	clustertest.RunInVirtualTime(t, func(t *testing.T) {
		f := startFixture(t, clustertest.Options{})
		f.RebuildCoordinators()
		f.setCell(leftRow, "value")
		f.workload.verifyReplicas()
		lostIDs := []uint64{f.getStoreID(f.StoreNodes[1]), f.getStoreID(f.StoreNodes[2])}
		f.StoreNodes[1].Stop()
		f.StoreNodes[2].Stop()
		f.RebuildCoordinators()
		f.connectClients()
		for _, nodeID := range lostIDs {
			f.retryUntilSuccess("declare the ID lost", func() error { return f.client.DeclareLost(f.ctx, fmt.Sprintf("%016x", nodeID)) })
		}
		_, err := salvage.Run(f.newDeadline(20*time.Second), f.router)
		require.NoError(t, err)
		require.Equal(t, "value", f.getCell(leftRow))
	})
}
