package bench

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/cutwater/cutwater/client/admin"
	"github.com/cutwater/cutwater/internal/launcher"
)

func TestStaleSpansAndQueryFailuresAreReported(t *testing.T) {
	t.Parallel()
	startTime, options := time.Unix(1000, 0), Options{Logf: t.Logf}
	run := &crawlRun{session: &session{Options: options, report: newReport(options)}, load: &load{startTime: startTime}, prober: &prober{}, queries: &queryLoad{}}
	// Second 2 has no probe.
	for second, freshness := range map[int64]int64{0: 1, 1: 6, 3: 3, 4: 2, 5: 3} {
		run.prober.results = append(run.prober.results, probe{scheduledTime: time.Unix(1000+second, 0), visibleTime: time.Unix(1000+second+freshness, 0)})
	}
	run.report.Timeline = make([]TimelineEntry, 3)
	run.queries.failures.addFailures(queryFailures{[]time.Duration{1500 * time.Millisecond}, "unavailable"})
	run.mergeResult(crawlResult{QueryFailures: queryFailures{[]time.Duration{7 * time.Second, time.Second}, "timeout"}})
	run.addFaultMetrics()
	require.Equal(t, []StaleSpan{{1, 4, 7, 6000, true}, {5, 6, 8, 3000, false}}, run.report.StaleSpans)
	require.Equal(t, map[string]float64{"longest_stale_span_s": 6, metricFailedQueries: 3, "last_query_failure_s": 7}, run.report.Metrics)
	require.Equal(t, []TimelineEntry{{}, {FailedQueryCount: 2}, {FailedQueryCount: 1}}, run.report.Timeline)
}

func TestExitsBehindEndpointAreCounted(t *testing.T) {
	t.Parallel()
	first, second := admin.ProcessUsage{ProcessID: "first", CPUMicroseconds: 1}, admin.ProcessUsage{ProcessID: "second", CPUMicroseconds: 1}
	var tracker counterTracker
	for _, role := range []launcher.Role{launcher.RoleCoordinator, launcher.RoleStore, launcher.RoleWorker, launcher.RoleGateway} {
		tracker.recordProcess(role, first, nil)
	}
	status := &admin.Status{
		Coordinators: []admin.CoordinatorStatus{{State: "leader", Usage: first}},
		Stores:       []admin.StoreStatus{{State: "live", Usage: first}},
		Workers:      []admin.WorkerStatus{{Usage: first}},
	}
	_, total := tracker.countExits(status, 1)
	require.Zero(t, total)

	status.Coordinators[0].Usage, status.Stores[0].State, status.Workers = second, "dead", nil
	tracker.recordProcess(launcher.RoleCoordinator, second, nil)
	tracker.recordProcess(launcher.RoleGateway, second, nil)
	countByRole, total := tracker.countExits(status, 1)
	require.Len(t, countByRole, 4)
	require.Equal(t, 4, total)
}
