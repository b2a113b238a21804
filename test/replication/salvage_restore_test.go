package replication

import (
	"fmt"
	"strings"
	"sync/atomic"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/cutwater/cutwater/client"
	"github.com/cutwater/cutwater/clustertest"
	"github.com/cutwater/cutwater/internal/routing"
	"github.com/cutwater/cutwater/internal/salvage"
	"github.com/cutwater/cutwater/proto/pb"
)

var restoreOptions = client.RestoreOptions{BackupID: "backup", Snapshot: 1, MetadataTable: "metadata"}

// isolateSurvivor keeps all later entries of the first shard from the third store.
func (f *fixture) isolateSurvivor() {
	f.transferLeader(leftRow, f.StoreNodes[0])
	// Each replica has applied the log once it answers with its checksum.
	_, err := f.client.CompareReplicas(f.ctx)
	require.NoError(f.t, err)
	f.withholdEntries(firstShardID, f.StoreNodes[2])
}

func TestSalvageOpensSurvivorThatMissedTheEndOfARestore(t *testing.T) {
	clustertest.RunInVirtualTime(t, func(t *testing.T) {
		f := startFixture(t, clustertest.Options{})
		require.NoError(t, f.client.BeginRestore(f.ctx, restoreOptions))
		require.NoError(t, f.client.AddRestoreReceipt(f.ctx, client.RestoreOptions{BackupID: restoreOptions.BackupID, MetadataTable: "imported"}, "name", "value"))
		f.isolateSurvivor()
		require.NoError(t, f.client.FinishRestore(f.ctx, restoreOptions.BackupID, nil))
		f.loseStores(f.StoreNodes[:2]...)
		f.setCell(leftRow, "later")
		snapshot, err := f.client.NewSnapshot(f.ctx)
		require.NoError(t, err)
		var values []string
		for cell, err := range snapshot.Scan(f.ctx, client.Range{Table: "imported"}) {
			require.NoError(t, err)
			values = append(values, string(cell.Value))
		}
		require.Equal(t, []string{"value"}, values)
	})
}

func TestSalvageOpensSurvivorThatMissedTheAbortOfARestore(t *testing.T) {
	clustertest.RunInVirtualTime(t, func(t *testing.T) {
		f := startFixture(t, clustertest.Options{})
		f.setCell(leftRow, "live")
		closing := &pb.RestoreState{BackupId: restoreOptions.BackupID, MetadataPrefix: []byte("metadata:"), Timestamp: f.allocateTimestamp()}
		require.NoError(t, f.callRow(leftRow, &pb.Request{Body: &pb.Request_Restore{Restore: closing}}))
		f.isolateSurvivor()
		require.ErrorIs(t, f.client.BeginRestore(f.ctx, restoreOptions), client.ErrRestoreRefused)
		f.loseStores(f.StoreNodes[:2]...)
		require.Equal(t, "live", f.getCell(leftRow))
	})
}

// A rebuild starts a later history, although the restore has not imported everything.
func TestSalvageRefusesAnIncompleteRestore(t *testing.T) {
	t.Parallel()
	for _, isRebuilt := range []bool{false, true} {
		t.Run(fmt.Sprintf("isRebuilt=%t", isRebuilt), func(t *testing.T) {
			clustertest.RunInVirtualTime(t, func(t *testing.T) {
				f := startFixture(t, clustertest.Options{})
				require.NoError(t, f.client.BeginRestore(f.ctx, restoreOptions))
				f.isolateSurvivor()
				if isRebuilt {
					f.RebuildCoordinators()
					f.allocateTimestamp()
				}
				for _, store := range f.StoreNodes[:2] {
					f.markCrashed(store.Name)
					restartWithDisk(store, vfs.NewCrashableMem())
				}
				f.waitUntil("the salvage is refused", func() bool {
					_, err := salvage.Run(f.ctx, f.router)
					require.Error(t, err)
					return strings.Contains(err.Error(), "lost a quorum during the restore")
				})
			})
		})
	}
}

// Failure: the salvage succeeds, and a shard that kept its quorum stays closed for good.
func TestSalvageRefusesARestoreThatHasOpenedNoIntactShard(t *testing.T) {
	clustertest.RunInVirtualTime(t, func(t *testing.T) {
		f := startFixture(t, clustertest.Options{})
		f.splitShard(boundaryRow)
		f.moveReplica(rightRow, f.StoreNodes[0], f.AddStore())
		var importTimestamp atomic.Uint64
		f.addFilter(func(m message) bool {
			if step := m.request.GetRestore(); step.GetPhase() == pb.RestoreState_IMPORTING {
				importTimestamp.Store(step.Timestamp)
			}
			return false
		})
		require.NoError(t, f.client.BeginRestore(f.ctx, restoreOptions))
		require.NotZero(t, importTimestamp.Load())
		// FinishRestore does this before it opens the shards.
		_, err := routing.CallCoordinator(f.ctx, f.router, pb.CoordinatorClient.StartHistory, &pb.StartHistoryRequest{Timestamp: importTimestamp.Load()})
		require.NoError(t, err)
		_, err = f.client.CompareReplicas(f.ctx)
		require.NoError(t, err)
		for _, store := range f.StoreNodes[:2] {
			f.markCrashed(store.Name)
			restartWithDisk(store, vfs.NewCrashableMem())
		}
		f.waitUntil("the salvage is refused", func() bool {
			_, err := salvage.Run(f.ctx, f.router)
			require.Error(t, err)
			return strings.Contains(err.Error(), "lost a quorum during the restore")
		})
	})
}

// Failure: the history that the fence starts hides that of the restore, so the recovery
// refuses once it has barred the lost stores.
func TestSalvageContinuesAfterItsFenceIfSurvivorMissedTheEndOfARestore(t *testing.T) {
	clustertest.RunInVirtualTime(t, func(t *testing.T) {
		f := startFixture(t, clustertest.Options{})
		require.NoError(t, f.client.BeginRestore(f.ctx, restoreOptions))
		f.isolateSurvivor()
		require.NoError(t, f.client.FinishRestore(f.ctx, restoreOptions.BackupID, nil))
		// An interrupted recovery leaves this history.
		_, err := routing.CallCoordinator(f.ctx, f.router, pb.CoordinatorClient.FenceStores, &pb.FenceStoresRequest{})
		require.NoError(t, err)
		f.loseStores(f.StoreNodes[:2]...)
		f.setCell(leftRow, "later")
	})
}
