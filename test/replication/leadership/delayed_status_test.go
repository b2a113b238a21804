package leadership

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/cutwater/cutwater/clustertest"
	"github.com/cutwater/cutwater/clustertest/memnet"
	"github.com/cutwater/cutwater/test/replication/fixture"
)

// Failure: a probe waits for two calls to the commit registry, which exceed its fixed timeout.
func TestStatusReportsShardAsAvailableWhileCoordinatorsAreDelayed(t *testing.T) {
	for _, topology := range []string{"all links", "links of stores"} {
		for _, roundTrip := range []time.Duration{600 * time.Millisecond, time.Second, 1400 * time.Millisecond} {
			t.Run(fmt.Sprint(topology, " ", roundTrip), func(t *testing.T) {
				clustertest.RunInVirtualTime(t, func(t *testing.T) {
					network := new(memnet.Network)
					f := fixture.Start(t, clustertest.Options{CoordinatorCount: 3, Network: network})
					peers := slices.Clone(f.StoreNodes)
					if topology == "all links" {
						peers = append(peers, &clustertest.Node{Name: "client"})
						delayLinks(t, network, f.CoordinatorNodes[:1], f.CoordinatorNodes[1:], roundTrip)
						delayLinks(t, network, f.CoordinatorNodes[1:2], f.CoordinatorNodes[2:], roundTrip)
					}
					delayLinks(t, network, f.CoordinatorNodes, peers, roundTrip)
					time.Sleep(20 * time.Second)
					if topology == "all links" {
						// The idle leader has not measured the delay yet.
						require.True(t, readStatus(f).Shards[0].Available)
					}
					f.SetCell(fixture.LeftRow, "value")
					for range 10 {
						// The read keeps a call to the registry in flight.
						readResult := fixture.StartCall(func() error { f.GetCell(fixture.LeftRow); return nil })
						time.Sleep(300 * time.Millisecond)
						require.True(t, readStatus(f).Shards[0].Available)
						require.NoError(t, <-readResult)
					}
				})
			})
		}
	}
}
