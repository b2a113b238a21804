package recovery

import (
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/cutwater/cutwater/client"
	"github.com/cutwater/cutwater/client/admin"
	"github.com/cutwater/cutwater/clustertest"
	"github.com/cutwater/cutwater/internal/network/routing"
	"github.com/cutwater/cutwater/proto/pb"
	"github.com/cutwater/cutwater/test/replication/fixture"
)

var restoreOptions = admin.RestoreOptions{BackupID: "backup", Snapshot: 1, MetadataTable: "metadata"}

// isolateSurvivor keeps all later entries of the first shard from the third store.
func isolateSurvivor(f *fixture.Fixture) {
	f.TransferLeader(fixture.LeftRow, f.StoreNodes[0])
	// Each replica has applied the log once it answers with its checksum.
	_, err := admin.New(f.Client).CompareReplicas(f.Ctx)
	require.NoError(f.T, err)
	f.WithholdEntries(fixture.FirstShardID, f.StoreNodes[2])
}

func TestRecoveryOpensSurvivorThatMissedTheEndOfARestore(t *testing.T) {
	clustertest.RunInVirtualTime(t, func(t *testing.T) {
		f := fixture.Start(t, clustertest.Options{})
		require.NoError(t, admin.New(f.Client).BeginRestore(f.Ctx, restoreOptions))
		require.NoError(t, admin.New(f.Client).AddRestoreRecord(f.Ctx, admin.RestoreOptions{BackupID: restoreOptions.BackupID, MetadataTable: "imported"}, "name", "value"))
		isolateSurvivor(f)
		require.NoError(t, admin.New(f.Client).FinishRestore(f.Ctx, restoreOptions.BackupID, nil))
		// The survivor stores the start of the restore's history after a heartbeat.
		f.AdvanceTime(2 * time.Second)
		f.LoseStores(f.StoreNodes[:2]...)
		f.SetCell(fixture.LeftRow, "later")
		snapshot, err := f.Client.NewSnapshot(f.Ctx)
		require.NoError(t, err)
		var values []string
		for cell, err := range snapshot.Scan(f.Ctx, client.Range{Table: "imported"}) {
			require.NoError(t, err)
			values = append(values, string(cell.Value))
		}
		require.Equal(t, []string{"value"}, values)
	})
}

func TestRecoveryOpensSurvivorThatMissedTheAbortOfARestore(t *testing.T) {
	clustertest.RunInVirtualTime(t, func(t *testing.T) {
		f := fixture.Start(t, clustertest.Options{})
		f.SetCell(fixture.LeftRow, "live")
		closing := &pb.RestoreState{BackupId: restoreOptions.BackupID, MetadataPrefix: []byte("metadata:"), Timestamp: f.AllocateTimestamp()}
		require.NoError(t, f.CallRow(fixture.LeftRow, &pb.Request{Body: &pb.Request_Restore{Restore: closing}}))
		isolateSurvivor(f)
		require.ErrorIs(t, admin.New(f.Client).BeginRestore(f.Ctx, restoreOptions), admin.ErrRestoreRefused)
		f.LoseStores(f.StoreNodes[:2]...)
		require.Equal(t, "live", f.GetCell(fixture.LeftRow))
	})
}

func TestRecoveryRefusesAnIncompleteRestore(t *testing.T) {
	clustertest.RunInVirtualTime(t, func(t *testing.T) {
		f := fixture.Start(t, clustertest.Options{})
		require.NoError(t, admin.New(f.Client).BeginRestore(f.Ctx, restoreOptions))
		isolateSurvivor(f)
		f.AdvanceTime(2 * time.Second)
		for _, survivors := range [][]*clustertest.Node{f.StoreNodes[2:], f.StoreNodes} {
			_, err := f.RecoverDisks(survivors...)
			require.ErrorContains(t, err, "the cluster stopped during the restore")
		}
	})
}

// Failure: a shard that kept its quorum stays closed for good.
func TestRecoveryOpensAllShardsOfImportedRestore(t *testing.T) {
	clustertest.RunInVirtualTime(t, func(t *testing.T) {
		f := fixture.Start(t, clustertest.Options{})
		f.SplitShard(fixture.BoundaryRow)
		f.MoveReplica(fixture.RightRow, f.StoreNodes[0], f.AddStore())
		var importTimestamp atomic.Uint64
		f.AddFilter(func(m fixture.Message) bool {
			if step := m.Request.GetRestore(); step.GetPhase() == pb.RestoreState_IMPORTING {
				importTimestamp.Store(step.Timestamp)
			}
			return false
		})
		require.NoError(t, admin.New(f.Client).BeginRestore(f.Ctx, restoreOptions))
		require.NotZero(t, importTimestamp.Load())
		// FinishRestore does this before it opens the shards.
		_, err := routing.CallCoordinator(f.Ctx, f.Router, pb.CoordinatorClient.StartHistory, &pb.StartHistoryRequest{Timestamp: importTimestamp.Load()})
		require.NoError(t, err)
		_, err = admin.New(f.Client).CompareReplicas(f.Ctx)
		require.NoError(t, err)
		f.AdvanceTime(2 * time.Second)
		f.LoseStores(f.StoreNodes[:2]...)
		f.SetCell(fixture.LeftRow, "later")
		f.SetCell(fixture.RightRow, "later")
	})
}
