package bench

import (
	"encoding/json"
	"net/http"
	"net/http/httptest"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/cutwater/cutwater/crawl/synthetic"
	"github.com/cutwater/cutwater/internal/api"
)

func newTestClient(t *testing.T, respond func(*http.Request) any) *api.Client {
	server := httptest.NewServer(http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		assert.NoError(t, json.NewEncoder(writer).Encode(respond(request)))
	}))
	t.Cleanup(server.Close)
	gateway, err := api.NewClient(server.URL)
	require.NoError(t, err)
	t.Cleanup(gateway.Close)
	return gateway
}

// TestFreshnessCountsFromScheduledTime sends one change a minute behind schedule.
// The first two lookups show an absent page and an older version.
func TestFreshnessCountsFromScheduledTime(t *testing.T) {
	t.Parallel()
	generator := synthetic.New(1)
	fetchedAt := generator.GetChange(0).FetchedAt
	shownTimes := []time.Time{{}, fetchedAt.Add(-time.Nanosecond), fetchedAt}
	var lookupCount atomic.Int64
	gateway := newTestClient(t, func(request *http.Request) any {
		if request.URL.Path == "/v1/ingest" {
			return api.IngestResponse{Committed: 1}
		}
		assert.Empty(t, request.URL.RawQuery, "a probe must be a default query")
		return api.LookupResponse{Results: []api.LookupResult{{Page: &api.PageSummary{FetchedAt: shownTimes[lookupCount.Add(1)-1]}}}}
	})
	probes := &prober{gateway: gateway}
	late := &load{gateway: gateway, generator: generator, endIndex: 1, rate: 1, startTime: time.Now().Add(-time.Minute), prober: probes}
	require.NoError(t, late.sendChanges(t.Context()))
	for range shownTimes {
		require.Zero(t, probes.freshness.countSamples())
		due, _ := probes.takeDueProbes(time.Now().Add(time.Hour))
		require.NoError(t, probes.lookUpProbes(t.Context(), due))
	}
	require.Equal(t, 1, probes.freshness.countSamples())
	require.GreaterOrEqual(t, probes.freshness.getQuantile(1, 0), time.Minute)
}

func TestQuantilesUseNearestRank(t *testing.T) {
	var samples latencies
	for value := time.Duration(2000); value > 0; value-- {
		samples.addSample(value)
	}
	for fraction, expected := range map[float64]time.Duration{0.5: 1000, 0.99: 1980, 0.999: 1998, 1: 2000} {
		require.Equal(t, expected, samples.getQuantile(fraction, 0), "fraction %g", fraction)
	}
	require.EqualValues(t, 10, samples.getQuantile(1, 1990))
	require.Zero(t, samples.getQuantile(1, 2000))
}

func TestSustainedCriteria(t *testing.T) {
	for expected, edit := range map[string]func(*Report){
		"":                                func(*Report) {},
		"a check failed":                  func(r *Report) { r.addCheck("verify", false, "") },
		"preload under 3,000,000 pages":   func(r *Report) { r.Metrics[metricPreloadedPages]-- },
		"duration under 3m0s":             func(r *Report) { r.Options.Duration--; r.Metrics[metricSettleSeconds]-- },
		"under 1000 queries/s":            func(r *Report) { r.Options.QueryRate-- },
		"queries failed":                  func(r *Report) { r.Metrics[metricFailedQueries] = 1 },
		"ingest fell behind the schedule": func(r *Report) { r.Metrics[metricUnsentChanges] = 1 },
		"p99 freshness over 2s":           func(r *Report) { r.Metrics[metricFreshnessP99]++ },
		"backlog not flat":                func(r *Report) { r.Timeline[1].Backlog++ },
		"compaction debt not observed":    func(r *Report) { delete(r.Metrics, metricSettleSeconds) },
		"compaction debt left at the end": func(r *Report) { r.Metrics[metricSettleSeconds] = 19 },
	} {
		options := NewDefaultOptions()
		options.Rate, options.Duration = 1000, SustainedDuration
		report := newReport(options)
		report.Metrics = map[string]float64{metricPreloadedPages: SustainedPreloadPages, metricFreshnessP99: 2000, metricSettleSeconds: 18}
		report.Timeline = []TimelineEntry{{ElapsedSeconds: 10, Backlog: 100}, {ElapsedSeconds: 170, Backlog: 350}, {ElapsedSeconds: 171, Backlog: -1}}
		edit(report)
		if expected == "" {
			require.Empty(t, listUnmetCriteria(report))
		} else {
			require.Equal(t, []string{expected}, listUnmetCriteria(report))
		}
	}
}

func TestRetriedChangesCountOnlyIfAnAttemptWroteThem(t *testing.T) {
	t.Parallel()
	// A killed store loses counts, and other load processes add to them.
	for writtenCount, expected := range map[int64]int64{0: 40, 60: 40, 75: 25, 90: 10, 200: 10} {
		var sent load
		sent.acknowledgedCount.Store(100)
		sent.unchangedCount.Store(10)
		sent.retriedUnchangedCount.Store(30)
		sent.classifyRetriedChanges(writtenCount)
		require.Equal(t, expected, sent.unchangedCount.Load(), "with %d written pages", writtenCount)
	}
}
