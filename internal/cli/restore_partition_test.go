package cli

import (
	"context"
	"net/http"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/cutwater/cutwater/client"
	"github.com/cutwater/cutwater/clustertest"
)

func TestIncompleteRestoreRefusesExportsAndObserverRemovals(t *testing.T) {
	t.Parallel()
	_, directory := writeSmallBackup(t)
	target := startSystem(t, clustertest.Options{})
	target.requireSuccess(t, "restore", "--input-dir", directory, "--partition", "1/2")
	for _, format := range []string{"jsonl", "parquet"} {
		result := target.runCommand(t, "export", "--output-dir", t.TempDir(), "--format", format, "--retry-timeout", "1ms")
		require.Contains(t, result.requireExitCode(t, exitFailure).stderr, "is incomplete")
	}
	var scanError error
	for _, err := range target.takeSnapshot(t).ScanRowPages(t.Context(), client.Range{Table: "ln"}, client.Cells) {
		scanError = err
	}
	require.ErrorContains(t, scanError, "is incomplete")
	require.ErrorContains(t, target.client.Unsubscribe(t.Context(), "other"), "is incomplete")
}

func TestLaterPartitionIsRefusedLikeTheFirst(t *testing.T) {
	t.Parallel()
	source, directory := writeSmallBackup(t)
	target := startIndex(t)
	target.requireSuccess(t, "restore", "--input-dir", directory)
	for endpoint, expectedError := range map[string]string{source.endpoint: "has data", target.endpoint: "has already completed"} {
		for _, partition := range []string{"1/2", "2/2"} {
			ctx, cancel := context.WithTimeout(t.Context(), conditionTimeout)
			result := runCommandWithInput(ctx, strings.NewReader(""), "restore", "--input-dir", directory, "--partition", partition, "--endpoint", endpoint)
			cancel()
			require.Contains(t, result.requireExitCode(t, exitFailure).stderr, expectedError, partition)
		}
	}
}

func TestPartitionedRestoreLeavesNoPageUnindexed(t *testing.T) {
	t.Parallel()
	source := startGateway(t)
	minimum := source.waitForSnapshot(t)
	source.requireSuccess(t, "ingest", writeInputFile(t, "pages.jsonl", strings.Join(formatPageLines(restoredPageCount, backupTarget), "\n")))
	// The first pass, which has the notifications, loses its chunks.
	lossy := source.interceptRequests(t, "/v1/backup/chunk", func(
		response http.ResponseWriter, request *http.Request, forward http.Handler,
	) {
		if request.URL.Query().Has("snapshot") {
			forward.ServeHTTP(response, request)
			return
		}
		sendUndetectedEmptyChunk(response, request, forward)
	})
	target := startIndex(t)
	wholeDirectory, _ := lossy.writeBackup(t)
	result := target.runCommand(t, "restore", "--input-dir", wholeDirectory, "--partition", "1/2")
	require.Contains(t, result.requireExitCode(t, exitFailure).stderr, "has no notification")

	for _, partition := range []string{"1/2", "2/2"} {
		directory := t.TempDir()
		lossy.requireSuccess(t, "backup", "--output-dir", directory, "--partition", partition, "--min-snapshot", minimum)
		target.requireSuccess(t, "restore", "--input-dir", directory)
	}
	target.requireSuccess(t, "wait")
	require.EqualValues(t, restoredPageCount, target.getCount(t, backupTarget))
	target.requireSuccess(t, "verify")
}
