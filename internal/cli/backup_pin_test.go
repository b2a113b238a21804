package cli

import (
	"fmt"
	"net/http"
	"path/filepath"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/cutwater/cutwater/client/admin"
	"github.com/cutwater/cutwater/clustertest"
)

func TestIncrementRenewsPinAfterBackwardClockStep(t *testing.T) {
	t.Parallel()
	var clockOffset atomic.Int64
	source := startSystem(t, clustertest.Options{Clock: func() time.Time { return time.Now().Add(time.Duration(clockOffset.Load())) }})
	base := t.TempDir()
	full := source.writeBackupTo(t, base, "--retain-changes", "1h")
	clockOffset.Store(int64(-2 * time.Hour))
	var before admin.Feed
	require.Eventually(t, func() bool {
		var err error
		before, err = admin.New(source.client).GetFeed(t.Context(), full.PinName)
		return err == nil && before.LagMilliseconds > source.takeSnapshot(t).Timestamp().Time().Sub(full.Snapshot.Timestamp().Time()).Milliseconds()+200
	}, conditionTimeout, pollInterval)
	source.writeBackupTo(t, t.TempDir(), "--base", base)
	after, err := admin.New(source.client).GetFeed(t.Context(), full.PinName)
	require.NoError(t, err)
	require.GreaterOrEqual(t, after.MaxLagMilliseconds, before.LagMilliseconds+time.Hour.Milliseconds())
}

func TestPinAdvancesWhileTimestampsStandStill(t *testing.T) {
	t.Parallel()
	var clockOffset atomic.Int64
	source := startSystem(t, clustertest.Options{Clock: func() time.Time { return time.Now().Add(time.Duration(clockOffset.Load())) }})
	// The pin must not expire, however slowly the test runs.
	proxy := source.interceptRequests(t, "/v1/feeds/create", func(response http.ResponseWriter, request *http.Request, forward http.Handler) {
		query := request.URL.Query()
		query.Set("max_lag", "1h")
		request.URL.RawQuery = query.Encode()
		forward.ServeHTTP(response, request)
	})
	source.takeSnapshot(t)
	clockOffset.Store(int64(-2 * time.Hour))
	root := t.TempDir()
	full := proxy.writeBackupTo(t, filepath.Join(root, "0"), "--retain-changes", "1s")
	getPin := func() admin.Feed {
		pin, err := admin.New(source.client).GetFeed(t.Context(), full.PinName)
		require.NoError(t, err)
		return pin
	}
	first := proxy.writeBackupTo(t, filepath.Join(root, "1"), "--base", filepath.Join(root, "0"))
	before := getPin()
	require.Equal(t, full.Snapshot.Token, before.Checkpoint)
	require.Eventually(t, func() bool { return getPin().LagMilliseconds > before.LagMilliseconds+1000 }, conditionTimeout, pollInterval)
	proxy.writeBackupTo(t, filepath.Join(root, "2"), "--base", filepath.Join(root, "1"))
	require.Equal(t, first.Snapshot.Token, getPin().Checkpoint)
}

func TestRetentionChangeAtFeedLimitSharesPinOfBase(t *testing.T) {
	t.Parallel()
	var clockOffset atomic.Int64
	source := startSystem(t, clustertest.Options{Clock: func() time.Time { return time.Now().Add(time.Duration(clockOffset.Load())) }})
	root := t.TempDir()
	full := source.writeBackupTo(t, filepath.Join(root, "0"), "--retain-changes", "5h")
	for index := range 2*maxPinnedPartitionCount - 1 {
		_, err := admin.New(source.client).CreateFeed(t.Context(), fmt.Sprint("other", index), time.Hour)
		require.NoError(t, err)
	}
	for index, retention := range []string{"10m", "10m", "4h"} {
		now := time.Now().Add(time.Duration(clockOffset.Add(int64(time.Hour))))
		require.Eventually(t, func() bool { return source.takeSnapshot(t).Timestamp().Time().After(now) }, conditionTimeout, pollInterval)
		increment := source.writeBackupTo(t, filepath.Join(root, fmt.Sprint(index+1)), "--base", filepath.Join(root, fmt.Sprint(index)), "--retain-changes", retention)
		require.Equal(t, full.PinName, increment.PinName)
	}
	pin, err := admin.New(source.client).GetFeed(t.Context(), full.PinName)
	require.NoError(t, err)
	require.Equal(t, full.Snapshot.Token, pin.Checkpoint)
	require.GreaterOrEqual(t, pin.MaxLagMilliseconds, (6 * time.Hour).Milliseconds())

	// A branch from an earlier backup would advance the shared pin by 5h.
	arguments := []string{"backup", "--json", "--resume", "--output-dir", filepath.Join(root, "4"), "--base", filepath.Join(root, "3"), "--retain-changes", "6h"}
	require.Contains(t, source.runCommand(t, arguments...).requireExitCode(t, exitFailure).stderr, "pass at most 5h")
	source.requireSuccess(t, "feed", "delete", "other0")
	require.NotEqual(t, full.PinName, decodeResult[backupResult](t, source.requireSuccess(t, arguments...)).PinName)
}

func TestDelayedIncrementKeepsLagLimitOfLaterOne(t *testing.T) {
	t.Parallel()
	source, base := startSystem(t, clustertest.Options{}), t.TempDir()
	pinName := source.writeBackupTo(t, base, "--retain-changes", "1h").PinName
	getPin := func() admin.Feed {
		pin, err := admin.New(source.client).GetFeed(t.Context(), pinName)
		assert.NoError(t, err)
		return pin
	}
	var laterLimit, listingCount atomic.Int64
	runLaterIncrement := func() {
		minLag := getPin().LagMilliseconds + 3*pinLagTolerance.Milliseconds()
		assert.Eventually(t, func() bool { return getPin().LagMilliseconds > minLag }, conditionTimeout, pollInterval)
		assert.Equal(t, exitSuccess, source.runCommand(t, "backup", "--output-dir", t.TempDir(), "--base", base).exitCode)
		laterLimit.Store(getPin().MaxLagMilliseconds)
	}
	source.interceptRequests(t, "/v1/feeds", func(response http.ResponseWriter, request *http.Request, forward http.Handler) {
		// The listings are those of checkBasePin, of extendPin, and of CreateFeedAt for its call timestamp.
		if request.Method == http.MethodGet && listingCount.Add(1) == 3 {
			runLaterIncrement()
		}
		forward.ServeHTTP(response, request)
	}).writeBackupTo(t, t.TempDir(), "--base", base)
	require.Positive(t, laterLimit.Load())
	require.GreaterOrEqual(t, getPin().MaxLagMilliseconds, laterLimit.Load()-pinLagTolerance.Milliseconds())
}
