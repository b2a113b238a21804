package format

import (
	"bytes"
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/cutwater/cutwater/client"
	"github.com/cutwater/cutwater/client/admin"
	"github.com/cutwater/cutwater/clustertest"
	"github.com/cutwater/cutwater/clustertest/memnet"
	"github.com/cutwater/cutwater/internal/protocol/migration"
	"github.com/cutwater/cutwater/test/replication/fixture"
)

const importID = "import"

var (
	currentImportPath = fmt.Sprintf("testdata/import-%d.zip", migration.DirectoryVersion)
	// importedValue is large enough to be imported as a file.
	importedValue             = bytes.Repeat([]byte("imported"), 128<<10)
	candidateKey, importedKey = buildKey("candidate", "c"), buildKey("imported", "c")
)

// writeImport stores a cluster during an initial load, without its leading store. A candidate is
// installed. The second store has the staged files of a batch, and only the third has its log entry.
func writeImport(t *testing.T) {
	f := fixture.Start(t, clustertest.Options{CoordinatorCount: coordinatorCount})
	adminClient := admin.New(f.Client)
	f.TransferLeader(fixture.LeftRow, f.StoreNodes[0])
	require.NoError(t, adminClient.BeginRestore(f.Ctx, admin.RestoreOptions{BackupID: importID, MetadataTable: "metadata"}))
	require.NoError(t, adminClient.ImportCandidates(f.Ctx, importID, func(writer client.ReadWriter) error {
		writer.Set(candidateKey, importedValue)
		return nil
	}))
	require.NoError(t, adminClient.SealCandidates(f.Ctx, importID))
	time.Sleep(5 * time.Second)

	f.WithholdEntries(fixture.FirstShardID, f.StoreNodes[1])
	f.AddFilter(func(m fixture.Message) bool {
		return m.To == f.StoreNodes[2].Name && (m.Request.GetStageImport() != nil || m.FileChunk != nil)
	})
	require.NoError(t, adminClient.ImportBatch(f.Ctx, importID, 0, func(writer client.ReadWriter) error {
		writer.Set(importedKey, importedValue)
		writer.Add(counterKey, 1)
		return nil
	}))
	nodes := slices.Concat(f.StoreNodes, f.CoordinatorNodes)
	for _, node := range nodes {
		node.Kill()
	}
	writeArchive(t, currentImportPath, nodes[1:])
}

func TestEveryStoredImportFinishesFromItsStagedFiles(t *testing.T) {
	t.Parallel()
	forEachFixture(t, "testdata/import-*.zip", []string{currentImportPath}, func(t *testing.T, path string) {
		directory := extractArchive(t, path)
		clustertest.RunInVirtualTime(t, func(t *testing.T) {
			s := startSystem(t, clustertest.Options{CoordinatorCount: coordinatorCount, StoreCount: storeCount, Network: new(memnet.Network), GetDisk: func(nodeName string) *vfs.MemFS {
				if nodeName == "store-1" {
					return vfs.NewCrashableMem()
				}
				return loadDisk(t, directory, nodeName)
			}})
			require.NoError(t, admin.New(s.client).FinishRestore(t.Context(), importID, nil))
			snapshot, err := s.client.NewSnapshot(t.Context())
			require.NoError(t, err)
			cells, err := snapshot.BatchGet(t.Context(), []client.Key{candidateKey, importedKey})
			require.NoError(t, err)
			for _, cell := range cells {
				require.True(t, bytes.Equal(importedValue, cell.Value), "%v has %d other bytes", cell.Key, len(cell.Value))
			}
			counter, err := snapshot.Sum(t.Context(), counterKey)
			require.NoError(t, err)
			require.Equal(t, []int64{1}, counter.Values)
		})
	})
}
