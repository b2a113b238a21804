package gateway

import (
	"encoding/json"
	"fmt"
	"net/http"
	"net/http/httptest"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/cutwater/cutwater/clustertest"
	"github.com/cutwater/cutwater/internal/api"
)

// changeResponses applies change to each JSON response of the gateway for path.
func (b *browser) changeResponses(path string, change func(response map[string]any)) {
	b.intercept.Store(new(http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		if request.URL.Path != path {
			b.forward.ServeHTTP(writer, request)
			return
		}
		recorder, response := httptest.NewRecorder(), map[string]any{}
		request.Header.Del("Accept-Encoding")
		b.forward.ServeHTTP(recorder, request)
		if json.Unmarshal(recorder.Body.Bytes(), &response) == nil && recorder.Code == http.StatusOK {
			change(response)
		}
		writeJSON(writer, recorder.Code, response)
	})))
}

func TestConsoleReportsLaggingRankingViews(t *testing.T) {
	browser := openChangedOverview(t, func(overview *api.OverviewResponse) {
		overview.Index.RankingStatus = api.RankingStatus{State: api.RankingComplete, Watermark: 1, LagMilliseconds: 20_000}
	})
	browser.waitForText("#health, .alert", `^Ranking views are behind\|.* 20(\.0)? s`)
	for path, route := range map[string]string{"/v1/features": "#/search?q=" + targetURL, "/v1/top/urls": "#/top"} {
		browser.changeResponses(path, func(response map[string]any) { response["ranking_watermark"], response["ranking_lag_ms"] = "1", 20_000 })
		browser.openRoute(route)
		browser.waitForText(".alert", `^The ranking views are 20(\.0)? s behind`)
	}
}

func TestConsoleReportsStalledStoresFullCoordinatorsAndUnknownLag(t *testing.T) {
	browser := openChangedOverview(t, func(overview *api.OverviewResponse) {
		overview.Stores[0].StallCause, overview.Coordinators[0].DiskWarning, overview.Index.IsLagLowerBound = "a write is overdue", "the disk is full", true
	})
	browser.waitForText("#health, .alert", `(?s)1 store stalled.*a write is overdue.*1 coordinator without disk space.*the disk is full.*Freshness may be understated`)
}

func TestConsoleListsPageAtOneSnapshot(t *testing.T) {
	skipWithoutChromium(t)
	gateway, _ := startSystem(t)
	indexTargets := func(source, domain string) {
		targets, err := json.Marshal(buildURLs(domain, 120))
		require.NoError(t, err)
		gateway.indexLines(formatLine(source, 1, `"links":`+string(targets)))
	}
	indexTargets("http://s.org/", "b.com")
	browser := startBrowser(t, gateway)
	browser.openRoute("#/top")
	browser.waitForText(".pager span", "^1–50 of 120$")
	indexTargets("http://t.org/", "a.com")
	browser.activateControl("Next")
	browser.waitForText(".pager span", "^51–100 of 120$")
	evaluateScript[any](browser, "history.back()")
	browser.waitForText(".pager span", "^1–50 of 120$")
	browser.activateControl("Refresh")
	browser.waitForText(".pager span", "^1–50 of 240$")

	browser.openRoute("#/search?q=http://b.com/1")
	browser.waitForText(".choices a", "^Inlinks1\\|")
	browser.activateControl("Outlinks")
	browser.waitForText(".empty strong", "^No outlinks$")
	gateway.indexLines(formatLine("http://u.org/", 1, `"links":["http://b.com/1"]`))
	evaluateScript[any](browser, "history.back()")
	browser.waitForText(".pager span", "^1–1 of 1$")
}

func TestConsoleSearchExplainsBlocksAndLimits(t *testing.T) {
	skipWithoutChromium(t)
	gateway, _ := startSystem(t)
	lines := []string{
		formatLine("http://a.com/", 1, `"links":["http://spam.com/","http://moved.com/old","http://www.home.com/","http://home.com/"]`),
		formatLine("http://moved.com/old", 1, `"redirect_to":"http://moved.com/new"`), formatLine("http://target.com/about", 1, linkToTarget),
		formatLine("http://home.com/", 1, `"links":[]`), formatLine("http://www.home.com/", 1, `"links":[]`),
	}
	for index, source := range buildURLs("b.com", 311) {
		lines = append(lines, formatLine(source, 1, fmt.Sprintf(`"links":[{"url":%q,"anchor":"text %d"}]`, targetURL, index)))
	}
	gateway.indexLines(lines...)
	for _, block := range []api.Block{{Kind: "domain", Pattern: "spam.com"}, {Kind: "url", Pattern: "http://home.com/"}} {
		_, err := gateway.AddBlock(t.Context(), block)
		require.NoError(t, err)
	}
	browser := startBrowser(t, gateway)
	for _, testCase := range []struct{ route, selector, expected string }{
		{"q=spam.com&tab=referrers", ".empty p", "^A block hides all links to spam.com"},
		{"q=spam.com&tab=anchors", ".empty p", "^A block hides all links to this URL"},
		{"q=home.com", "dt, dd", `\|Other forms\|http://home.com/ \(blocked\)$`},
		{"q=" + targetURL, ".choices a, .statistic", `99% of its inlinks.*\|Anchors32\+\|Referrers of the domain1$`},
		{"q=http://moved.com/new", ".empty p", `^No indexed page links to this URL directly. 1 URL redirects to it`},
	} {
		browser.openRoute("#/search?" + testCase.route)
		browser.waitForText(testCase.selector, testCase.expected)
	}
}

func TestConsoleShowsBlockThatIsBeingApplied(t *testing.T) {
	skipWithoutChromium(t)
	cluster := clustertest.Start(t, clustertest.Options{})
	stopWorker := startWorker(t, cluster)
	gateway := startGateway(t, cluster, defaultIngestLimits)
	gateway.indexLines(formatLine("http://a.com/", 1, `"links":["http://spam.com/"]`))
	stopWorker()
	var request sync.WaitGroup
	request.Go(func() { _, _ = gateway.AddBlock(t.Context(), api.Block{Kind: "domain", Pattern: "spam.com"}) })
	t.Cleanup(request.Wait)
	browser := startBrowser(t, gateway)
	browser.openRoute("#/")
	browser.waitForText("td", `^block\|finishing\|`)
	browser.checkLayout("overview-jobs")
	browser.openRoute("#/search?q=http://spam.com/")
	browser.waitForText(".alert, dd .badge", `^This URL is being blocked.* can still appear. \|not crawled$`)
}

func TestConsoleEventsShowPeakAndMatchWholeNumbers(t *testing.T) {
	skipWithoutChromium(t)
	gateway, _ := startSystem(t)
	browser, now := startBrowser(t, gateway), time.Now()
	browser.changeResponses("/v1/events", func(response map[string]any) {
		response["lag_samples"] = []map[string]any{{"time": now.Add(-2 * time.Minute), "max_lag_ms": 20_000}, {"time": now.Add(-time.Minute), "max_lag_ms": 292}}
		response["events"] = []map[string]any{
			{"time": now, "kind": "election", "message": "store-1 leads shard 10, 6"}, {"time": now, "kind": "split", "message": "shard 1 was split off"},
		}
	})
	browser.openRoute("#/events?period=1h&filter=shard+6")
	browser.waitForText("td .crawled", "^store-1 leads shard 10, 6$")
	browser.waitForText(".legend strong", `^20(\.0)? s$`)
	browser.openRoute("#/events?period=1h&filter=shard+1")
	browser.waitForText("td .crawled", "^shard 1 was split off$")

	// The browser's clock is an hour behind.
	evaluateScript[any](browser, `{ const now = Date.now; Date.now = () => now() - 3_600_000; location.hash = "#/events?period=6h"; }`)
	browser.waitForText(".choices [aria-current]", "^6 hours")
	browser.waitForText("td .crawled", "leads")
	require.True(t, evaluateScript[bool](browser, `document.querySelector("path.line").getBBox().x < 1000`))
}

func TestConsoleRepeatsFailedQuery(t *testing.T) {
	skipWithoutChromium(t)
	gateway, _ := startSystem(t)
	browser := startBrowser(t, gateway)
	browser.intercept.Store(new(http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		if request.URL.Path == "/v1/top/urls" {
			writeError(writer, newError(api.CodeUnavailable, "no leader"))
		} else {
			browser.forward.ServeHTTP(writer, request)
		}
	})))
	browser.openRoute("#/top")
	browser.waitForText(".alert", "no leader")
	browser.intercept.Store(nil)
	browser.waitForText(".empty strong", "^The list is empty$")
}
