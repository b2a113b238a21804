package oracle

import (
	"sync"
	"sync/atomic"
	"time"

	"github.com/cutwater/cutwater/internal/base/queue"
	"github.com/cutwater/cutwater/internal/coordinator/directory"
	"github.com/cutwater/cutwater/internal/coordinator/leadership"
	"github.com/cutwater/cutwater/proto/pb"
)

const (
	// ceilingWindow is how far the ceiling is committed ahead of the clock. A new
	// leader's timestamps can be that far ahead.
	ceilingWindow = uint64(time.Second/time.Millisecond) << pb.TimestampCounterBits
	// slowCommitDuration is half that window, which is what remains when a raise begins.
	slowCommitDuration = 500 * time.Millisecond
	// ceilingMargin is the least distance of a new ceiling from the timestamps.
	ceilingMargin = 10 << pb.TimestampCounterBits
)

// Oracle allocates the timestamps of one term, from memory, below a ceiling that
// has been committed. Each term starts above the ceilings of all earlier ones.
type Oracle struct {
	term             *leadership.Term
	stores           *directory.Tracker
	waitUntilServing func() error
	// limitSignal is signalled when commitLimits may have a higher limit to commit.
	limitSignal chan struct{}
	// limitProposalTime is that of the first proposal of limits since the last commit of any, or nil.
	limitProposalTime atomic.Pointer[time.Time]
	isRaising         atomic.Bool
	relays            relayPlanner
	// initialCeiling is that of the previous term.
	initialCeiling uint64

	mutex         sync.Mutex
	last, ceiling uint64
	// isCommitSlow is set if the last raise took slowCommitDuration. The timestamps then fall
	// behind the clock, which would pass each ceiling before it is committed.
	isCommitSlow bool

	// timelineMutex is held while a new timeline is committed.
	timelineMutex queue.LongMutex
	// mayFollowRollback is set until then, if the leader cannot prove that its state is current.
	mayFollowRollback atomic.Bool
}

// New returns the oracle of a term that has proposed nothing yet. Each allocation first calls
// waitUntilServing. With mayFollowRollback, the first one starts a new timeline.
func New(term *leadership.Term, stores *directory.Tracker, waitUntilServing func() error, mayFollowRollback bool) *Oracle {
	ceiling := term.State.GetTimestampCeiling()
	o := &Oracle{term: term, stores: stores, waitUntilServing: waitUntilServing, limitSignal: make(chan struct{}, 1), initialCeiling: ceiling, last: ceiling, ceiling: ceiling}
	if mayFollowRollback {
		// The lost entries may have had higher ceilings.
		o.last = max(ceiling, term.State.GetRequestedTimestampLimit())
		o.mayFollowRollback.Store(true)
	}
	return o
}

// Allocate returns the first of count consecutive timestamps.
func (o *Oracle) Allocate(count uint64) (uint64, error) {
	if err := o.waitUntilServing(); err != nil {
		return 0, err
	}
	if err := o.ensureTimeline(); err != nil {
		return 0, err
	}
	first, err := o.reserveRange(count)
	if err != nil {
		return 0, err
	}
	// Without the confirmation, a deposed leader would return timestamps below its successor's. It
	// follows the reservation, so that a leader that resumes from a snapshot repeats none.
	return first, o.term.ConfirmTerm()
}

// reserveRange returns the first of count timestamps below a committed ceiling.
func (o *Oracle) reserveRange(count uint64) (uint64, error) {
	for {
		limit := o.term.State.GetTimestampLimit()
		now := min(o.getClockTimestamp(), max(limit, limitReserve)-limitReserve)
		o.mutex.Lock()
		target := now
		if o.isCommitSlow {
			target = min(target, max(o.ceiling, ceilingWindow/2)-ceilingWindow/2)
		}
		first := max(o.last+1, target)
		last, ceiling := first+count-1, o.ceiling
		if last <= min(ceiling, limit) {
			o.last = last
		}
		o.mutex.Unlock()
		if last > limit {
			return 0, errTimestampLimit
		}
		margin := o.computeMargin(last, limit)
		nextCeiling := max(now+ceilingWindow, last+margin)
		if last > ceiling {
			if err := o.raiseCeiling(nextCeiling); err != nil {
				return 0, err
			}
			continue
		}
		if max(now+ceilingWindow/2, last+margin/2) > ceiling && o.isRaising.CompareAndSwap(false, true) {
			go func() {
				defer o.isRaising.Store(false)
				_ = o.raiseCeiling(nextCeiling)
			}()
		}
		return first, nil
	}
}

// computeMargin returns how far the ceiling is committed ahead of last, which matters while the
// clock is behind. The next term skips the margin, so that grows only with this term's progress,
// and leaves that term room below limit.
func (o *Oracle) computeMargin(last, limit uint64) uint64 {
	return max(ceilingMargin, min(last-o.initialCeiling, ceilingWindow/2, (limit-last)/16))
}

func (o *Oracle) raiseCeiling(ceiling uint64) error {
	startTime := time.Now()
	if err := o.term.Propose(&pb.CoordinatorCommand{TimestampCeiling: ceiling}); err != nil {
		return err
	}
	o.mutex.Lock()
	defer o.mutex.Unlock()
	o.ceiling, o.isCommitSlow = max(o.ceiling, ceiling), time.Since(startTime) >= slowCommitDuration
	return nil
}

// GetLastTimestamp returns a timestamp that the next allocation exceeds.
func (o *Oracle) GetLastTimestamp() uint64 {
	o.mutex.Lock()
	defer o.mutex.Unlock()
	return o.last
}

// Advance makes the later allocations of this term exceed timestamp.
func (o *Oracle) Advance(timestamp uint64) {
	o.mutex.Lock()
	defer o.mutex.Unlock()
	o.last = max(o.last, timestamp)
}

// AllocateAbove is Advance for later terms too, since an allocation commits a ceiling.
func (o *Oracle) AllocateAbove(timestamp uint64) error {
	o.Advance(timestamp)
	_, err := o.Allocate(1)
	return err
}

// AllocateBatch answers the merged requests of all streams. It needs one caller at a time.
func (o *Oracle) AllocateBatch(request *pb.TimestampRequest) (*pb.TimestampResponse, error) {
	var err error
	response := &pb.TimestampResponse{}
	// A history that starts after the allocation has no timeline yet.
	for len(response.Timelines) == 0 && err == nil {
		response.First, err = o.Allocate(request.Count)
		// In this order, no response pairs a history with a timeline of its predecessor.
		response.History = o.term.State.GetHistory()
		response.Timelines = o.term.State.GetTimelines()
	}
	response.RelayList = o.relays.recordLoad(request, time.Now(), o.listRelayCandidates)
	return response, err
}
