package gateway

import (
	"net/http"
	"net/url"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/cutwater/cutwater/client"
	"github.com/cutwater/cutwater/internal/gateway/api"
	"github.com/cutwater/cutwater/internal/routing"
	"github.com/cutwater/cutwater/test/knownbug"
)

// sendBareSnapshot returns the status of a query at snapshot, once that is in the past of g.
func (g *testGateway) sendBareSnapshot(snapshot client.Timestamp) int {
	waitUntil(g.t, func() bool { return g.getCount(targetURL, api.ReadOptions{Fresh: true}).Timestamp > snapshot })
	statusCode, _ := g.sendRaw("GET", "/v1/count?url="+url.QueryEscape(targetURL)+"&snapshot="+snapshot.String(), "")
	return statusCode
}

// Both clusters run at once, and each request has a snapshot of the first without index_id.
func TestBareSnapshotOfQueryIsRefusedByAnotherCluster(t *testing.T) {
	// The counters of a pair of clusters overlap at random, in fewer than 1 of 500 attempts.
	const attemptCount = 4
	for attemptIndex := range attemptCount {
		second, _ := startSystem(t)
		second.indexLines(sampleLines...)
		first, _ := startSystem(t)
		isRefused := true
		for _, snapshot := range []client.Timestamp{
			first.indexLines(sampleLines...).Timestamp,
			first.getCount(targetURL, api.ReadOptions{}).Timestamp,
			first.getCount(targetURL, api.ReadOptions{Fresh: true}).Timestamp,
			first.ingestLines(formatLine("http://new.example/", 1, `"links":[]`)).CommitTimestamp,
		} {
			require.Equal(t, http.StatusOK, first.sendBareSnapshot(snapshot))
			isRefused = isRefused && second.sendBareSnapshot(snapshot) == http.StatusGone
		}
		if isRefused {
			return
		}
		require.Less(t, attemptIndex+1, attemptCount, "each second cluster has accepted a snapshot of the first")
	}
}

// The load of the second cluster makes its counters overlap with those of any other.
func TestBareSnapshotIsRefusedByClusterWithOverlappingCounters(t *testing.T) {
	second, secondCluster := startSystem(t)
	router, err := routing.New(secondCluster.Coordinators(), secondCluster.NewDialOptions())
	require.NoError(t, err)
	defer router.Close()
	_, err = router.AllocateTimestamps(t.Context(), 100_000)
	require.NoError(t, err)
	startTimestamp := second.getCount(targetURL, api.ReadOptions{Fresh: true}).Timestamp
	first, _ := startSystem(t)
	var snapshot client.Timestamp
	waitUntil(t, func() bool {
		snapshot = first.getCount(targetURL, api.ReadOptions{}).Timestamp
		return snapshot > startTimestamp
	})
	statusCode := second.sendBareSnapshot(snapshot)
	knownbug.ExpectFailure(t, "bare-snapshot-accepted-by-another-cluster", func(t require.TestingT) {
		require.Equal(t, http.StatusGone, statusCode)
	})
}
