package link_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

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
				cluster := clustertest.Start(t, clustertest.Options{StoreCount: 4, Network: network})
				cluster.StartWorker(runCounter)
				c := cluster.NewClient()
				time.Sleep(recoveryDuration)
				status, err := c.GetStatus(t.Context())
				require.NoError(t, err)
				slowNames, allNames := []string{status.Shards[0].Leader}, []string{clientName, "coordinator-1", "store-1", "store-2", "store-3", "store-4"}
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
