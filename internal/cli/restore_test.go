package cli

import (
	"bytes"
	"net/http"
	"os"
	"path/filepath"
	"strings"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/cutwater/cutwater/client"
	"github.com/cutwater/cutwater/clustertest"
	"github.com/cutwater/cutwater/internal/api"
)

const restoredPageCount = 50

// writeSmallBackup returns a gateway, and a backup of its restoredPageCount pages.
func writeSmallBackup(t *testing.T) (source testGateway, directory string) {
	source = startIndex(t)
	source.indexLines(t, formatPageLines(restoredPageCount, backupTarget)...)
	directory, _ = source.writeBackup(t)
	return source, directory
}

func TestUnusableBackupIsRefusedBeforeAnyRequest(t *testing.T) {
	t.Parallel()
	source, original := writeSmallBackup(t)
	proxy := source.interceptRequests(t, "/v1/restore", func(http.ResponseWriter, *http.Request, http.Handler) { t.Error("a restore request was sent") })
	chunkPaths, err := filepath.Glob(filepath.Join(original, "rows-*"))
	require.NoError(t, err)
	chunkName := filepath.Base(chunkPaths[len(chunkPaths)-1])
	replaceText := func(old, replacement string) func([]byte) []byte {
		return func(content []byte) []byte { return bytes.Replace(content, []byte(old), []byte(replacement), 1) }
	}
	flipBit := func(offset int) func([]byte) []byte {
		return func(content []byte) []byte {
			content[offset] ^= 0x40
			return content
		}
	}
	truncateHalf := func(content []byte) []byte { return content[:len(content)/2] }
	for name, test := range map[string]struct {
		fileName string
		// edit is nil to delete the file.
		edit          func([]byte) []byte
		expectedError string
	}{
		"no checksums":        {"SHA256SUMS", nil, "incomplete"},
		"no manifest":         {"manifest.json", nil, "incomplete"},
		"no chunk file":       {chunkName, nil, "incomplete"},
		"truncated checksums": {"SHA256SUMS", truncateHalf, "damaged"},
		"truncated manifest":  {"manifest.json", truncateHalf, "damaged"},
		"truncated chunks":    {chunkName, truncateHalf, "damaged"},
		"altered manifest":    {"manifest.json", replaceText(`"links"`, `"linkz"`), "damaged"},
		"altered length":      {chunkName, flipBit(0), "damaged"},
		"altered chunk":       {chunkName, flipBit(20), "damaged"},
		"newer format":        {"manifest.json", replaceText(`"format_version": `, `"files": 1, "format_version": 99`), "format version 99"},
	} {
		directory := t.TempDir()
		require.NoError(t, os.CopyFS(directory, os.DirFS(original)))
		path := filepath.Join(directory, test.fileName)
		content, err := os.ReadFile(path)
		require.NoError(t, err)
		require.NoError(t, os.Remove(path))
		if test.edit != nil {
			require.NoError(t, os.WriteFile(path, test.edit(content), 0o644))
		}
		require.Contains(t, proxy.runCommand(t, "restore", "--input-dir", directory).requireExitCode(t, exitFailure).stderr, test.expectedError, name)
	}
}

func TestBackupReplacesOnlyAnInterruptedBackup(t *testing.T) {
	t.Parallel()
	source, complete := writeSmallBackup(t)
	for _, directory := range []string{complete, filepath.Dir(writeInputFile(t, "own.chunks", ""))} {
		require.Contains(t, source.runCommand(t, "backup", "--output-dir", directory).requireExitCode(t, exitFailure).stderr, "use an empty one")
	}
	directory := t.TempDir()
	source.failRequests(t, "/v1/backup/chunk", 15).runCommand(t, "backup", "--output-dir", directory, "--parallelism", "1").requireExitCode(t, exitFailure)
	require.Contains(t, source.runCommand(t, "restore", "--input-dir", directory).requireExitCode(t, exitFailure).stderr, "incomplete")
	source.requireSuccess(t, "backup", "--output-dir", directory)
	target := startIndex(t)
	target.requireSuccess(t, "restore", "--input-dir", directory)
	require.EqualValues(t, restoredPageCount, target.getCount(t, backupTarget))
}

// failRequests returns a proxy that forwards only the first forwardedCount requests for path.
func (g testGateway) failRequests(t *testing.T, path string, forwardedCount int32) testGateway {
	var requestCount atomic.Int32
	return g.interceptRequests(t, path, func(response http.ResponseWriter, request *http.Request, forward http.Handler) {
		if requestCount.Add(1) <= forwardedCount {
			forward.ServeHTTP(response, request)
		} else {
			writeErrorResponse(response, api.Error{Code: api.CodeInternal, Message: "injected failure"})
		}
	})
}

func TestClusterWithDataIsRefusedAndKeepsServing(t *testing.T) {
	t.Parallel()
	_, directory := writeSmallBackup(t)
	target := startSystem(t, clustertest.Options{})
	key := client.Key{Table: "zother", Row: "r", Column: "\xffreserved"}
	target.writeCells(t, func(transaction client.ReadWriter) { transaction.Add(key, 1) })
	result := target.runCommand(t, "restore", "--input-dir", directory).requireExitCode(t, exitFailure)
	require.Contains(t, result.stderr, `not empty: table "zother"`)
	require.Zero(t, target.getCount(t, backupTarget))

	target.writeCells(t, func(transaction client.ReadWriter) { transaction.Add(key, -1) })
	target.requireSuccess(t, "restore", "--input-dir", directory)
	require.Contains(t, target.runCommand(t, "restore", "--input-dir", directory).requireExitCode(t, exitFailure).stderr, "not empty")
	require.EqualValues(t, restoredPageCount, target.getCount(t, backupTarget))
}

func TestInterruptedRestoreServesNothingAndCanRunAgain(t *testing.T) {
	t.Parallel()
	source, directory := writeSmallBackup(t)
	otherDirectory, _ := source.writeBackup(t)
	target := startSystem(t, clustertest.Options{StoreCount: 3})
	target.startWorker(t)
	blindWrite, err := target.client.Begin(t.Context())
	require.NoError(t, err)
	blindWrite.Add(client.Key{Table: "dm", Row: "target.example", Column: "v"}, 1)
	target.failRequests(t, "/v1/restore/chunk", 2).runCommand(t, "restore", "--input-dir", directory, "--parallelism", "1").requireExitCode(t, exitFailure)

	for _, store := range target.cluster.StoreNodes {
		store.Stop()
		store.Start()
	}
	// A gateway can start, since it is needed to finish the restore.
	gateway := startGatewayFor(t, target.coordinators)
	input := writeInputFile(t, "pages.jsonl", formatPageLine("https://new.example/", backupTarget))
	require.Eventually(t, func() bool { _, err := target.client.GetStableTimestamp(t.Context()); return err == nil }, conditionTimeout, pollInterval)
	for _, arguments := range [][]string{{"count", backupTarget}, {"verify"}, {"ingest", input}, {"backup", "--output-dir", t.TempDir()}} {
		result := gateway.runCommand(t, append(arguments, "--retry-timeout", "1ms")...)
		require.Contains(t, result.requireExitCode(t, exitFailure).stderr, "is incomplete", strings.Join(arguments, " "))
	}
	gateway.runCommand(t, "wait", "--timeout", "1s").requireExitCode(t, exitFailure)
	_, err = blindWrite.Commit(t.Context())
	require.ErrorIs(t, err, client.ErrUnavailable)
	require.Contains(t, gateway.runCommand(t, "restore", "--input-dir", otherDirectory).requireExitCode(t, exitFailure).stderr, "incomplete restore of backup")

	gateway.requireSuccess(t, "restore", "--input-dir", directory)
	require.EqualValues(t, restoredPageCount, target.getCount(t, backupTarget))
	target.requireSuccess(t, "ingest", input)
	target.requireSuccess(t, "wait")
	require.EqualValues(t, restoredPageCount+1, target.getCount(t, backupTarget))
	target.requireSuccess(t, "verify", "--replicas")
}

func TestVerifyRepairsADamagedView(t *testing.T) {
	t.Parallel()
	system := startSystem(t, clustertest.Options{})
	system.writeCells(t, func(transaction client.ReadWriter) {
		transaction.Add(client.Key{Table: "dm", Row: "a.example", Column: "v"}, 1)
	})
	system.runCommand(t, "verify").requireExitCode(t, exitFailure)
	output := system.requireSuccess(t, "verify", "--repair").stdout
	require.Contains(t, output, "repaired domains: a.example: expected no row, found pages=1")
	require.Contains(t, output, "made 1 correction\nok:")
	system.requireSuccess(t, "verify")
}
