package cli

import (
	"encoding/json"
	"maps"
	"net/http"
	"net/http/httptest"
	"path/filepath"
	"strings"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/cutwater/cutwater/internal/api"
)

// omitBackupClusterVersion returns a gateway that begins and plans a backup as one of v0.4.0 does.
func (g testGateway) omitBackupClusterVersion(t *testing.T) testGateway {
	return g.interceptRequests(t, "/v1/backup/", func(response http.ResponseWriter, request *http.Request, forward http.Handler) {
		if strings.HasSuffix(request.URL.Path, "/chunk") {
			forward.ServeHTTP(response, request)
			return
		}
		recorder, fields := httptest.NewRecorder(), map[string]json.RawMessage{}
		request.Header.Del("Accept-Encoding")
		forward.ServeHTTP(recorder, request)
		assert.NoError(t, json.Unmarshal(recorder.Body.Bytes(), &fields))
		delete(fields, "cluster_version")
		maps.Copy(response.Header(), recorder.Header())
		response.Header().Del("Content-Length")
		response.WriteHeader(recorder.Code)
		assert.NoError(t, json.NewEncoder(response).Encode(fields))
	})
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

// A gateway of v0.4.0 sends no checksums.
func TestPartitionedRestoreOfBackupThatLostChunksFails(t *testing.T) {
	t.Parallel()
	source, _ := startSpreadIndex(t)
	minimum, target := source.waitForSnapshot(t), startIndex(t)
	lossy := source.omitBackupClusterVersion(t).interceptRequests(t, "/v1/backup/chunk", sendEmptyChunk)
	firstDirectory, lastDirectory := t.TempDir(), t.TempDir()
	source.requireSuccess(t, "backup", "--output-dir", firstDirectory, "--partition", "1/2", "--min-snapshot", minimum)
	lossy.requireSuccess(t, "backup", "--output-dir", lastDirectory, "--partition", "2/2", "--min-snapshot", minimum)
	target.requireSuccess(t, "restore", "--input-dir", firstDirectory)
	require.Contains(t, target.runCommand(t, "restore", "--input-dir", lastDirectory).requireExitCode(t, exitFailure).stderr, "inconsistent")
	target.runCommand(t, "count", backupTarget, "--retry-timeout", "1ms").requireExitCode(t, exitFailure)
}
