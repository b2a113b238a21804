package cli

import (
	"bufio"
	"bytes"
	"errors"
	"fmt"
	"io"
	"maps"
	"math/rand/v2"
	"net"
	"net/http"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/cutwater/cutwater/internal/api"
	"github.com/cutwater/cutwater/internal/api/transfer"
	"github.com/cutwater/cutwater/internal/jobs/backup"
	"github.com/cutwater/cutwater/internal/jobs/location"
)

// startHTTP10Proxy balances over gateways as nginx does by default: it refuses a body over
// 1 MiB, forwards HTTP/1.0 in round-robin order, and has no trailers. It passes the first
// response to each URL through editBody, and presents the result as complete.
func startHTTP10Proxy(t *testing.T, editBody func([]byte) []byte, gateways ...testGateway) testGateway {
	var requestCount atomic.Int64
	var editedURLs sync.Map
	return gateways[0].interceptRequests(t, "/", func(writer http.ResponseWriter, request *http.Request, _ http.Handler) {
		requestBody, _ := io.ReadAll(request.Body)
		if len(requestBody) > 1<<20 {
			http.Error(writer, "<html>Request Entity Too Large</html>", http.StatusRequestEntityTooLarge)
			return
		}
		connection, err := net.Dial("tcp", strings.TrimPrefix(gateways[int(requestCount.Add(1))%len(gateways)].endpoint, "http://"))
		if err != nil {
			panic(http.ErrAbortHandler)
		}
		defer connection.Close()
		fmt.Fprintf(connection, "%s %s HTTP/1.0\r\nHost: localhost\r\n", request.Method, request.URL)
		_ = request.Header.Write(connection)
		fmt.Fprintf(connection, "\r\n%s", requestBody)
		response, err := http.ReadResponse(bufio.NewReader(connection), nil)
		if err != nil {
			panic(http.ErrAbortHandler)
		}
		body, _ := io.ReadAll(response.Body)
		if len(body) > 0 && request.URL.Path != "/v1/ready" {
			query := request.URL.Query()
			query.Del("timeout") // It differs between attempts.
			if _, isEdited := editedURLs.LoadOrStore(request.URL.Path+query.Encode(), true); !isEdited {
				body = editBody(body)
			}
		}
		response.Header.Del("Content-Length")
		response.Header.Del("Trailer")
		maps.Copy(writer.Header(), response.Header)
		writer.WriteHeader(response.StatusCode)
		_, _ = writer.Write(body)
	})
}

// exportSortedLines returns the lines of each file of an export.
func (g testGateway) exportSortedLines(t *testing.T) map[string][]string {
	directory, linesByFile := t.TempDir(), map[string][]string{}
	g.requireSuccess(t, "export", "--output-dir", directory)
	for name, content := range readExportedFiles(t, directory) {
		linesByFile[name] = slices.Sorted(strings.Lines(content))
	}
	return linesByFile
}

// formatIncompressiblePage returns a page that exceeds 1 MiB even when it is compressed.
func formatIncompressiblePage() string {
	random, path, targets := rand.NewChaCha8([32]byte{}), make([]byte, 1500), make([]string, 800)
	for index := range targets {
		_, _ = random.Read(path)
		targets[index] = fmt.Sprintf("https://large.example/%x", path)
	}
	return formatPageLine("https://large.example/", targets...)
}

func TestCommandsRepeatResponsesThatProxyTruncates(t *testing.T) {
	t.Parallel()
	for name, truncateBody := range map[string]func([]byte) []byte{
		"after the headers":     func([]byte) []byte { return nil },
		"after a line":          func(body []byte) []byte { return body[:bytes.LastIndexByte(body[:len(body)/2], '\n')+1] },
		"before the last bytes": func(body []byte) []byte { return body[:len(body)-2] },
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			direct := startIndex(t)
			source := startHTTP10Proxy(t, truncateBody, direct, startGatewayFor(t, direct.coordinators))
			since := decodeResult[api.WaitResponse](t, direct.requireSuccess(t, "wait", "--json")).Token.String()
			source.indexLines(t, append(formatPageLines(restoredPageCount, backupTarget), formatIncompressiblePage())...)
			snapshot := decodeResult[api.VerifyResponse](t, source.requireSuccess(t, "verify", "--json")).Token.String()
			expected := direct.exportSortedLines(t)
			require.Len(t, expected[api.FilePages], restoredPageCount+1)
			require.Equal(t, expected, source.exportSortedLines(t))

			directory := t.TempDir()
			result := decodeResult[exportResult](t, source.requireSuccess(t, "export", "--format", "parquet", "--output-dir", directory, "--json"))
			require.EqualValues(t, restoredPageCount+1, result.RowCounts["pages.parquet"])
			for name, content := range readExportedFiles(t, directory) {
				require.True(t, len(content) > 8 && strings.HasSuffix(content, "PAR1"), name)
			}
			for _, arguments := range [][]string{
				{"watch", "--since", since, "--until", snapshot}, {"inlinks", backupTarget, "--snapshot", snapshot}, {"scan", "dm", "--kind", "counters", "--snapshot", snapshot},
			} {
				require.Equal(t, direct.requireSuccess(t, arguments...).stdout, source.requireSuccess(t, arguments...).stdout, arguments[0])
			}

			directory, _ = source.writeBackup(t)
			target := startIndex(t)
			startHTTP10Proxy(t, truncateBody, target, startGatewayFor(t, target.coordinators)).requireSuccess(t, "restore", "--input-dir", directory)
			require.Equal(t, expected, target.exportSortedLines(t))
		})
	}
}

func TestIngestBatchesFitBodyLimitOfProxy(t *testing.T) {
	t.Parallel()
	proxy := startGateway(t).interceptRequests(t, "/v1/ingest", func(writer http.ResponseWriter, request *http.Request, forward http.Handler) {
		if request.ContentLength > transfer.MaxPartBytes {
			t.Errorf("request has %d bytes", request.ContentLength)
		}
		forward.ServeHTTP(writer, request)
	})
	proxy.requireSuccess(t, "ingest", writeInputFile(t, "pages.jsonl", strings.Join(formatPageLines(1500, backupTarget+strings.Repeat("a", 3000)), "\n")))
}

func TestExportStartsOverIfRetryFindsSnapshotCollected(t *testing.T) {
	t.Parallel()
	var snapshots []string
	var mutex sync.Mutex
	proxy := startGateway(t).interceptRequests(t, "/v1/export/"+api.FilePages, func(writer http.ResponseWriter, request *http.Request, forward http.Handler) {
		mutex.Lock()
		defer mutex.Unlock()
		switch snapshots = append(snapshots, request.URL.Query().Get("snapshot")); {
		case len(snapshots) == 1:
			http.Error(writer, "<html>Gateway Time-out</html>", http.StatusGatewayTimeout)
		case snapshots[len(snapshots)-1] == snapshots[0]:
			writeErrorResponse(writer, api.Error{Code: api.CodeSnapshotTooOld})
		default:
			forward.ServeHTTP(writer, request)
		}
	})
	proxy.requireSuccess(t, "export", "--output-dir", t.TempDir())
}

// copyBackup writes a backup with valid checksums in which editChunk has replaced each
// chunk of editedFile. A nil result omits the chunk.
func copyBackup(t *testing.T, original *backup.Reader, editedFile backup.File, editChunk func([]byte) []byte) string {
	directory := location.Local(t.TempDir())
	writer, err := backup.NewWriter(t.Context(), directory)
	require.NoError(t, err)
	for _, file := range original.Files {
		require.NoError(t, writer.WriteFile(t.Context(), file.GetBaseName(), file.Range, func(yield func([]byte, error) bool) {
			for chunk, err := range original.ReadChunks(t.Context(), file) {
				require.NoError(t, err)
				if file == editedFile {
					chunk = editChunk(chunk)
				}
				if chunk != nil && !yield(chunk, nil) {
					return
				}
			}
		}))
	}
	_, err = writer.Finish(t.Context(), *original.Manifest)
	require.NoError(t, err)
	return directory.String()
}

func TestBackupThatLostChunksInTransitIsRefusedBeforeAnyRequest(t *testing.T) {
	t.Parallel()
	indexed, unindexed := startIndex(t), startGateway(t)
	indexed.indexLines(t, sampleLines...)
	unindexed.requireSuccess(t, "ingest", writeInputFile(t, "pages.jsonl", strings.Join(sampleLines, "\n")))
	proxy := indexed.failRequests(t, "/v1/restore", 0)
	var directoryWithoutRows string
	for _, source := range []testGateway{unindexed, indexed} {
		directory, _ := source.writeBackup(t)
		original, err := backup.Open(t.Context(), location.Local(directory))
		require.NoError(t, err)
		require.GreaterOrEqual(t, len(original.Files), 3)
		for _, file := range original.Files {
			truncated := copyBackup(t, original, file, func(chunk []byte) []byte { return chunk[:len(chunk)/2] })
			result := proxy.runCommand(t, "restore", "--input-dir", truncated, "--accept-inconsistent").requireExitCode(t, exitFailure)
			require.Contains(t, result.stderr, "damaged: chunk 1 of "+file.Name)
			directoryWithoutRows = copyBackup(t, original, file, func([]byte) []byte { return nil })
			result = proxy.runCommand(t, "restore", "--input-dir", directoryWithoutRows).requireExitCode(t, exitFailure)
			require.Contains(t, result.stderr, backup.ErrInconsistent.Error(), file.Name)
		}
	}
	target := startIndex(t)
	target.requireSuccess(t, "restore", "--input-dir", directoryWithoutRows, "--accept-inconsistent")
	target.runCommand(t, "verify").requireExitCode(t, exitFailure)
	target.requireSuccess(t, "verify", "--repair")
}

func TestExportEndsWithRowCountForPlainClient(t *testing.T) {
	t.Parallel()
	gateway := startIndex(t)
	gateway.indexLines(t, formatPageLine("https://source.example/", backupTarget))
	endpoint := startHTTP10Proxy(t, bytes.Clone, gateway).endpoint
	const row = `{"target":"` + backupTarget + `","count":1}` + "\n"
	for path, expectedSuffix := range map[string]string{
		"inlink_counts.jsonl":                  row,
		"inlink_counts.jsonl?row_count=true":   row + `{"row_count":1}` + "\n",
		"inlink_counts.parquet?row_count=true": `has its number of rows"}}` + "\n",
	} {
		response, err := http.Get(endpoint + "/v1/export/" + path)
		require.NoError(t, err)
		body, err := io.ReadAll(response.Body)
		require.NoError(t, errors.Join(err, response.Body.Close()))
		require.True(t, strings.HasSuffix(string(body), expectedSuffix), "%s: %s", path, body)
	}
}
