package coordinator

import (
	"cmp"
	"context"
	"sync/atomic"
	"time"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"github.com/cutwater/cutwater/internal/rowcodec"
	"github.com/cutwater/cutwater/internal/rpc"
	"github.com/cutwater/cutwater/internal/timing"
	"github.com/cutwater/cutwater/proto/pb"
)

const (
	// roundsPerRetention sets how far past its retention a version can live.
	roundsPerRetention = 8
	minRoundInterval   = 100 * time.Millisecond
	roundTimeout       = time.Minute
	// maxTickInterval is how much of the elapsed time a change of the leader can lose.
	maxTickInterval = 5 * time.Second
)

// collector advances the safe point, below which the stores drop old versions.
//
// Each round fences every shard at a candidate timestamp, and waits until none
// holds a lock below it. Only the next round makes that candidate the safe point,
// so no outcome record is dropped while a lock anywhere may still need it.
//
// Its state is replicated, so that each leader continues where the last one stopped. Only the
// pins are soft. It measures time with monotonic clocks, so that a step of the wall clock
// neither shortens nor extends the retention.
type collector struct {
	*leader
	safePoint atomic.Uint64
	pins      *pinTable
	// state belongs to run.
	state *pb.CollectorState
}

func (r *replica) getCollectorState() *pb.CollectorState {
	r.mutex.RLock()
	defer r.mutex.RUnlock()
	return r.state.Collector
}

func (c *collector) run() {
	c.state = cmp.Or(c.replica.getCollectorState().CloneVT(), &pb.CollectorState{})
	c.safePoint.Store(c.state.SafePoint)
	roundInterval := max(c.config.Retention/roundsPerRetention, minRoundInterval)
	// The holders of pins need time to renew them with a new leader.
	renewalDelay := min(max(c.config.Retention, timing.PinTTL/2), timing.PinTTL)
	ticksPerRound := (roundInterval + maxTickInterval - 1) / maxTickInterval
	earlierTermsNs, isRoundDue := c.state.ElapsedNs, true
	rpc.Repeat(c.ctx, (roundInterval+ticksPerRound-1)/ticksPerRound, func() {
		timestamp, err := c.oracle.allocate(1)
		if err != nil {
			return
		}
		termDuration := time.Since(c.startTime)
		c.state.ElapsedNs = earlierTermsNs + termDuration.Nanoseconds()
		if samples := c.state.Samples; len(samples) == 0 || c.getAge(samples[len(samples)-1]) >= roundInterval {
			c.state.Samples, isRoundDue = append(samples, &pb.CollectorState_Sample{ElapsedNs: c.state.ElapsedNs, Timestamp: timestamp}), true
		}
		for len(c.state.Samples) > 1 && c.getAge(c.state.Samples[1]) >= c.config.Retention {
			c.state.Samples = c.state.Samples[1:]
		}
		startsRound := isRoundDue && termDuration >= renewalDelay && c.getAge(c.state.Samples[0]) >= c.config.Retention
		if startsRound {
			isRoundDue = false
			c.raiseFence()
		}
		// The fence is stored first, so that later leaders refuse the pins below it.
		if c.saveProgress() == nil && startsRound && c.state.Fence > c.state.SafePoint {
			c.runRound()
		}
	})
}

func (c *collector) getAge(sample *pb.CollectorState_Sample) time.Duration {
	return time.Duration(c.state.ElapsedNs - sample.ElapsedNs)
}

func (c *collector) saveProgress() error {
	return c.propose(&pb.CoordinatorCommand{Collector: c.state}, nil)
}

func (c *collector) raiseFence() {
	fence, revoked := c.pins.raiseFence(c.state.Samples[0].Timestamp, time.Now())
	for _, request := range revoked {
		c.Logger.Warn("a pinned snapshot is given up, because a disk is filling", "holder", request.Holder, "snapshot", request.Timestamp)
	}
	c.state.Fence = max(c.state.Fence, fence)
}

func (c *collector) runRound() {
	ctx, cancel := context.WithTimeout(c.ctx, roundTimeout)
	defer cancel()
	request := &pb.Request{Body: &pb.Request_SafePoint{SafePoint: &pb.SafePointCommand{Fence: c.state.Fence, SafePoint: c.state.ClearedFence}}}
	if err := c.router.CallSpan(ctx, nil, rowcodec.MaxRow, request, nil); err != nil {
		if c.ctx.Err() == nil {
			c.Logger.Warn("garbage collection is held back", "error", err)
		}
		return
	}
	c.state.SafePoint, c.state.ClearedFence = c.state.ClearedFence, c.state.Fence
	c.safePoint.Store(c.state.SafePoint)
	_ = c.saveProgress() // If the term has ended, the next leader repeats the round.
}

// PinSnapshot implements pb.CoordinatorServer.
func (c *coordinator) PinSnapshot(_ context.Context, request *pb.PinRequest) (*pb.Empty, error) {
	l, err := c.getLeader()
	if err != nil {
		return nil, err
	}
	l.collector.pins.raiseFloor(max(l.replica.getCollectorState().GetFence(), l.getHistory().StartTimestamp))
	if err := l.collector.pins.update(request, time.Now()); err != nil {
		return nil, status.Error(codes.FailedPrecondition, err.Error())
	}
	// The successor of a deposed leader may have raised the fence.
	return &pb.Empty{}, l.confirm()
}
