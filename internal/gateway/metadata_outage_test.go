package gateway

import (
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/cutwater/cutwater/client/admin"
	"github.com/cutwater/cutwater/clustertest"
	"github.com/cutwater/cutwater/internal/gateway/api"
	"github.com/cutwater/cutwater/test/knownbug"
)

func TestGatewayStartsWhileShardOfMetadataIsUnavailable(t *testing.T) {
	t.Parallel()
	cluster := clustertest.Start(t, clustertest.Options{StoreCount: 1})
	openTestIndex(t, cluster)
	cluster.StoreNodes[0].Stop()
	gateway := launchGateway(t, cluster.Coordinators(), defaultIngestLimits)
	var status *api.StatusResponse
	waitUntil(t, func() bool {
		status, _ = gateway.GetStatus(t.Context())
		return status != nil
	})
	require.Contains(t, status.IndexError, "the index is not open")
	require.NotEmpty(t, status.Cluster.Shards)
	require.False(t, slices.ContainsFunc(status.Cluster.Shards, func(shard admin.ShardStatus) bool { return shard.Available }))

	// A gateway that was running stays ready, and serves the shards that are available.
	err := gateway.CheckReady(t.Context())
	knownbug.ExpectFailure(t, "restarted-gateway-needs-metadata-shard", func(t require.TestingT) { require.NoError(t, err) })
}
