package observer

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestWorkerIsStarvedOnlyWithLateTimersAndLittleCPU(t *testing.T) {
	t.Parallel()
	for name, test := range map[string]struct {
		cpuTime, timerDelay time.Duration
		expected            bool
	}{
		"idle":      {time.Millisecond, time.Millisecond, false},
		"saturated": {900 * time.Millisecond, 150 * time.Millisecond, false},
		"starved":   {10 * time.Millisecond, 150 * time.Millisecond, true},
	} {
		previous := cpuSample{time.Unix(1, 0), time.Hour}
		require.Equal(t, test.expected, isStarved(previous, cpuSample{time.Unix(2, 0), time.Hour + test.cpuTime}, test.timerDelay), name)
	}
}
