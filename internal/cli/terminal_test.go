package cli

import (
	"encoding/json"
	"fmt"
	"net/http"
	"strings"
	"testing"
	"unicode/utf8"

	"github.com/stretchr/testify/require"

	"github.com/cutwater/cutwater/client/admin"
	"github.com/cutwater/cutwater/internal/api"
)

// controlText sets the window title, erases the screen, reverses the text and starts
// a line of its own.
const controlText = "a\x1b]0;title\a\u009b2J\u202e\u2066\u2028\x7f\r\nforged"

// requirePlainOutput runs a command in both formats. Its output must show
// controlText, and only in an escaped form.
func (g testGateway) requirePlainOutput(t *testing.T, arguments ...string) {
	t.Helper()
	for _, format := range []string{"--json=false", "--json"} {
		result := g.runCommand(t, append(arguments, format)...)
		output := result.stdout + result.stderr
		require.Regexp(t, `\\u202e|%E2%80%AE`, output, "%s %s", arguments[0], format)
		require.NotContains(t, output, "\nforged", "%s %s", arguments[0], format)
		require.True(t, utf8.ValidString(output) && !strings.ContainsFunc(strings.NewReplacer("\n", "", "\t", "").Replace(output), isTerminalControl),
			"%s %s printed %q", arguments[0], format, output)
	}
}

func TestCrawledTextCannotControlTheTerminal(t *testing.T) {
	t.Parallel()
	gateway := startIndex(t)
	text, err := json.Marshal(controlText)
	require.NoError(t, err)
	since := decodeResult[api.WaitResponse](t, gateway.requireSuccess(t, "wait", "--json")).Token
	const template = `{"url":"https://%s.example/","fetched_at":"2020-01-01T00:00:00Z","content_hash":%[2]s,"links":[{"url":%q,"anchor":%[2]s}]}`
	gateway.indexLines(t, fmt.Sprintf(template, "a", text, testTarget), fmt.Sprintf(template, "b", text, testTarget))
	invalidLines := fmt.Sprintf("%s\n{\"url\":%[2]s,\"fetched_at\":%[2]s}\n", strings.ReplaceAll(controlText, "\n", ""), text)
	invalidWARC := "WARC/1.1\r\nWARC-Type: response\r\nWARC-Target-URI: \u202e\x1b\xff\r\nWARC-Date: \u202e\x1b\xff\r\nContent-Length: \u202e\x1b\xff\r\n\r\n"
	for _, arguments := range [][]string{
		{"page", "https://a.example/"},
		{"inlinks", testTarget},
		{"duplicates", "https://a.example/", "--limit=1"},
		{"watch", "--since", since.String(), "--until=now", "--views", strings.Join(api.ListFeedViews(), ",")},
		{"count", controlText},
		{"domain", controlText},
		{"drain", controlText},
		{"ingest", writeInputFile(t, "invalid.jsonl", invalidLines)},
		{"ingest", writeInputFile(t, "invalid.warc", invalidWARC)},
		{"ingest", writeInputFile(t, controlText, "invalid")},
		{"ingest", controlText},
	} {
		gateway.requirePlainOutput(t, arguments...)
	}
}

func TestErrorCausesCannotControlTheTerminal(t *testing.T) {
	t.Parallel()
	gateway := startGateway(t)
	blockedRows := []api.BlockedRow{{URL: controlText, Cause: controlText}}
	cluster := &admin.Status{
		Stores: []admin.StoreStatus{{Name: controlText, FailureDomain: controlText}}, Shards: []admin.ShardStatus{{Replicas: []string{controlText}}},
	}
	gateway.respondWith(t, "/v1/status", api.StatusResponse{Cluster: cluster, Index: &api.IndexStatus{BlockedRows: blockedRows}}).requirePlainOutput(t, "status")
	gateway.respondWith(t, "/v1/status", api.StatusResponse{Cluster: &admin.Status{}, IndexError: controlText}).requirePlainOutput(t, "status")
	gateway.respondWith(t, "/v1/verify", api.VerifyStepResponse{Result: &api.VerifyResponse{Differences: []api.Difference{{Row: controlText, Expected: controlText, Actual: controlText}}}}).
		requirePlainOutput(t, "verify")

	for _, failure := range []api.Error{
		{Code: api.CodeInvalidRequest, Message: controlText},
		{Code: api.CodeBlocked, Message: controlText, BlockedRows: blockedRows},
	} {
		proxy := gateway.interceptRequests(t, "/v1/", func(response http.ResponseWriter, request *http.Request, forward http.Handler) {
			if request.URL.Path == "/v1/ready" {
				forward.ServeHTTP(response, request)
			} else {
				writeErrorResponse(response, failure)
			}
		})
		for _, arguments := range [][]string{
			{"count", testTarget}, {"inlinks", testTarget}, {"duplicates", testTarget}, {"domain", testTarget}, {"page", testTarget},
			{"wait"}, {"watch"}, {"status"}, {"verify"}, {"drain", "store-1"}, {"declare-lost", "store-1"},
			{"export", "--output-dir", t.TempDir()}, {"ingest", writeInputFile(t, "pages.jsonl", sampleLines[0])},
		} {
			proxy.requirePlainOutput(t, arguments...)
		}
	}
}
