package bench

import (
	"bytes"
	"context"
	"encoding/json"
	"io"
	"log/slog"
	"net"
	"net/http"
	"net/http/httptest"
	"net/http/httputil"
	"net/url"
	"slices"
	"strconv"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/cutwater/cutwater/clustertest"
	"github.com/cutwater/cutwater/internal/api"
	"github.com/cutwater/cutwater/internal/gateway"
	"github.com/cutwater/cutwater/linkindex"
	"github.com/cutwater/cutwater/observer"
)

// testRetention passes before and after each measurement.
const testRetention = 3 * time.Second

// interceptor sees each request before the gateway does, and returns true if it has answered.
type interceptor func(http.ResponseWriter, *http.Request) bool

// startIndex runs a cluster, a worker and a gateway in this process, and returns
// options for a short run through intercept, which may be nil.
func startIndex(t *testing.T, intercept interceptor) Options {
	t.Helper()
	cluster, logger := clustertest.Start(t, clustertest.Options{Retention: testRetention}), slog.New(slog.DiscardHandler)
	storage := cluster.NewClient()
	index, err := linkindex.OpenWhenAvailable(t.Context(), storage, logger)
	require.NoError(t, err)
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	require.NoError(t, err)
	var nodes sync.WaitGroup
	t.Cleanup(nodes.Wait)
	nodes.Go(func() {
		assert.NoError(t, index.RunWorker(t.Context(), observer.Options{Logger: logger}))
	})
	nodes.Go(func() {
		assert.NoError(t, gateway.Run(t.Context(), gateway.Config{Listener: listener, Coordinators: cluster.Coordinators(), Logger: logger}))
	})
	target := &url.URL{Scheme: "http", Host: listener.Addr().String()}
	gatewayClient, err := api.NewClient(target.String())
	require.NoError(t, err)
	defer gatewayClient.Close()
	_, _, err = retryRequest(t.Context(), func(ctx context.Context) (struct{}, error) { return struct{}{}, gatewayClient.CheckReady(ctx) })
	require.NoError(t, err)

	proxy := httputil.NewSingleHostReverseProxy(target)
	server := httptest.NewServer(http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		if intercept == nil || !intercept(writer, request) {
			proxy.ServeHTTP(writer, request)
		}
	}))
	t.Cleanup(server.Close)
	options := NewDefaultOptions()
	options.Endpoint, options.PreloadPages, options.Rate, options.QueryRate, options.Duration = server.URL, 600, 200, 50, time.Second
	options.Cluster.Retention, options.sharesProcess = testRetention, true
	return options
}

func listFailedChecks(report *Report) (names []string) {
	for _, check := range report.Checks {
		if !check.Passed {
			names = append(names, check.Name)
		}
	}
	return names
}

func TestCrawlPassesThroughBackpressure(t *testing.T) {
	t.Parallel()
	var requestCount atomic.Int64
	options := startIndex(t, func(writer http.ResponseWriter, request *http.Request) bool {
		if request.URL.Path != "/v1/ingest" || requestCount.Add(1)%5 != 0 {
			return false
		}
		writer.WriteHeader(http.StatusTooManyRequests)
		return true
	})
	report, err := Run(t.Context(), options)
	require.NoError(t, err)
	require.Empty(t, listFailedChecks(report))
	require.EqualValues(t, 200, report.Metrics["changes"]+report.Metrics["overtaken_changes"]+report.Metrics[metricUnsentChanges])
	require.Positive(t, report.Metrics["ingest_retries"])
	require.Positive(t, report.Metrics["freshness_samples"])
	require.Positive(t, report.Metrics["count_query_samples"])
	require.Zero(t, report.Metrics[metricFailedQueries])
	require.Positive(t, report.Metrics[metricChangesPerCPUSecond])
	require.Positive(t, report.Metrics["messages_per_change"])

	_, err = Run(t.Context(), options)
	require.ErrorContains(t, err, "the index already has pages")
}

func TestSaturatingRunPasses(t *testing.T) {
	t.Parallel()
	options := startIndex(t, nil)
	options.Workload, options.Rate, options.Duration = "text-recrawl", 0, 100*time.Millisecond
	report, err := Run(t.Context(), options)
	require.NoError(t, err)
	require.Empty(t, listFailedChecks(report))
	require.Contains(t, report.UnmetCriteria, "no fixed rate")
}

// TestAlteredWriteFailsRun changes what the cluster stores while the gateway
// acknowledges as usual. The views stay consistent, so verify passes.
func TestAlteredWriteFailsRun(t *testing.T) {
	t.Parallel()
	for name, alterBody := range map[string]func([]byte) []byte{
		"lost page": func(body []byte) []byte {
			lines := bytes.SplitAfter(body, []byte("\n"))
			lines[0] = lines[1]
			return bytes.Join(lines, nil)
		},
		"wrong anchor": func(body []byte) []byte {
			return bytes.Replace(body, []byte(`"anchor":"`), []byte(`"anchor":"x`), 1)
		},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			var isAltered atomic.Bool
			options := startIndex(t, func(_ http.ResponseWriter, request *http.Request) bool {
				if request.URL.Path == "/v1/ingest" {
					body, err := io.ReadAll(request.Body)
					assert.NoError(t, err)
					// The fetch time of change 0 identifies the first preload request, on a retry too.
					if bytes.Contains(body, []byte(`"fetched_at":"2015-01-01T00:00:00Z"`)) {
						body = alterBody(body)
						isAltered.Store(true)
						// Otherwise the gateway refuses the body as damaged in transit.
						request.Header.Set("Cutwater-Upload-Length", strconv.Itoa(len(body)))
					}
					request.Body, request.ContentLength = io.NopCloser(bytes.NewReader(body)), int64(len(body))
				}
				return false
			})
			options.Workload = "first-crawl" // No later change replaces the altered one.
			report, err := Run(t.Context(), options)
			require.NoError(t, err)
			require.True(t, isAltered.Load())
			// A background query also fails if it happens to meet a link of the altered page.
			require.Equal(t, []string{"stored pages"}, slices.DeleteFunc(listFailedChecks(report), func(name string) bool { return name == "background queries" }))
			require.False(t, report.Passed)
		})
	}
}

func TestFailedVerifyWithholdsHeadline(t *testing.T) {
	t.Parallel()
	options := startIndex(t, func(writer http.ResponseWriter, request *http.Request) bool {
		if request.URL.Path != "/v1/verify" {
			return false
		}
		assert.NoError(t, json.NewEncoder(writer).Encode(api.VerifyResponse{Differences: []api.Difference{{View: "domains", Row: "a.example"}}}))
		return true
	})
	report, err := Run(t.Context(), options)
	require.NoError(t, err)
	require.Equal(t, []string{"verify"}, listFailedChecks(report))
	var table strings.Builder
	require.NoError(t, report.WriteTable(&table))
	require.Contains(t, table.String(), `domains row "a.example"`)
	require.True(t, strings.HasSuffix(table.String(), "\ncrawl: FAILED a check; the run does not count\n"), table.String())
}

func TestInvalidOptionsAreRejected(t *testing.T) {
	t.Parallel()
	for name, edit := range map[string]func(*Options){
		"scenario": func(options *Options) { options.Scenario = "missing" },
		"workload": func(options *Options) { options.Workload = "missing" },
		"base":     func(options *Options) { options.Workload, options.PreloadPages = "mass-deletion", 0 },
		"duration": func(options *Options) { options.Duration = 0 },
		"endpoint": func(options *Options) { options.Endpoint = "no URL" },
	} {
		options := NewDefaultOptions()
		edit(&options)
		_, err := Run(t.Context(), options)
		require.ErrorIs(t, err, ErrInvalidOptions, name)
	}
}
