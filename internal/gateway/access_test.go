package gateway

import (
	"bufio"
	"context"
	"crypto/tls"
	"fmt"
	"log/slog"
	"net/http"
	"net/http/httptest"
	"path/filepath"
	"strings"
	"testing"

	"github.com/chromedp/chromedp"
	"github.com/getkin/kin-openapi/openapi3"
	"github.com/stretchr/testify/require"

	"github.com/cutwater/cutwater/clustertest"
	"github.com/cutwater/cutwater/internal/api"
	"github.com/cutwater/cutwater/internal/network/security"
)

// launchTLSGateway returns a gateway whose client has the write token, and the tokens by scope.
func launchTLSGateway(t *testing.T, coordinators []string) (*testGateway, map[security.Scope]string) {
	t.Helper()
	return launchTLSGatewayWithConfig(t, Config{Listener: listenOnLoopback(t), Coordinators: coordinators})
}

// launchTLSGatewayWithConfig adds the logger and the credentials to config.
func launchTLSGatewayWithConfig(t *testing.T, config Config) (*testGateway, map[security.Scope]string) {
	t.Helper()
	directory := t.TempDir()
	_, err := security.CreateFiles(directory, nil)
	require.NoError(t, err)
	tokens := map[security.Scope]string{}
	for scope := security.ScopeRead; scope <= security.ScopeAdmin; scope++ {
		tokens[scope], err = security.ReadTokenFile(security.GetTokenPath(directory, scope))
		require.NoError(t, err)
	}
	config.Logger = slog.New(slog.DiscardHandler)
	config.Credentials, err = security.LoadGatewayCredentials(filepath.Join(directory, security.GatewayDirectoryName))
	require.NoError(t, err)
	caFile := filepath.Join(directory, security.ClientDirectoryName, security.CAFileName)
	roots, err := security.LoadCAFile(caFile)
	require.NoError(t, err)
	gateway := &testGateway{
		t: t, endpoint: "https://" + config.Listener.Addr().String(),
		httpClient: &http.Client{Transport: &http.Transport{TLSClientConfig: &tls.Config{RootCAs: roots}}},
		stop:       startInBackground(t, func(ctx context.Context) error { return Run(ctx, config) }),
	}
	gateway.Client, err = api.NewClientWithCredentials(gateway.endpoint, api.Credentials{CAFile: caFile, Token: tokens[security.ScopeWrite]})
	require.NoError(t, err)
	t.Cleanup(gateway.Close)
	return gateway, tokens
}

func TestEveryRouteRequiresItsScope(t *testing.T) {
	// The coordinator never answers, so a request that is let through gets 503.
	gateway, tokens := launchTLSGateway(t, []string{listenOnLoopback(t).Addr().String()})
	adminToken := tokens[security.ScopeAdmin]
	for _, route := range listRoutes() {
		require.Equal(t, route.path == "/v1/ready", route.scope == security.ScopePublic, route.path)
		path := strings.NewReplacer("{file}", api.FilePages).Replace(route.path)
		for scope, token := range tokens {
			expectedCode := api.CodeUnavailable
			if scope < route.scope {
				expectedCode = api.CodeForbidden
			} else if route.path == declareLostPath {
				// It needs no index, so it gets as far as its missing parameter.
				expectedCode = api.CodeInvalidRequest
			}
			failure := gateway.requireRefusal(expectedCode, route.method, path, "", "Authorization", "Bearer "+token)
			require.NotContains(t, failure.Message, token)
		}
		if route.scope == security.ScopePublic {
			gateway.requireRefusal(api.CodeUnavailable, route.method, path, "")
			continue
		}
		for _, header := range []string{"", "Bearer", "Bearer " + adminToken[1:], "Bearer " + adminToken + "A", "Basic " + adminToken, adminToken} {
			failure := gateway.requireRefusal(api.CodeUnauthorized, route.method, path, "", "Authorization", header)
			require.NotContains(t, failure.Message, adminToken[1:])
		}
		gateway.requireRefusal(api.CodeUnauthorized, route.method, path+"?access_token="+adminToken, "", "Cookie", "token="+adminToken)
		gateway.requireRefusal(api.CodeForbidden, route.method, path, "", "Authorization", "Bearer "+adminToken, "Sec-Fetch-Site", "cross-site")
	}
}

func TestDocumentHasTheScopeOfEveryRoute(t *testing.T) {
	operations := listOperations(t)
	for _, route := range listRoutes() {
		documented := loadDocument(t).Security
		if own := operations[route.method+" "+route.path].Security; own != nil {
			documented = *own
		}
		if route.scope == security.ScopePublic {
			require.Empty(t, documented, route.path)
		} else {
			require.Equal(t, openapi3.SecurityRequirements{{"token": {route.scope.String()}}}, documented, route.path)
		}
	}
}

func TestRefusedIngestReportsItsStatusAndCommitsNothing(t *testing.T) {
	gateway, tokens := launchTLSGateway(t, clustertest.Start(t, clustertest.Options{}).Coordinators())
	waitUntil(t, func() bool { return gateway.CheckReady(t.Context()) == nil })
	// Like most clients, this one sends its whole body before it reads.
	request, err := http.NewRequest(http.MethodPost, gateway.endpoint+"/v1/ingest", strings.NewReader(strings.Repeat(sampleLines[0], 16<<20/len(sampleLines[0]))))
	require.NoError(t, err)
	connection, err := tls.Dial("tcp", request.Host, gateway.httpClient.Transport.(*http.Transport).TLSClientConfig)
	require.NoError(t, err)
	defer connection.Close()
	require.NoError(t, request.Write(connection))
	refusal, err := http.ReadResponse(bufio.NewReader(connection), request)
	require.NoError(t, err)
	require.Equal(t, http.StatusUnauthorized, refusal.StatusCode)
	require.Equal(t, `Bearer realm="cutwater"`, refusal.Header.Get("WWW-Authenticate"))
	gateway.requireRefusal(api.CodeForbidden, http.MethodPost, "/v1/ingest", sampleLines[0], "Authorization", "Bearer "+tokens[security.ScopeRead])
	require.Zero(t, gateway.getStatus().Ingest.Committed)

	statusCode, response := gateway.sendRaw(http.MethodPost, "/v1/ingest", sampleLines[0], "Authorization", "bearer "+tokens[security.ScopeWrite], "Host", "proxied.example")
	require.Equal(t, http.StatusOK, statusCode, response)
	require.EqualValues(t, 1, gateway.getStatus().Ingest.Committed)
}

func TestConsoleAsksForToken(t *testing.T) {
	skipWithoutChromium(t)
	cluster := clustertest.Start(t, clustertest.Options{})
	startWorker(t, cluster)
	gateway, tokens := launchTLSGateway(t, cluster.Coordinators())
	waitUntil(t, func() bool { return gateway.CheckReady(t.Context()) == nil })
	gateway.indexLines(formatLine("http://a.com/", 1, `"links":["`+targetURL+`"]`))
	const message, result = "#token-form:not([hidden]) p", `^http://target.com/\|Inlinks1\|`

	browser := startBrowser(t, gateway)
	browser.openRoute("#/search?q=" + targetURL)
	browser.waitForText(message, "^Paste")
	browser.checkLayout("token")
	browser.typeKeys("wrong\r")
	browser.waitForText(message, "does not know that token")
	browser.typeKeys(tokens[security.ScopeRead] + "\r")
	browser.waitForText("main:not([hidden]) :is(h1, .choices a)", result)
	require.Empty(t, browser.listTexts(message))
	require.NotContains(t, evaluateScript[string](browser, "location.href + document.cookie + JSON.stringify(localStorage)"), tokens[security.ScopeRead])

	browser.runSteps(chromedp.Reload())
	browser.waitForText("main:not([hidden]) :is(h1, .choices a)", result)
}

// The requests are those of a real browser, from another port of the gateway's host.
func TestConsoleDataIsClosedToOtherOrigins(t *testing.T) {
	skipWithoutChromium(t)
	statusCodes := make(chan int, 100)
	handler := newHandler(new(currentService), accessPolicy{isLoopback: true}, newRequestMetrics(nil), slog.New(slog.DiscardHandler))
	server := httptest.NewServer(http.HandlerFunc(func(writer http.ResponseWriter, incoming *http.Request) {
		recorder := httptest.NewRecorder()
		handler.ServeHTTP(recorder, incoming)
		if strings.HasPrefix(incoming.URL.Path, "/v1/") {
			statusCodes <- recorder.Code
		}
		writer.WriteHeader(http.StatusNoContent)
	}))
	defer server.Close()
	otherSite := httptest.NewServer(http.HandlerFunc(func(writer http.ResponseWriter, _ *http.Request) {
		fmt.Fprintf(writer, `<!doctype html><form method="post" enctype="text/plain" action="%s/v1/ingest"><input name="a"></form>`, server.URL)
	}))
	defer otherSite.Close()

	browser := startBrowser(t, &testGateway{endpoint: server.URL, httpClient: http.DefaultClient})
	browser.runSteps(chromedp.Navigate(otherSite.URL))
	for _, script := range []string{
		`fetch("GATEWAY/v1/ingest", {method: "POST", mode: "no-cors", body: "{}"}).catch(() => {})`,
		`fetch("GATEWAY/v1/status", {mode: "no-cors"}).catch(() => {})`,
		`navigator.sendBeacon("GATEWAY/v1/ingest", "{}")`,
		`new Image().src = "GATEWAY/v1/export/pages.jsonl"`,
		`document.forms[0].submit()`,
	} {
		evaluateScript[bool](browser, strings.ReplaceAll(script, "GATEWAY", server.URL)+"; true")
		waitUntil(t, func() bool { return len(statusCodes) > 0 })
		require.Equal(t, http.StatusForbidden, <-statusCodes, script)
	}
}
