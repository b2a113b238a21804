package format

import (
	"fmt"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/cutwater/cutwater/client"
	"github.com/cutwater/cutwater/clustertest"
	"github.com/cutwater/cutwater/internal/protocol/migration"
)

var (
	currentChainPath = fmt.Sprintf("testdata/chain-%d", migration.BackupVersion)
	// The increment deletes deletedKey, and lacks binaryKey.
	deletedKey = buildKey("deleted", "c")
)

// writeChain writes a full backup of crawl 0, and an increment after crawl 1 and the revert of crawl 2.
func writeChain(t *testing.T) {
	s := startSystem(t, clustertest.Options{})
	s.createIndex()
	s.startGateway()
	s.startNode("worker")
	s.runCommand(formatCrawl(0), "ingest", "-")
	s.writeCells(func(transaction client.ReadWriter) {
		transaction.Set(binaryKey, []byte("binary"))
		transaction.Set(deletedKey, []byte("deleted"))
		transaction.Add(counterKey, 1)
	})
	s.runCommand("", "wait")
	basePath, revertPath := filepath.Join(currentChainPath, "full"), t.TempDir()
	s.runCommand("", "backup", "--output-dir", basePath)

	s.runCommand(formatCrawl(1), "ingest", "-")
	s.runCommand("", "backup", "--output-dir", revertPath)
	s.runCommand(formatCrawl(2), "ingest", "-")
	s.runCommand("", "revert", "--from-backup", revertPath)
	s.writeCells(func(transaction client.ReadWriter) {
		transaction.Delete(deletedKey)
		transaction.Add(counterKey, 2)
	})
	s.runCommand("", "backup", "--output-dir", filepath.Join(currentChainPath, "increment"), "--base", basePath)
}

func TestEveryStoredIncrementRestoresWithItsRevertedPages(t *testing.T) {
	t.Parallel()
	forEachFixture(t, "testdata/chain-*", []string{currentChainPath}, func(t *testing.T, path string) {
		t.Parallel()
		s := startSystem(t, clustertest.Options{})
		s.startGateway()
		s.runCommand("", "restore", "--input-dir", filepath.Join(path, "increment"))
		s.startNode("worker")
		s.runCommand(formatCrawl(2), "ingest", "-")
		s.requireViews(0, 1)
		s.runCommand(formatCrawl(3), "ingest", "-")
		s.requireViews(0, 1, 3)
		s.runCommand("", "verify")

		snapshot, err := s.client.NewSnapshot(t.Context())
		require.NoError(t, err)
		cells, err := snapshot.BatchGet(t.Context(), []client.Key{binaryKey, deletedKey})
		require.NoError(t, err)
		require.Equal(t, "binary", string(cells[0].Value))
		require.False(t, cells[1].Exists)
		counter, err := snapshot.Sum(t.Context(), counterKey)
		require.NoError(t, err)
		require.Equal(t, []int64{3}, counter.Values)
	})
}
