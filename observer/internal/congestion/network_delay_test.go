package congestion_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/cutwater/cutwater/observer/internal/congestion"
)

func TestNetworkDelayFollowsOnlyLastingIncreases(t *testing.T) {
	t.Parallel()
	var delay congestion.NetworkDelay
	delay.RecordAllocation(5 * time.Millisecond)
	delay.RecordAllocation(2 * time.Second)
	require.InDelta(t, 0.06, delay.GetDelay().Seconds(), 0.005)
	for range 200 {
		delay.RecordAllocation(2 * time.Second)
	}
	require.Equal(t, time.Second, delay.GetDelay())
	delay.RecordAllocation(5 * time.Millisecond)
	require.Equal(t, 60*time.Millisecond, delay.GetDelay())
}
