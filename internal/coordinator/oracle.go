package coordinator

import (
	"context"
	"sync"
	"sync/atomic"
	"time"

	"google.golang.org/grpc"

	"github.com/cutwater/cutwater/proto/pb"
)

const (
	// ceilingWindow is how far the ceiling is committed ahead of the clock. A new
	// leader's timestamps can be that far ahead.
	ceilingWindow = uint64(time.Second/time.Millisecond) << pb.TimestampCounterBits
	// slowCommitDuration is half that window, which is what remains when a raise begins.
	slowCommitDuration = 500 * time.Millisecond
	// ceilingMargin keeps the ceiling ahead of the timestamps while the clock is behind them.
	ceilingMargin = 10 << pb.TimestampCounterBits
)

// oracle allocates the timestamps of one term, from memory, below a ceiling that
// has been committed. Each term starts above the ceilings of all earlier ones.
type oracle struct {
	leader    *leader
	isRaising atomic.Bool
	relays    relayPlanner

	mutex         sync.Mutex
	last, ceiling uint64
	// isCommitSlow is set if the last raise took slowCommitDuration. The timestamps then fall
	// behind the clock, which would pass each ceiling before it is committed.
	isCommitSlow bool
}

func newOracle(l *leader, committedCeiling uint64) *oracle {
	return &oracle{leader: l, last: committedCeiling, ceiling: committedCeiling}
}

// allocate returns the first of count consecutive timestamps.
func (o *oracle) allocate(count uint64) (uint64, error) {
	if err := o.leader.awaitOracle(); err != nil {
		return 0, err
	}
	// Without this, a deposed leader would hand out timestamps below ones that its
	// successor has handed out already.
	if err := o.leader.confirm(); err != nil {
		return 0, err
	}
	for {
		limit := o.leader.replica.getTimestampLimit()
		now := min(o.leader.getClockMilliseconds()<<pb.TimestampCounterBits, max(limit, limitReserve)-limitReserve)
		o.mutex.Lock()
		target := now
		if o.isCommitSlow {
			target = min(now, max(o.ceiling, ceilingWindow/2)-ceilingWindow/2)
		}
		first := pb.SkipTaggedTimestamps(max(o.last+1, target), count)
		last, ceiling := first+count-1, o.ceiling
		if last <= min(ceiling, limit) {
			o.last = last
		}
		o.mutex.Unlock()
		if last > limit {
			return 0, errTimestampLimit
		}
		nextCeiling := max(now+ceilingWindow, last+ceilingMargin)
		if last > ceiling {
			if err := o.raiseCeiling(nextCeiling); err != nil {
				return 0, err
			}
			continue
		}
		if now+ceilingWindow/2 > ceiling && o.isRaising.CompareAndSwap(false, true) {
			go func() {
				defer o.isRaising.Store(false)
				_ = o.raiseCeiling(nextCeiling)
			}()
		}
		return first, nil
	}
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
	l.oracle.advance(request.Timestamp)
	// An allocation commits a ceiling above the timestamp, for later terms.
	_, err = l.oracle.allocate(1)
	return &pb.Empty{}, err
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
	first, err := l.oracle.allocate(request.Count)
	return &pb.TimestampResponse{First: first, History: l.getHistory(), RelayList: l.oracle.relays.recordLoad(request, time.Now(), l.listRelayCandidates)}, err
}

func (c *coordinator) getClockMilliseconds() uint64 {
	return uint64(max(c.config.Clock().UnixMilli(), 0))
}
