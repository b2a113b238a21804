package gateway

import (
	"context"
	"encoding/json"
	"fmt"
	"io"
	"math"
	"net/http"
	"net/http/httptest"
	"net/url"
	"regexp"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/cutwater/cutwater/client"
	"github.com/cutwater/cutwater/clustertest"
	"github.com/cutwater/cutwater/internal/api"
	"github.com/cutwater/cutwater/linkindex"
)

var sampleLines = []string{
	formatLine("http://www.a.com/", 1, `"content_hash":"h","links":[{"url":"`+targetURL+`","anchor":"say \"T\"","rel":["nofollow","ugc"]}]`),
	formatLine("http://b.org/", 1, `"content_hash":"h",`+linkToTarget),
	formatLine("http://b.org/old", 1, `"redirect_to":"/"`),
	formatLine("http://b.org/gone", 1, `"deleted":true`),
}

func TestQueryResponseFormats(t *testing.T) {
	gateway, _ := startSystem(t)
	gateway.indexLines(sampleLines...)
	snapshotFields := regexp.MustCompile(`,"snapshot":"[1-9][0-9]*\.[\w-]+","index_id":"[1-9][0-9]*","snapshot_age_ms":[0-9]+(,"ranking_views":"complete","ranking_watermark":"[1-9][0-9]*","ranking_lag_ms":[0-9]+)?}\n$`)
	for target, expected := range map[string]string{
		"count?url=HTTP://Target.com:80%23fragment": `{"target":"http://target.com/","count":2}`,
		"count?url=http://unknown.com/":             `{"target":"http://unknown.com/","count":0}`,
		"inlinks?url=http://target.com": `{"target":"http://target.com/","count":2,"inlinks":[
			{"source":"http://www.a.com/","anchor":"say \"T\"","rel":["nofollow","ugc"]},{"source":"http://b.org/","anchor":"","rel":[]}]}`,
		"inlinks?url=http://unknown.com/": `{"target":"http://unknown.com/","count":0,"inlinks":[]}`,
		"duplicates?url=http://www.a.com/": `{"url":"http://www.a.com/","content_hash":"h","size":2,"canonical_url":"http://b.org/","preferred_url":"http://b.org/",
			"members":["http://b.org/","http://www.a.com/"]}`,
		"duplicates?url=http://b.org/gone": `{"url":"http://b.org/gone","content_hash":"","size":0,"canonical_url":"","preferred_url":"","members":[]}`,
		"domain?name=WWW.A.com":            `{"domain":"a.com","pages":1,"outlinks":1,"inlinks":0,"external_inlinks":0,"referring_domains":0}`,
		"domain?name=http://target.com/x":  `{"domain":"target.com","pages":0,"outlinks":0,"inlinks":2,"external_inlinks":2,"referring_domains":2}`,
		"page?url=http://b.org/": `{"url":"http://b.org/","state":"live","fetched_at":"1970-01-01T00:00:01Z","content_hash":"h",
			"link_count":1,"pending":false,"links":[{"url":"http://target.com/","anchor":"","rel":[]}]}`,
		"page?url=http://b.org/old": `{"url":"http://b.org/old","state":"redirect","fetched_at":"1970-01-01T00:00:01Z",
			"redirect_to":"http://b.org/","link_count":0,"pending":false,"links":[]}`,
		"page?url=http://b.org/gone": `{"url":"http://b.org/gone","state":"deleted","deletion_reason":"gone","fetched_at":"1970-01-01T00:00:01Z",
			"link_count":0,"pending":false,"links":[]}`,
		"page?url=http://target.com/": `{"url":"http://target.com/","state":"absent","link_count":0,"pending":false,"links":[]}`,
	} {
		statusCode, body := gateway.sendRaw(http.MethodGet, "/v1/"+target, "")
		require.Equal(t, http.StatusOK, statusCode, body)
		require.Regexp(t, snapshotFields, body)
		require.JSONEq(t, expected, snapshotFields.ReplaceAllString(body, "}"), target)
	}
}

func TestQueryRightAfterWaitShowsTheChange(t *testing.T) {
	gateway, _ := startSystem(t)
	for index, source := range buildURLs("a.com", 10) {
		waited := gateway.indexLines(formatLine(source, 1, linkToTarget))
		response := gateway.getCount(targetURL, api.ReadOptions{})
		require.EqualValues(t, index+1, response.Count)
		require.GreaterOrEqual(t, response.Token.Timestamp(), waited.Token.Timestamp())
	}
}

func TestRestartedGatewayReadsAboveEveryEarlierTimestamp(t *testing.T) {
	gateway, cluster := startSystem(t)
	gateway.indexLines(sampleLines...)
	earlier := gateway.getCount(targetURL, api.ReadOptions{Fresh: true}).Token
	gateway.Close()
	gateway.stop()
	_, err := gateway.CountInlinks(t.Context(), targetURL, api.ReadOptions{})
	require.ErrorAs(t, err, new(*api.ConnectionError))

	response := startGateway(t, cluster, defaultIngestLimits).getCount(targetURL, api.ReadOptions{})
	require.EqualValues(t, 2, response.Count)
	require.Greater(t, response.Token.Timestamp(), earlier.Timestamp())
}

func TestSnapshotOptions(t *testing.T) {
	gateway, cluster := startSystem(t)
	first := gateway.indexLines(sampleLines[0]).Token
	gateway.indexLines(sampleLines[1])
	exact := gateway.getCount(targetURL, api.ReadOptions{Exact: first})
	require.Equal(t, []any{int64(1), first}, []any{exact.Count, exact.Token})

	clusterClient := cluster.NewClient()
	now, err := clusterClient.AllocateTimestamp(t.Context())
	require.NoError(t, err)
	require.GreaterOrEqual(t, gateway.getCount(targetURL, api.ReadOptions{Minimum: clusterClient.GetTimeline().NewToken(now)}).Token.Timestamp(), now)
	now, err = clusterClient.AllocateTimestamp(t.Context())
	require.NoError(t, err)
	require.Greater(t, gateway.getCount(targetURL, api.ReadOptions{Fresh: true}).Token.Timestamp(), now)

	_, err = gateway.CountInlinks(t.Context(), targetURL, api.ReadOptions{Exact: first, Fresh: true})
	requireErrorCode(t, api.CodeInvalidRequest, err)
	require.False(t, api.IsRetryable(err))
	future := strings.Replace(first.String(), first.Timestamp().String(), client.Timestamp(math.MaxInt64).String(), 1)
	for text, expected := range map[string]string{future: "modified", first.Timestamp().String(): "cutwater convert-checkpoint"} {
		for _, name := range []string{"snapshot", "min_snapshot", "indexed_through"} {
			require.Contains(t, gateway.requireRefusal(api.CodeInvalidRequest, http.MethodGet, "/v1/count?url="+targetURL+"&"+name+"="+text, "").Message, expected)
		}
		require.Contains(t, gateway.requireRefusal(api.CodeInvalidRequest, http.MethodPost, "/v1/wait?through="+text, "").Message, expected)
	}
}

func TestPaginationStaysOnOneSnapshot(t *testing.T) {
	gateway, _ := startSystem(t)
	sources := buildURLs("a.com", 12)
	formatLines := func(urls []string, fetchSecond int, fields string) (lines []string) {
		for _, url := range urls {
			lines = append(lines, formatLine(url, fetchSecond, fields))
		}
		return lines
	}
	const fields = `"content_hash":"h",` + linkToTarget
	gateway.indexLines(formatLines(sources, 1, fields)...)
	firstInlinks, err := gateway.ListInlinks(t.Context(), targetURL, api.ListOptions{Limit: 4})
	require.NoError(t, err)
	firstDuplicates, err := gateway.ListDuplicates(t.Context(), sources[3], api.ListOptions{Limit: 5})
	require.NoError(t, err)
	gateway.indexLines(slices.Concat(formatLines(sources, 2, `"deleted":true`), formatLines(buildURLs("z.com", 3), 1, fields))...)

	var listed []string
	for page := firstInlinks; ; {
		require.Equal(t, []any{firstInlinks.Token, int64(12), 4}, []any{page.Token, page.Count, len(page.Inlinks)})
		for _, link := range page.Inlinks {
			listed = append(listed, link.Source)
		}
		if page.NextCursor == "" {
			break
		}
		page, err = gateway.ListInlinks(t.Context(), targetURL, api.ListOptions{Limit: 4, Cursor: page.NextCursor})
		require.NoError(t, err)
	}
	require.ElementsMatch(t, sources, listed)

	listed = nil
	for page := firstDuplicates; ; {
		require.Equal(t, []any{firstDuplicates.Token, int64(12), sources[0]}, []any{page.Token, page.Size, page.CanonicalURL})
		if listed = append(listed, page.Members...); page.NextCursor == "" {
			break
		}
		page, err = gateway.ListDuplicates(t.Context(), sources[3], api.ListOptions{Limit: 5, Cursor: page.NextCursor})
		require.NoError(t, err)
	}
	require.Equal(t, sources, listed)

	cursor := firstInlinks.NextCursor
	for _, target := range []string{
		"/v1/inlinks?url=http://other.com/&cursor=" + cursor,
		"/v1/duplicates?url=" + targetURL + "&cursor=" + cursor,
		"/v1/inlinks?url=" + targetURL + "&cursor=" + cursor[:len(cursor)-4],
	} {
		require.Contains(t, gateway.requireRefusal(api.CodeInvalidRequest, http.MethodGet, target, "").Message, "cursor")
	}
}

func TestLookupReturnsSeveralViewsAtOneSnapshot(t *testing.T) {
	gateway, _ := startSystem(t)
	gateway.indexLines(sampleLines...)
	response, err := gateway.Lookup(t.Context(), api.LookupRequest{
		URLs: []string{"http://TARGET.com", "not a URL", "http://www.a.com/"}, Views: lookupViews, Limit: 1,
	}, api.ReadOptions{})
	require.NoError(t, err)
	require.Len(t, response.Results, 3)
	target, invalid, page := response.Results[0], response.Results[1], response.Results[2]
	require.Equal(t, []any{targetURL, int64(2), api.StateAbsent}, []any{target.URL, *target.Count, target.Page.State})
	require.Equal(t, api.RankedDomain{DomainSummary: api.DomainSummary{Domain: "target.com", Inlinks: 2, ExternalInlinks: 2}, ReferringDomains: new(int64(2))}, *target.Domain)
	require.Equal(t, api.LookupResult{URL: "not a URL", Error: invalid.Error}, invalid)
	require.Contains(t, invalid.Error, "invalid URL")
	require.Equal(t, api.PageSummary{State: api.StateLive, FetchedAt: time.Unix(1, 0).UTC(), ContentHash: "h", LinkCount: 1}, *page.Page)
	require.Equal(t, []string{"http://b.org/"}, page.Duplicates.Members)

	inlinks, err := gateway.ListInlinks(t.Context(), targetURL, api.ListOptions{Cursor: target.Inlinks.NextCursor})
	require.NoError(t, err)
	require.Equal(t, []any{response.Token, "http://b.org/"}, []any{inlinks.Token, inlinks.Inlinks[0].Source})
	duplicates, err := gateway.ListDuplicates(t.Context(), page.URL, api.ListOptions{Cursor: page.Duplicates.NextCursor})
	require.NoError(t, err)
	require.Equal(t, []string{"http://www.a.com/"}, duplicates.Members)

	response, err = gateway.Lookup(t.Context(), api.LookupRequest{URLs: []string{targetURL}}, api.ReadOptions{})
	require.NoError(t, err)
	require.Equal(t, []api.LookupResult{{URL: targetURL, Count: new(int64(2))}}, response.Results)
	response, err = gateway.Lookup(t.Context(), api.LookupRequest{URLs: []string{""}, Views: lookupViews}, api.ReadOptions{})
	require.NoError(t, err)
	require.NotEmpty(t, response.Results[0].Error)
	require.NotZero(t, response.Token)
}

func TestLookupAgreesWithSingleQueries(t *testing.T) {
	gateway, _ := startSystem(t)
	gateway.indexLines(formatLine("http://a.com/", 1, `"content_hash":"h","links":["/caf%E9"]`))
	statusCode, body := gateway.sendRaw(http.MethodPost, "/v1/lookup", "\ufeff{\"urls\":[\"http://a.com/caf\xe9\",\"http://a.com/\"],\"views\":[\"inlinks\",\"duplicates\"]}")
	require.Equal(t, http.StatusOK, statusCode, body)
	require.Contains(t, body, `{"url":"http://a.com/caf%E9","inlinks":{"count":1,"inlinks":[{"source":"http://a.com/",`)
	require.Contains(t, body, `"inlinks":{"count":0,"inlinks":[]},"duplicates":{"content_hash":"h","size":1,"canonical_url":"http://a.com/","preferred_url":"http://a.com/","members":["http://a.com/"]}`)
	require.EqualValues(t, 1, gateway.getCount("http://a.com/caf\xe9", api.ReadOptions{}).Count)
}

func TestTimeoutInterruptsStalledBody(t *testing.T) {
	gateway := startGateway(t, clustertest.Start(t, clustertest.Options{}), defaultIngestLimits)
	for path, expected := range map[string]string{"/v1/lookup": "read request body", "/v1/ingest": "read and queue the records of the body"} {
		body, writer := io.Pipe()
		defer writer.Close()
		response, err := http.Post(gateway.endpoint+path+"?timeout=50ms", "", io.MultiReader(strings.NewReader("{"), body))
		require.NoError(t, err)
		defer response.Body.Close()
		var failure api.ErrorResponse
		require.NoError(t, json.NewDecoder(response.Body).Decode(&failure))
		require.Equal(t, "request exceeded its timeout of 50ms: "+expected, failure.Error.Message)
	}
}

func TestWaitingQueriesLeaveSlotsForOthers(t *testing.T) {
	for _, route := range listRoutes() {
		if route.path != "/v1/count" && route.path != "/v1/lookup" {
			continue
		}
		require.True(t, route.concurrency.waiting.slots.total.TryAcquire(route.concurrency.waiting.limit))
		route.handle = func(*service, context.Context, *request) (any, error) { return nil, nil }
		serve := func(query string) *api.Error {
			_, failure := route.serveRequest(&service{index: new(linkindex.Index)}, accessPolicy{}, nil, &request{Request: httptest.NewRequest(route.method, route.path+query, nil)})
			return failure
		}
		require.Contains(t, serve("?indexed_through=1").Message, "with indexed_through")
		require.Nil(t, serve(""))
	}
}

func TestInvalidRequestsNameTheCause(t *testing.T) {
	gateway := startGateway(t, clustertest.Start(t, clustertest.Options{}), defaultIngestLimits)
	const count = "/v1/count?url=" + targetURL
	for target, expected := range map[string]string{
		"/v1/count":                                 "url is required",
		"/v1/count?url=example.com":                 `"example.com"`,
		"/v1/page?url=ftp://a.com/":                 "not http or https",
		"/v1/page?url=%zz":                          "percent-encoded",
		"/v1/domain?name=" + url.QueryEscape("a b"): "parameter name",
		count + strings.Repeat("a", 4096):           "4096",
		count + "?a=1&b=2":                          `unknown parameter "b"`,
		count + "&url=http://b.com/":                "given 2 times",
		count + "&fresh=maybe":                      "fresh",
		count + "&snapshot=yesterday":               "snapshot",
		count + "&snapshot=0":                       "snapshot",
		count + "&min_snapshot=-1":                  "min_snapshot",
		count + "&timeout=5":                        "timeout",
		"/v1/inlinks?limit=0&url=" + targetURL:      "limit",
		"/v1/inlinks?limit=10001&url=" + targetURL:  "10000",
		"/v1/inlinks?cursor=!&url=" + targetURL:     "cursor",
	} {
		require.Contains(t, gateway.requireRefusal(api.CodeInvalidRequest, http.MethodGet, target, "").Message, expected)
	}
	for body, expected := range map[string]string{
		``:                "body is empty",
		`["a"]`:           "body is a JSON array",
		`{"urls":"a"}`:    "field urls has a string",
		`{"urls":["a"],}`: "not JSON at byte 15",
		strings.Repeat(" ", maxLookupBodyBytes+1): "limit of 8388608 bytes",
		`{"url":"a"}`:                      `"url"`,
		`{"urls":["a"]} {}`:                "follows",
		`{"urls":[]}`:                      "urls has 0 items",
		`{"urls":["a"],"views":["links"]}`: `"links"`,
		`{"urls":["a","b"],"views":["inlinks"],"limit":5001}`:                      "5000",
		fmt.Sprintf(`{"urls":[%s"a"]}`, strings.Repeat(`"a",`, api.MaxLookupURLs)): "1001 items",
	} {
		require.Contains(t, gateway.requireRefusal(api.CodeInvalidRequest, http.MethodPost, "/v1/lookup", body).Message, expected)
	}
	for expected, request := range map[string][]string{
		`Content-Encoding is "gzip"`: {"/v1/lookup", "Content-Encoding", "gzip"},
		"expected one of: gzip":      {"/v1/ingest", "Content-Encoding", "br"},
		"multipart":                  {"/v1/ingest", "Content-Type", "multipart/form-data; boundary=b"},
	} {
		require.Contains(t, gateway.requireRefusal(api.CodeInvalidRequest, http.MethodPost, request[0], "body", request[1:]...).Message, expected)
	}
	gateway.requireRefusal(api.CodeNotFound, http.MethodGet, "/v1/unknown", "")
	gateway.requireRefusal(api.CodeNotFound, http.MethodGet, "/v1/export/unknown.jsonl", "")
	gateway.requireRefusal(api.CodeMethodNotAllowed, http.MethodGet, "/v1/ingest", "")
	gateway.requireRefusal(api.CodeInvalidRequest, http.MethodPost, "/v1/drain", "")
	for _, err := range []error{gateway.Drain(t.Context(), "unknown-store"), gateway.DeclareLost(t.Context(), "unknown-store")} {
		require.Contains(t, requireErrorCode(t, api.CodeInvalidRequest, err).Message, "unknown-store")
	}
}

func TestCollectedSnapshotGives410(t *testing.T) {
	gateway := startGateway(t, clustertest.Start(t, clustertest.Options{Retention: 2 * time.Second}), defaultIngestLimits)
	count, err := gateway.CountInlinks(t.Context(), targetURL, api.ReadOptions{Fresh: true})
	require.NoError(t, err)
	options := api.ReadOptions{Exact: count.Token}
	waitUntil(t, func() bool {
		_, err = gateway.CountInlinks(t.Context(), targetURL, options)
		return err != nil
	})
	requireErrorCode(t, api.CodeSnapshotTooOld, err)
	gateway.requireRefusal(api.CodeSnapshotTooOld, http.MethodGet, "/v1/inlinks?snapshot="+options.Exact.String()+"&url="+targetURL, "")
	_, err = gateway.OpenExport(t.Context(), api.FilePages, options)
	requireErrorCode(t, api.CodeSnapshotTooOld, err)
}

func TestSnapshotBeforeIndexCreationGives410(t *testing.T) {
	t.Parallel()
	cluster := clustertest.Start(t, clustertest.Options{})
	earlier, err := cluster.NewClient().NewSnapshot(t.Context())
	require.NoError(t, err)
	gateway, query := startGateway(t, cluster, defaultIngestLimits), "?snapshot="+earlier.Token().String()
	for _, path := range []string{"/v1/count" + query + "&url=" + targetURL, "/v1/export/pages.jsonl" + query} {
		require.Contains(t, gateway.requireRefusal(api.CodeSnapshotTooOld, http.MethodGet, path, "").Message, "precedes the creation")
	}
}
