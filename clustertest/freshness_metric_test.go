package clustertest

import (
	"context"
	"sync/atomic"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/cutwater/cutwater/client"
	"github.com/cutwater/cutwater/clustertest/memnet"
	"github.com/cutwater/cutwater/internal/node"
	"github.com/cutwater/cutwater/internal/process/monitor"
	"github.com/cutwater/cutwater/observer"
)

// restartWithMonitor returns a function that scrapes the freshness metric of store.
func restartWithMonitor(t *testing.T, store *Node) (readFreshness func() time.Duration) {
	m := monitor.New(t.Context())
	store.Stop()
	store.run = func(ctx context.Context, config node.Config) error {
		config.Monitor = m
		return store.cluster.runStore(ctx, config)
	}
	store.Start()
	return func() time.Duration {
		families, err := m.Registry.Gather()
		require.NoError(t, err)
		for _, family := range families {
			if family.GetName() == "cutwater_observer_watermark_age_seconds" {
				return time.Duration(family.Metric[0].GetGauge().GetValue() * float64(time.Second))
			}
		}
		require.FailNow(t, "the store has no freshness metric")
		return 0
	}
}

func TestFreshnessMetricMeasuresLagWhileTimestampsAreAheadOfClock(t *testing.T) {
	for _, cause := range []string{"reboot", "clock step"} {
		t.Run(cause, func(t *testing.T) {
			RunInVirtualTime(t, func(t *testing.T) {
				var clockOffset atomic.Int64
				c := Start(t, Options{CoordinatorCount: 3, Network: new(memnet.Network), Clock: func() time.Time { return time.Now().Add(time.Duration(clockOffset.Load())) }})
				readFreshness := restartWithMonitor(t, c.StoreNodes[0])
				key := client.Key{Table: "pages", Row: "row", Column: "body"}
				require.NoError(t, observer.Register(t.Context(), c.client, observer.Observer{
					Name: "test", Table: key.Table, Column: key.Column, Observe: func(context.Context, client.ReadWriter, []string) error { return nil },
				}))
				if cause == "reboot" {
					for _, coordinator := range c.CoordinatorNodes {
						coordinator.Stop()
						coordinator.Memory = vfs.NewMem()
					}
					for _, coordinator := range c.CoordinatorNodes {
						coordinator.Start()
					}
				} else {
					clockOffset.Store(int64(time.Hour))
					time.Sleep(30 * time.Second)
					clockOffset.Store(0)
				}
				time.Sleep(4 * time.Second)
				require.Less(t, readFreshness(), 3*time.Second, "no change is pending")

				timestamp, err := c.client.AllocateTimestamp(t.Context())
				require.NoError(t, err)
				require.Greater(t, time.Until(timestamp.Time()), 4*time.Second)
				_, err = c.client.Update(t.Context(), func(transaction client.ReadWriter) error {
					transaction.Set(key, []byte("value"))
					return nil
				})
				require.NoError(t, err)
				for commitTime := time.Now(); time.Since(commitTime) < 30*time.Second; time.Sleep(time.Second) {
					require.InDelta(t, time.Since(commitTime).Seconds(), readFreshness().Seconds(), 2)
				}
			})
		})
	}
}
