package freshness

import (
	"fmt"
	"log/slog"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/cutwater/cutwater/clustertest"
	"github.com/cutwater/cutwater/clustertest/memnet"
	"github.com/cutwater/cutwater/internal/network/tunnel"
	"github.com/cutwater/cutwater/observer"
)

// startZones returns a cluster in which each store leads a shard, and the host names of its three zones.
// Each zone has a coordinator and a worker, and the first has the client.
func startZones(t *testing.T, storeCount int) (c *testCluster, zones [3][]string) {
	domains := map[string]string{}
	for role, count := range map[string]int{"store": storeCount, "coordinator": len(zones), "worker": len(zones)} {
		for index := range count {
			name := fmt.Sprint(role, "-", index+1)
			domains[name], zones[index%len(zones)] = fmt.Sprint("zone-", index%len(zones)), append(zones[index%len(zones)], name)
		}
	}
	zones[0] = append(zones[0], "client")
	c = &testCluster{t: t, network: &memnet.Network{}, shardCount: storeCount}
	c.Cluster = clustertest.Start(t, clustertest.Options{CoordinatorCount: len(zones), StoreCount: storeCount, FailureDomains: domains, Network: c.network, LogLevel: slog.LevelError})
	c.client = c.NewClient()
	c.attachSyncDelays()
	c.splitTables()
	require.NoError(t, observer.Register(t.Context(), c.client, newFanOut(storeCount)))
	for index := range zones {
		workerClient, done := c.NewClient(tunnel.WithDialer(c.network.NewHost(fmt.Sprint("worker-", index+1)).Dial)), make(chan struct{})
		go func() {
			defer close(done)
			assert.NoError(t, observer.Run(t.Context(), workerClient, observer.Options{Logger: slog.New(slog.DiscardHandler)}, newFanOut(storeCount)))
		}()
		t.Cleanup(func() { <-done })
		time.Sleep(time.Second)
	}
	c.waitForLeaders()
	time.Sleep(5 * time.Second)
	allNames := slices.Concat(zones[:]...)
	c.network.AddDelay(allNames, allNames, time.Millisecond)
	return c, zones
}

// The first zone has the active worker.
func TestIndexingContinuesWhileTwoZonesArePartitioned(t *testing.T) {
	for first := range 3 {
		t.Run(fmt.Sprint("zones ", first, " and ", (first+1)%3), func(t *testing.T) {
			clustertest.RunInVirtualTime(t, func(t *testing.T) {
				c, zones := startZones(t, 6)
				freshness := c.measureFreshness(15*time.Second, func() {
					c.network.Block(zones[first], zones[(first+1)%3])
					c.network.Block(zones[(first+1)%3], zones[first])
				})
				require.LessOrEqual(t, getRecoveryTime(freshness), 10*time.Second)
			})
		})
	}
}

// The delayed fsyncs stand for machines with steal time. The other copyset makes both stores outliers.
func TestTwoDelayedStoresOfCopysetKeepSharingItsLeaders(t *testing.T) {
	clustertest.RunInVirtualTime(t, func(t *testing.T) {
		c, _ := startZones(t, 6)
		shard := c.getStatus().Shards[0]
		c.measureFreshness(20*time.Second, func() {
			for index, node := range c.StoreNodes {
				if slices.Contains(shard.Replicas[:2], node.Name) {
					c.syncDelays[index].Store(int64(60 * time.Millisecond))
				} else {
					c.syncDelays[index].Store(int64(time.Millisecond))
				}
			}
		})
		for _, store := range c.getStatus().Stores {
			require.NotZero(t, store.LeaderCount, "leaders of %s, whose slow cause is %q", store.Name, store.SlowCause)
		}
	})
}
