//go:build unix

package endtoend

import (
	"encoding/json"
	"fmt"
	"net/http"
	"net/url"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/cutwater/cutwater/internal/launcher"
)

// prometheusServer is a real Prometheus with the configuration in deploy/prometheus.
type prometheusServer struct{ endpoint string }

func readDeployFile(t *testing.T, path string) string {
	t.Helper()
	text, err := os.ReadFile(filepath.Join(moduleRoot, "deploy", path))
	require.NoError(t, err)
	return string(text)
}

// startPrometheus changes only the intervals, and the ports by the cluster's offset.
func (c *cluster) startPrometheus(t *testing.T, executable string) prometheusServer {
	t.Helper()
	directory, configuration := t.TempDir(), strings.ReplaceAll(readDeployFile(t, "prometheus/prometheus.yml"), "15s", "1s")
	configuration = regexp.MustCompile(`:74\d\d\b`).ReplaceAllStringFunc(configuration, func(port string) string {
		return fmt.Sprintf(":%d", decodeJSON[int](t, port[1:])-launcher.DefaultBasePort+c.basePort)
	})
	require.NoError(t, os.WriteFile(filepath.Join(directory, "prometheus.yml"), []byte(configuration), 0o600))
	require.NoError(t, os.WriteFile(filepath.Join(directory, "alerts.yml"), []byte(readDeployFile(t, "prometheus/alerts.yml")), 0o600))
	port, err := launcher.FindFreeBasePort(launcher.Config{})
	require.NoError(t, err)
	address := fmt.Sprint("127.0.0.1:", port)
	command := exec.CommandContext(t.Context(), executable, "--config.file=prometheus.yml", "--storage.tsdb.path=data", "--log.level=warn", "--web.listen-address="+address)
	command.Dir, command.Stderr = directory, t.Output()
	require.NoError(t, command.Start())
	t.Cleanup(func() { _ = command.Wait() }) // The end of the test's context has killed it.
	server := prometheusServer{"http://" + address}
	waitUntil(t, "Prometheus is ready", func() bool {
		response, err := http.Get(server.endpoint + "/-/ready")
		return err == nil && response.Body.Close() == nil && response.StatusCode == http.StatusOK
	})
	return server
}

// hasData reports whether query has a series whose value is a number.
func (p prometheusServer) hasData(t *testing.T, query string) bool {
	t.Helper()
	statusCode, body := fetchURL(t, p.endpoint+"/api/v1/query?query="+url.QueryEscape("("+query+") > -Inf"))
	require.Equal(t, http.StatusOK, statusCode, "%s: %s", query, body)
	return len(decodeJSON[struct {
		Data struct{ Result []json.RawMessage }
	}](t, body).Data.Result) > 0
}

func (p prometheusServer) waitForData(t *testing.T, query string) {
	t.Helper()
	waitUntil(t, query+" has data", func() bool { return p.hasData(t, query) })
}

func TestEachAlertHasATestAndARunbookEntry(t *testing.T) {
	runbook, err := os.ReadFile(filepath.Join(moduleRoot, "docs", "operations", "alerts.md"))
	require.NoError(t, err)
	alertTests := readDeployFile(t, "prometheus/alerts_test.yml")
	matches := regexp.MustCompile(`(?s)- alert: (\w+).*?runbook: (\S+)`).FindAllStringSubmatch(readDeployFile(t, "prometheus/alerts.yml"), -1)
	require.NotEmpty(t, matches)
	for _, match := range matches {
		require.True(t, strings.Contains(string(runbook), "# "+match[1]+"\n"), "docs/operations/alerts.md has no heading %s", match[1])
		require.Equal(t, "docs/operations/alerts.md#"+strings.ToLower(match[1]), match[2])
		require.True(t, strings.Contains(alertTests, "docs/operations/alerts.md#"+strings.ToLower(match[1])+"\n"), "no test expects %s", match[1])
	}
}

func TestPrometheusAnswersDashboardAndAlerts(t *testing.T) {
	executable := os.Getenv("CUTWATER_PROMETHEUS")
	if executable == "" {
		t.Skip("CUTWATER_PROMETHEUS is not set; run make check-deploy")
	}
	c := startCluster(t)
	prometheus := c.startPrometheus(t, executable)
	background := c.startLoad(t, *seedFlag, 0)
	prometheus.waitForData(t, "sum(up) == 9")
	c.runClient(t, nil, "feed", "create", "search")
	// A counter of errors has no series before the first error.
	statusCode, _ := fetchURL(t, c.endpoint+"/v1/count")
	require.Equal(t, http.StatusBadRequest, statusCode)

	dashboard := decodeJSON[struct {
		Panels []struct{ Targets []struct{ Expr string } }
	}](t, readDeployFile(t, "grafana/dashboard.json"))
	variables, queryCount := strings.NewReplacer("$job", "cutwater", "$__rate_interval", "1m"), 0
	for _, panel := range dashboard.Panels {
		for _, target := range panel.Targets {
			prometheus.waitForData(t, variables.Replace(target.Expr))
			queryCount++
		}
	}
	require.Positive(t, queryCount)
	t.Logf("all %d queries of the dashboard have data", queryCount)
	for _, name := range regexp.MustCompile(`\b(cutwater|process)_[a-z_]+`).FindAllString(readDeployFile(t, "prometheus/alerts.yml"), -1) {
		// TestClusterWithTLS covers the metric that only a node with TLS has, and
		// TestWaitAfterPowerFailureNamesMissingNodeAndCommand that of a node that waits.
		// TestCutLinkIsReroutedReportedAndRestored covers that of a cut link.
		if name != expiryMetricName && name != "cutwater_recovery_waiting_replicas" && name != "cutwater_link_fault" {
			prometheus.waitForData(t, name)
		}
	}
	background.stopLoad(t)

	suspendProcesses(t, c.listProcesses(t, launcher.RoleStore)[1:])
	for _, alert := range []string{"CutwaterNodeDown", "CutwaterShardsLeaderless", "CutwaterShardsUnderReplicated"} {
		prometheus.waitForData(t, fmt.Sprintf("ALERTS{alertname=%q}", alert))
	}
}
