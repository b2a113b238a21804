package bench

import (
	"encoding/json"
	"net/http"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/cutwater/cutwater/client"
	"github.com/cutwater/cutwater/internal/api"
)

func runShortScenario(t *testing.T, scenario string, intercept interceptor) *Report {
	t.Helper()
	options := startIndex(t, intercept)
	options.Scenario, options.Duration, options.PreloadPages, options.ClientCount, options.InlinkCount = scenario, 300*time.Millisecond, 100, 12, 500
	if options.ShardCount = 4; scenario == "overload" {
		// Each of up to nine steps raises this rate.
		options.Rate = 20
	}
	report, err := Run(t.Context(), options)
	require.NoError(t, err)
	return report
}

func TestScenariosPassTheirChecks(t *testing.T) {
	t.Parallel()
	for scenario, expected := range map[string]struct{ check, metric string }{
		"burst":              {"stored pages", "burst_drain_s"},
		"step":               {"stored pages", "step_peak_p99_ms"},
		"overload":           {"stored pages", "fresh_changes_per_s"},
		"hot-url":            {"hot row", "hot_read_p99_ms"},
		"hot-count":          {"hot row", "hot_read_p99_ms"},
		"hot-domain":         {"hot row", "hot_read_p99_ms"},
		"hot-cluster":        {"hot row", "hot_read_p99_ms"},
		"watch":              {"feed links", "feed_lag_p99_ms"},
		"queries":            {"answers", "inlinks_query_p99_ms"},
		"many-inlinks":       {"answers", "after_inlinks_query_p99_ms"},
		"export":             {"exported links", "export_s"},
		"hot-counter":        {"exact sums", "read_p99_ms"},
		"contended-cell":     {"no lost update", "clients_12_commits_p99_ms"},
		"small-transactions": {"balances", "transactions_p99_ms"},
		"idle-shards":        {"no election while idle", "peers_per_store"},
		"oracle":             {"separate_clients uniqueness", "batched_p99_ms"},
	} {
		t.Run(scenario, func(t *testing.T) {
			t.Parallel()
			report := runShortScenario(t, scenario, nil)
			require.True(t, report.Passed, report.Checks)
			var checkNames []string
			for _, check := range report.Checks {
				checkNames = append(checkNames, check.Name)
			}
			require.Contains(t, checkNames, expected.check)
			require.Contains(t, report.Metrics, expected.metric)
		})
	}
}

func TestWrongCountFailsRun(t *testing.T) {
	t.Parallel()
	for scenario, expectedChecks := range map[string][]string{"hot-url": {"background queries", "hot row"}, "queries": {"answers"}} {
		t.Run(scenario, func(t *testing.T) {
			t.Parallel()
			report := runShortScenario(t, scenario, func(writer http.ResponseWriter, request *http.Request) bool {
				return request.URL.Path == "/v1/count" && assert.NoError(t, json.NewEncoder(writer).Encode(api.CountResponse{Count: 1 << 30}))
			})
			require.Equal(t, expectedChecks, listFailedChecks(report))
		})
	}
}

func TestComparisonsFindWrongAnswers(t *testing.T) {
	t.Parallel()
	commits := []client.Timestamp{30, 10, 20}
	require.Zero(t, compareSums(commits, []sumSample{{9, 0}, {10, 1}, {29, 2}, {31, 3}}).wrongCount.Load())
	require.EqualValues(t, 2, compareSums(commits, []sumSample{{9, 1}, {20, 1}}).wrongCount.Load())

	require.Zero(t, compareIncrements([]sumSample{{20, 2}, {10, 1}}, 2).wrongCount.Load())
	require.EqualValues(t, 2, compareIncrements([]sumSample{{20, 1}, {10, 1}}, 1).wrongCount.Load())

	require.Zero(t, countOverlaps([]uint64{20, 10}, 10))
	require.Equal(t, 1, countOverlaps([]uint64{19, 10}, 10))

	var check answerCheck
	target, link := inlinkStream{sourceCount: 3}.describeTarget(1)[0], api.Inlink{Source: formatSourceURL(1)}
	target.compareInlinks(api.InlinkList{Count: 2, Inlinks: []api.Inlink{link, {Source: formatSourceURL(2)}}}, &check)
	require.Zero(t, check.wrongCount.Load())
	target.compareInlinks(api.InlinkList{Count: 2, Inlinks: []api.Inlink{link, link}}, &check)
	target.compareInlinks(api.InlinkList{Count: 2, Inlinks: []api.Inlink{link, {Source: formatSourceURL(0)}}}, &check)
	require.EqualValues(t, 2, check.wrongCount.Load())
}

func TestRecoveryTimes(t *testing.T) {
	t.Parallel()
	killTime := time.Unix(1000, 0)
	newProbe := func(scheduled, visible time.Duration) probe {
		return probe{
			scheduledTime: killTime.Add(scheduled * time.Millisecond),
			visibleTime:   killTime.Add(visible * time.Millisecond),
		}
	}
	probes := []probe{newProbe(-100, 50), newProbe(100, 4000), newProbe(1200, 5000)}
	expected := recoveryTimes{indexTime: 4 * time.Second, hasLaterChange: true, freshnessTime: 5 * time.Second}
	require.Equal(t, expected, computeRecovery(probes, killTime))
	expected.isFreshAtEnd = true
	require.Equal(t, expected, computeRecovery(append(probes, newProbe(6000, 6200)), killTime))
}
