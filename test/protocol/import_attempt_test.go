package protocol_test

import (
	"slices"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/cutwater/cutwater/client"
	"github.com/cutwater/cutwater/client/admin"
	"github.com/cutwater/cutwater/clustertest"
)

// The step stands for a gateway that pauses after it has checked its attempt.
func TestImportStepHasNoEffectInALaterTimeline(t *testing.T) {
	clustertest.RunInVirtualTime(t, func(t *testing.T) {
		f := startFixture(t, clustertest.Options{})
		operator, backupID := admin.New(f.client), restoreOptions.BackupID
		require.NoError(t, operator.BeginRestore(f.ctx, restoreOptions))
		setCell := func(writer client.ReadWriter) error {
			writer.Set(parseKey("t:a"), []byte("stale"))
			return nil
		}
		err := operator.RunImportStep(f.ctx, restoreOptions, admin.ImportAttempt{}, func(fenced *admin.Client) error {
			nodes := slices.Concat(f.cluster.StoreNodes, f.cluster.CoordinatorNodes)
			for _, node := range nodes {
				node.Stop()
			}
			for _, node := range nodes {
				node.Memory = vfs.NewMem()
				node.Start()
			}
			require.NoError(t, operator.CheckRestore(f.ctx, restoreOptions))
			for _, err := range []error{
				fenced.AddRestoreRecord(f.ctx, restoreOptions, "receipt", ""), fenced.ImportCandidates(f.ctx, backupID, setCell),
				fenced.ImportBatch(f.ctx, backupID, 1, setCell), fenced.SealCandidates(f.ctx, backupID), fenced.FinishRestore(f.ctx, backupID, nil),
			} {
				require.ErrorContains(t, err, "a new timeline began")
			}
			return nil
		})
		require.ErrorIs(t, err, client.ErrUnavailable)
		records, err := operator.ListRestoreRecords(f.ctx, restoreOptions)
		require.NoError(t, err)
		require.Empty(t, records)
		require.Zero(t, f.client.GetHistoryStart())
		f.requireClosed("t:a")
	})
}

func TestImportBatchMayExceedTheLimitOfATransaction(t *testing.T) {
	clustertest.RunInVirtualTime(t, func(t *testing.T) {
		f := startFixture(t, clustertest.Options{})
		operator, value := admin.New(f.client), make([]byte, 1<<20)
		require.NoError(t, operator.BeginRestore(f.ctx, restoreOptions))
		require.NoError(t, operator.ImportBatch(f.ctx, restoreOptions.BackupID, 1, func(writer client.ReadWriter) error {
			for range client.MaxTransactionBytes / len(value) {
				writer.Set(parseKey("t:a"), value)
			}
			writer.Set(parseKey("t:a"), []byte("last"))
			return nil
		}))
		require.NoError(t, operator.FinishRestore(f.ctx, restoreOptions.BackupID, nil))
		require.Equal(t, "last", f.getValue("t:a"))
	})
}
