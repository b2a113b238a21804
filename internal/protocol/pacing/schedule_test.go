package pacing

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestCallersWithinOneRoundGetTheSameInstant(t *testing.T) {
	schedule, roundStart := NewSchedule(time.Second), time.Unix(3, 0)
	claimTime := roundStart.Add(87500 * time.Microsecond)
	for _, age := range []time.Duration{time.Nanosecond, 87500 * time.Microsecond, 300 * time.Millisecond} {
		require.Equal(t, age, schedule.GetPhaseDelay(claimTime.Add(-age), PhaseClaim))
	}
	require.Equal(t, 12500*time.Microsecond, schedule.GetTickDelay(claimTime))
	require.Equal(t, 50*time.Millisecond, schedule.GetTickDelay(roundStart))
}

func TestSendDelayNeverPassesNextTick(t *testing.T) {
	const tick = 40 * time.Millisecond
	schedule, tickTime := NewSchedule(ticksPerFreshnessTarget*tick), time.Unix(4, 0)
	for offsetMs, expectedMs := range map[time.Duration]time.Duration{0: 20, 19: 1, 20: 10, 29: 1, 30: 0, 39: 0} {
		require.Equal(t, expectedMs*time.Millisecond, schedule.GetSendDelay(tickTime.Add(offsetMs*time.Millisecond)), "%d ms after a tick", offsetMs)
	}
}
