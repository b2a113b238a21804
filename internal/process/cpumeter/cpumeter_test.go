package cpumeter

import (
	"runtime"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestAvailableCoresExcludeOtherProcesses(t *testing.T) {
	for name, test := range map[string]struct{ startIdleSeconds, endIdleSeconds, expectedCores float64 }{
		"another process uses one core": {100, 101, 1},
		"the machine is saturated":      {100, 100, 0.5},
		"GOMAXPROCS is the limit":       {100, 160, 2},
		"the idle time is unknown":      {0, 0, 2},
		"the process has lost a core":   {100, 50, 2},
	} {
		start := sample{time: time.Unix(10, 0), usedSeconds: 7, idleSeconds: test.startIdleSeconds}
		end := sample{time: time.Unix(12, 0), usedSeconds: 8, idleSeconds: test.endIdleSeconds}
		usage := computeUsage(start, end, 2)
		require.Equal(t, []float64{0.5, test.expectedCores}, []float64{usage.UsedCores, usage.AvailableCores}, name)
	}
}

func TestSampleHasIdleTimeOnLinux(t *testing.T) {
	require.Equal(t, runtime.GOOS == "linux", readSample().idleSeconds > 0)
}
