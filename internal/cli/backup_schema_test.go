package cli

import (
	"bytes"
	"maps"
	"net/http"
	"net/http/httptest"
	"path/filepath"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/cutwater/cutwater/client"
	"github.com/cutwater/cutwater/internal/jobs/backup"
	"github.com/cutwater/cutwater/internal/jobs/location"
	"github.com/cutwater/cutwater/internal/protocol/migration"
	"github.com/cutwater/cutwater/linkindex"
)

// The command of v0.4.0 ignores the cluster version, and writes format 4.
func TestRestoreRefusesFormat4BackupOfLaterClusterVersion(t *testing.T) {
	t.Parallel()
	readManifest := func(directory string) *backup.Manifest {
		manifest, err := backup.ReadManifest(t.Context(), location.Local(directory))
		require.NoError(t, err)
		return manifest
	}
	source := startIndex(t)
	source.indexLines(t, preciseLine)
	directory, _ := source.omitBackupClusterVersion(t).writeBackup(t)
	merged := t.TempDir()
	mergeBackup(t, directory, merged)
	require.Equal(t, migration.FirstClusterBackupVersion, readManifest(directory).FormatVersion)

	target, finalizeUpgrade := startVersion7Gateway(t)
	for _, input := range []string{directory, merged} {
		require.Contains(t, target.runCommand(t, "restore", "--input-dir", input).requireExitCode(t, exitFailure).stderr, "cutwater upgrade finalize")
	}
	earlier, _ := target.writeBackup(t)
	require.Equal(t, linkindex.SchemaVersion, readManifest(earlier).SchemaVersion)
	finalizeUpgrade()
	target.requireSuccess(t, "restore", "--input-dir", directory)
	target.getPage(t, "https://precise.example/")
}

// replaceInResponses returns a proxy of g that edits the responses for pathPrefix.
func (g testGateway) replaceInResponses(t *testing.T, pathPrefix, oldText, newText string) testGateway {
	return g.interceptRequests(t, pathPrefix, func(response http.ResponseWriter, request *http.Request, forward http.Handler) {
		recorder := httptest.NewRecorder()
		request.Header.Del("Accept-Encoding")
		forward.ServeHTTP(recorder, request)
		maps.Copy(response.Header(), recorder.Header())
		response.Header().Del("Content-Length")
		response.WriteHeader(recorder.Code)
		_, _ = response.Write(bytes.ReplaceAll(recorder.Body.Bytes(), []byte(oldText), []byte(newText)))
	})
}

func TestBackupThroughEarlierGatewayHasMarkOfClusterVersion(t *testing.T) {
	t.Parallel()
	source, root := startIndex(t), t.TempDir()
	source.indexLines(t, preciseLine)
	base, increment, merged := filepath.Join(root, "base"), filepath.Join(root, "increment"), filepath.Join(root, "merged")
	earlierGateway := source.omitBackupClusterVersion(t).replaceInResponses(t, "/v1/backup/plan", "-cluster8", "")
	earlierGateway.writeBackupTo(t, base, "--retain-changes", "1h")
	// This increment is unmarked, like one that the command of v0.4.0 writes through that gateway.
	earlierGateway.replaceInResponses(t, "/v1/upgrade/status", `"cluster_version":8`, `"cluster_version":7`).writeBackupTo(t, increment, "--base", base)
	manifest, err := backup.ReadManifest(t.Context(), location.Local(increment))
	require.NoError(t, err)
	require.Equal(t, linkindex.SchemaVersion, manifest.SchemaVersion)
	mergeBackup(t, increment, merged)

	target, _ := startVersion7Gateway(t)
	for _, input := range []string{base, increment, merged} {
		require.Contains(t, target.runCommand(t, "restore", "--input-dir", input).requireExitCode(t, exitFailure).stderr, "cutwater upgrade finalize", input)
	}
}

func TestFinalizeRefusesBackupPinOfEarlierGateway(t *testing.T) {
	t.Parallel()
	gateway, finalizeUpgrade := startVersion7Gateway(t)
	cluster, err := client.Open(client.Config{Coordinators: strings.Split(gateway.coordinators, ",")})
	require.NoError(t, err)
	defer cluster.Close()
	pinSnapshot := func(purpose string) error {
		snapshot, err := cluster.NewSnapshot(t.Context())
		require.NoError(t, err)
		release, err := snapshot.Pin(client.WithPinPurpose(t.Context(), purpose))
		if err == nil {
			release()
		}
		return err
	}
	refusedPurposes := []string{"a revert"}
	for _, path := range []string{"/v1/backup/begin", "/v1/changes", "/v1/export", "/v1/export/domains.jsonl"} {
		refusedPurposes = append(refusedPurposes, path+" from 127.0.0.1:1")
	}
	for _, purpose := range refusedPurposes {
		require.NoError(t, pinSnapshot(purpose))
	}
	finalizeUpgrade()
	for _, purpose := range refusedPurposes {
		require.ErrorContains(t, pinSnapshot(purpose), "upgrade this gateway")
	}
	require.NoError(t, pinSnapshot("/v1/verify from 127.0.0.1:1"))
	gateway.writeBackup(t)
}
