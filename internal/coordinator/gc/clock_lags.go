package gc

import (
	"maps"
	"slices"
	"sync"
	"time"

	"github.com/cutwater/cutwater/internal/rpc"
	"github.com/cutwater/cutwater/proto/pb"
)

// Timestamps fall behind the time if the leader's clock does, or while their limit or ceiling cannot
// be raised. A feed that starts at a time must then start at an earlier timestamp. So the leader
// compares them with the median of the nodes' clocks, and stores each period with a lag.

const (
	// clockCheckInterval is also the greatest lag that is not stored.
	clockCheckInterval = 500 * time.Millisecond
	// clockLagExtension is how far ahead the end of a period that has not ended is stored.
	clockLagExtension = 5 * time.Second
	// clockSampleTTL removes the clocks of stores that have stopped.
	clockSampleTTL = 10 * time.Second
	// maxClockLagCount bounds pb.CollectorState.ClockLags. The oldest periods are merged.
	maxClockLagCount = 64
)

// storeClocks has the last reported time of each store. It is safe for concurrent use.
type storeClocks struct {
	mutex          sync.Mutex
	sampleByNodeID map[uint64]clockSample
}

type clockSample struct {
	clockMs     int64
	receiveTime time.Time
}

func (s *storeClocks) recordClock(nodeID uint64, clockMs int64) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if clockMs != 0 {
		s.sampleByNodeID[nodeID] = clockSample{clockMs, time.Now()}
	}
}

// getMedianMs returns the upper median of leaderClockMs and the present times of the stores.
func (s *storeClocks) getMedianMs(leaderClockMs int64) int64 {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	maps.DeleteFunc(s.sampleByNodeID, func(_ uint64, sample clockSample) bool { return time.Since(sample.receiveTime) > clockSampleTTL })
	clocksMs := []int64{leaderClockMs}
	for _, sample := range s.sampleByNodeID {
		clocksMs = append(clocksMs, sample.clockMs+time.Since(sample.receiveTime).Milliseconds())
	}
	slices.Sort(clocksMs)
	return clocksMs[len(clocksMs)/2]
}

// recordClockLags returns when the term ends.
func (c *Collector) recordClockLags() {
	getMilliseconds := func(timestamp uint64) int64 { return pb.GetTimestampTime(timestamp).UnixMilli() }
	toleranceMs := clockCheckInterval.Milliseconds()
	// period has a start that precedes every timestamp that was allocated since the last check without a lag.
	period := &pb.ClockLag{StartMs: getMilliseconds(c.oracle.GetLastTimestamp())}
	rpc.Repeat(c.term.Context, clockCheckInterval, func() {
		nowMs := c.clocks.getMedianMs(c.term.Clock().UnixMilli())
		timestamp := c.oracle.GetLastTimestamp()
		if nowMs-getMilliseconds(timestamp) > toleranceMs {
			var err error
			if timestamp, err = c.oracle.Allocate(1); err != nil {
				return
			}
		}
		lagMs := nowMs - getMilliseconds(timestamp)
		if lagMs <= toleranceMs {
			if period.EndMs != 0 {
				period.EndMs = nowMs
				c.saveClockLag(period)
			}
			// In a new term, the median may lack the stores.
			if period.EndMs != 0 || !c.term.IsNew() {
				period = &pb.ClockLag{StartMs: getMilliseconds(timestamp)}
			}
		} else if lagMs > period.MaxLagMs-toleranceMs/2 || nowMs+2*toleranceMs > period.EndMs {
			// The margin covers the delay of the heartbeats.
			period.EndMs, period.MaxLagMs = nowMs+clockLagExtension.Milliseconds(), max(period.MaxLagMs, lagMs+toleranceMs)
			c.saveClockLag(period)
		}
	})
}

func (c *Collector) saveClockLag(period *pb.ClockLag) {
	// If the term has ended, the next leader finds the lag again.
	_ = c.updateState(func(*sample) error {
		c.state.ClockLags = addClockLag(c.state.ClockLags, period.CloneVT(), pb.GetTimestampTime(c.state.SafePoint).UnixMilli())
		return nil
	})
}

// addClockLag replaces the earlier version of period, and drops the periods that end before minEndMs.
func addClockLag(periods []*pb.ClockLag, period *pb.ClockLag, minEndMs int64) []*pb.ClockLag {
	if last := len(periods) - 1; last >= 0 && periods[last].StartMs == period.StartMs {
		period.MaxLagMs = max(period.MaxLagMs, periods[last].MaxLagMs)
		periods = periods[:last]
	}
	periods = append(slices.DeleteFunc(periods, func(earlier *pb.ClockLag) bool { return earlier.EndMs < minEndMs }), period)
	if len(periods) > maxClockLagCount {
		first, second := periods[0], periods[1]
		periods = periods[1:]
		periods[0] = &pb.ClockLag{StartMs: min(first.StartMs, second.StartMs), EndMs: max(first.EndMs, second.EndMs), MaxLagMs: max(first.MaxLagMs, second.MaxLagMs)}
	}
	return periods
}
