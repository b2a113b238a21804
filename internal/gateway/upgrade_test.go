package gateway

import (
	"context"
	"log/slog"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/cutwater/cutwater/client"
	"github.com/cutwater/cutwater/client/admin"
	"github.com/cutwater/cutwater/clustertest"
	"github.com/cutwater/cutwater/clustertest/memnet"
	"github.com/cutwater/cutwater/linkindex"
)

// readBackupChunks returns the chunks of the metadata rows [startRow, endRow).
func readBackupChunks(t *testing.T, source *client.Client, snapshot client.Timestamp, startRow, endRow string) (chunks [][]byte) {
	t.Helper()
	for cursor := admin.EncodeBackupCursor(client.Range{Start: linkindex.MetadataTable + ":" + startRow, End: linkindex.MetadataTable + ":" + endRow}); cursor != nil; {
		chunk, nextCursor, err := admin.New(source).ReadBackupChunk(t.Context(), cursor, snapshot, snapshot)
		require.NoError(t, err)
		chunks, cursor = append(chunks, chunk), nextCursor
	}
	return chunks
}

// The gateway starts after the suffix list is imported, and before the schema version is.
func TestGatewayThatStartsDuringRestoreUpgradesTheSchema(t *testing.T) {
	clustertest.RunInVirtualTime(t, func(t *testing.T) {
		ctx, versionKey := t.Context(), client.Key{Table: linkindex.MetadataTable, Row: "schema_version", Column: "v"}
		source, _ := openTestIndex(t, clustertest.Start(t, clustertest.Options{Network: new(memnet.Network)}))
		snapshot, err := source.Update(ctx, func(transaction client.ReadWriter) error {
			transaction.Set(versionKey, []byte("1"))
			return nil
		})
		require.NoError(t, err)

		cluster := clustertest.Start(t, clustertest.Options{Network: new(memnet.Network)})
		target, _ := openTestIndex(t, cluster)
		importRows := func(startRow, endRow string) {
			for _, chunk := range readBackupChunks(t, source, snapshot, startRow, endRow) {
				require.NoError(t, admin.New(target).ImportBackupChunk(ctx, "backup", chunk, false))
			}
		}
		require.NoError(t, admin.New(target).BeginRestore(ctx, admin.RestoreOptions{BackupID: "backup", Snapshot: snapshot, MetadataTable: linkindex.MetadataTable}))
		importRows("suffix_list", "t")
		gateway := &service{logger: slog.New(slog.DiscardHandler)}
		gateway.cluster, gateway.index = openTestIndex(t, cluster)
		startInBackground(t, func(ctx context.Context) error {
			gateway.runSchemaUpgrades(ctx, true)
			return nil
		})
		// In virtual time, the first check is then complete.
		time.Sleep(upgradeCheckInterval)
		importRows("schema_version", "suffix_list")
		require.NoError(t, admin.New(target).FinishRestore(ctx, "backup", nil))
		require.Eventually(t, func() bool {
			current, err := gateway.cluster.NewSnapshot(ctx)
			if err != nil {
				return false
			}
			version, err := current.Get(ctx, versionKey)
			return err == nil && string(version.Value) == linkindex.SchemaVersion
		}, 10*time.Second, 100*time.Millisecond)
	})
}
