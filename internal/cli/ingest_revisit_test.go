package cli

import (
	"fmt"
	"net/http"
	"path/filepath"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/cutwater/cutwater/internal/api"
	"github.com/cutwater/cutwater/internal/jobs/loader"
)

// formatDeduplicatedCrawl returns a page that links to testTarget, and revisits of it at other URLs.
func formatDeduplicatedCrawl(revisitCount int) (original, revisits string) {
	const httpHeader = "HTTP/1.1 200 OK\r\nContent-Type: text/html\r\n\r\n"
	addDigest := strings.NewReplacer("WARC-Date", "WARC-Payload-Digest: sha1:PAGE\r\nWARC-Date").Replace
	var text strings.Builder
	for index := range revisitCount {
		text.WriteString(formatWARCRecord("revisit", fmt.Sprint("https://copy.example/", index), httpHeader))
	}
	return addDigest(formatWARCRecord("response", "https://original.example/", httpHeader+"<a href="+testTarget+">")), addDigest(text.String())
}

func TestIngestResolvesRevisitsBetweenStdinAndFiles(t *testing.T) {
	t.Parallel()
	gateway := startIndex(t)
	original, revisits := formatDeduplicatedCrawl(2)
	for stdin, file := range map[string]string{original: revisits, revisits: original} {
		path := writeInputFile(t, "crawl.warc.gz", compressText(t, file))
		result := runCommandWithInput(t.Context(), strings.NewReader(stdin), "ingest", "-", path, "--json", "--endpoint", gateway.endpoint)
		summary := decodeResult[loader.Summary](t, result.requireExitCode(t, exitSuccess))
		require.Equal(t, []int64{3, 0}, []int64{summary.Committed, summary.Skipped})
		gateway.requireInlinkCount(t, 3)
	}
}

func TestIngestFindsOriginalsInOtherPartitions(t *testing.T) {
	t.Parallel()
	gateway := startIndex(t)
	original, revisits := formatDeduplicatedCrawl(2)
	originalPath, revisitPath := writeInputFile(t, "a.warc", original), writeInputFile(t, "b.warc", revisits)
	var committedCounts []int64
	for _, partition := range []string{"1/4", "2/4", "3/4", "4/4"} {
		result := gateway.requireSuccess(t, "ingest", originalPath, revisitPath, "--partition", partition, "--json")
		committedCounts = append(committedCounts, decodeResult[loader.Summary](t, result).Committed)
	}
	require.ElementsMatch(t, []int64{0, 0, 1, 2}, committedCounts)
}

func TestCheckpointKeepsRevisitsPendingUntilTheyAreCommitted(t *testing.T) {
	t.Parallel()
	const revisitCount = 3
	gateway, checkpointPath := startIndex(t), filepath.Join(t.TempDir(), "checkpoint")
	original, revisits := formatDeduplicatedCrawl(revisitCount)
	originalPath, revisitPath := writeInputFile(t, "a.warc", original), writeInputFile(t, "b.warc", revisits)
	gateway.requireSuccess(t, "ingest", originalPath, "--checkpoint", checkpointPath)
	result := gateway.requireSuccess(t, "ingest", revisitPath, "--checkpoint", checkpointPath)
	require.Contains(t, result.stdout, "revisit_unresolved: 3")
	require.Contains(t, result.stderr, "together with the files of the earlier crawls")

	arguments := []string{"ingest", revisitPath, originalPath, "--checkpoint", checkpointPath, "--json"}
	gateway.interceptRequests(t, "/v1/ingest", func(response http.ResponseWriter, _ *http.Request, _ http.Handler) {
		writeErrorResponse(response, api.Error{Code: api.CodeInternal})
	}).runCommand(t, arguments...).requireExitCode(t, exitFailure)
	for _, expectedCount := range []int64{revisitCount, 0} {
		summary := decodeResult[loader.Summary](t, gateway.requireSuccess(t, arguments...))
		require.Equal(t, []int64{expectedCount, 0, 1 + revisitCount}, []int64{summary.Committed, summary.Skipped, summary.ResumedRecords})
	}
	gateway.requireInlinkCount(t, 1+revisitCount)
}

func TestPartitionResolvesNotModifiedAndRevisitAgainstOtherPartition(t *testing.T) {
	t.Parallel()
	gateway := startIndex(t)
	original, revisit := formatDeduplicatedCrawl(1)
	original = strings.Replace(original, "WARC-Date", "WARC-Record-ID: <urn:original>\r\nWARC-Date", 1)
	notModified := strings.Replace(formatWARCRecord("revisit", "https://copy.example/0", "HTTP/1.1 304 Not Modified\r\n\r\n"),
		"WARC-Date", "WARC-Refers-To: <urn:original>\r\nWARC-Date", 1)
	paths := []string{writeInputFile(t, "a.warc", original), writeInputFile(t, "b.warc", revisit), writeInputFile(t, "c.warc", notModified)}
	for index := range 16 {
		result := gateway.requireSuccess(t, append([]string{"ingest", "--json", "--partition", fmt.Sprintf("%d/16", index+1)}, paths...)...)
		summary := decodeResult[loader.Summary](t, result)
		require.Zero(t, summary.Skipped, "partition %d", index+1)
		require.LessOrEqual(t, summary.Committed, int64(1), "each file has its own partition")
	}
}
