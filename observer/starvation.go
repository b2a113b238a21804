package observer

import (
	"time"

	"github.com/cutwater/cutwater/internal/network/rpc"
)

// A worker without CPU still renews its assignment and its claims. Slow runs do not tell it from an
// expensive observer, and late timers do not tell it from a worker that saturates its own cores.
// So it is starved only if its timers are late while its process uses little CPU.
const (
	minStarvedTimerDelay = 25 * time.Millisecond
	maxStarvedCoreCount  = 0.1
)

// cpuSample has the CPU time that the process had used at sampleTime.
type cpuSample struct {
	sampleTime time.Time
	cpuTime    time.Duration
}

func readCPUSample() cpuSample {
	return cpuSample{time.Now(), time.Duration(rpc.ReadUsage().CpuMicroseconds) * time.Microsecond}
}

// isStarved takes two samples, and how late a timer between them was.
func isStarved(previous, current cpuSample, timerDelay time.Duration) bool {
	return timerDelay >= minStarvedTimerDelay && (current.cpuTime-previous.cpuTime).Seconds() < maxStarvedCoreCount*current.sampleTime.Sub(previous.sampleTime).Seconds()
}
