package gateway

import (
	"cmp"
	"fmt"
	"net/http"
	"net/url"
	"regexp"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/chromedp/chromedp/kb"
	"github.com/stretchr/testify/require"

	"github.com/cutwater/cutwater/client"
	"github.com/cutwater/cutwater/client/admin"
	"github.com/cutwater/cutwater/clustertest"
	"github.com/cutwater/cutwater/internal/api"
	"github.com/cutwater/cutwater/observer"
)

func TestAssetsOpenFromOtherSitesUnderStrictPolicy(t *testing.T) {
	gateway := launchGateway(t, []string{listenOnLoopback(t).Addr().String()}, defaultIngestLimits)
	sendRequest := func(method, path, entityTag string) *http.Response {
		request, err := http.NewRequestWithContext(t.Context(), method, gateway.endpoint+path, nil)
		require.NoError(t, err)
		request.Header = http.Header{"Sec-Fetch-Site": {"cross-site"}, "If-None-Match": {entityTag}}
		response, err := http.DefaultClient.Do(request)
		require.NoError(t, err)
		require.NoError(t, response.Body.Close())
		return response
	}
	require.Contains(t, newAssetHandlers(), "/")
	for path := range newAssetHandlers() {
		response := sendRequest(http.MethodGet, path, "")
		require.Equal(t, http.StatusOK, response.StatusCode, path)
		require.Regexp(t, `^\w+/`, response.Header.Get("Content-Type"), path)
		require.Regexp(t, `^default-src 'none'; script-src 'self';`, response.Header.Get("Content-Security-Policy"), path)
		require.Equal(t, http.StatusNotModified, sendRequest(http.MethodGet, path, response.Header.Get("ETag")).StatusCode, path)
		require.Equal(t, http.StatusMethodNotAllowed, sendRequest(http.MethodPost, path, "").StatusCode, path)
	}
}

func TestConsoleSearch(t *testing.T) {
	skipWithoutChromium(t)
	gateway, _ := startSystem(t)
	sources := buildURLs("a.com", 120)
	lines := []string{formatLine(targetURL, 1, `"content_hash":"t","links":["http://a.com/1"]`), formatLine("https://www.target.com/", 1, `"redirect_to":"`+targetURL+`"`)}
	for _, source := range sources {
		lines = append(lines, formatLine(source, 1, `"content_hash":"h","links":[{"url":"`+targetURL+`","anchor":"The target","rel":["nofollow"]}]`))
	}
	gateway.indexLines(lines...)
	browser := startBrowser(t, gateway)
	browser.openRoute("")
	browser.typeKeys("/HTTP://Target.com\r")
	browser.waitForText("h1, .choices a", `^http://target.com/\|Inlinks120\|Duplicates0\|Outlinks1\|Anchors1\|Referrers of the domain1$`)
	require.Equal(t, []string{"1", "120", "120", "1"}, browser.listTexts(".statistic strong"))
	browser.checkLayout("search-url")

	// Later pages stay on the first one's snapshot.
	firstPage := browser.listTexts("td a")
	gateway.indexLines(formatLine(sources[99], 2, `"deleted":true`))
	browser.activateControl("Next")
	browser.waitForText(".pager span", "^51–100 of 120$")
	secondPage, sharedLink := browser.listTexts("td a"), evaluateScript[string](browser, "location.hash")
	browser.typeKeys("\r") // The focus stays on Next.
	browser.waitForText(".pager span", "^101–120 of 120$")
	require.ElementsMatch(t, sources, append(append(browser.listTexts("td a"), firstPage...), secondPage...))
	browser.activateControl("Previous")
	browser.waitForText(".pager span", "^51–100 of 120$")
	browser.openRoute(sharedLink)
	browser.waitForText(".pager span", "^51–100 of 120$")
	require.Equal(t, secondPage, browser.listTexts("td a"))
	browser.activateControl("Next")
	browser.waitForText(".pager span", "^101–120 of 120$")
	browser.openRoute(evaluateScript[string](browser, "location.hash"))
	browser.activateControl("Previous")
	browser.waitForText(".pager span", "^51–100 of 120$")
	require.Equal(t, secondPage, browser.listTexts("td a"))
	browser.activateControl("Refresh")
	browser.waitForText(".pager span", "^1–50 of 119$")

	browser.activateControl("Outlinks")
	browser.waitForText("td a", `^http://a.com/1$`)
	browser.activateControl("http://a.com/1")
	browser.waitForText(".choices a", `Duplicates119`)
	browser.activateControl("Duplicates")
	browser.waitForText("td", `^http://a.com/0\|canonical\|http://a.com/1\|this page\|`)
	browser.checkLayout("search-duplicates")
	evaluateScript[any](browser, "history.back()")
	browser.waitForText("td a", `^http://target.com/$`)

	browser.typeKeys("/target.com\r")
	browser.waitForText("h1, h2, .pager span", `^target.com\|Domain target.com\|Home page\|1–50 of 119$`)
	require.Contains(t, browser.listTexts("dd"), "https://www.target.com/ (0 inlinks)")
	browser.setDisplay(390, "dark")
	browser.checkLayout("search-domain-narrow")
	browser.setDisplay(1280, "light")

	browser.openRoute("#/search?q=unknown.org/page")
	browser.waitForText("h1, .badge, .empty strong", `https://unknown.org/page\|not crawled\|No inlinks$`)
	browser.checkLayout("search-empty")
	require.Contains(t, browser.listTexts(".empty")[0], "No indexed page links to this URL.")
	for _, query := range []string{"https://target.com,", "https://https://target.com/"} {
		browser.openRoute("#/search?q=" + url.QueryEscape(query))
		browser.waitForText(".alert", "not valid.*is not a domain name")
	}
	browser.openRoute("#/search?q=ftp://a.com/")
	browser.waitForText(".alert", "not valid.*not http or https")
	for _, query := range []string{"http:/target.com/", `"http://target.com/"`, "<http://target.com>", "'target.com/'"} {
		browser.openRoute("#/search?q=" + url.QueryEscape(query))
		browser.waitForText("h1, .choices a", `^http://target.com/\|Inlinks119\|`)
	}
	for _, query := range []string{"about/team", "https//target.com", `"target.com`, "user@target.com", "/about"} {
		browser.openRoute("#/search?q=" + url.QueryEscape(query))
		browser.waitForText(".alert", "not valid.*names no host")
	}
	browser.checkLayout("search-no-host")
}

func TestConsoleShowsCrawledTextAsText(t *testing.T) {
	skipWithoutChromium(t)
	const markup = `<img src=x onerror=document.title=1></td><script>document.title=1</script>`
	const text, expected = markup + "\u202e\x1b\u0085", markup + `\u202e\u001b\u0085`
	const source = "http://a.com/?<b>'javascript:alert(1)'</b>"
	gateway, _ := startSystem(t)
	gateway.indexLines(formatLine(source, 1, fmt.Sprintf(`"content_hash":%[1]s,"links":[{"url":%[2]q,"anchor":%[1]s},{"url":"/long","anchor":%[3]q}]`,
		quoteScriptString(text), targetURL, strings.Repeat("W", 256))), formatLine("http://a.com/"+strings.Repeat("long", 1000), 1, linkToTarget))
	browser := startBrowser(t, gateway)
	blockedRow := api.BlockedRow{URL: "javascript:alert(1)", Cause: text, Quarantined: true}
	browser.intercept.Store(new(http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		if request.URL.Path != "/v1/overview" {
			browser.forward.ServeHTTP(writer, request)
			return
		}
		writeJSON(writer, http.StatusOK, api.OverviewResponse{
			RefreshAfterMilliseconds: 1e6, Samples: []api.Sample{{}}, Stores: []api.StoreOverview{}, Coordinators: []admin.CoordinatorStatus{}, Workers: []admin.WorkerStatus{},
			Shards: api.ShardTotals{CountByState: map[string]int{}}, Index: &api.IndexStatus{BlockedRows: []api.BlockedRow{blockedRow}},
		})
	})))
	for index, testCase := range []struct{ fragment, selector, expected string }{
		{"#/search?q=" + targetURL, "td", markup + `\u202e`},
		{"#/search?tab=outlinks&q=" + url.QueryEscape(source), "dd", expected},
		{"#/search?q=" + url.QueryEscape(text), "main:has(.alert) h1", markup + `\u202e\u001b`},
		{"#/search?q=javascript:alert(1)", ".alert", "not valid"},
		{"#/quarantine", "td", expected},
	} {
		browser.openRoute(testCase.fragment)
		browser.waitForText(testCase.selector, regexp.QuoteMeta(testCase.expected))
		require.Empty(t, browser.listTexts(`main :is(img, script, b, a:not([href^="#/"], [href^="http://"][rel="noopener noreferrer"]))`), testCase.fragment)
		require.NotRegexp(t, "[\u202e\x1b\u0085]", browser.listTexts("html")[0])
		require.Contains(t, browser.listTexts("title")[0], "Cutwater")
		browser.checkLayout(fmt.Sprint("crawled-text-", index))
	}
	require.False(t, evaluateScript[bool](browser,
		`import("./console/dom.js").then(({ createElement }) => createElement("a", { href: "javascript:alert(1)" }).hasAttribute("href"))`))
}

func TestConsoleFollowsBacklogQuarantineAndOutage(t *testing.T) {
	skipWithoutChromium(t)
	cluster := clustertest.Start(t, clustertest.Options{})
	gateway := startGateway(t, cluster, defaultIngestLimits)
	browser := startBrowser(t, gateway)
	browser.openRoute("#/quarantine")
	browser.waitForText("#health, .empty strong", `^No worker is running\|No page is quarantined$`)
	browser.checkLayout("quarantine-empty")

	browser.typeKeys("1")
	browser.waitForText(".legend div", `^0ingested\|0indexed\|.*s?watermark lag\|0pages\|0commits\|0conflicts$`)
	gateway.ingestLines(sampleLines...)
	browser.waitForText("#health, .legend div", `^No worker is running\|.*\|4pages\|`)
	// The arrow keys go back to the first sample, which has no rates.
	evaluateScript[any](browser, `document.querySelector(".plot").focus()`)
	waitUntil(t, func() bool {
		browser.typeKeys(kb.ArrowLeft)
		return browser.listTexts(".legend strong")[0] == "–"
	})
	require.Len(t, browser.listTexts(".selected-time"), 4)
	require.Contains(t, browser.listTexts(".legend div"), "0pages")
	browser.typeKeys(kb.Escape)

	writeCells(t, cluster, func(transaction client.ReadWriter) {
		transaction.Set(client.Key{Table: "pg", Row: "org.b/h/corrupt", Column: "s"}, []byte("corrupt"))
	})
	startWorker(t, cluster)
	browser.waitForText("#health, .legend div", `^1 page quarantined\|.*\|0pages\|`)
	browser.checkLayout("overview-quarantine")
	browser.activateControl("1 page quarantined")
	browser.waitForText("td", `^http://b.org/corrupt\|quarantined\|.*invalid page encoding`)
	browser.checkLayout("quarantine")

	browser.typeKeys("2")
	browser.activateControl("workers")
	browser.waitForText("td", `\|active\|1\|`)
	browser.checkLayout("workers")
	browser.activateControl("coordinators")
	browser.waitForText("td", `^127.0.0.1:\d+\|leader\|`)

	cluster.StoreNodes[0].Stop()
	browser.typeKeys("1")
	browser.waitForText(".alert strong", `^\d+ shards unavailable\|Freshness and backlog unknown\|1 store not responding$`)
	browser.waitForText(".alert, .statistic", `store-\d: suspect.*\|Locks–unknown in \d+ shards\|`)
	browser.checkLayout("overview-outage")
	cluster.CoordinatorNodes[0].Stop()
	browser.waitForText("#health, .alert", `^No coordinator quorum\|No current data.*coordinators.*Showing the sample of`)
	browser.checkLayout("overview-no-quorum")
	cluster.CoordinatorNodes[0].Start()
	cluster.StoreNodes[0].Start()
	browser.waitForText("#health", `^1 page quarantined$`)
}

func TestConsoleBadgeFollowsStoresObserversAndTheGateway(t *testing.T) {
	skipWithoutChromium(t)
	cluster := clustertest.Start(t, clustertest.Options{StoreCount: 4, DeadStoreTimeout: time.Second})
	startWorker(t, cluster)
	gateway := startGateway(t, cluster, defaultIngestLimits)
	browser := startBrowser(t, gateway)
	cluster.StoreNodes[3].Stop()
	browser.openRoute("#/nodes")
	browser.waitForText("td", `store-4\|dead\|[^|]*\|[^|]*\|0\|[^|]*\|[^|]*\|–\|`)
	browser.typeKeys("1")
	browser.waitForText("#health, .alert", `^1 store not responding\|.*declare-lost`)

	clusterClient, index := openTestIndex(t, cluster)
	require.NoError(t, observer.Register(t.Context(), clusterClient, index.NewPageObserver("titles", nil)))
	gateway.indexLines(sampleLines...)
	browser.waitForText(".alert", `Observer titles has no worker4 rows in its backlog`)
	browser.checkLayout("overview-dead-store-and-observer")
	require.NoError(t, gateway.RemoveObserver(t.Context(), "titles"))
	require.NoError(t, gateway.Drain(t.Context(), "store-4"))
	browser.waitForText("#health, .statistic strong", `^Healthy\|3 / 3\|`)

	// The gateway freezes. The badge must not wait for the timeout of the overview request.
	var hasOverviewEnded atomic.Bool
	browser.intercept.Store(new(http.HandlerFunc(func(_ http.ResponseWriter, request *http.Request) {
		if <-request.Context().Done(); request.URL.Path == "/v1/overview" {
			hasOverviewEnded.Store(true)
		}
	})))
	browser.waitForText("#health", `^Disconnected$`)
	require.False(t, hasOverviewEnded.Load())
	browser.checkLayout("overview-disconnected")
}

func TestConsoleLoadingErrorAndHiddenStates(t *testing.T) {
	skipWithoutChromium(t)
	gateway, _ := startSystem(t)
	browser := startBrowser(t, gateway)
	failure := make(chan struct{})
	browser.intercept.Store(new(http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		select {
		case <-failure:
		case <-t.Context().Done():
		}
		if request.URL.Query().Has("snapshot") {
			writeError(writer, newError(api.CodeSnapshotTooOld, "collected"))
		} else {
			http.Error(writer, "<h1>Bad Gateway</h1>", http.StatusBadGateway)
		}
	})))
	browser.openRoute("")
	browser.waitForText("#health, .skeleton", `^Connecting\|$`)
	browser.checkLayout("loading")
	close(failure)
	browser.waitForText(".alert", "status 502")
	browser.openRoute("#/search?q=a.com&snapshot=1")
	browser.activateControl("Show the current data")
	browser.waitForText(".alert", "The search failed.*status 502")
	browser.checkLayout("search-error")

	var requestCount atomic.Int64
	browser.intercept.Store(new(http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		requestCount.Add(1)
		browser.forward.ServeHTTP(writer, request)
	})))
	browser.activateControl("Try again")
	browser.waitForText("#health, .empty strong", `^Healthy\|No inlinks$`)

	// Timers fire in order, so the next poll would precede this one.
	const setHidden = `Object.defineProperty(document, "hidden", { value: %t, configurable: true }); document.dispatchEvent(new Event("visibilitychange"));`
	require.Zero(t, evaluateScript[int](browser, fmt.Sprintf(setHidden, true)+`
		let fetchCount = 0;
		const originalFetch = fetch;
		fetch = (...parameters) => (fetchCount++, originalFetch(...parameters));
		new Promise((resolve) => setTimeout(() => resolve(fetchCount), 1500));`))
	hiddenCount := requestCount.Load()
	require.Equal(t, "Connecting", evaluateScript[string](browser, fmt.Sprintf(setHidden, false)+`document.getElementById("health").textContent`))
	browser.waitForText("#health", "^Healthy$")
	waitUntil(t, func() bool { return requestCount.Load() > hiddenCount })

	browser.openRoute("#/unknown")
	browser.waitForText(".empty strong", "^No such page$")
}

func TestConsoleListsLargeCluster(t *testing.T) {
	skipWithoutChromium(t)
	browser := startBrowser(t, startGateway(t, startLargeCluster(t), defaultIngestLimits))
	browser.openRoute("")
	browser.waitForText(".statistic strong", `^399 / 400\|20,000 / 20,000\|`)
	browser.activateControl("1 store not responding")
	browser.waitForText("td", `^store-7\|dead\|`)
	require.Len(t, browser.listTexts(".store-grid a"), largeStoreCount)
	browser.checkLayout("nodes-large")
	browser.typeKeys("frack-13")
	browser.waitForText(".pager span", `^1–20 of 20$`)
	browser.activateControl("store-13")
	browser.waitForText("h1, .pager span", `^Shards\|1–50 of 150$`)

	browser.typeKeys("f" + kb.Backspace)
	browser.waitForText(".pager span", `^1–50 of 20,000$`)
	browser.activateControl("Data")
	browser.waitForText("td", `^12345\|healthy\|ln:com.site12344/\|.*\|1 GiB\|`)
	browser.setDisplay(1280, "dark")
	browser.checkLayout("shards-large")
	browser.activateControl("degraded")
	browser.waitForText(".pager span", `^1–50 of 150$`)
	browser.activateControl("Next")
	browser.waitForText(".pager span", `^51–100 of 150$`)
	browser.typeKeys("fnothing")
	browser.waitForText(".empty strong", "^No shard matches$")

	browser.setDisplay(390, "light")
	for _, page := range []string{"nodes", "shards", ""} {
		browser.openRoute("#/" + page)
		browser.waitForText("td, .legend", ".")
		browser.checkLayout("narrow-" + cmp.Or(page, "overview"))
	}
}

// The proxy has nginx's limit on a request line, and sees what a browser sends to a plain
// HTTP address other than loopback.
func TestConsoleSearchesLongURLBehindPlainProxy(t *testing.T) {
	skipWithoutChromium(t)
	gateway, _ := startSystem(t)
	longURL := "http://target.com/" + strings.Repeat("t/", 2000)
	var lines []string
	for _, source := range buildURLs("a.com", 60) {
		lines = append(lines, formatLine(source+strings.Repeat("s", 1800), 1, `"links":["`+longURL+`"]`))
	}
	gateway.indexLines(lines...)
	browser := startBrowser(t, gateway)
	browser.intercept.Store(new(http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		if request.Header.Del("Sec-Fetch-Site"); len(request.RequestURI) > 8<<10 {
			writer.WriteHeader(http.StatusRequestURITooLong)
			return
		}
		browser.forward.ServeHTTP(writer, request)
	})))
	browser.openRoute("#/search?q=" + url.QueryEscape(longURL))
	browser.waitForText(".pager span", "^1–50 of 60$")
	browser.activateControl("Next")
	browser.waitForText(".pager span", "^51–60 of 60$")
}
