package freshness

import (
	"context"
	"fmt"
	"log/slog"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/cutwater/cutwater/client"
	"github.com/cutwater/cutwater/client/admin"
	"github.com/cutwater/cutwater/clustertest"
	"github.com/cutwater/cutwater/clustertest/memnet"
	"github.com/cutwater/cutwater/observer"
	"github.com/cutwater/cutwater/test/replication/fixture"
)

const (
	maxFreshness   = 2 * time.Second
	changeInterval = 100 * time.Millisecond
	// tableShardCount is the number of shards of each of the two tables.
	tableShardCount = 3
)

var fanOut = newFanOut(tableShardCount)

// newFanOut returns an observer that writes to every shard of its view, as the link observer does.
func newFanOut(shardCount int) observer.Observer {
	return observer.Observer{Name: "fan-out", Table: "source", Column: "c", Observe: func(_ context.Context, transaction client.ReadWriter, rows []string) error {
		for _, row := range rows {
			for shardIndex := range shardCount {
				transaction.Set(client.Key{Table: "view", Row: fmt.Sprint(shardIndex, row), Column: "c"}, nil)
			}
		}
		return nil
	}}
}

// testCluster has a store and a coordinator in each of three zones.
type testCluster struct {
	*clustertest.Cluster
	t        *testing.T
	network  *memnet.Network
	client   *client.Client
	rowCount int
	// shardCount is the number of shards of each of the two tables.
	shardCount int
	// syncDelays has the time.Duration of the fsyncs of each store.
	syncDelays []atomic.Int64
}

var hostNames = []string{"client", "store-1", "store-2", "store-3", "coordinator-1", "coordinator-2", "coordinator-3"}

// startCluster returns once each store leads a shard.
func startCluster(t *testing.T) *testCluster {
	c := &testCluster{t: t, network: &memnet.Network{}, shardCount: tableShardCount}
	c.Cluster = clustertest.Start(t, clustertest.Options{CoordinatorCount: 3, StoreCount: 3, Network: c.network, LogLevel: slog.LevelError})
	c.client = c.NewClient()
	c.attachSyncDelays()
	c.splitTables()
	c.StartWorker(fanOut)
	c.waitForLeaders()
	c.network.AddDelay(hostNames, hostNames, time.Millisecond)
	return c
}

func (c *testCluster) attachSyncDelays() {
	c.syncDelays = make([]atomic.Int64, len(c.StoreNodes))
	for index, store := range c.StoreNodes {
		store.Stop()
		store.WrapDisk = func(disk vfs.FS) vfs.FS {
			return errorfs.Wrap(disk, errorfs.InjectorFunc(func(operation errorfs.Op) error {
				if fixture.IsLogSync(operation) {
					time.Sleep(time.Duration(c.syncDelays[index].Load()))
				}
				return nil
			}))
		}
		store.Start()
	}
}

// waitForLeaders returns once each store leads a shard.
func (c *testCluster) waitForLeaders() {
	for slices.ContainsFunc(c.getStatus().Stores, func(store admin.StoreStatus) bool { return store.LeaderCount == 0 }) {
		time.Sleep(time.Second)
	}
}

func (c *testCluster) splitTables() {
	for shardIndex := range c.shardCount {
		require.NoError(c.t, c.client.Split(c.t.Context(), "source", fmt.Sprint(shardIndex)))
		require.NoError(c.t, c.client.Split(c.t.Context(), "view", fmt.Sprint(shardIndex)))
	}
}

func (c *testCluster) getStatus() *admin.Status {
	status, err := admin.New(c.client).GetStatus(c.t.Context())
	require.NoError(c.t, err)
	return status
}

// measureFreshness starts a load, calls injectFault after a second, and returns the freshness
// of the changes of the following duration.
func (c *testCluster) measureFreshness(duration time.Duration, injectFault func()) []time.Duration {
	const warmUpCount = int(time.Second / changeInterval)
	var changes sync.WaitGroup
	freshness := make([]time.Duration, warmUpCount+int(duration/changeInterval))
	for index := range freshness {
		if index == warmUpCount {
			changes.Go(injectFault)
		}
		c.rowCount++
		row, startTime := fmt.Sprint(c.rowCount%c.shardCount, c.rowCount), time.Now()
		changes.Go(func() {
			assert.NoError(c.t, c.writeAndWait(row))
			freshness[index] = time.Since(startTime).Round(changeInterval)
		})
		time.Sleep(changeInterval)
	}
	changes.Wait()
	c.t.Logf("recovery time %s, peak freshness %s", getRecoveryTime(freshness[warmUpCount:]), slices.Max(freshness))
	return freshness[warmUpCount:]
}

func (c *testCluster) writeAndWait(row string) error {
	ctx, cancel := context.WithTimeout(c.t.Context(), time.Minute)
	defer cancel()
	timestamp, err := c.client.Update(ctx, func(transaction client.ReadWriter) error {
		transaction.Set(client.Key{Table: fanOut.Table, Row: row, Column: fanOut.Column}, nil)
		return nil
	})
	if err == nil {
		_, err = observer.Wait(ctx, c.client, fanOut, timestamp)
	}
	return err
}

// getRecoveryTime returns the time from the fault until all further changes are fresh.
func getRecoveryTime(freshness []time.Duration) (recoveryTime time.Duration) {
	for index, duration := range freshness {
		if duration > maxFreshness {
			recoveryTime = time.Duration(index+1) * changeInterval
		}
	}
	return recoveryTime
}

func TestZoneOfOracleFailsAndReturns(t *testing.T) {
	clustertest.RunInVirtualTime(t, func(t *testing.T) {
		c := startCluster(t)
		zone := []*clustertest.Node{c.StoreNodes[0]}
		for _, coordinator := range c.getStatus().Coordinators {
			if coordinator.State == "leader" {
				zone = append(zone, c.CoordinatorNodes[slices.Index(c.Coordinators(), coordinator.Address)])
			}
		}
		require.Len(t, zone, 2)
		require.LessOrEqual(t, getRecoveryTime(c.measureFreshness(11*time.Second, func() {
			for _, node := range zone {
				node.Kill()
			}
		})), 10*time.Second)
		require.Zero(t, getRecoveryTime(c.measureFreshness(10*time.Second, func() { fixture.StartNodes(zone) })))
	})
}

func TestStoreGetsSlowDisk(t *testing.T) {
	clustertest.RunInVirtualTime(t, func(t *testing.T) {
		c := startCluster(t)
		freshness := c.measureFreshness(10*time.Second, func() { c.syncDelays[0].Store(int64(500 * time.Millisecond)) })
		require.LessOrEqual(t, getRecoveryTime(freshness), 5*time.Second)
	})
}

func TestStoreGetsSlowLink(t *testing.T) {
	clustertest.RunInVirtualTime(t, func(t *testing.T) {
		c := startCluster(t)
		freshness := c.measureFreshness(10*time.Second, func() {
			c.network.AddDelay(hostNames, []string{"store-1"}, 500*time.Millisecond)
			c.network.AddDelay([]string{"store-1"}, hostNames, 500*time.Millisecond)
		})
		require.LessOrEqual(t, getRecoveryTime(freshness), 5*time.Second)
	})
}
