package coordinator

import (
	"time"

	"github.com/cutwater/cutwater/proto/pb"
)

// floorRatePerMillisecond is half the rate of the wall clock, so that the clock catches up.
const floorRatePerMillisecond = 1 << pb.TimestampCounterBits / 2

// timestampFloor is a lower bound of the oracle's allocations that follows the monotonic clock.
// It matters while the wall clock is behind the timestamps. They would then stay below one ceiling
// for minutes, and a copy of the directories with that ceiling would accept them all after a rollback.
type timestampFloor struct {
	timestamp  uint64
	updateTime time.Time
}

// advanceTimestamp returns the bound, which is the first timestamp of a millisecond. It trails
// lastTimestamp by ceilingMargin, so that its rate is not added to that of the allocations, and
// advances only while it exceeds clockTimestamp.
func (f *timestampFloor) advanceTimestamp(lastTimestamp, clockTimestamp uint64) uint64 {
	now := time.Now()
	f.timestamp = max(f.timestamp, max(lastTimestamp, ceilingMargin)-ceilingMargin)
	if f.timestamp > clockTimestamp && !f.updateTime.IsZero() {
		f.timestamp += uint64(float64(now.Sub(f.updateTime)) / float64(time.Millisecond) * floorRatePerMillisecond)
	}
	f.updateTime = now
	return f.timestamp >> pb.TimestampCounterBits << pb.TimestampCounterBits
}
