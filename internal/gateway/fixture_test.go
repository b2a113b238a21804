package gateway

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"net"
	"net/http"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/cutwater/cutwater/client"
	"github.com/cutwater/cutwater/clustertest"
	"github.com/cutwater/cutwater/internal/api"
	"github.com/cutwater/cutwater/linkindex"
	"github.com/cutwater/cutwater/observer"
)

// testGateway is a running gateway and a client of it.
type testGateway struct {
	*api.Client
	t        *testing.T
	endpoint string
	// httpClient sends the requests of sendRaw.
	httpClient *http.Client
	stop       func()
}

// startInBackground runs run until stop is called or the test ends.
func startInBackground(t testing.TB, run func(context.Context) error) (stop func()) {
	ctx, cancel := context.WithCancel(context.Background())
	result := make(chan error, 1)
	go func() { result <- run(ctx) }()
	stop = sync.OnceFunc(func() {
		cancel()
		require.NoError(t, <-result)
	})
	t.Cleanup(stop)
	return stop
}

func listenOnLoopback(t *testing.T) net.Listener {
	t.Helper()
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	require.NoError(t, err)
	t.Cleanup(func() { _ = listener.Close() })
	return listener
}

// launchGateway does not wait until the gateway is ready.
func launchGateway(t *testing.T, coordinators []string, limits ingestLimits) *testGateway {
	t.Helper()
	config := Config{Listener: listenOnLoopback(t), Coordinators: coordinators, Logger: slog.New(slog.DiscardHandler)}
	gateway := &testGateway{t: t, httpClient: http.DefaultClient, endpoint: "http://" + config.Listener.Addr().String()}
	gateway.stop = startInBackground(t, func(ctx context.Context) error { return runWithLimits(ctx, config, limits) })
	var err error
	gateway.Client, err = api.NewClient(gateway.endpoint)
	require.NoError(t, err)
	t.Cleanup(gateway.Close)
	return gateway
}

func startGateway(t *testing.T, cluster *clustertest.Cluster, limits ingestLimits) *testGateway {
	t.Helper()
	gateway := launchGateway(t, cluster.Coordinators(), limits)
	waitUntil(t, func() bool { return gateway.CheckReady(t.Context()) == nil })
	return gateway
}

func openTestIndex(t testing.TB, cluster *clustertest.Cluster) (*client.Client, *linkindex.Index) {
	t.Helper()
	clusterClient := cluster.NewClient()
	index, err := linkindex.Open(t.Context(), clusterClient)
	// The first transaction can outlast a short retention, and is then repeated, as in a worker.
	for deadline := time.Now().Add(conditionTimeout); errors.Is(err, client.ErrSnapshotTooOld) && time.Now().Before(deadline); {
		index, err = linkindex.Open(t.Context(), clusterClient)
	}
	require.NoError(t, err)
	return clusterClient, index
}

func startWorker(t testing.TB, cluster *clustertest.Cluster) (stop func()) {
	t.Helper()
	_, index := openTestIndex(t, cluster)
	return startInBackground(t, func(ctx context.Context) error {
		return index.RunWorker(ctx, observer.Options{Logger: slog.New(slog.DiscardHandler)})
	})
}

// startSystem starts a cluster with a worker and a ready gateway.
func startSystem(t *testing.T) (*testGateway, *clustertest.Cluster) {
	t.Helper()
	cluster := clustertest.Start(t, clustertest.Options{})
	startWorker(t, cluster)
	return startGateway(t, cluster, defaultIngestLimits), cluster
}

// conditionTimeout only turns a hang into a failure.
const conditionTimeout = 2 * time.Minute

func waitUntil(t *testing.T, condition func() bool) {
	t.Helper()
	require.Eventually(t, condition, conditionTimeout, 5*time.Millisecond)
}

// formatLine returns a JSON line with a fetch time of fetchSecond Unix seconds.
func formatLine(url string, fetchSecond int, fields string) string {
	return fmt.Sprintf(`{"url":%q,"fetched_at":%q,%s}`+"\n", url, time.Unix(int64(fetchSecond), 0).UTC().Format(time.RFC3339), fields)
}

func (g *testGateway) ingestLines(lines ...string) *api.IngestResponse {
	g.t.Helper()
	response, err := g.Ingest(g.t.Context(), strings.NewReader(strings.Join(lines, "")))
	require.NoError(g.t, err)
	return response
}

// indexLines ingests lines, which must be valid, and waits until they are indexed.
func (g *testGateway) indexLines(lines ...string) *api.WaitResponse {
	g.t.Helper()
	require.Empty(g.t, g.ingestLines(lines...).Rejections)
	response, err := g.Wait(g.t.Context(), client.Token{})
	require.NoError(g.t, err)
	return response
}

func (g *testGateway) getCount(target string, options api.ReadOptions) *api.CountResponse {
	g.t.Helper()
	response, err := g.CountInlinks(g.t.Context(), target, options)
	require.NoError(g.t, err)
	return response
}

func (g *testGateway) getStatus() *api.StatusResponse {
	g.t.Helper()
	response, err := g.GetStatus(g.t.Context())
	require.NoError(g.t, err)
	return response
}

// sendRaw sends a request without package api, and checks the exchange against the
// OpenAPI document. headers alternates names and values.
func (g *testGateway) sendRaw(method, target, body string, headers ...string) (statusCode int, responseBody string) {
	g.t.Helper()
	request, err := http.NewRequestWithContext(g.t.Context(), method, g.endpoint+target, strings.NewReader(body))
	require.NoError(g.t, err)
	request.Close = true
	for index := 0; index < len(headers); index += 2 {
		request.Header.Set(headers[index], headers[index+1])
	}
	if host := request.Header.Get("Host"); host != "" {
		request.Host = host
	}
	response, err := g.httpClient.Do(request)
	require.NoError(g.t, err)
	defer response.Body.Close()
	content, err := io.ReadAll(response.Body)
	require.NoError(g.t, err)
	require.NoError(g.t, validateExchange(g.t, request, response, content), "%s %.200s", method, target)
	return response.StatusCode, string(content)
}

// requireRefusal sends a request that must fail with code, and returns the error.
func (g *testGateway) requireRefusal(code, method, target, body string, headers ...string) api.Error {
	g.t.Helper()
	statusCode, responseBody := g.sendRaw(method, target, body, headers...)
	var response api.ErrorResponse
	require.NoError(g.t, json.Unmarshal([]byte(responseBody), &response), responseBody)
	require.NotNil(g.t, response.Error, "%s %s answered %s", method, target, responseBody)
	response.Error.StatusCode = statusCode
	return requireErrorCode(g.t, code, response.Error)
}
