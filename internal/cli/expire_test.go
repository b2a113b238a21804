package cli

import (
	"net/http"
	"net/http/httptest"
	"path/filepath"
	"regexp"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/cutwater/cutwater/internal/api"
	"github.com/cutwater/cutwater/test/reference"
)

func TestNotModifiedRecordsSurviveExportAndPreventExpiry(t *testing.T) {
	t.Parallel()
	const seenURL, oldURL, newURL = "https://a.com/seen", "https://a.com/old", "https://a.com/new"
	lines := []string{
		formatChangeLine(seenURL, 2010, `"links":[]`), formatChangeLine(oldURL, 2010, `"links":[]`),
		formatChangeLine(seenURL, 2012, `"not_modified":true`), formatChangeLine("https://a.com/absent", 2012, `"not_modified":true`),
		formatChangeLine(oldURL, 2009, `"not_modified":true`), formatChangeLine(newURL, 2012, `"not_modified":true`), formatChangeLine(newURL, 2010, `"links":[]`),
	}
	gateway := startIndex(t)
	gateway.indexLines(t, lines[:2]...)
	since := decodeResult[api.PageResponse](t, gateway.requireSuccess(t, "page", seenURL, "--json")).Token
	gateway.indexLines(t, lines[2:]...)
	require.Contains(t, gateway.requireSuccess(t, "page", seenURL).stdout, "last_seen_at  2012-01-01T00:00:00Z")
	events := gateway.requireSuccess(t, "watch", "--json", "--views", "pages", "--since", since.String(), "--until", "now").stdout
	require.Equal(t, 2, strings.Count(events, `"type":"page"`), events)
	require.Equal(t, 2, strings.Count(events, `"last_seen_at":"2012-`), events)

	var expected reference.Index
	require.NoError(t, expected.AddChanges(strings.NewReader(strings.Join(lines, "\n"))))
	outputDirectory, imported := t.TempDir(), startIndex(t)
	gateway.requireSuccess(t, "export", "--output-dir", outputDirectory)
	comparison, err := expected.CompareSettledExport(outputDirectory)
	require.NoError(t, err)
	require.Empty(t, comparison.FormatDifferences())

	imported.requireSuccess(t, "ingest", filepath.Join(outputDirectory, api.FilePages))
	for _, invalidTime := range []string{"", "yesterday", "2200-01-01"} {
		imported.runCommand(t, "expire", "--not-seen-since", invalidTime).requireExitCode(t, exitUsage)
	}
	require.Empty(t, imported.requireSuccess(t, "expire", "--not-seen-since", "2011-01-01", "--after", oldURL).stdout)
	require.Equal(t, expirySummary{3, 1, true}, decodeResult[expirySummary](t, imported.requireSuccess(t, "expire", "--not-seen-since", "2011-01-01", "--dry-run", "--json")))
	require.Equal(t, oldURL+"\n", imported.requireSuccess(t, "expire", "--not-seen-since", "2011-01-01").stdout)
	require.Contains(t, imported.requireSuccess(t, "page", oldURL).stdout, api.StateDeleted)
	imported.requireSuccess(t, "verify")
}

func TestNotModifiedResponseAndUnresolvedRevisitAreNotModifiedRecords(t *testing.T) {
	t.Parallel()
	gateway := startIndex(t)
	gateway.indexLines(t, formatChangeLine("https://a.com/", 2010, `"links":[]`), formatChangeLine("https://b.com/", 2010, `"links":[]`), formatChangeLine("https://copy.example/0", 2010, `"links":[]`))
	_, revisit := formatDeduplicatedCrawl(1)
	gateway.requireSuccess(t, "ingest", writeInputFile(t, "a.warc", revisit+
		formatWARCRecord("response", "https://a.com/", "HTTP/1.1 304 Not Modified\r\n\r\n")+formatWARCRecord("response", "https://b.com/", "HTTP/1.1 503\r\n\r\n")))
	require.Equal(t, "https://b.com/\n", gateway.requireSuccess(t, "expire", "--not-seen-since", "2011-01-01").stdout)
}

func TestResumedExpireListsTheStepWhoseResponseWasLost(t *testing.T) {
	t.Parallel()
	const oldURL = "https://a.com/old"
	gateway := startIndex(t)
	gateway.indexLines(t, formatChangeLine(oldURL, 2010, `"links":[]`))
	failed := gateway.interceptRequests(t, "/v1/expire", func(response http.ResponseWriter, request *http.Request, forward http.Handler) {
		forward.ServeHTTP(httptest.NewRecorder(), request)
		response.WriteHeader(http.StatusBadGateway)
	}).runCommand(t, "expire", "--not-seen-since", "2011-01-01", "--retry-timeout", "0")
	failed.requireExitCode(t, exitFailure)
	require.Empty(t, failed.stdout)
	match := regexp.MustCompile(`resume with --run-id (\w+)\n`).FindStringSubmatch(failed.stderr)
	require.NotNil(t, match, failed.stderr)

	require.Empty(t, gateway.requireSuccess(t, "expire", "--not-seen-since", "2011-01-01").stdout)
	require.Equal(t, oldURL+"\n", gateway.requireSuccess(t, "expire", "--not-seen-since", "2011-01-01", "--run-id", match[1]).stdout)
	gateway.runCommand(t, "expire", "--not-seen-since", "2012-01-01", "--run-id", match[1]).requireExitCode(t, exitUsage)
}

func TestExpireQuotesTheURLOfItsResumeFlags(t *testing.T) {
	require.Equal(t, "--after https://a.com/a --run-id R", (&expiryRun{afterURL: "https://a.com/a", runID: "R"}).formatResumeFlags())
	require.Equal(t, "--after 'https://a.com/?a=1&b=2'", (&expiryRun{afterURL: "https://a.com/?a=1&b=2"}).formatResumeFlags())
}
