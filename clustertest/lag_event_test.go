package clustertest

import (
	"context"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/cutwater/cutwater/client"
	"github.com/cutwater/cutwater/client/admin"
	"github.com/cutwater/cutwater/clustertest/memnet"
	"github.com/cutwater/cutwater/observer"
)

func TestStoreWhoseClockIsBehindRecordsNoLag(t *testing.T) {
	RunInVirtualTime(t, func(t *testing.T) {
		// Only the coordinators use this clock.
		c := Start(t, Options{Network: new(memnet.Network), Clock: func() time.Time { return time.Now().Add(time.Hour) }})
		require.NoError(t, observer.Register(t.Context(), c.client, observer.Observer{
			Name: "test", Table: "pages", Column: "body", ThrottlesWrites: true, Observe: func(context.Context, client.ReadWriter, []string) error { return nil },
		}))
		for range 120 {
			_, err := c.client.GetStableTimestamp(t.Context())
			require.NoError(t, err)
			time.Sleep(time.Second)
		}
		log, err := admin.New(c.client).ListEvents(t.Context(), admin.EventFilter{})
		require.NoError(t, err)
		require.NotEmpty(t, log.LagSamples)
		for _, event := range log.Events {
			require.NotEqual(t, "lag", event.Kind, event.Message)
		}
	})
}
