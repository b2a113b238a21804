package cli

import (
	"fmt"
	"net/http"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/cutwater/cutwater/internal/api"
)

var sampleLines = []string{
	`{"url":"https://a.example/long","fetched_at":"2020-01-01T00:00:00Z","content_hash":"h1","links":[{"url":"https://target.example/","anchor":"A & B","rel":["nofollow"]},"/"]}`,
	`{"url":"https://a.example/","fetched_at":"2020-01-02T00:00:00Z","content_hash":"h1","links":["https://target.example/"]}`,
	`{"url":"https://a.example/deleted","fetched_at":"2020-01-03T00:00:00Z","deleted":true}`,
}

func TestQueriesPrintTextAndJSON(t *testing.T) {
	t.Parallel()
	gateway := startIndex(t)
	gateway.indexLines(t, sampleLines...)

	for commandLine, expected := range map[string]string{
		"count HTTPS://Target.Example:443#top": "2\n",
		"count https://unknown.example/":       "0\n",
		"inlinks https://target.example/":      "https://a.example/\t\t\nhttps://a.example/long\tA & B\tnofollow\n",
		"inlinks https://unknown.example/":     "",
		"duplicates https://a.example/long":    "https://a.example/\nhttps://a.example/long\n",
		"domain www.a.example":                 "domain             a.example\npages              2\noutlinks           3\ninlinks            1\nexternal_inlinks   0\nreferring_domains  0\n",
		"page https://unknown.example/":        "url    https://unknown.example/\nstate  absent\n",
		"page https://a.example/deleted":       "url              https://a.example/deleted\nstate            deleted\ndeletion_reason  gone\nfetched_at       2020-01-03T00:00:00Z\n",
		"page https://a.example/long": "url           https://a.example/long\nstate         live\nfetched_at    2020-01-01T00:00:00Z\ncontent_hash  h1\nlinks         2\n\n" +
			"https://a.example/\nhttps://target.example/  \"A & B\"  [nofollow]\n",
	} {
		result := gateway.requireSuccess(t, strings.Fields(commandLine)...)
		require.Equal(t, expected, result.stdout, commandLine)
	}

	require.Regexp(t, `^\{"target":"https://target.example/","count":2,"snapshot":"\d+\.[\w-]+"`, gateway.requireSuccess(t, "count", testTarget, "--json").stdout)
	require.Equal(t, api.Cluster{ContentHash: "h1", Size: 2, CanonicalURL: "https://a.example/", PreferredURL: "https://a.example/", Members: []string{"https://a.example/", "https://a.example/long"}},
		decodeResult[api.DuplicatesResponse](t, gateway.requireSuccess(t, "duplicates", "https://a.example/", "--json")).Cluster)
	require.Equal(t, []api.Inlink{}, decodeResult[api.InlinksResponse](t, gateway.requireSuccess(t, "inlinks", "https://unknown.example/", "--json")).Inlinks)
	require.EqualValues(t, 2, decodeResult[api.DomainResponse](t, gateway.requireSuccess(t, "domain", "target.example", "--json")).ExternalInlinks)
	require.Len(t, decodeResult[api.PageResponse](t, gateway.requireSuccess(t, "page", "https://a.example/long", "--json")).Links, 2)

	result := gateway.runCommand(t, "count", "ftp://target.example/").requireExitCode(t, exitUsage)
	require.Contains(t, result.stderr, "ftp://target.example/")
	require.Empty(t, result.stdout)
}

func TestListsArePagedAtOneSnapshot(t *testing.T) {
	t.Parallel()
	const pageCount = api.MaxListLimit + 5
	gateway := startIndex(t)
	gateway.indexLines(t, formatPageLines(pageCount, testTarget)...)

	all := decodeResult[api.InlinksResponse](t, gateway.requireSuccess(t, "inlinks", testTarget, "--json"))
	require.EqualValues(t, pageCount, all.Count)
	require.Len(t, all.Inlinks, pageCount)
	require.Empty(t, all.NextCursor)
	require.Equal(t, pageCount, strings.Count(gateway.requireSuccess(t, "inlinks", testTarget).stdout, "\n"))
	require.Contains(t, gateway.requireSuccess(t, "inlinks", testTarget, "--limit", "2").stderr, "10,005 links to "+testTarget+"; 2 shown")

	first := decodeResult[api.InlinksResponse](t, gateway.requireSuccess(t, "inlinks", testTarget, "--json", "--limit", fmt.Sprint(pageCount-2)))
	gateway.indexLines(t, formatPageLine("https://source.example/later", testTarget))
	rest := decodeResult[api.InlinksResponse](t, gateway.requireSuccess(t, "inlinks", testTarget, "--json", "--cursor", first.NextCursor))
	require.Equal(t, first.Token, rest.Token)
	require.Equal(t, all.Inlinks, append(first.Inlinks, rest.Inlinks...))

	require.Equal(t, fmt.Sprintln(pageCount), gateway.requireSuccess(t, "count", testTarget, "--snapshot", first.Token.String()).stdout)
	require.Equal(t, fmt.Sprintln(pageCount+1), gateway.requireSuccess(t, "count", testTarget, "--fresh").stdout)
}

func TestWaitFailsUntilAWorkerIndexes(t *testing.T) {
	t.Parallel()
	gateway := startGateway(t)
	gateway.requireSuccess(t, "ingest", writeInputFile(t, "pages.jsonl", sampleLines[0]))
	result := gateway.runCommand(t, "wait", "--timeout", "2s").requireExitCode(t, exitFailure)
	require.Contains(t, result.stderr, "the index is not up to date: timed out after 2s")
	require.Contains(t, gateway.requireSuccess(t, "page", "https://a.example/long", "--fresh").stdout, "not yet indexed")

	gateway.startWorker(t)
	require.NotZero(t, decodeResult[api.WaitResponse](t, gateway.requireSuccess(t, "wait", "--json")).Token)
	require.Equal(t, "1\n", gateway.requireSuccess(t, "count", testTarget).stdout)
}

func TestWaitNamesQuarantinedPages(t *testing.T) {
	t.Parallel()
	proxy := startGateway(t).interceptRequests(t, "/v1/wait", func(response http.ResponseWriter, _ *http.Request, _ http.Handler) {
		writeErrorResponse(response, api.Error{Code: api.CodeBlocked, Message: "1 page is quarantined",
			BlockedRows: []api.BlockedRow{{URL: "https://a.example/", Cause: "corrupt version", Quarantined: true}}})
	})
	require.Contains(t, proxy.runCommand(t, "wait").requireExitCode(t, exitFailure).stderr, "\n  https://a.example/: corrupt version\n")
}
