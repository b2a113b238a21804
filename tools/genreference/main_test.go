package main

import (
	"os"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/cutwater/cutwater/internal/cli"
)

func TestMetricsAreParsedWithTheirLabels(t *testing.T) {
	metrics, err := parseMetrics("example.go", []byte(`package example
func read() {
	scrape.AddGauge("queue_bytes", "Size.", 1, "route", route, "state", "open")
	scrape.AddCounter("store_"+name, help, 1)
	rows.AddCounter(table, column, values)
	prometheus.NewHistogramVec(monitor.NewLatencyOptions("run_duration_seconds", "Duration."), []string{"type"})
}`))
	require.NoError(t, err)
	require.Equal(t, []metric{{"queue_bytes", "Size.", []string{"route", "state"}}, {"run_duration_seconds", "Duration.", []string{"type"}}}, metrics)
}

func TestMetricPageHasConditionalAndComputedMetrics(t *testing.T) {
	metrics, err := listMetrics(os.DirFS("../.."))
	require.NoError(t, err)
	nodeSections, storeSection, _ := strings.Cut(formatMetricPage(metrics), "## Stores")
	require.Contains(t, nodeSections, "- `link_fault{address,state}`: ")
	require.Contains(t, nodeSections, "- `observer_runs_total`: ")
	require.Contains(t, storeSection, "- `store_commits_total`: ")
}

func TestCommandPageDescribesSharedFlagOnce(t *testing.T) {
	page := formatCommandPage(cli.NewRootCommand())
	require.Equal(t, 1, strings.Count(page, "- `--token-file "))
	require.Equal(t, 1, strings.Count(page, "- `--follow-redirects`"))
	require.Regexp(t, "## inlinks\n\n`inlinks URL`: .*\\(#client-flags\\).*\\[`--follow-redirects`\\]\\(#count\\)", page)
	require.Contains(t, page, "\n## feed create\n")
}
