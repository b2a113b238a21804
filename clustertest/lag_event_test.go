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
	"github.com/cutwater/cutwater/test/knownbug"
)

// listLagEvents runs an idle cluster for two minutes. getClockOffset applies only to the coordinators.
func listLagEvents(t *testing.T, getClockOffset func() time.Duration) []admin.Event {
	c := Start(t, Options{Network: new(memnet.Network), Clock: func() time.Time { return time.Now().Add(getClockOffset()) }})
	require.NoError(t, observer.Register(t.Context(), c.client, observer.Observer{
		Name: "test", Table: "pages", Column: "body", ThrottlesWrites: true, Observe: func(context.Context, client.ReadWriter, []string) error { return nil },
	}))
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
		events := listLagEvents(t, func() time.Duration { return time.Since(startTime) / stepInterval * time.Minute })
		knownbug.ExpectFailure(t, "leader-clock-step-records-false-lag", func(t require.TestingT) { require.Empty(t, events) })
	})
}
