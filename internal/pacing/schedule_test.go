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
