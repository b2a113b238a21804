package cli

import (
	"fmt"
	"net/http"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/cutwater/cutwater/client"
	"github.com/cutwater/cutwater/clustertest"
	"github.com/cutwater/cutwater/internal/api"
	"github.com/cutwater/cutwater/internal/jobs/backup"
	"github.com/cutwater/cutwater/internal/jobs/location"
	"github.com/cutwater/cutwater/linkindex"
	"github.com/cutwater/cutwater/test/knownbug"
)

const revertedURL, goodTarget, spamTarget = "https://a.example/", "https://good.example/", "https://spam.example/"

func TestRevertRefusesBackupOfUnrelatedIndexAfterRestore(t *testing.T) {
	t.Parallel()
	unrelated, source, restored := startIndex(t), startIndex(t), startIndex(t)
	unrelatedDirectory, _ := unrelated.writeBackup(t)
	source.indexLines(t, goodCrawl...)
	directory, _ := source.writeBackup(t)
	restored.requireSuccess(t, "restore", "--input-dir", directory)
	require.Contains(t, restored.runCommand(t, "revert", "--from-backup", unrelatedDirectory).requireExitCode(t, exitUsage).stderr, "does not descend")
	restored.requireRevert(t, [4]int64{}, "--from-backup", directory)
}

func TestRevertAcceptsRestoredBackupWithoutIDRecord(t *testing.T) {
	t.Parallel()
	source, restored := startIndex(t), startIndex(t)
	source.indexLines(t, goodCrawl...)
	original, _ := source.writeBackup(t)
	reader, err := backup.Open(t.Context(), location.Local(original))
	require.NoError(t, err)
	// As in a backup of v0.4.0, no row has the ID in the manifest.
	reader.IndexID--
	directory := copyBackup(t, reader, backup.File{}, nil)
	restored.requireSuccess(t, "restore", "--input-dir", directory)
	restored.requireRevert(t, [4]int64{}, "--from-backup", directory)
}

func TestRevertRefusesBackupWithoutIndexID(t *testing.T) {
	t.Parallel()
	directory := filepath.Join("..", "..", "test", "format", "testdata", "backup-3")
	gateway := startIndex(t)
	require.Contains(t, gateway.runCommand(t, "revert", "--from-backup", directory).requireExitCode(t, exitFailure).stderr, "--accept-other-index")
	gateway.requireSuccess(t, "revert", "--from-backup", directory, "--accept-other-index")
}

func TestJobsOfEarlierHistoryAreRefused(t *testing.T) {
	t.Parallel()
	source, restored := startIndex(t), startIndex(t)
	target, _ := source.writeBackup(t)
	source.requireRevert(t, [4]int64{}, "--from-backup", target)
	expiry := []string{"expire", "--not-seen-since", "2019-01-01", "--run-id", "run"}
	source.requireSuccess(t, expiry...)
	source.indexLines(t, goodCrawl...)
	directory, _ := source.writeBackup(t)
	restored.requireSuccess(t, "restore", "--input-dir", directory)
	t.Run("revert", func(t *testing.T) {
		require.Contains(t, restored.runCommand(t, "revert", "--from-backup", target).requireExitCode(t, exitFailure).stderr, "--restart")
		restored.requireRevert(t, [4]int64{0, int64(len(goodCrawl))}, "--from-backup", target, "--restart")
	})
	t.Run("expire", func(t *testing.T) {
		require.Contains(t, restored.runCommand(t, expiry...).requireExitCode(t, exitFailure).stderr, "new run ID")
	})
}

func TestInterruptedRestartAdvisesCommandWithoutRestart(t *testing.T) {
	t.Parallel()
	gateway := startIndex(t)
	target, _ := gateway.writeBackup(t)
	proxy := gateway.interceptRequests(t, "/v1/revert/pages", func(response http.ResponseWriter, _ *http.Request, _ http.Handler) {
		writeErrorResponse(response, api.Error{Code: api.CodeForbidden})
	})
	require.Contains(t, proxy.runCommand(t, "revert", "--from-backup", target, "--restart").requireExitCode(t, exitFailure).stderr, "without --restart")
}

func TestRerunOfUnsentRestartRevertsOrFails(t *testing.T) {
	t.Parallel()
	gateway := startRevertedIndex(t, badFields)
	target := gateway.getSnapshot(t)
	gateway.requireRevert(t, [4]int64{}, "--to", target)
	gateway.indexLines(t, formatDatedLine(revertedURL, 3, badFields))
	gateway.failRequests(t, "/v1/revert", 0).runCommand(t, "revert", "--to", target, "--restart").requireExitCode(t, exitFailure)
	rerun := gateway.runCommand(t, "revert", "--to", target)
	isWrongSuccess := rerun.exitCode == exitSuccess && gateway.getCount(t, spamTarget) > 0

	gateway.requireSuccess(t, "revert", "--to", target, "--restart")
	require.Zero(t, gateway.getCount(t, spamTarget), "a restart that reaches the gateway reverts the page")
	knownbug.ExpectFailure(t, "unsent-revert-restart-is-forgotten", func(t require.TestingT) { require.False(t, isWrongSuccess) })
}

func TestStepOfRestartedRevertIsSuperseded(t *testing.T) {
	t.Parallel()
	system := startSystem(t, clustertest.Options{StoreCount: 1})
	system.requireSuccess(t, "ingest", writeInputFile(t, "pages.jsonl", goodCrawl[0]))
	gatewayClient, options := system.newAPIClient(t), api.RevertOptions{BackupID: "backup"}
	_, err := gatewayClient.RevertPages(t.Context(), options, "")
	require.NoError(t, err)
	// Without a worker, the step waits after it has written its page.
	before, result := system.takeSnapshot(t), make(chan error, 1)
	go func() {
		_, err := gatewayClient.RevertToPages(t.Context(), options, "", &api.RevertPagesRequest{EndRow: []byte("z"), Pages: []linkindex.StoredPage{}})
		result <- err
	}()
	for isWritten := false; !isWritten; {
		for _, err := range system.takeSnapshot(t).ScanChanges(t.Context(), client.Range{Table: linkindex.PageTable, Column: linkindex.SourceColumn}, before.Timestamp()) {
			require.NoError(t, err)
			isWritten = true
		}
	}
	_, err = gatewayClient.RevertPages(t.Context(), api.RevertOptions{BackupID: "backup", RestartID: "restart"}, "")
	require.NoError(t, err)
	system.startWorker(t)
	require.True(t, hasErrorCode(<-result, api.CodeSuperseded))
}

func TestPartitionsOfRevertShareOneDivision(t *testing.T) {
	t.Parallel()
	gatewayClient := startIndex(t).newAPIClient(t)
	beginPartition := func(backupID, division string) error {
		_, err := gatewayClient.RevertPages(t.Context(), api.RevertOptions{BackupID: backupID, Division: division}, "")
		return err
	}
	require.NoError(t, beginPartition("1/2", "halves:chain"))
	require.ErrorContains(t, beginPartition("2/2", "halves:merged"), "other file boundaries")
	require.NoError(t, beginPartition("2/2", "halves:chain"))
	require.NoError(t, beginPartition("1/3", "thirds:merged"))
}

// startRevertedIndex returns an index in which a revert has restored revertedURL.
func startRevertedIndex(t *testing.T, badLineFields string) testGateway {
	gateway := startIndex(t)
	gateway.indexLines(t, formatDatedLine(revertedURL, 1, goodFields))
	target := gateway.getSnapshot(t)
	gateway.indexLines(t, formatDatedLine(revertedURL, 2, badLineFields))
	gateway.requireRevert(t, [4]int64{1}, "--to", target)
	return gateway
}

func TestRevertRevokesVersionWithGreatestGeneration(t *testing.T) {
	t.Parallel()
	fields := fmt.Sprintf(`"revoked_through":"2020-01-02T00:00:00Z","revert_generation":%d,%s`, int64(1)<<32, badFields)
	gateway := startRevertedIndex(t, fields)
	gateway.indexLines(t, formatDatedLine(revertedURL, 2, fields))
	require.Zero(t, gateway.getCount(t, spamTarget))
}

func TestRevertRevokesLaterFetchOfRevertedAndBlockedPage(t *testing.T) {
	t.Parallel()
	gateway := startRevertedIndex(t, badFields)
	gateway.requireSuccess(t, "block", revertedURL)
	target := gateway.getSnapshot(t)
	gateway.requireSuccess(t, "unblock", revertedURL)
	gateway.indexLines(t, formatDatedLine(revertedURL, 3, badFields))
	gateway.requireRevert(t, [4]int64{1}, "--to", target)
	require.Zero(t, gateway.getCount(t, spamTarget))
}

func TestRevertReportsVersionOfOverlappingRevertAsKept(t *testing.T) {
	t.Parallel()
	gateway := startIndex(t)
	gateway.indexLines(t, formatDatedLine(revertedURL, 1, goodFields))
	olderTarget, _ := gateway.writeBackup(t)
	gateway.indexLines(t, formatDatedLine(revertedURL, 2, goodFields))
	newerTarget := gateway.getSnapshot(t)
	gateway.indexLines(t, formatDatedLine(revertedURL, 3, badFields))
	gateway.failRequests(t, "/v1/revert/pages", 0).runCommand(t, "revert", "--from-backup", olderTarget).requireExitCode(t, exitFailure)
	gateway.requireRevert(t, [4]int64{1}, "--to", newerTarget)
	gateway.requireRevert(t, [4]int64{0, 0, 1}, "--from-backup", olderTarget)
}

func TestRevertedPageReturnsAfterUnblock(t *testing.T) {
	t.Parallel()
	gateway := startRevertedIndex(t, badFields)
	gateway.requireSuccess(t, "block", revertedURL)
	gateway.requireSuccess(t, "unblock", revertedURL)
	for _, line := range []string{formatDatedLine(revertedURL, 2, badFields), formatDatedLine(revertedURL, 1, goodFields), formatDatedLine(revertedURL, 2, badFields)} {
		gateway.indexLines(t, line)
		require.Zero(t, gateway.getCount(t, spamTarget))
	}
	require.EqualValues(t, 1, gateway.getCount(t, goodTarget))
	gateway.requireSuccess(t, "verify")
}
