package clustertest

import (
	"context"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/cutwater/cutwater/client"
	"github.com/cutwater/cutwater/client/admin"
	"github.com/cutwater/cutwater/clustertest/memnet"
	"github.com/cutwater/cutwater/observer"
)

// listLagEvents runs a cluster without workers for two minutes, after it has written changedRows.
// getClockOffset applies only to the coordinators.
func listLagEvents(t *testing.T, getClockOffset func() time.Duration, changedRows ...string) []admin.Event {
	c := Start(t, Options{Network: new(memnet.Network), Clock: func() time.Time { return time.Now().Add(getClockOffset()) }})
	require.NoError(t, observer.Register(t.Context(), c.client, observer.Observer{
		Name: "test", Table: "pages", Column: "body", ThrottlesWrites: true, Observe: func(context.Context, client.ReadWriter, []string) error { return nil },
	}))
	for _, row := range changedRows {
		_, err := c.client.Update(t.Context(), func(transaction client.ReadWriter) error {
			transaction.Set(client.Key{Table: "pages", Row: row, Column: "body"}, []byte("changed"))
			return nil
		})
		require.NoError(t, err)
	}
	for range 1200 {
		_, err := c.client.GetStableTimestamp(t.Context())
		require.NoError(t, err)
		time.Sleep(100 * time.Millisecond)
	}
	log, err := admin.New(c.client).ListEvents(t.Context(), admin.EventFilter{})
	require.NoError(t, err)
	require.NotEmpty(t, log.LagSamples)
	return slices.DeleteFunc(log.Events, func(event admin.Event) bool { return event.Kind != "lag" })
}

func TestStoreWhoseClockIsBehindRecordsNoLag(t *testing.T) {
	RunInVirtualTime(t, func(t *testing.T) {
		require.Empty(t, listLagEvents(t, func() time.Duration { return time.Hour }))
	})
}

func TestForwardStepsOfLeaderClockRecordNoLag(t *testing.T) {
	RunInVirtualTime(t, func(t *testing.T) {
		// The steps fall at many offsets from the samples of the watermark.
		const stepInterval = 1370 * time.Millisecond
		startTime := time.Now()
		require.Empty(t, listLagEvents(t, func() time.Duration { return time.Since(startTime) / stepInterval * time.Minute }))
	})
}

func TestRecordedLagExcludesForwardStepOfLeaderClock(t *testing.T) {
	RunInVirtualTime(t, func(t *testing.T) {
		startTime := time.Now()
		events := listLagEvents(t, func() time.Duration { return time.Since(startTime) / time.Minute * time.Hour }, "unprocessed")
		require.Len(t, events, 1)
		require.InDelta(t, 120_000, events[0].MaxLagMilliseconds, 5000)
	})
}
