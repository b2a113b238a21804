package cli

import (
	"net/http"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/cutwater/cutwater/internal/gateway/api"
	"github.com/cutwater/cutwater/test/knownbug"
)

func TestPartitionedBackupThatLosesChunksFails(t *testing.T) {
	t.Parallel()
	source, _ := startSpreadIndex(t)
	minimum, target := source.waitForSnapshot(t), startIndex(t)
	lossy := source.interceptRequests(t, "/v1/backup/chunk", func(response http.ResponseWriter, _ *http.Request, _ http.Handler) {
		response.Header().Set(api.HeaderNextCursor, api.BackupEnd)
		response.Header().Set(api.HeaderChunkBytes, "0")
	})
	firstDirectory, lastDirectory := t.TempDir(), t.TempDir()
	source.requireSuccess(t, "backup", "--output-dir", firstDirectory, "--partition", "1/2", "--min-snapshot", minimum)
	backupResult := lossy.runCommand(t, "backup", "--output-dir", lastDirectory, "--partition", "2/2", "--min-snapshot", minimum)
	if backupResult.exitCode == exitSuccess {
		target.requireSuccess(t, "restore", "--input-dir", firstDirectory)
		require.Contains(t, target.runCommand(t, "restore", "--input-dir", lastDirectory).requireExitCode(t, exitFailure).stderr, "inconsistent")
		target.runCommand(t, "count", backupTarget, "--retry-timeout", "1ms").requireExitCode(t, exitFailure)
	}
	knownbug.ExpectFailure(t, "partitioned-backup-totals-are-checked-late", func(t require.TestingT) { require.Equal(t, exitFailure, backupResult.exitCode) })
}
