package gateway

import (
	"encoding/json"
	"io"
	"net/http"
	"net/url"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/cutwater/cutwater/client"
	"github.com/cutwater/cutwater/clustertest"
	"github.com/cutwater/cutwater/internal/api"
	"github.com/cutwater/cutwater/internal/protocol/timing"
)

// waitForSafePoint returns the first safe point that it sees at or above timestamp.
func (f *retentionFixture) waitForSafePoint(timestamp client.Timestamp) (safePoint client.Timestamp) {
	waitUntil(f.t, func() bool {
		safePoint = f.getSafePoint()
		return safePoint >= timestamp
	})
	return safePoint
}

// pinNewSnapshot returns a timestamp that stays readable until release is called.
func (f *retentionFixture) pinNewSnapshot() (timestamp client.Timestamp, release func()) {
	timestamp = f.allocateTimestamp()
	release, err := pinTimestamp(f.t.Context(), f.cluster, timestamp)
	require.NoError(f.t, err)
	f.t.Cleanup(release)
	return timestamp, release
}

func TestCursorRequestThatFailsPinsItsSnapshot(t *testing.T) {
	t.Parallel()
	f := startRetentionFixture(t)
	f.indexLines(sampleLines...)
	snapshot, release := f.pinNewSnapshot()
	first, err := f.ListInlinks(t.Context(), targetURL, api.ListOptions{Limit: 1, ReadOptions: api.ReadOptions{Exact: f.newToken(snapshot)}})
	require.NoError(t, err)
	f.requireRefusal(api.CodeTimeout, http.MethodGet, "/v1/inlinks?timeout=1ns&url="+url.QueryEscape(targetURL)+"&cursor="+first.NextCursor, "")
	f.waitForSafePoint(snapshot)
	waitUntil(t, func() bool { return len(f.getStatus().Cluster.Pins) == 2 })
	release()
	f.waitForAge(f.allocateTimestamp(), shortRetention)
	require.Equal(t, snapshot, f.getSafePoint())
}

// A gateway that stops ends its feeds in the same way as a broken connection.
func TestInterruptedFeedLeavesItsCheckpointPinned(t *testing.T) {
	t.Parallel()
	f := startRetentionFixture(t)
	since, release := f.pinNewSnapshot()
	f.waitForAge(since, shortRetention)
	watcher := f.NewWatcher(api.ChangeOptions{Since: f.newToken(since), Interval: api.MaxChangeInterval})
	var stopTime time.Time
	var checkpoint struct{ Checkpoint client.Token }
	require.ErrorIs(t, watcher.ReadLines(t.Context(), func(line []byte, isCheckpoint bool) error {
		if !isCheckpoint {
			return nil
		}
		require.NoError(t, json.Unmarshal(line, &checkpoint))
		release()
		// The safe point stops there once the feed has moved its pin.
		require.Equal(t, checkpoint.Checkpoint.Timestamp(), f.waitForSafePoint(checkpoint.Checkpoint.Timestamp()))
		stopTime = time.Now()
		return io.EOF
	}), io.EOF)
	f.waitForAge(f.allocateTimestamp(), shortRetention)
	// On a machine that stalls for as long as the pin lasts, nothing can be observed.
	if safePoint := f.getSafePoint(); time.Since(stopTime) < timing.PinTTL {
		require.Equal(t, checkpoint.Checkpoint.Timestamp(), safePoint)
	}
}

func TestFeedKeepsItsPinWhileTimestampsStandStill(t *testing.T) {
	t.Parallel()
	stoppedTime := time.Now().Add(-time.Hour)
	cluster := clustertest.Start(t, clustertest.Options{Retention: shortRetention, Clock: func() time.Time { return stoppedTime }})
	startWorker(t, cluster)
	f := &retentionFixture{startGateway(t, cluster, defaultIngestLimits), cluster.NewClient()}
	since, release := f.pinNewSnapshot()
	f.indexLargePages(1)
	f.waitForSafePoint(since)
	hasStalled := false
	require.NoError(t, f.NewWatcher(api.ChangeOptions{Since: f.newToken(since), IsUntilNow: true}).ReadLines(t.Context(), func([]byte, bool) error {
		if !hasStalled {
			hasStalled = true
			release()
			require.Never(t, func() bool { return f.getSafePoint() > since }, 2*shortRetention, shortRetention/10)
		}
		return nil
	}))
}
