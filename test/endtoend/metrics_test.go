//go:build unix

package endtoend

import (
	"context"
	"errors"
	"io"
	"log/slog"
	"net/http"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"syscall"
	"testing"

	"github.com/prometheus/client_golang/prometheus/testutil/promlint"
	dto "github.com/prometheus/client_model/go"
	"github.com/prometheus/common/expfmt"
	"github.com/prometheus/common/model"
	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"github.com/cutwater/cutwater/client"
	"github.com/cutwater/cutwater/internal/launcher"
	"github.com/cutwater/cutwater/observer"
)

func fetchURL(t *testing.T, url string) (statusCode int, body string) {
	t.Helper()
	response, err := http.Get(url)
	require.NoError(t, err)
	defer response.Body.Close()
	text, err := io.ReadAll(response.Body)
	require.NoError(t, err)
	return response.StatusCode, string(text)
}

// scrapeMetrics returns the metric families of all processes.
func scrapeMetrics(t *testing.T, processes ...launcher.Process) (families []*dto.MetricFamily) {
	t.Helper()
	for _, process := range processes {
		_, body := fetchURL(t, "http://"+process.MonitorAddress+"/metrics")
		parser := expfmt.NewTextParser(model.LegacyValidation)
		familiesByName, err := parser.TextToMetricFamilies(strings.NewReader(body))
		require.NoError(t, err, process.Name)
		for _, family := range familiesByName {
			families = append(families, family)
		}
	}
	return families
}

// sumMetric adds the values, or the sample counts, of the series that have all labelValues.
func sumMetric(families []*dto.MetricFamily, name string, labelValues ...string) (sum float64) {
	for _, family := range families {
		for _, metric := range family.Metric {
			isMissing := func(value string) bool {
				return !slices.ContainsFunc(metric.Label, func(label *dto.LabelPair) bool { return label.GetValue() == value })
			}
			if family.GetName() == "cutwater_"+name && !slices.ContainsFunc(labelValues, isMissing) {
				sum += metric.GetCounter().GetValue() + metric.GetGauge().GetValue() + float64(metric.GetHistogram().GetSampleCount())
			}
		}
	}
	return sum
}

func (c *cluster) listProcesses(t *testing.T, role launcher.Role) []launcher.Process {
	t.Helper()
	return slices.DeleteFunc(c.readManifest(t).Processes, func(process launcher.Process) bool { return process.Role != role })
}

// suspendProcesses stops processes until resume is called or the test ends.
func suspendProcesses(t *testing.T, processes []launcher.Process) (resume func()) {
	t.Helper()
	sendSignal := func(signal syscall.Signal) {
		for _, process := range processes {
			require.NoError(t, syscall.Kill(process.PID, signal), process.Name)
		}
	}
	sendSignal(syscall.SIGSTOP)
	resume = func() { sendSignal(syscall.SIGCONT) }
	t.Cleanup(resume)
	return resume
}

func waitForReadiness(t *testing.T, expectedCode int, processes ...launcher.Process) {
	t.Helper()
	for _, process := range processes {
		waitUntil(t, process.Name+" answers /readyz with "+http.StatusText(expectedCode), func() bool {
			statusCode, _ := fetchURL(t, "http://"+process.MonitorAddress+"/readyz")
			return statusCode == expectedCode
		})
	}
}

const metricsTestPage = `{"url":"https://example.com/","fetched_at":"2020-01-01T00:00:00Z","links":["https://example.org/"]}` + "\n"

func TestMetricsFollowTheCluster(t *testing.T) {
	t.Parallel()
	c := startCluster(t)
	processes := c.readManifest(t).Processes
	coordinators, stores := c.listProcesses(t, launcher.RoleCoordinator), c.listProcesses(t, launcher.RoleStore)
	waitForReadiness(t, http.StatusOK, processes...)
	waitForMetric := func(processes []launcher.Process, name string, isExpected func(float64) bool, labelValues ...string) {
		t.Helper()
		waitUntil(t, name+" has the expected value", func() bool { return isExpected(sumMetric(scrapeMetrics(t, processes...), name, labelValues...)) })
	}
	isPositive, isZero := func(value float64) bool { return value > 0 }, func(value float64) bool { return value == 0 }

	// Without workers, a change stays in the backlog and the watermark ages.
	resumeWorkers := suspendProcesses(t, c.listProcesses(t, launcher.RoleWorker))
	c.runClient(t, strings.NewReader(metricsTestPage), "ingest", "-")
	waitForMetric(stores, "observer_backlog_rows", func(value float64) bool { return value == 1 })
	waitForMetric(stores, "observer_watermark_age_seconds", func(value float64) bool { return value > 3 })
	resumeWorkers()
	c.runClient(t, nil, "wait")
	waitForMetric(stores, "observer_backlog_rows", isZero)
	waitForMetric(stores, "observer_watermark_age_seconds", func(value float64) bool { return value < 3 })
	for _, observerName := range []string{"links", "ranking"} {
		waitForMetric(coordinators, "cluster_workers", func(value float64) bool { return value == 2 }, observerName)
	}

	statusCode, _ := fetchURL(t, c.endpoint+"/v1/count")
	require.Equal(t, http.StatusBadRequest, statusCode)
	families := scrapeMetrics(t, processes...)
	require.EqualValues(t, len(processes), sumMetric(families, "node_info"))
	require.EqualValues(t, 1, sumMetric(families, "gateway_ingested_records_total", "written"))
	require.EqualValues(t, 1, sumMetric(families, "gateway_request_duration_seconds", "/v1/count"))
	require.EqualValues(t, 1, sumMetric(families, "gateway_request_errors_total", "/v1/count", "invalid_request"))
	require.Positive(t, sumMetric(families, "observer_rows_total", "success"))
	require.Positive(t, sumMetric(families, "log_fsync_duration_seconds"))
	require.Positive(t, sumMetric(families, "disk_available_bytes"))
	requireDocumentedMetrics(t, families)

	// The remaining store has no quorum.
	resumeStores := suspendProcesses(t, stores[1:])
	waitForReadiness(t, http.StatusServiceUnavailable, stores[0])
	waitForMetric(coordinators, "cluster_leaderless_shards", isPositive)
	waitForMetric(coordinators, "cluster_under_replicated_shards", isPositive)
	waitForMetric(stores[:1], "store_leaderless_replicas", isPositive)
	waitForMetric(stores[:1], "observer_watermark_age_seconds", func(value float64) bool { return value > 3 })
	// Without any replica, the coordinators' leader reports the freshness.
	resumeLastStore := suspendProcesses(t, stores[:1])
	waitForMetric(coordinators, "observer_watermark_age_seconds", func(value float64) bool { return value > 3 }, "links")
	resumeLastStore()
	resumeStores()
	waitForReadiness(t, http.StatusOK, processes...)
	waitForMetric(coordinators, "cluster_leaderless_shards", isZero)
	c.requireRestartCount(t, 0)
}

func TestStoresReportQuarantinedRowsOfAnyObserver(t *testing.T) {
	t.Parallel()
	c := startCluster(t)
	storage, err := client.Open(client.Config{Coordinators: c.readManifest(t).Coordinators})
	require.NoError(t, err)
	defer storage.Close()
	failing := observer.Observer{Name: "failing", Table: "source", Column: "c", Observe: func(context.Context, client.ReadWriter, []string) error {
		return errors.New("the row is malformed")
	}}
	require.NoError(t, observer.Register(t.Context(), storage, failing))
	_, err = storage.Update(t.Context(), func(transaction client.ReadWriter) error {
		transaction.Set(client.Key{Table: failing.Table, Row: "row", Column: failing.Column}, []byte("value"))
		return nil
	})
	require.NoError(t, err)
	ctx, cancel := context.WithCancel(t.Context())
	var worker errgroup.Group
	worker.Go(func() error {
		return observer.Run(ctx, storage, observer.Options{Logger: slog.New(slog.DiscardHandler)}, failing)
	})
	defer func() {
		cancel()
		require.NoError(t, worker.Wait())
	}()
	waitUntil(t, "the stores report one quarantined row", func() bool {
		families := scrapeMetrics(t, c.listProcesses(t, launcher.RoleStore)...)
		return sumMetric(families, "observer_quarantined_rows", failing.Name) == 1 && sumMetric(families, "observer_blocked_rows") == 1
	})
}

// requireDocumentedMetrics fails for a metric that breaks Prometheus's conventions, or
// that docs/reference/metrics.md does not list.
func requireDocumentedMetrics(t *testing.T, families []*dto.MetricFamily) {
	t.Helper()
	families = slices.DeleteFunc(slices.Clone(families), func(family *dto.MetricFamily) bool { return !strings.HasPrefix(family.GetName(), "cutwater_") })
	problems, err := promlint.NewWithMetricFamilies(families).Lint()
	require.NoError(t, err)
	require.Empty(t, problems)
	manual, err := os.ReadFile(filepath.Join(moduleRoot, "docs", "reference", "metrics.md"))
	require.NoError(t, err)
	for _, family := range families {
		name := strings.TrimPrefix(family.GetName(), "cutwater_")
		require.True(t, regexp.MustCompile("`"+name+"[`{]").Match(manual), "docs/reference/metrics.md does not list %s", name)
	}
}
