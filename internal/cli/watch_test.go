package cli

import (
	"fmt"
	"net/http"
	"net/http/httptest"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/cutwater/cutwater/internal/api"
)

func TestWatchPrintsEscapedEvents(t *testing.T) {
	t.Parallel()
	gateway := startIndex(t)
	waitForSnapshot := func() string {
		return decodeResult[api.WaitResponse](t, gateway.requireSuccess(t, "wait", "--json")).Token.String()
	}
	gateway.indexLines(t, formatPageLine("https://a.com/", "https://a.com/old"))
	since := waitForSnapshot()
	gateway.indexLines(t, `{"url":"https://a.com/","fetched_at":"2021-01-01T00:00:00Z","content_hash":"h\u001b","links":[{"url":"/new","anchor":"é\u202e\u009b","rel":["ugc"]}]}`)
	until := waitForSnapshot()
	arguments := []string{"watch", "--since", since, "--until", until}

	expected := "count\thttps://a.com/new\t+1\n" +
		"link_added\thttps://a.com/new\thttps://a.com/\té\\u202e\\u009b\tugc\n" +
		"count\thttps://a.com/old\t-1\n" +
		"link_removed\thttps://a.com/old\thttps://a.com/\n" +
		"cluster\th\\x1b\t1\thttps://a.com/\n" +
		"checkpoint\t" + until + "\n"
	require.Equal(t, expected, gateway.requireSuccess(t, arguments...).stdout)
	expected = "count\thttps://a.com/new\t+1 = 1\ncount\thttps://a.com/old\t-1 = 0\npage\thttps://a.com/\t2021-01-01T00:00:00Z\th\\x1b\ncheckpoint\t" + until + "\n"
	require.Equal(t, expected, gateway.requireSuccess(t, append(arguments, "--totals", "--views", "pages,inlink_counts")...).stdout)

	jsonOutput := gateway.requireSuccess(t, append(arguments, "--json")...).stdout
	require.Contains(t, jsonOutput, `"anchor":"é\u202e\u009b"`)
	// Each response but the last is cut a little later than the one before.
	var requestCount atomic.Int64
	unreliable := gateway.interceptRequests(t, "/v1/changes", func(response http.ResponseWriter, request *http.Request, forward http.Handler) {
		recorder := httptest.NewRecorder()
		forward.ServeHTTP(recorder, request)
		_, _ = response.Write(recorder.Body.Next(int(requestCount.Add(1)) * 100))
	})
	require.Equal(t, jsonOutput, unreliable.requireSuccess(t, append(arguments, "--json")...).stdout)
	require.Greater(t, requestCount.Load(), int64(3))

	gateway.indexLines(t, formatPageLine("https://b.org/", "https://a.com/"))
	require.Contains(t, gateway.requireSuccess(t, "watch", "--since", until, "--until", "now", "--domain", "a.com", "--totals").stdout,
		"domain\ta.com\tpages +0 = 1\toutlinks +0 = 1\tinlinks +1 = 2\texternal_inlinks +1 = 1\n")
	for _, invalid := range [][]string{{"--since", "0"}, {"--until", "soon"}, {"--views", "links"}, {"--domain", ""}, {"--interval", "1ms"}} {
		require.Empty(t, gateway.runCommand(t, append([]string{"watch"}, invalid...)...).requireExitCode(t, exitUsage).stdout, fmt.Sprint(invalid))
	}
}
