package bench_test

import (
	"context"
	"encoding/json"
	"os"
	"path/filepath"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/cutwater/cutwater/internal/bench"
	"github.com/cutwater/cutwater/internal/cli"
	"github.com/cutwater/cutwater/internal/launcher"
	"github.com/cutwater/cutwater/internal/network/rpc"
	"github.com/cutwater/cutwater/test/environment"
)

// runMainVariable makes a child of the test binary act as the cutwater binary.
const runMainVariable = "CUTWATER_TEST_RUN_MAIN"

func TestMain(m *testing.M) {
	if os.Getenv(runMainVariable) != "" {
		os.Exit(cli.Main())
	}
	environment.ClearClientVariables()
	m.Run()
}

func newLocalOptions(t *testing.T, scenario string) bench.Options {
	t.Helper()
	options := bench.NewDefaultOptions()
	options.Scenario, options.PreloadPages, options.Rate, options.QueryRate, options.Duration = scenario, 0, 100, 0, 1500*time.Millisecond
	options.Cluster.DataDirectory, options.Cluster.Environment = t.TempDir(), []string{runMainVariable + "=1"}
	options.Cluster.StoreMemory, options.Cluster.Retention = 512<<20, 3*time.Second
	return options
}

func TestWorkerFaultScenariosPass(t *testing.T) {
	t.Parallel()
	for scenario, metric := range map[string]string{"kill-committing": "unlock_max_ms", "pause-committing": "unlock_max_ms", "churn": "event_splits"} {
		t.Run(scenario, func(t *testing.T) {
			t.Parallel()
			options := newLocalOptions(t, scenario)
			options.Duration = 4 * time.Second
			report, err := bench.Run(t.Context(), options)
			require.NoError(t, err)
			require.True(t, report.Passed, report.Checks)
			require.Len(t, report.Checks, 3)
			require.Positive(t, report.Metrics[metric])
			require.Contains(t, report.Metrics, "redundant_runs_percent")
			require.Positive(t, report.Metrics["peak_data_bytes_per_page"])
			require.Positive(t, report.Metrics["peak_log_bytes_per_page"])
		})
	}
}

func TestKillScenariosPass(t *testing.T) {
	t.Parallel()
	for scenario, victim := range map[string]string{"kill-store": "[store-", "kill-oracle": "[coordinator-", "kill-workers": "[worker-"} {
		t.Run(scenario, func(t *testing.T) {
			t.Parallel()
			options := newLocalOptions(t, scenario)
			report, err := bench.Run(t.Context(), options)
			require.NoError(t, err)
			require.True(t, report.Passed, report.Checks)
			require.Len(t, report.Checks, 3)
			require.Contains(t, report.Checks[2].Detail, "the kill of "+victim)
			require.EqualValues(t, 150, report.Metrics["changes"]+report.Metrics["overtaken_changes"])
			require.Contains(t, report.Metrics, "unlock_s")
		})
	}
}

func TestOutageScenariosPass(t *testing.T) {
	t.Parallel()
	for scenario, expectedPhases := range map[string][]string{
		"zone-outage": {"start", "outage", "return", "recovered"},
		"lost-store":  {"start", "loss", "rebuild", "recovered"},
		"slow-store":  {"start", "slow", "recovered"},
		"cold":        {"start", "cold"},
	} {
		t.Run(scenario, func(t *testing.T) {
			t.Parallel()
			report, err := bench.Run(t.Context(), newLocalOptions(t, scenario))
			require.NoError(t, err)
			var phases []string
			for _, phase := range report.Phases {
				phases = append(phases, phase.Name)
			}
			require.Equal(t, expectedPhases, phases)
			// The last check needs a load that outlasts the fault.
			require.Len(t, report.Checks, 4)
			for _, check := range report.Checks[:3] {
				require.True(t, check.Passed, check)
			}
		})
	}
}

// Failure: with stores that exit on a full disk, the run retries for ten minutes and
// then reports only a timeout.
func TestRunEndsWhenStoreKeepsExiting(t *testing.T) {
	t.Parallel()
	options := newLocalOptions(t, "crawl")
	options.Duration = time.Hour
	ctx, cancel := context.WithTimeout(t.Context(), 3*time.Minute)
	defer cancel()
	go rpc.Repeat(ctx, 100*time.Millisecond, func() {
		// Until the cluster serves there is no manifest, and so no process to kill.
		data, _ := os.ReadFile(filepath.Join(options.Cluster.DataDirectory, "cluster.json"))
		var manifest launcher.Manifest
		_ = json.Unmarshal(data, &manifest)
		for _, process := range manifest.Processes {
			if process.Name == "store-1" && process.Running {
				_ = syscall.Kill(process.PID, syscall.SIGKILL)
			}
		}
	})
	_, err := bench.Run(ctx, options)
	require.ErrorContains(t, err, "store-1 has exited")
}
