package cli

import (
	"crypto/sha256"
	"encoding/json"
	"fmt"
	"net/http"
	"net/http/httptest"
	"os"
	"path/filepath"
	"strings"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/cutwater/cutwater/internal/api"
)

// convertToFormat4 makes a backup one of v0.4.0, whose chunks arrived without checksums.
func convertToFormat4(t *testing.T, directory string) {
	original := readDirectory(t, directory)
	var fields map[string]json.RawMessage
	require.NoError(t, json.Unmarshal([]byte(original["manifest.json"]), &fields))
	fields["format_version"], fields["chain_id"] = json.RawMessage("4"), fields["recorded_chain_id"]
	for _, name := range []string{"recorded_chain_id", "verified_chunks", "instance_id"} {
		delete(fields, name)
	}
	manifest, err := json.Marshal(fields)
	require.NoError(t, err)
	_, fileChecksums, _ := strings.Cut(original["SHA256SUMS"], "\n")
	checksums := fmt.Appendf(nil, "%x  manifest.json\n%s", sha256.Sum256(manifest), fileChecksums)
	require.NoError(t, os.WriteFile(filepath.Join(directory, "manifest.json"), manifest, 0o600))
	require.NoError(t, os.WriteFile(filepath.Join(directory, "SHA256SUMS"), checksums, 0o600))
}

// writeFormat4Backup returns directory.
func (g testGateway) writeFormat4Backup(t *testing.T, directory string, arguments ...string) string {
	g.writeBackupTo(t, directory, arguments...)
	convertToFormat4(t, directory)
	return directory
}

// sendUndetectedEmptyChunk loses a chunk, as a proxy could before chunks had checksums.
func sendUndetectedEmptyChunk(response http.ResponseWriter, request *http.Request, forward http.Handler) {
	response.Header().Set(api.HeaderChunkChecksum, api.ComputeChunkChecksum(request.URL.Query(), api.BackupEnd, nil))
	sendEmptyChunk(response, request, forward)
}

func sendEmptyChunk(response http.ResponseWriter, _ *http.Request, _ http.Handler) {
	response.Header().Set(api.HeaderNextCursor, api.BackupEnd)
	response.Header().Set(api.HeaderChunkBytes, "0")
}

func TestPartitionedBackupThatLosesChunksFails(t *testing.T) {
	t.Parallel()
	source, _ := startSpreadIndex(t)
	minimum := source.waitForSnapshot(t)
	source.requireSuccess(t, "backup", "--output-dir", t.TempDir(), "--partition", "1/2", "--min-snapshot", minimum)
	var firstQuery atomic.Pointer[string]
	for name, intercept := range map[string]func(http.ResponseWriter, *http.Request, http.Handler){
		"empty response": sendEmptyChunk,
		"empty body with the original checksum": func(response http.ResponseWriter, request *http.Request, forward http.Handler) {
			recorder := httptest.NewRecorder()
			forward.ServeHTTP(recorder, request)
			response.Header().Set(api.HeaderChunkChecksum, recorder.Header().Get(api.HeaderChunkChecksum))
			sendEmptyChunk(response, request, forward)
		},
		"cache that ignores the query": func(response http.ResponseWriter, request *http.Request, forward http.Handler) {
			firstQuery.CompareAndSwap(nil, new(request.URL.RawQuery))
			request.URL.RawQuery = *firstQuery.Load()
			forward.ServeHTTP(response, request)
		},
	} {
		directory := t.TempDir()
		result := source.interceptRequests(t, "/v1/backup/chunk", intercept).runCommand(t, "backup", "--output-dir", directory, "--partition", "2/2", "--min-snapshot", minimum, "--retry-timeout", "1ms")
		assert.Equal(t, exitFailure, result.exitCode, name)
		assert.Contains(t, result.stderr, api.HeaderChunkChecksum, name)
		assert.NoFileExists(t, filepath.Join(directory, "SHA256SUMS"), name)
	}
}

// A backup of v0.4.0 may lack chunks.
func TestPartitionedRestoreOfBackupThatLostChunksFails(t *testing.T) {
	t.Parallel()
	source, _ := startSpreadIndex(t)
	minimum, target := source.waitForSnapshot(t), startIndex(t)
	lossy := source.interceptRequests(t, "/v1/backup/chunk", sendUndetectedEmptyChunk)
	firstDirectory, lastDirectory := t.TempDir(), t.TempDir()
	source.requireSuccess(t, "backup", "--output-dir", firstDirectory, "--partition", "1/2", "--min-snapshot", minimum)
	lossy.requireSuccess(t, "backup", "--output-dir", lastDirectory, "--partition", "2/2", "--min-snapshot", minimum)
	target.requireSuccess(t, "restore", "--input-dir", firstDirectory)
	require.Contains(t, target.runCommand(t, "restore", "--input-dir", lastDirectory).requireExitCode(t, exitFailure).stderr, "inconsistent")
	target.runCommand(t, "count", backupTarget, "--retry-timeout", "1ms").requireExitCode(t, exitFailure)
}
