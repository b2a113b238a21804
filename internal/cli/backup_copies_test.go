package cli

import (
	"encoding/base64"
	"errors"
	"net/http"
	"os"
	"path/filepath"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/cutwater/cutwater/client"
	"github.com/cutwater/cutwater/client/admin"
	"github.com/cutwater/cutwater/clustertest"
	"github.com/cutwater/cutwater/internal/api"
	"github.com/cutwater/cutwater/internal/jobs/backup"
	"github.com/cutwater/cutwater/internal/jobs/location"
	"github.com/cutwater/cutwater/linkindex"
	"github.com/cutwater/cutwater/test/knownbug"
)

func TestPruneKeepsIncrementOfPartitionWhoseCopyIsDamaged(t *testing.T) {
	t.Parallel()
	source, _ := startSpreadIndex(t)
	root := t.TempDir()
	full, increment, merged := filepath.Join(root, "0"), filepath.Join(root, "1"), filepath.Join(root, "1-full")
	source.writeBackupTo(t, full, "--partition", "1/2", "--min-snapshot", source.waitForSnapshot(t), "--retain-changes", "1h")
	source.writeBackupTo(t, increment, "--partition", "1/2", "--min-snapshot", source.takeSnapshot(t).Token().String(), "--base", full)
	mergeBackup(t, increment, merged)
	editFile(t, filepath.Join(merged, "rows*"), flipLastBit)
	pruneToNewest(t, root, "--complete-backup", increment)
	requireReadableChain(t, increment)
}

// Links to the files stand for a second mount of a directory.
func TestPruneKeepsBackupThatHasTwoPaths(t *testing.T) {
	t.Parallel()
	source := startGateway(t)
	for _, linkedName := range []string{"full", "increment"} {
		root := t.TempDir()
		source.writeBackupTo(t, filepath.Join(root, "full"), "--retain-changes", "1h")
		source.writeBackupTo(t, filepath.Join(root, "increment"), "--base", filepath.Join(root, "full"))
		linked, original := filepath.Join(root, linkedName), filepath.Join(root, "original")
		require.NoError(t, errors.Join(os.Rename(linked, original), os.Mkdir(linked, 0o777)))
		for name := range readDirectory(t, original) {
			if strings.HasPrefix(name, "NEEDED-BY-") {
				require.NoError(t, os.Rename(filepath.Join(original, name), filepath.Join(linked, name)))
			} else {
				require.NoError(t, os.Symlink(filepath.Join(original, name), filepath.Join(linked, name)))
			}
		}
		require.NotEqual(t, backup.ActionRemove, pruneToNewest(t, root)["original"], linkedName)
		requireReadableChain(t, filepath.Join(root, "increment"))
	}
}

func TestRunningPruneKeepsMergedCopyThatReplacesItsSource(t *testing.T) {
	t.Parallel()
	source, root := startGateway(t), t.TempDir()
	full, increment, merged := filepath.Join(root, "0"), filepath.Join(root, "1"), filepath.Join(root, "1-full")
	source.writeBackupTo(t, full, "--retain-changes", "1h")
	source.writeBackupTo(t, increment, "--base", full)
	mergeBackup(t, increment, merged)
	decisions, err := backup.PlanPruning(t.Context(), location.Local(root), 1, true)
	require.NoError(t, errors.Join(err, os.RemoveAll(increment), os.Rename(merged, increment)))
	require.NoError(t, backup.ApplyPruning(t.Context(), decisions))
	requireReadableChain(t, increment)
}

// Each run of a partition cuts its rows into files anew.
func TestRestoreContinuesFromRepeatedPartition(t *testing.T) {
	t.Parallel()
	source, target := startSystem(t, clustertest.Options{}), startSystem(t, clustertest.Options{})
	source.writeCells(t, func(transaction client.ReadWriter) {
		for _, row := range []string{"a", "b", "c"} {
			transaction.Set(client.Key{Table: "zz", Row: row, Column: "value"}, []byte(row))
			transaction.Add(client.Key{Table: "zz", Row: row, Column: "count"}, 1)
		}
	})
	minimum, directories := source.takeSnapshot(t).Token().String(), []string{t.TempDir(), t.TempDir(), t.TempDir()}
	require.NoError(t, source.client.Split(t.Context(), "zz", ""))
	source.writeBackupTo(t, directories[0], "--partition", "1/2", "--min-snapshot", minimum)
	source.writeBackupTo(t, directories[1], "--partition", "2/2", "--min-snapshot", minimum)
	require.NoError(t, source.client.Split(t.Context(), "zz", "b"))
	source.writeBackupTo(t, directories[2], "--partition", "2/2", "--min-snapshot", minimum)

	// The first restore has only the file with row "a", whose name the other run gave to all three rows.
	finer, err := backup.Open(t.Context(), location.Local(directories[2]))
	require.NoError(t, err)
	target.requireSuccess(t, "restore", "--input-dir", directories[0])
	var hasLastFile atomic.Bool
	partial := copyBackup(t, finer, finer.Files[len(finer.Files)-1], func([]byte) []byte { hasLastFile.Store(true); return nil })
	require.True(t, hasLastFile.Load())
	target.interceptRequests(t, "/v1/restore/receipt", func(response http.ResponseWriter, request *http.Request, forward http.Handler) {
		if request.URL.Query().Get("name") == "2/2" {
			writeErrorResponse(response, api.Error{Code: api.CodeInvalidRequest})
		} else {
			forward.ServeHTTP(response, request)
		}
	}).runCommand(t, "restore", "--input-dir", partial).requireExitCode(t, exitFailure)
	target.requireSuccess(t, "restore", "--input-dir", directories[1])
	require.Equal(t, readTable(t, source.takeSnapshot(t), "zz"), readTable(t, target.takeSnapshot(t), "zz"))
}

// omitPageChunks returns a proxy that sends empty chunks for the page table.
func (g testGateway) omitPageChunks(t *testing.T) testGateway {
	return g.interceptRequests(t, "/v1/backup/chunk", func(response http.ResponseWriter, request *http.Request, forward http.Handler) {
		cursor, _ := base64.RawURLEncoding.DecodeString(request.URL.Query().Get("cursor"))
		if rows, _ := admin.DecodeBackupCursor(cursor); strings.HasPrefix(rows.Start, linkindex.PageTable) {
			sendUndetectedEmptyChunk(response, request, forward)
		} else {
			forward.ServeHTTP(response, request)
		}
	})
}

func TestRevertChecksBackupOfEarlierRelease(t *testing.T) {
	t.Parallel()
	gateway, root := startSystem(t, clustertest.Options{}), t.TempDir()
	gateway.startWorker(t)
	gateway.indexLines(t, sampleLines...)
	full, increment, merged, partition := filepath.Join(root, "0"), filepath.Join(root, "1"), filepath.Join(root, "1-full"), filepath.Join(root, "partition")
	require.NoError(t, gateway.client.Split(t.Context(), linkindex.PageTable, ""))
	gateway.omitPageChunks(t).writeFormat4Backup(t, full, "--retain-changes", "1h")
	gateway.writeBackupTo(t, increment, "--base", full)
	mergeBackup(t, increment, merged)
	gateway.writeFormat4Backup(t, partition, "--partition", "1/2", "--min-snapshot", gateway.waitForSnapshot(t))
	for _, directory := range []string{full, increment, merged, partition} {
		require.Contains(t, gateway.runCommand(t, "revert", "--from-backup", directory).requireExitCode(t, exitFailure).stderr, "--accept-unverified", directory)
	}
	gateway.requireRevert(t, [4]int64{}, "--from-backup", partition, "--accept-unverified")
	intact := gateway.writeFormat4Backup(t, t.TempDir())
	gateway.requireRevert(t, [4]int64{}, "--from-backup", intact)
}

func TestPruneOfOnePartitionNeedsCompleteBackups(t *testing.T) {
	t.Parallel()
	source, _ := startSpreadIndex(t)
	root := t.TempDir()
	for _, name := range []string{"0", "1", "2"} {
		source.writeBackupTo(t, filepath.Join(root, name), "--partition", "1/2", "--min-snapshot", source.waitForSnapshot(t))
	}
	arguments := []string{"backup", "prune", "--input-dir", root, "--keep", "1"}
	require.Contains(t, runCommand(t, arguments...).requireExitCode(t, exitFailure).stderr, "--complete-backup")
	require.Equal(t, map[string]string{"0": backup.ActionRemove, "1": backup.ActionKeep, "2": backup.ActionKeep}, pruneToNewest(t, root, "--complete-backup", filepath.Join(root, "1")))

	// The other machines must not remove their partitions of backup 1.
	editFile(t, filepath.Join(root, "2", "rows*"), flipLastBit)
	result := runCommand(t, append(arguments, "--dry-run", "--complete-backup", filepath.Join(root, "2"))...)
	require.Contains(t, result.requireExitCode(t, exitFailure).stderr, "is not complete")
}

// writeBackupWithoutUnindexedPages returns a backup without chunk checksums that lacks sampleLines.
// Its totals do not count them, since no worker had indexed them.
func writeBackupWithoutUnindexedPages(t *testing.T) (_ testSystem, directory string) {
	gateway, directory := startSystem(t, clustertest.Options{}), t.TempDir()
	gateway.requireSuccess(t, "ingest", writeInputFile(t, "pages.jsonl", strings.Join(sampleLines, "\n")))
	require.NoError(t, gateway.client.Split(t.Context(), linkindex.PageTable, ""))
	gateway.omitPageChunks(t).writeFormat4Backup(t, directory)
	gateway.startWorker(t)
	gateway.requireSuccess(t, "wait")
	return gateway, directory
}

func TestRevertKeepsUnindexedPagesThatEarlierBackupLacks(t *testing.T) {
	t.Parallel()
	gateway, directory := writeBackupWithoutUnindexedPages(t)
	for _, flag := range []string{"--dry-run", "--dry-run=false"} {
		result := gateway.runCommand(t, "revert", "--from-backup", directory, flag).requireExitCode(t, exitFailure)
		require.Contains(t, result.stderr, "--accept-unverified")
		require.NotContains(t, result.stderr, "run the same command")
	}
	gateway.requireRevert(t, [4]int64{0, int64(len(sampleLines))}, "--from-backup", directory, "--accept-unverified")
}

func TestRevertToEarlierBackupRemovesLaterPages(t *testing.T) {
	t.Parallel()
	gateway := startIndex(t)
	gateway.indexLines(t, sampleLines...)
	directory := gateway.writeFormat4Backup(t, t.TempDir())
	gateway.indexLines(t, preciseLine)
	gateway.requireRevert(t, [4]int64{0, 1}, "--from-backup", directory)
}

func TestRestoreRefusesEarlierBackupWithoutUnindexedPages(t *testing.T) {
	t.Parallel()
	_, directory := writeBackupWithoutUnindexedPages(t)
	result := startIndex(t).runCommand(t, "restore", "--input-dir", directory)
	knownbug.ExpectFailure(t, "earlier-backup-lacks-uncounted-pages", func(t require.TestingT) { require.Equal(t, exitFailure, result.exitCode, result.stdout) })
}

// Both oracles continue from the snapshot of the backup, instead of from their clocks.
func TestRestoresOfBackupAheadOfClockGetDifferentIndexIDs(t *testing.T) {
	t.Parallel()
	directory, _ := startSystem(t, clustertest.Options{Clock: func() time.Time { return time.Now().Add(30 * time.Second) }}).writeBackup(t)
	indexIDs := map[client.Timestamp]bool{}
	const restoreCount = 3
	for range restoreCount {
		target := startSystem(t, clustertest.Options{})
		target.requireSuccess(t, "restore", "--input-dir", directory)
		restoredDirectory, _ := target.writeBackup(t)
		manifest, err := backup.ReadManifest(t.Context(), location.Local(restoredDirectory))
		require.NoError(t, err)
		indexIDs[manifest.IndexID] = true
	}
	require.Len(t, indexIDs, restoreCount)
}

func TestCompleteBackupNeedsEachPartitionThatPruneRemoves(t *testing.T) {
	t.Parallel()
	source, _ := startSpreadIndex(t)
	root, snapshot := t.TempDir(), source.waitForSnapshot(t)
	for _, index := range []string{"1", "2"} {
		source.writeBackupTo(t, filepath.Join(root, "monday-"+index), "--partition", index+"/4", "--min-snapshot", snapshot)
	}
	tuesday, snapshot := filepath.Join(root, "tuesday-1"), source.waitForSnapshot(t)
	source.writeBackupTo(t, tuesday, "--partition", "1/4", "--min-snapshot", snapshot)
	result := runCommand(t, "backup", "prune", "--input-dir", root, "--keep", "1", "--complete-backup", tuesday, "--dry-run")
	require.Contains(t, result.requireExitCode(t, exitFailure).stderr, "partition 2/4")

	source.writeBackupTo(t, filepath.Join(root, "tuesday-2"), "--partition", "2/4", "--min-snapshot", snapshot)
	require.Equal(t, backup.ActionRemove, pruneToNewest(t, root, "--complete-backup", tuesday)["monday-2"])
}

func TestCompleteBackupIsALocation(t *testing.T) {
	t.Parallel()
	result := runCommand(t, "backup", "prune", "--input-dir", t.TempDir(), "--keep", "1", "--complete-backup", "a", "--complete-backup", "gs://bucket/b")
	require.Contains(t, result.requireExitCode(t, exitUsage).stderr, "or s3://BUCKET/PREFIX")
}

func TestCompleteBackupHasNoInterruptedPartitionUnderRoot(t *testing.T) {
	t.Parallel()
	source, _ := startSpreadIndex(t)
	root := t.TempDir()
	source.writeBackupTo(t, filepath.Join(root, "monday"), "--partition", "1/2", "--min-snapshot", source.waitForSnapshot(t))
	tuesday, snapshot := filepath.Join(root, "tuesday-1"), source.waitForSnapshot(t)
	source.writeBackupTo(t, tuesday, "--partition", "1/4", "--min-snapshot", snapshot)
	arguments := []string{"backup", "--output-dir", filepath.Join(root, "tuesday-2"), "--partition", "2/4", "--min-snapshot", snapshot}
	source.failRequests(t, "/v1/backup/chunk", 0).runCommand(t, arguments...).requireExitCode(t, exitFailure)
	result := runCommand(t, "backup", "prune", "--input-dir", root, "--keep", "1", "--complete-backup", tuesday, "--dry-run")
	require.Contains(t, result.requireExitCode(t, exitFailure).stderr, "tuesday-2")

	source.requireSuccess(t, append(arguments, "--resume")...)
	require.Equal(t, backup.ActionRemove, pruneToNewest(t, root, "--complete-backup", tuesday)["monday"])
}
