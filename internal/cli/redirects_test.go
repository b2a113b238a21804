package cli

import (
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/cutwater/cutwater/internal/api"
	"github.com/cutwater/cutwater/linkindex"
)

func formatChangeLine(url string, year int, fields string) string {
	return fmt.Sprintf(`{"url":%q,"fetched_at":"%d-01-01T00:00:00Z",%s}`, url, year, fields)
}

func TestQueriesFollowRedirects(t *testing.T) {
	t.Parallel()
	gateway := startIndex(t)
	lines := []string{
		formatChangeLine("http://t.com/", 2020, `"redirect_to":"https://t.com/"`),
		formatChangeLine("https://a.com/", 2020, `"links":["http://t.com/","https://t.com/"]`),
		formatChangeLine("https://b.com/", 2020, `"links":[{"url":"http://t.com/","anchor":"old"}]`),
	}
	for index := range linkindex.MaxRedirectHops + 1 {
		lines = append(lines, formatChangeLine(fmt.Sprint("https://chain.com/", index+1), 2020, fmt.Sprintf(`"redirect_to":"/%d"`, index)))
	}
	gateway.indexLines(t, lines...)

	for commandLine, expected := range map[string]string{
		"count https://t.com/":                      "1\n",
		"count https://t.com/ --follow-redirects":   "3\n",
		"inlinks https://t.com/ --follow-redirects": "https://a.com/\t\t\t\nhttps://a.com/\t\t\thttp://t.com/\nhttps://b.com/\told\t\thttp://t.com/\n",
		"redirects http://t.com/":                   "url          http://t.com/\nredirect_to  https://t.com/\nsources      0\n",
		"redirects https://t.com/":                  "url      https://t.com/\nsources  1\n\nHOPS  LINKS  SOURCE         REDIRECT_TO\n1     2      http://t.com/  https://t.com/\n",
	} {
		result := gateway.requireSuccess(t, strings.Fields(commandLine)...)
		require.Equal(t, expected, result.stdout, commandLine)
		require.Empty(t, result.stderr, commandLine)
	}

	arguments := []string{"inlinks", "https://t.com/", "--json", "--follow-redirects"}
	first := decodeResult[api.InlinksResponse](t, gateway.requireSuccess(t, append(arguments, "--limit", "2")...))
	require.Equal(t, &api.FollowedRedirects{SourceCount: 1}, first.Redirects)
	gateway.indexLines(t, formatChangeLine("http://t.com/", 2021, `"deleted":true`))
	second := decodeResult[api.InlinksResponse](t, gateway.requireSuccess(t, append(arguments, "--cursor", first.NextCursor)...))
	require.Equal(t, api.InlinkList{Count: 3, Inlinks: []api.Inlink{{Source: "https://b.com/", Anchor: "old", Rel: []string{}, Via: "http://t.com/"}}}, second.InlinkList)
	gateway.runCommand(t, "inlinks", "https://t.com/", "--cursor", first.NextCursor).requireExitCode(t, exitUsage)

	for _, name := range []string{"count", "inlinks"} {
		result := gateway.requireSuccess(t, name, "https://chain.com/0", "--follow-redirects", "--json")
		require.Contains(t, result.stdout, `"redirects":{"source_count":10,"truncated":true}`)
		require.Contains(t, result.stderr, "omits the redirects past 10 hops")
	}
}

func TestRealCrawlHasLinksThroughRedirects(t *testing.T) {
	t.Parallel()
	corpusDirectory := os.Getenv("CUTWATER_CORPUS_DIR")
	if corpusDirectory == "" {
		t.Skip("CUTWATER_CORPUS_DIR is not set")
	}
	const target = "http://www.archive.org/index.php"
	gateway := startIndex(t)
	gateway.requireSuccess(t, "ingest", filepath.Join(corpusDirectory, "heritrix-blackbook.warc.gz"))
	gateway.requireSuccess(t, "wait")
	require.Equal(t, "14\n", gateway.requireSuccess(t, "count", target).stdout)
	// "/" has 78 links and redirects to target. "/index.php?skin=classic" has 1 and redirects to "/".
	require.Equal(t, fmt.Sprintln(14+78+1), gateway.requireSuccess(t, "count", target, "--follow-redirects").stdout)
}
