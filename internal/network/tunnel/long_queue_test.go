package tunnel_test

import (
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/cutwater/cutwater/client"
	"github.com/cutwater/cutwater/client/admin"
	"github.com/cutwater/cutwater/clustertest"
	"github.com/cutwater/cutwater/clustertest/memnet"
)

// The test outlasts several periods for which a store counts as slow.
func TestClusterStaysFreshAfterTakeoverFromStoreWithSecondsOfQueue(t *testing.T) {
	const stepCount, stepDelay, takeoverDuration = 20, 100 * time.Millisecond, 15 * time.Second
	for name, isOutboundDelayed := range map[string]bool{"inbound": false, "both directions": true} {
		t.Run(name, func(t *testing.T) {
			clustertest.RunInVirtualTime(t, func(t *testing.T) {
				network := &memnet.Network{}
				c, slowNames, allNames := startClusterForSlowLeader(t, network)
				startTime := time.Now()
				for step := 0; time.Since(startTime) < takeoverDuration; step++ {
					if step < stepCount {
						network.AddDelay(allNames, slowNames, stepDelay)
						if isOutboundDelayed {
							network.AddDelay(slowNames, allNames, stepDelay)
						}
					}
					go func() { _ = observeChange(t.Context(), c) }()
					time.Sleep(stepDelay)
				}
				time.Sleep(maxFreshness)
				for ; time.Since(startTime) < 2*time.Minute; time.Sleep(500 * time.Millisecond) {
					require.NoError(t, observeChange(t.Context(), c), "%s after the start of the delay", time.Since(startTime))
				}
			})
		})
	}
}

// A cut link delays the changes of recoveryDuration at most, and a delayed link should too.
func TestClusterIsFreshSoonAfterLeaderGetsSecondsOfQueue(t *testing.T) {
	const stepCount, stepDelay, loadDuration = 20, 100 * time.Millisecond, 20 * time.Second
	clustertest.RunInVirtualTime(t, func(t *testing.T) {
		network := &memnet.Network{}
		c, slowNames, allNames := startClusterForSlowLeader(t, network)
		var changes sync.WaitGroup
		changeErrors := make([]error, loadDuration/stepDelay)
		for step := range changeErrors {
			if step < stepCount {
				network.AddDelay(allNames, slowNames, stepDelay)
				network.AddDelay(slowNames, allNames, stepDelay)
			}
			changes.Go(func() { changeErrors[step] = observeChange(t.Context(), c) })
			time.Sleep(stepDelay)
		}
		changes.Wait()
		require.NoError(t, changeErrors[len(changeErrors)-1])
		var lastTimeoutOffset time.Duration
		for step, err := range changeErrors {
			if err != nil {
				lastTimeoutOffset = time.Duration(step)*stepDelay + maxFreshness
			}
		}
		require.LessOrEqual(t, lastTimeoutOffset, recoveryDuration, "time from the start of the delay to the last timeout of a change")
	})
}

// startClusterForSlowLeader returns a client, the host of the first shard's leader, and all hosts.
func startClusterForSlowLeader(t *testing.T, network *memnet.Network) (c *client.Client, slowNames, allNames []string) {
	cluster := clustertest.Start(t, clustertest.Options{StoreCount: 4, Network: network})
	cluster.StartWorker(runCounter)
	c = cluster.NewClient()
	time.Sleep(recoveryDuration)
	status, err := admin.New(c).GetStatus(t.Context())
	require.NoError(t, err)
	return c, []string{status.Shards[0].Leader}, []string{clientName, "coordinator-1", "store-1", "store-2", "store-3", "store-4"}
}
