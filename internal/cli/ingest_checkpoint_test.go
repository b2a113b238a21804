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
	"github.com/cutwater/cutwater/internal/base/fileio"
	"github.com/cutwater/cutwater/internal/jobs/loader"
)

// writeCrawlFiles writes a plain, a compressed and a WARC file, each with pageCount
// pages that link to testTarget, preceded by one record that is no page.
func writeCrawlFiles(t *testing.T, directory string, pageCount int) {
	plain, compressed := "{}\n\n", "{}\n\n"
	var warc strings.Builder
	warc.WriteString(formatWARCRecord("request", "https://c.example/", "GET / HTTP/1.1\r\n\r\n"))
	for index := range pageCount {
		response := "HTTP/1.1 200 OK\r\nContent-Type: text/html\r\n\r\n<a href=" + testTarget + ">"
		warc.WriteString(formatWARCRecord("response", fmt.Sprint("https://c.example/", index), response))
	}
	lines := strings.Join(formatPageLines(pageCount, testTarget), "\n")
	for name, content := range map[string]string{
		"a.jsonl":    plain + lines,
		"b.jsonl.gz": compressText(t, compressed+strings.ReplaceAll(lines, "source.example", "b.example")),
		"c.warc":     warc.String(),
	} {
		require.NoError(t, os.WriteFile(filepath.Join(directory, name), []byte(content), 0o644))
	}
}

func TestIngestResumesFromItsCheckpointAfterEachFailure(t *testing.T) {
	t.Parallel()
	const pageCount, recordCount = 1500, 3 * 1501
	gateway, directory := startIndex(t), t.TempDir()
	writeCrawlFiles(t, directory, pageCount)
	checkpointPath := filepath.Join(directory, "checkpoint.jsonl")
	// Every second request fails for good, so the runs end inside files.
	var requestCount atomic.Int64
	proxy := gateway.interceptRequests(t, "/v1/ingest", func(response http.ResponseWriter, request *http.Request, forward http.Handler) {
		if requestCount.Add(1)%2 == 0 {
			writeErrorResponse(response, api.Error{Code: api.CodeInternal})
		} else {
			forward.ServeHTTP(response, request)
		}
	})
	runIngest := func(gateway testGateway) loader.Summary {
		result := gateway.runCommand(t, "ingest", directory, "--checkpoint", checkpointPath, "--concurrency", "1", "--priority", "bulk", "--json")
		return decodeResult[loader.Summary](t, result.requireExitCode(t, exitFailure))
	}
	var summary, total loader.Summary
	runCount := 0
	for ; !summary.Complete; runCount++ {
		summary = runIngest(proxy)
		require.Equal(t, []int64{total.Committed + total.Skipped + total.Rejected, total.Rejected}, []int64{summary.ResumedRecords, summary.RejectedEarlier})
		total.Committed, total.Skipped, total.Rejected = total.Committed+summary.Committed, total.Skipped+summary.Skipped, total.Rejected+summary.Rejected

		// A crash in the middle of a write leaves an incomplete line.
		content, err := os.ReadFile(checkpointPath)
		require.NoError(t, err)
		require.NoError(t, os.WriteFile(checkpointPath, append(content, `{"path":"/`...), 0o644))
	}
	require.Greater(t, runCount, 3)
	require.Equal(t, []int64{3 * pageCount, 1, 2}, []int64{total.Committed, total.Skipped, total.Rejected})
	gateway.requireInlinkCount(t, 3*pageCount)

	summary = runIngest(gateway)
	require.Equal(t, []int64{0, recordCount, 2}, []int64{summary.Committed, summary.ResumedRecords, summary.RejectedEarlier})

	// A file that has changed is read from its start.
	require.NoError(t, os.WriteFile(filepath.Join(directory, "a.jsonl"), []byte(formatPageLine("https://new.example/", testTarget)), 0o644))
	summary = runIngest(gateway)
	require.Equal(t, []int64{1, recordCount * 2 / 3, 1}, []int64{summary.Committed, summary.ResumedRecords, summary.RejectedEarlier})
}

func TestIngestRefusesAnUnusableCheckpointAndLeavesItUnchanged(t *testing.T) {
	t.Parallel()
	gateway, path := startGateway(t), writeInputFile(t, "pages.jsonl", formatPageLine("https://a.example/")+"\n")
	requireRefusal := func(gateway testGateway, checkpointPath, expectedMessage string) {
		t.Helper()
		before := readDirectory(t, filepath.Dir(checkpointPath))
		require.Contains(t, gateway.runCommand(t, "ingest", path, "--checkpoint", checkpointPath).requireExitCode(t, exitFailure).stderr, expectedMessage)
		require.Equal(t, before, readDirectory(t, filepath.Dir(checkpointPath)))
	}
	requireRefusal(gateway, path, "is not a checkpoint")

	checkpointPath := filepath.Join(t.TempDir(), "checkpoint")
	gateway.requireSuccess(t, "ingest", path, "--checkpoint", checkpointPath)
	// The first gateway created the index, and this one finds it.
	startGatewayFor(t, gateway.coordinators).requireSuccess(t, "ingest", path, "--checkpoint", checkpointPath)
	requireRefusal(startGateway(t), checkpointPath, "but the gateway serves index")

	holder, err := os.Open(checkpointPath)
	require.NoError(t, err)
	defer holder.Close()
	require.NoError(t, fileio.LockFile(holder))
	requireRefusal(gateway, checkpointPath, "another ingest is using it")

	gateway.runCommand(t, "ingest", "-", "--checkpoint", checkpointPath).requireExitCode(t, exitUsage)
}

func TestPartitionsIngestEachFileOnceWhereverItIsMounted(t *testing.T) {
	t.Parallel()
	const fileCount, partitionCount = 30, 3
	gateway := startIndex(t)
	var committedCounts []int64
	for number := 1; number <= partitionCount; number++ {
		directory := t.TempDir()
		for index, line := range formatPageLines(fileCount, testTarget) {
			require.NoError(t, os.WriteFile(filepath.Join(directory, fmt.Sprint(index, ".jsonl")), []byte(line), 0o644))
		}
		result := gateway.requireSuccess(t, "ingest", directory, "--partition", fmt.Sprint(number, "/", partitionCount), "--json")
		committedCounts = append(committedCounts, decodeResult[loader.Summary](t, result).Committed)
	}
	// Machines that run different versions must agree, so the hash is pinned.
	require.Equal(t, []int64{11, 7, 12}, committedCounts)
	gateway.requireInlinkCount(t, fileCount)
	for _, invalid := range []string{"0/3", "4/3", "3", "1/0", "a/b"} {
		gateway.runCommand(t, "ingest", "a.jsonl", "--partition", invalid).requireExitCode(t, exitUsage)
	}
}
