package gateway

import (
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/cutwater/cutwater/clustertest"
	"github.com/cutwater/cutwater/clustertest/memnet"
)

// After a reboot of all coordinators, the first timestamp needs a quorum of some shard.
func TestStatusNeedsNoTimestamp(t *testing.T) {
	clustertest.RunInVirtualTime(t, func(t *testing.T) {
		cluster := clustertest.Start(t, clustertest.Options{CoordinatorCount: 3, StoreCount: 3, Network: new(memnet.Network)})
		clusterClient, _ := openTestIndex(t, cluster)
		service := startService(t.Context(), t, clusterClient)
		for _, node := range append(cluster.StoreNodes[:2:2], cluster.CoordinatorNodes...) {
			node.Stop()
		}
		// The clock passes the timestamp limit that the stores have stored.
		time.Sleep(time.Minute)
		for _, node := range cluster.CoordinatorNodes {
			node.Memory = vfs.NewMem()
			node.Start()
		}

		status, err := service.admin.readStatus(t.Context())
		require.NoError(t, err)
		require.Len(t, status.Cluster.Coordinators, 3)
		require.Len(t, status.Cluster.Stores, 3)
		require.False(t, status.Cluster.Shards[0].Available)
		require.NotEmpty(t, status.IndexError)
	})
}
