package coordinator

import (
	"math"
	"math/bits"
	"math/rand/v2"
	"time"

	"github.com/cutwater/cutwater/proto/pb"
)

const (
	// minCounterCount is the range of a term's first epoch. A timestamp of another cluster falls
	// into it, or next to it, with a probability of 1 in 2,000.
	minCounterCount = 64
	// maxCounterCount is the widest range. An epoch that needs more uses all counters.
	maxCounterCount = pb.AllocatedCounterCount / 2
	// counterMargin keeps a range and its neighbors apart from the first counter and the tagged ones.
	counterMargin = 2
	// maxBurstMilliseconds is how far a burst may move the timestamps ahead before the range widens.
	maxBurstMilliseconds = 16
)

// epochPlanner chooses the epochs of one term. Their range of counters is as narrow as the load
// allows: an allocation that does not fit continues in the next millisecond.
type epochPlanner struct {
	// current is nil before the first allocation, and is never modified.
	current *pb.OracleEpoch
	// backlog counts the recent allocations, less half a range for each millisecond up to
	// drainTime. So an oracle that is ahead of its clock advances at half its speed at most.
	backlog   float64
	drainTime time.Time
	// mayFollowRollback is the value of that field in new epochs.
	mayFollowRollback bool
}

// selectEpoch returns the epoch in which to allocate count timestamps at or above minimum. That is
// a new one if the range of the current one is too narrow. limit is the timestamp limit.
func (p *epochPlanner) selectEpoch(minimum, count, limit uint64) *pb.OracleEpoch {
	if p.current == nil {
		p.startEpoch(minimum, minCounterCount)
	}
	now, counterCount := time.Now(), uint64(p.current.CounterCount)
	elapsedMilliseconds := float64(now.Sub(p.drainTime)) / float64(time.Millisecond)
	p.backlog, p.drainTime = max(0, p.backlog-elapsedMilliseconds*float64(counterCount)/2), now
	switch {
	case counterCount == 0:
	case minimum <= limit && limit-minimum < limitReserve/4:
		// No store is raising the limit, so the remaining milliseconds must last.
		p.startEpoch(minimum, pb.AllocatedCounterCount)
	case count > counterCount || p.backlog > float64(maxBurstMilliseconds*counterCount):
		p.startEpoch(minimum, max(2*counterCount, 1<<bits.Len64(count-1)))
	}
	return p.current
}

func (p *epochPlanner) startEpoch(minimum, counterCount uint64) {
	epoch := &pb.OracleEpoch{StartTimestamp: minimum, TagMask: 1 + rand.Uint32N(math.MaxUint16), MayFollowRollback: p.mayFollowRollback}
	if p.current != nil {
		epoch.StartTimestamp, epoch.TagMask = max(minimum, p.current.StartTimestamp+1), p.current.TagMask
	}
	if counterCount <= maxCounterCount {
		epoch.FirstCounter = counterMargin + rand.Uint32N(uint32(pb.AllocatedCounterCount-counterCount-2*counterMargin))
		epoch.CounterCount = uint32(counterCount)
	}
	p.current, p.backlog = epoch, 0
}

func (p *epochPlanner) recordAllocation(count uint64) { p.backlog += float64(count) }
