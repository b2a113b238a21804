package gateway

import (
	"net/http"
	"net/url"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/cutwater/cutwater/client"
	"github.com/cutwater/cutwater/clustertest"
	"github.com/cutwater/cutwater/internal/gateway/api"
	"github.com/cutwater/cutwater/internal/routing"
	"github.com/cutwater/cutwater/proto/pb"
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
	// An attempt is repeated only if the second cluster's epoch shows that it may have allocated a
	// snapshot. TestFirstEpochsOfTwoClustersRarelyOverlap bounds the probability of that.
	const attemptCount = 8
	for range attemptCount {
		second, secondCluster := startSystem(t)
		second.indexLines(sampleLines...)
		initialEpoch := fetchOracleEpoch(t, secondCluster)
		first, _ := startSystem(t)
		snapshots := []client.Timestamp{
			first.indexLines(sampleLines...).Timestamp,
			first.getCount(targetURL, api.ReadOptions{}).Timestamp,
			first.getCount(targetURL, api.ReadOptions{Fresh: true}).Timestamp,
			first.ingestLines(formatLine("http://new.example/", 1, `"links":[]`)).CommitTimestamp,
		}
		var statusCodes []int
		for _, snapshot := range snapshots {
			require.Equal(t, http.StatusOK, first.sendBareSnapshot(snapshot))
			statusCodes = append(statusCodes, second.sendBareSnapshot(snapshot))
		}
		isAmbiguous := func(snapshot client.Timestamp) bool {
			return uint64(snapshot) < initialEpoch.StartTimestamp || pb.IsNearAllocation(uint64(snapshot), initialEpoch.MayAllocate)
		}
		if initialEpoch.EqualVT(fetchOracleEpoch(t, secondCluster)) && !slices.ContainsFunc(snapshots, isAmbiguous) {
			require.Equal(t, slices.Repeat([]int{http.StatusGone}, len(snapshots)), statusCodes)
			return
		}
	}
	t.Fatalf("the epoch of the second cluster changed, or had a snapshot of the first, in all %d attempts", attemptCount)
}

func fetchOracleEpoch(t *testing.T, cluster *clustertest.Cluster) *pb.OracleEpoch {
	router, err := routing.New(cluster.Coordinators(), cluster.NewDialOptions())
	require.NoError(t, err)
	defer router.Close()
	_, err = router.AllocateTimestamp(t.Context())
	require.NoError(t, err)
	return router.GetOracleEpoch()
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
