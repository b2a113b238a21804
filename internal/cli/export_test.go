package cli

import (
	"fmt"
	"net/http"
	"os"
	"path/filepath"
	"strings"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/cutwater/cutwater/internal/api"
	"github.com/cutwater/cutwater/internal/jobs/export"
	"github.com/cutwater/cutwater/internal/jobs/loader"
	"github.com/cutwater/cutwater/test/tokentest"
)

// readDirectory returns the content of every entry of directory, apart from its lock. Each must be a file.
func readDirectory(t *testing.T, directory string) map[string]string {
	entries, err := os.ReadDir(directory)
	require.NoError(t, err)
	contents := map[string]string{}
	for _, entry := range entries {
		content, err := os.ReadFile(filepath.Join(directory, entry.Name()))
		require.NoError(t, err)
		contents[entry.Name()] = string(content)
	}
	delete(contents, ".cutwater-lock")
	return contents
}

// readExportedFiles is readDirectory without the record of the export.
func readExportedFiles(t *testing.T, directory string) map[string]string {
	contents := readDirectory(t, directory)
	delete(contents, export.RecordName)
	return contents
}

// truncateExport answers with one row and then closes the connection.
func truncateExport(response http.ResponseWriter) {
	response.Header().Set(api.HeaderSnapshot, tokentest.NewToken(1, 1).String())
	response.Header().Set(api.HeaderIndexID, "1")
	response.Header().Set(api.HeaderSnapshotAge, "0")
	fmt.Fprintln(response, `{"url":"https://truncated.example/"}`)
	_ = http.NewResponseController(response).Flush()
	panic(http.ErrAbortHandler)
}

func TestExportWritesAllFilesAndItsPagesCanBeIngested(t *testing.T) {
	t.Parallel()
	gateway, directory := startIndex(t), filepath.Join(t.TempDir(), "new", "export")
	gateway.indexLines(t, sampleLines...)
	result := decodeResult[exportResult](t, gateway.requireSuccess(t, "export", "--output-dir", directory, "--json"))

	expected := map[string]int64{api.FilePages: 3, api.FileInlinks: 3, api.FileInlinkCounts: 2, api.FileClusters: 1, api.FileDomains: 2, api.FileLinkFeatures: 1, api.FileDomainLinks: 1}
	require.Equal(t, expected, result.RowCounts)
	lineCounts := map[string]int64{}
	for name, content := range readExportedFiles(t, directory) {
		lineCounts[name] = int64(strings.Count(content, "\n"))
	}
	require.Equal(t, expected, lineCounts)

	summary := decodeResult[loader.Summary](t, gateway.requireSuccess(t, "ingest", filepath.Join(directory, api.FilePages), "--json"))
	require.EqualValues(t, 3, summary.Unchanged)
}

func TestFailedExportLeavesTheDirectoryUnchanged(t *testing.T) {
	t.Parallel()
	gateway, directory := startIndex(t), t.TempDir()
	var failureCount atomic.Int64
	proxy := gateway.interceptRequests(t, "/v1/export/"+api.FilePages, func(response http.ResponseWriter, request *http.Request, forward http.Handler) {
		if failureCount.Add(-1) >= 0 {
			truncateExport(response)
		}
		forward.ServeHTTP(response, request)
	})
	requireFailedExport := func() {
		failureCount.Store(1)
		before := readDirectory(t, directory)
		result := proxy.runCommand(t, "export", "--output-dir", directory, "--retry-timeout", "0").requireExitCode(t, exitFailure)
		require.Contains(t, result.stderr, "pages.jsonl is incomplete")
		require.Equal(t, before, readDirectory(t, directory))
	}

	gateway.indexLines(t, sampleLines[0])
	requireFailedExport()
	gateway.requireSuccess(t, "export", "--output-dir", directory)
	gateway.indexLines(t, sampleLines[1])
	requireFailedExport()

	failureCount.Store(1)
	proxy.requireSuccess(t, "export", "--output-dir", directory)
	pages := readDirectory(t, directory)[api.FilePages]
	require.Equal(t, 2, strings.Count(pages, "\n"))
	require.NotContains(t, pages, "truncated.example")
}

func TestConcurrentExportToOneDirectoryIsRefused(t *testing.T) {
	t.Parallel()
	gateway, directory := startGateway(t), t.TempDir()
	secondResult := make(chan commandResult, 1)
	proxy := gateway.interceptRequests(t, "/v1/export/"+api.FilePages, func(response http.ResponseWriter, request *http.Request, forward http.Handler) {
		secondResult <- gateway.runCommand(t, "export", "--output-dir", directory)
		forward.ServeHTTP(response, request)
	})
	// An older snapshot may precede the ranking views of the new index, and so lack their files.
	proxy.requireSuccess(t, "export", "--output-dir", directory, "--fresh")
	require.Contains(t, (<-secondResult).requireExitCode(t, exitFailure).stderr, "another export is writing to this directory")
	require.Len(t, readExportedFiles(t, directory), len(api.ListExportFiles()))
}

func TestExportReplacesOnlyTheFilesOfAnExport(t *testing.T) {
	t.Parallel()
	gateway, directory := startIndex(t), t.TempDir()
	gateway.indexLines(t, sampleLines...)
	pagesPath := filepath.Join(directory, api.FilePages)
	requireRefusal := func(crawl string) {
		t.Helper()
		require.NoError(t, os.WriteFile(pagesPath, []byte(crawl+"\n"), 0o666))
		before := readDirectory(t, directory)
		result := gateway.runCommand(t, "export", "--output-dir", directory, "--files", "domains").requireExitCode(t, exitFailure)
		require.Contains(t, result.stderr, "would delete pages.jsonl")
		require.Equal(t, before, readDirectory(t, directory))
		require.NoError(t, os.Remove(pagesPath))
	}
	const pageStart = `{"url":"https://example.com/","fetched_at":"2026-01-01T00:00:00Z",`
	requireRefusal(pageStart + `"links":[]}`)
	for _, flags := range [][]string{{"--files", "pages"}, {"--format", "parquet"}, {}} {
		gateway.requireSuccess(t, append([]string{"export", "--output-dir", directory}, flags...)...)
	}
	requireRefusal(pageStart + `"links":[]}`)

	// Release v0.4.0 wrote no record.
	for _, format := range []string{"jsonl", "parquet", "jsonl"} {
		require.NoError(t, os.Remove(filepath.Join(directory, export.RecordName)))
		gateway.requireSuccess(t, "export", "--output-dir", directory, "--format", format)
	}
	require.NoError(t, os.Remove(filepath.Join(directory, export.RecordName)))
	requireRefusal(pageStart + `"html":"<p>"}`)
}
