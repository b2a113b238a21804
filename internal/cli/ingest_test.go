package cli

import (
	"bytes"
	"compress/gzip"
	"context"
	"fmt"
	"io"
	"net/http"
	"net/http/httptest"
	"os"
	"path/filepath"
	"strings"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/cutwater/cutwater/crawl"
	"github.com/cutwater/cutwater/internal/api"
	"github.com/cutwater/cutwater/internal/jobs/loader"
)

const testTarget = "https://target.example/"

func compressText(t *testing.T, text string) string {
	var compressed bytes.Buffer
	writer := gzip.NewWriter(&compressed)
	_, err := io.WriteString(writer, text)
	require.NoError(t, err)
	require.NoError(t, writer.Close())
	return compressed.String()
}

func formatWARCRecord(recordType, targetURI, block string) string {
	return fmt.Sprintf("WARC/1.1\r\nWARC-Type: %s\r\nWARC-Target-URI: %s\r\nWARC-Date: 2020-01-01T00:00:00Z\r\n"+
		"Content-Type: application/http; msgtype=%[1]s\r\nContent-Length: %[3]d\r\n\r\n%[4]s\r\n\r\n", recordType, targetURI, len(block), block)
}

func (g testGateway) requireInlinkCount(t *testing.T, expected int) {
	t.Helper()
	g.requireSuccess(t, "wait")
	require.Equal(t, fmt.Sprintln(expected), g.requireSuccess(t, "count", testTarget).stdout)
}

func TestIngestReportsEachRejectedLineAndCommitsTheOthers(t *testing.T) {
	t.Parallel()
	// The gateway parses the plain file and the command parses the compressed one.
	// The invalid lines fall into three batches, and one starts a batch.
	lines := formatPageLines(2500, testTarget)
	lines[1] = ""
	lines[2] = `{"url":"https://a.example/","fetched_at":"yesterday","links":[]}`
	lines[3] = formatPageLine("https://a.example/", testTarget, "mailto:a@a.example")
	lines[api.MaxReportedRejections+1] = "WARC/1.1"
	lines[1500] = `{"url":"https://a.example/","fetched_at":"2020-01-01T00:00:00Z","linsk":[]}`
	lines[2499] = `{"url":"https://a.example/","fetched_`
	content := strings.Join(lines, "\r\n")
	for name, content := range map[string]string{"pages.jsonl": content, "pages.jsonl.gz": compressText(t, content)} {
		t.Run(name, func(t *testing.T) {
			gateway, path := startIndex(t), writeInputFile(t, name, content)
			result := gateway.runCommand(t, "ingest", path, "--json").requireExitCode(t, exitFailure)

			messages := strings.Split(strings.TrimSpace(result.stderr), "\n")
			messages = filterLines(messages, path, "cutwater: ")
			require.Len(t, messages, 5, result.stderr)
			for index, lineNumber := range []int{3, 1002, 1501, 2500} {
				require.Contains(t, messages[index], fmt.Sprintf("%s: line %d: ", path, lineNumber))
			}
			require.Contains(t, messages[0], "yesterday")
			require.Equal(t, "cutwater: 4 records rejected", messages[4])

			summary := decodeResult[loader.Summary](t, result)
			require.EqualValues(t, 2495, summary.Committed)
			require.EqualValues(t, 4, summary.Rejected)
			require.EqualValues(t, 1, summary.DroppedLinks)
			require.Equal(t, map[string]int64{crawl.ReasonInvalidTime: 1, crawl.ReasonInvalidJSON: 2, crawl.ReasonMissingField: 1}, summary.RejectedByReason)
			require.True(t, summary.Complete)
			gateway.requireInlinkCount(t, 2495)
		})
	}
}

// filterLines returns the lines that start with one of prefixes, which leaves out progress.
func filterLines(lines []string, prefixes ...string) (matching []string) {
	for _, line := range lines {
		for _, prefix := range prefixes {
			if strings.HasPrefix(line, prefix) {
				matching = append(matching, line)
			}
		}
	}
	return matching
}

func TestIngestListsMoreRejectionsThanOneResponseHolds(t *testing.T) {
	t.Parallel()
	const lineCount = 2*api.MaxReportedRejections + 1
	path := writeInputFile(t, "empty-objects.jsonl", strings.Repeat("{}\n", lineCount))
	result := startGateway(t).runCommand(t, "ingest", path).requireExitCode(t, exitFailure)
	require.Equal(t, lineCount, strings.Count(result.stderr, path+": line "))
	require.Regexp(t, `rejected +2001 +missing_field: 2001`, result.stdout)
}

func TestIngestReadsDirectoriesAndContinuesAfterAnUnreadableFile(t *testing.T) {
	t.Parallel()
	gateway, directory := startIndex(t), t.TempDir()
	page := "HTTP/1.1 200 OK\r\nContent-Type: text/html\r\n\r\n<a href=\"" + testTarget + "\">target</a>"
	// Only a linked request shows the method while another path is absent.
	exchange := strings.NewReplacer("WARC-Type: request", "WARC-Record-ID: <urn:b>\r\nWARC-Type: request", "WARC-Type: response", "WARC-Concurrent-To: <urn:b>\r\nWARC-Type: response").
		Replace(formatWARCRecord("request", "https://b.example/", "GET / HTTP/1.1\r\n\r\n") + formatWARCRecord("response", "https://b.example/", page))
	for name, content := range map[string]string{
		"a.jsonl":          formatPageLine("https://a.example/", testTarget),
		"empty.jsonl":      "",
		"nested/b.WARC.gz": compressText(t, exchange),
		".hidden/c.jsonl":  formatPageLine("https://c.example/", testTarget),
		"README.md":        "# Crawl",
	} {
		path := filepath.Join(directory, name)
		require.NoError(t, os.MkdirAll(filepath.Dir(path), 0o755))
		require.NoError(t, os.WriteFile(path, []byte(content), 0o644))
	}

	missingPath, emptyDirectory := filepath.Join(directory, "missing.jsonl"), t.TempDir()
	result := gateway.runCommand(t, "ingest", missingPath, emptyDirectory, directory, "--json").requireExitCode(t, exitFailure)
	require.Contains(t, result.stderr, missingPath+": no such file or directory")
	require.Contains(t, result.stderr, emptyDirectory+": the directory has no file that ends in .jsonl")
	require.Contains(t, result.stderr, filepath.Join(directory, "README.md")+": ignored")
	summary := decodeResult[loader.Summary](t, result)
	require.Equal(t, []int64{2, 1, 2, 1}, []int64{summary.Committed, summary.Skipped, summary.UnreadableFiles, summary.IgnoredFiles})
	require.False(t, summary.Complete)
	gateway.requireInlinkCount(t, 2)

	summary = decodeResult[loader.Summary](t, gateway.requireSuccess(t, "ingest", directory, "--json"))
	require.EqualValues(t, 2, summary.Unchanged)
}

func TestIngestCommitsStdinBeforeItEndsAndStopsWhenInterrupted(t *testing.T) {
	t.Parallel()
	gateway := startIndex(t)
	stdin, stdinWriter := io.Pipe()
	defer stdinWriter.Close()
	ctx, interrupt := context.WithCancel(t.Context())
	defer interrupt()
	finished := make(chan commandResult, 1)
	go func() { finished <- runCommandWithInput(ctx, stdin, "ingest", "-", "--endpoint", gateway.endpoint) }()

	_, err := fmt.Fprintln(stdinWriter, formatPageLine("https://a.example/", testTarget))
	require.NoError(t, err)
	require.Eventually(t, func() bool { return gateway.runCommand(t, "count", testTarget).stdout == "1\n" }, conditionTimeout, pollInterval)

	interrupt()
	require.Contains(t, (<-finished).requireExitCode(t, exitFailure).stderr, "ingest is incomplete and safe to repeat: interrupted")
}

func TestIngestRetriesBackpressureFailoversAndLostReplies(t *testing.T) {
	t.Parallel()
	gateway := startIndex(t)
	var requestCount atomic.Int64
	proxy := gateway.interceptRequests(t, "/v1/ingest", func(response http.ResponseWriter, request *http.Request, forward http.Handler) {
		switch requestCount.Add(1) {
		case 1:
			writeErrorResponse(response, api.Error{Code: api.CodeOverloaded})
		case 2:
			writeErrorResponse(response, api.Error{Code: api.CodeUnavailable})
		case 3:
			writeErrorResponse(response, api.Error{Code: api.CodeTimeout})
		case 4:
			forward.ServeHTTP(httptest.NewRecorder(), request)
			panic(http.ErrAbortHandler)
		default:
			forward.ServeHTTP(response, request)
		}
	})
	path := writeInputFile(t, "pages.jsonl", strings.Join(formatPageLines(2500, testTarget), "\n"))
	require.EqualValues(t, 2500, decodeResult[loader.Summary](t, proxy.requireSuccess(t, "ingest", path, "--json")).Committed)
	require.GreaterOrEqual(t, requestCount.Load(), int64(4+3))
	gateway.requireInlinkCount(t, 2500)
}

func TestIngestFailsWhenARequestCannotSucceed(t *testing.T) {
	t.Parallel()
	gateway, path := startGateway(t), writeInputFile(t, "pages.jsonl", formatPageLine("https://a.example/"))
	for expectedMessage, respond := range map[string]func(http.ResponseWriter){
		"checksum mismatch (HTTP 500)": func(response http.ResponseWriter) {
			writeErrorResponse(response, api.Error{Code: api.CodeInternal, Message: "checksum mismatch"})
		},
		"still failing after --retry-timeout 1ms: no leader": func(response http.ResponseWriter) {
			writeErrorResponse(response, api.Error{Code: api.CodeUnavailable, Message: "no leader"})
		},
		"accounted for 0 of the 1 lines": func(response http.ResponseWriter) { fmt.Fprint(response, "{}") },
	} {
		proxy := gateway.interceptRequests(t, "/v1/ingest", func(response http.ResponseWriter, _ *http.Request, _ http.Handler) { respond(response) })
		result := proxy.runCommand(t, "ingest", path, "--json", "--retry-timeout", "1ms").requireExitCode(t, exitFailure)
		require.Contains(t, result.stderr, expectedMessage)
		require.False(t, decodeResult[loader.Summary](t, result).Complete)
	}
}

func TestBackpressureDoesNotCountTowardTheRetryTimeout(t *testing.T) {
	t.Parallel()
	var requestCount atomic.Int64
	proxy := startGateway(t).interceptRequests(t, "/v1/ingest", func(response http.ResponseWriter, request *http.Request, forward http.Handler) {
		if requestCount.Add(1) <= 3 {
			writeErrorResponse(response, api.Error{Code: api.CodeOverloaded})
		} else {
			forward.ServeHTTP(response, request)
		}
	})
	proxy.requireSuccess(t, "ingest", writeInputFile(t, "pages.jsonl", formatPageLine("https://a.example/")), "--retry-timeout", "1ms")
	require.EqualValues(t, 4, requestCount.Load())
}

func TestIngestCommitsPageWhoseLinksExceedLineLimitAsJSON(t *testing.T) {
	t.Parallel()
	// JSON escapes each byte of an anchor to 6, and the base makes each URL long.
	var page strings.Builder
	page.WriteString("<base href=https://t.example/" + strings.Repeat("p", 150) + "/><a href=mailto:a></a>")
	for index := range crawl.MaxLinksPerPage {
		fmt.Fprintf(&page, "<a href=%d>%s</a>", index, strings.Repeat("\x01", crawl.MaxAnchorBytes))
	}
	formatResponse := func(url, body string) string {
		return formatWARCRecord("response", url, "HTTP/1.1 200 OK\r\nContent-Type: text/html\r\n\r\n"+body)
	}
	const largeURL, link = "https://large.example/", "<a href=" + testTarget + ">target</a>"
	largeLine := fmt.Sprintf(`{"url":%q,"fetched_at":"2020-01-01T00:00:00Z","html":"%s"}`, largeURL, strings.ReplaceAll(page.String(), "\x01", `\u0001`))
	for name, content := range map[string]string{
		"pages.warc":     formatResponse("https://a.example/", link) + formatResponse(largeURL, page.String()) + formatResponse("https://b.example/", link),
		"pages.jsonl.gz": compressText(t, formatPageLine("https://a.example/", testTarget)+"\n"+largeLine+"\n"+formatPageLine("https://b.example/", testTarget)),
	} {
		t.Run(name, func(t *testing.T) {
			gateway := startIndex(t)
			arguments := []string{"ingest", writeInputFile(t, name, content), "--json", "--checkpoint", filepath.Join(t.TempDir(), "checkpoint")}
			summary := decodeResult[loader.Summary](t, gateway.requireSuccess(t, arguments...))
			require.EqualValues(t, 3, summary.Committed)
			require.EqualValues(t, 1, summary.DroppedLinks)
			require.EqualValues(t, 3, decodeResult[loader.Summary](t, gateway.requireSuccess(t, arguments...)).ResumedRecords)
			gateway.requireInlinkCount(t, 2)
			require.Regexp(t, `outlinks +20,?000\n`, gateway.requireSuccess(t, "domain", largeURL).stdout)
		})
	}
}
