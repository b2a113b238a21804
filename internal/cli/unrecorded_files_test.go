package cli

import (
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/cutwater/cutwater/internal/gateway/api"
	"github.com/cutwater/cutwater/test/knownbug"
)

// Neither v0.4.0 nor an increment of a read-only base writes a record into the base.
func TestPruneKeepsBaseOfUnrecordedIncrementInOtherDirectory(t *testing.T) {
	t.Parallel()
	source, root := startGateway(t), t.TempDir()
	base := filepath.Join(root, "base")
	source.writeBackupTo(t, base, "--retain-changes", "1h")
	source.writeBackupTo(t, filepath.Join(t.TempDir(), "increment"), "--base", base)
	source.writeBackupTo(t, filepath.Join(root, "newer"))
	recordPaths, err := filepath.Glob(filepath.Join(base, "NEEDED-BY-*"))
	require.NoError(t, err)
	require.Len(t, recordPaths, 1)
	require.NoError(t, os.Remove(recordPaths[0]))
	pruneToNewest(t, root)
	knownbug.ExpectFailure(t, "prune-removes-base-of-unrecorded-increment", func(t require.TestingT) { require.DirExists(t, base) })
}

// An export of v0.4.0 has no record of its files.
func TestExportKeepsCrawlInputBesideUnrecordedExport(t *testing.T) {
	t.Parallel()
	gateway, directory := startIndex(t), t.TempDir()
	gateway.indexLines(t, sampleLines...)
	arguments := []string{"export", "--output-dir", directory, "--files", "domains"}
	gateway.requireSuccess(t, arguments...)
	require.NoError(t, os.Remove(filepath.Join(directory, exportRecordName)))
	pagesPath := filepath.Join(directory, api.FilePages)
	require.NoError(t, os.WriteFile(pagesPath, []byte(`{"url":"https://example.com/","fetched_at":"2026-01-01T00:00:00Z","links":[]}`+"\n"), 0o666))
	gateway.runCommand(t, arguments...)
	knownbug.ExpectFailure(t, "export-deletes-input-beside-unrecorded-export", func(t require.TestingT) { require.FileExists(t, pagesPath) })
}
