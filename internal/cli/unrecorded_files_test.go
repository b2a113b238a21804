package cli

import (
	"errors"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/cutwater/cutwater/internal/api"
	"github.com/cutwater/cutwater/internal/jobs/backup"
	"github.com/cutwater/cutwater/internal/jobs/export"
)

func mergeBackup(t *testing.T, inputDirectory, outputDirectory string) {
	t.Helper()
	runCommand(t, "backup", "merge", "--input-dir", inputDirectory, "--output-dir", outputDirectory).requireExitCode(t, exitSuccess)
}

// Release v0.4.0 writes no record into a base, and accepts a base only if its manifest has chain_id.
func TestPruneKeepsBaseOfUnrecordedIncrementInOtherDirectory(t *testing.T) {
	t.Parallel()
	source, root := startGateway(t), t.TempDir()
	base, newer := filepath.Join(root, "base"), filepath.Join(root, "newer")
	source.writeFormat4Backup(t, base, "--retain-changes", "1h")
	source.writeBackupTo(t, filepath.Join(t.TempDir(), "increment"), "--base", base)
	source.writeBackupTo(t, newer)
	require.Contains(t, readDirectory(t, base)["manifest.json"], `"chain_id"`)
	require.NotContains(t, readDirectory(t, newer)["manifest.json"], `"chain_id"`)
	require.Equal(t, backup.ActionKeepBase, pruneToNewest(t, root, "--no-unrecorded-increments")["base"])

	recordPaths, err := filepath.Glob(filepath.Join(base, "NEEDED-BY-*"))
	require.NoError(t, err)
	require.Len(t, recordPaths, 1)
	require.NoError(t, os.Remove(recordPaths[0]))
	require.Contains(t, runCommand(t, "backup", "prune", "--input-dir", root, "--keep", "1").requireExitCode(t, exitSuccess).stderr, "--no-unrecorded-increments")
	require.Equal(t, backup.ActionKeepUnrecorded, pruneToNewest(t, root)["base"])
	pruneToNewest(t, root, "--no-unrecorded-increments")
	require.NoDirExists(t, base)
}

func TestIncrementThatCannotRecordItselfIsRefused(t *testing.T) {
	t.Parallel()
	for _, testCase := range []struct{ recordsIncrements, isAccepted, isRefused bool }{{true, false, true}, {true, true, false}, {false, false, false}} {
		var stderr strings.Builder
		run := &backupRun{connection: &connection{stderr: newConsole(&stderr)}, base: &backup.Manifest{RecordsIncrements: testCase.recordsIncrements}, acceptsUnprotectedBase: testCase.isAccepted}
		if err := run.warnIfUnprotected(backup.ErrBaseUnprotected); testCase.isRefused {
			require.ErrorContains(t, err, "--accept-unprotected-base")
		} else {
			require.NoError(t, err)
			require.Contains(t, stderr.String(), "could remove the base")
		}
	}
}

func TestPruneKeepsMergedCopyThatHasReplacedItsSource(t *testing.T) {
	t.Parallel()
	source := startGateway(t)
	for _, variant := range []string{"increment after the merge", "source behind a link", "link to the copy"} {
		t.Run(variant, func(t *testing.T) {
			root, otherRoot := t.TempDir(), t.TempDir()
			base, merged, increment := filepath.Join(root, "base"), filepath.Join(root, "merged"), filepath.Join(otherRoot, "increment")
			source.writeBackupTo(t, base, "--retain-changes", "1h")
			if variant == "source behind a link" {
				link, original := filepath.Join(otherRoot, "link"), filepath.Join(otherRoot, "original")
				source.writeBackupTo(t, original, "--base", base)
				require.NoError(t, errors.Join(os.Symlink(base, link), os.Rename(original, increment)))
				mergeBackup(t, link, merged)
			} else {
				mergeBackup(t, base, merged)
				source.writeBackupTo(t, increment, "--base", base)
			}
			replaceBase := os.Rename
			if variant == "link to the copy" {
				replaceBase = os.Symlink
			}
			require.NoError(t, errors.Join(os.RemoveAll(base), replaceBase(merged, base)))
			source.writeBackupTo(t, filepath.Join(root, "newer"))
			pruneToNewest(t, root)
			requireReadableChain(t, increment)
		})
	}
}

func TestPruneOfSourceReleasesItsMergedCopies(t *testing.T) {
	t.Parallel()
	source, root, archive := startGateway(t), t.TempDir(), t.TempDir()
	source.writeBackupTo(t, filepath.Join(root, "full"), "--retain-changes", "1h")
	source.writeBackupTo(t, filepath.Join(root, "increment"), "--base", filepath.Join(root, "full"))
	mergeBackup(t, filepath.Join(root, "increment"), filepath.Join(archive, "archived"))
	mergeBackup(t, filepath.Join(root, "increment"), filepath.Join(root, "temporary"))
	require.NoError(t, os.Rename(filepath.Join(root, "temporary"), filepath.Join(root, "renamed")))
	source.writeBackupTo(t, filepath.Join(root, "next"), "--base", filepath.Join(root, "renamed"))
	require.Equal(t, map[string]string{"full": backup.ActionRemove, "increment": backup.ActionRemove, "renamed": backup.ActionKeepBase, "next": backup.ActionKeep}, pruneToNewest(t, root))
	require.NoDirExists(t, filepath.Join(root, "increment"))
	source.writeBackupTo(t, filepath.Join(root, "newer"))
	require.Equal(t, map[string]string{"renamed": backup.ActionRemove, "next": backup.ActionRemove, "newer": backup.ActionKeep}, pruneToNewest(t, root))
	source.writeBackupTo(t, filepath.Join(archive, "newer"))
	require.Equal(t, map[string]string{"archived": backup.ActionRemove, "newer": backup.ActionKeep}, pruneToNewest(t, archive))
	for _, directory := range []string{filepath.Join(root, "renamed"), filepath.Join(archive, "archived")} {
		require.NoDirExists(t, directory)
	}
}

// An export of v0.4.0 has no record of its files.
func TestExportKeepsCrawlInputBesideUnrecordedExport(t *testing.T) {
	t.Parallel()
	gateway, directory := startIndex(t), t.TempDir()
	gateway.indexLines(t, sampleLines...)
	arguments := []string{"export", "--output-dir", directory, "--files", "domains"}
	gateway.requireSuccess(t, arguments...)
	require.NoError(t, os.Remove(filepath.Join(directory, export.RecordName)))
	const crawl = `{"url":"https://example.com/","fetched_at":"2026-01-01T00:00:00Z","links":[]}` + "\n"
	require.NoError(t, os.WriteFile(filepath.Join(directory, api.FilePages), []byte(crawl), 0o666))
	gateway.runCommand(t, arguments...).requireExitCode(t, exitFailure)
	require.Equal(t, crawl, readDirectory(t, directory)[api.FilePages])

	// An export that selects the pages may repeat the one that wrote them. Only the first makes a copy.
	for range 2 {
		gateway.requireSuccess(t, "export", "--output-dir", directory)
		copyPaths, err := filepath.Glob(filepath.Join(directory, ".replaced-*"))
		require.NoError(t, err)
		require.Len(t, copyPaths, 1)
		require.Equal(t, crawl, readDirectory(t, directory)[filepath.Base(copyPaths[0])])
	}
}

// An export by v0.4.0 replaces the files, and leaves the record of the export before it.
func TestExportReplacesFilesWithOutdatedRecord(t *testing.T) {
	t.Parallel()
	gateway, directory := startIndex(t), t.TempDir()
	arguments := []string{"export", "--output-dir", directory}
	gateway.indexLines(t, sampleLines[0])
	gateway.requireSuccess(t, arguments...)
	outdatedRecord, err := os.ReadFile(filepath.Join(directory, export.RecordName))
	require.NoError(t, err)
	gateway.indexLines(t, sampleLines...)
	gateway.requireSuccess(t, arguments...)
	require.NoError(t, os.WriteFile(filepath.Join(directory, export.RecordName), outdatedRecord, 0o666))
	require.Contains(t, gateway.requireSuccess(t, arguments...).stderr, ".replaced-")

	// Beside the recorded views, other pages are not those of an export.
	editFile(t, filepath.Join(directory, api.FilePages), removeLastByte)
	require.Contains(t, gateway.runCommand(t, arguments...).requireExitCode(t, exitFailure).stderr, export.RecordName)
}

func TestExportKeepsCopyOfEditedView(t *testing.T) {
	t.Parallel()
	gateway, directory := startIndex(t), t.TempDir()
	gateway.indexLines(t, sampleLines...)
	gateway.requireSuccess(t, "export", "--output-dir", directory)
	editFile(t, filepath.Join(directory, api.FileDomains), func(content []byte) []byte { return append(content, "{\"note\":1}\n"...) })
	edited := readDirectory(t, directory)[api.FileDomains]
	gateway.requireSuccess(t, "export", "--output-dir", directory, "--files", "inlink_counts")
	copyPaths, err := filepath.Glob(filepath.Join(directory, ".replaced-*"))
	require.NoError(t, err)
	require.Len(t, copyPaths, 1)
	require.Equal(t, edited, readDirectory(t, directory)[filepath.Base(copyPaths[0])])
}
