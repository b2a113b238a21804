package coordinator

import (
	"context"
	"sync"
	"sync/atomic"
	"time"

	"google.golang.org/grpc"

	"github.com/cutwater/cutwater/internal/queue"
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

// oracle allocates the timestamps of one term, from memory, below a ceiling that
// has been committed. Each term starts above the ceilings of all earlier ones.
type oracle struct {
	leader    *leader
	isRaising atomic.Bool
	relays    relayPlanner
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

func newOracle(l *leader, committedCeiling uint64) *oracle {
	o := &oracle{leader: l, initialCeiling: committedCeiling, last: committedCeiling, ceiling: committedCeiling}
	o.mayFollowRollback.Store(l.mayFollowRollback(l.replica.getMembership()))
	return o
}

// allocate returns the first of count consecutive timestamps.
func (o *oracle) allocate(count uint64) (uint64, error) {
	if err := o.leader.awaitOracle(); err != nil {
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
	return first, o.leader.confirm()
}

// reserveRange returns the first of count timestamps below a committed ceiling.
func (o *oracle) reserveRange(count uint64) (uint64, error) {
	for {
		limit := o.leader.replica.getTimestampLimit()
		now := min(o.leader.getClockMilliseconds()<<pb.TimestampCounterBits, max(limit, limitReserve)-limitReserve)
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
func (o *oracle) computeMargin(last, limit uint64) uint64 {
	return max(ceilingMargin, min(last-o.initialCeiling, ceilingWindow/2, (limit-last)/16))
}

func (o *oracle) raiseCeiling(ceiling uint64) error {
	startTime := time.Now()
	if err := o.leader.propose(&pb.CoordinatorCommand{TimestampCeiling: ceiling}, nil); err != nil {
		return err
	}
	o.mutex.Lock()
	defer o.mutex.Unlock()
	o.ceiling, o.isCommitSlow = max(o.ceiling, ceiling), time.Since(startTime) >= slowCommitDuration
	return nil
}

// getLastTimestamp returns a timestamp that the next allocation exceeds.
func (o *oracle) getLastTimestamp() uint64 {
	o.mutex.Lock()
	defer o.mutex.Unlock()
	return o.last
}

// advance makes the later allocations of this term exceed timestamp.
func (o *oracle) advance(timestamp uint64) {
	o.mutex.Lock()
	defer o.mutex.Unlock()
	o.last = max(o.last, timestamp)
}

// AdvanceOracle implements pb.CoordinatorServer.
func (c *coordinator) AdvanceOracle(_ context.Context, request *pb.AdvanceOracleRequest) (*pb.Empty, error) {
	l, err := c.getLeader()
	if err != nil {
		return nil, err
	}
	return &pb.Empty{}, l.oracle.allocateAbove(request.Timestamp)
}

// allocateAbove is advance for later terms too, since an allocation commits a ceiling.
func (o *oracle) allocateAbove(timestamp uint64) error {
	o.advance(timestamp)
	_, err := o.allocate(1)
	return err
}

// AllocateTimestamps implements pb.CoordinatorServer.
func (c *coordinator) AllocateTimestamps(stream grpc.BidiStreamingServer[pb.TimestampRequest, pb.TimestampResponse]) error {
	return c.timestampServer.Serve(stream)
}

// allocateBatch answers the merged requests of all streams.
func (c *coordinator) allocateBatch(request *pb.TimestampRequest) (*pb.TimestampResponse, error) {
	l, err := c.getLeader()
	if err != nil {
		return nil, err
	}
	response := &pb.TimestampResponse{}
	// A history that starts after the allocation has no timeline yet.
	for len(response.Timelines) == 0 && err == nil {
		response.First, err = l.oracle.allocate(request.Count)
		// In this order, no response pairs a history with a timeline of its predecessor.
		response.History = l.getHistory()
		response.Timelines = l.replica.getTimelines()
	}
	response.RelayList = l.oracle.relays.recordLoad(request, time.Now(), l.listRelayCandidates)
	return response, err
}

func (c *coordinator) getClockMilliseconds() uint64 {
	return uint64(max(c.config.Clock().UnixMilli(), 0))
}
