package monitor_test

import (
	"context"
	"errors"
	"log/slog"
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/cutwater/cutwater/internal/process/monitor"
)

func serveRequest(m *monitor.Monitor, path string) *httptest.ResponseRecorder {
	routes, response := http.NewServeMux(), httptest.NewRecorder()
	m.AddRoutes(routes, slog.New(slog.DiscardHandler))
	routes.ServeHTTP(response, httptest.NewRequest(http.MethodGet, path, nil))
	return response
}

func TestReadinessFollowsTheNode(t *testing.T) {
	ctx, cancel := context.WithCancel(t.Context())
	defer cancel()
	m := monitor.New(ctx)
	requireReadiness := func(expectedCode int, expectedBody, expectedGauge string) {
		t.Helper()
		response := serveRequest(m, "/readyz")
		require.Equal(t, expectedCode, response.Code)
		require.Equal(t, expectedBody+"\n", response.Body.String())
		require.Contains(t, serveRequest(m, "/metrics").Body.String(), "\ncutwater_ready "+expectedGauge+"\n")
		require.Equal(t, http.StatusOK, serveRequest(m, "/healthz").Code)
	}
	requireReadiness(http.StatusServiceUnavailable, "the node is starting", "0")
	m.SetReadinessCheck(func() error { return errors.New("no leader") })
	requireReadiness(http.StatusServiceUnavailable, "no leader", "0")
	m.SetReady()
	requireReadiness(http.StatusOK, "ok", "1")
	cancel()
	requireReadiness(http.StatusServiceUnavailable, "the node is stopping", "0")
}

func TestAnyTextIsAValidLabelValue(t *testing.T) {
	m := monitor.New(t.Context())
	m.AddSource(func(scrape monitor.Scrape) { scrape.AddCounter("rows_total", "Rows.", 7, "observer", "a\xff\"\n") })
	require.Contains(t, serveRequest(m, "/metrics").Body.String(), "\ncutwater_rows_total{observer=\"a\uFFFD\\\"\\n\"} 7\n")
}

func TestLibraryLoggerKeepsOnlyErrorsAboveDebug(t *testing.T) {
	var output strings.Builder
	logger := monitor.LibraryLogger{Library: "raft", Logger: slog.New(slog.NewTextHandler(&output, nil))}
	logger.Infof("became leader at term %d", 3)
	logger.Warningln("no connection")
	require.Empty(t, output.String())
	require.PanicsWithValue(t, "index 5 is out of range", func() { logger.Panicf("index %d is out of range", 5) })
	require.Contains(t, output.String(), ` level=ERROR msg="index 5 is out of range" library=raft`+"\n")
}
