package main

import (
	"os"
	"regexp"
	"runtime"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/cutwater/cutwater/test/environment"
)

func TestMain(m *testing.M) {
	runChildIfRequested()
	environment.ClearClientVariables()
	os.Exit(m.Run())
}

// shortRunPattern selects the sustained faults of TestShortFaultRun. Each adds about 7 s.
var shortRunPattern = regexp.MustCompile(`full_disk/one_store|coordinator-coordinator/reset|worker-store/drop$|gateway-store/reset|store-coordinator/drop_inbound|slow_link`)

func TestShortFaultRun(t *testing.T) {
	if runtime.GOOS != "linux" || testing.Short() {
		t.Skip("the fault run needs Linux, and about a minute")
	}
	// The files of a failed run must outlive the test, so they are not in t.TempDir.
	outcome := runSeed(t.Context(), 1, runOptions{duration: 30 * time.Second, sustainedPattern: shortRunPattern, outputDirectory: os.TempDir()})
	require.NoError(t, outcome.err)
	outcome.totals.print(t.Output())
	require.GreaterOrEqual(t, outcome.faultCount, 5)
	for _, event := range []string{"splits", "moves", "snapshots_installed", "collections"} {
		require.Positive(t, outcome.totals["store events"][event], event)
	}
}

func TestScheduleDependsOnlyOnSeedAndHasFiveFaults(t *testing.T) {
	schedules := map[string]bool{}
	for seed := range uint64(1000) {
		plan := newSchedule(seed, time.Minute, defaultLayout)
		require.Equal(t, plan, newSchedule(seed, time.Minute, defaultLayout))
		require.GreaterOrEqual(t, len(plan.timedFaults), 5, "seed %d", seed)
		schedules[plan.String()] = true
	}
	require.Len(t, schedules, 1000)
}

// A coordinator keeps a restart record only on the real file system, and restart_while_down needs that record.
func TestChildDiskUnwrapsToRealFileSystem(t *testing.T) {
	require.Equal(t, vfs.Default, vfs.Root(newLimitedDisk(t.TempDir()).getFS()))
}
