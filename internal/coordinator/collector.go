package coordinator

import (
	"context"
	"sync/atomic"
	"time"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"github.com/cutwater/cutwater/internal/mvcc"
	"github.com/cutwater/cutwater/internal/rpc"
	"github.com/cutwater/cutwater/proto/pb"
)

const (
	// roundsPerRetention sets how far past its retention a version can live.
	roundsPerRetention = 8
	minRoundInterval   = 100 * time.Millisecond
	roundTimeout       = time.Minute
)

// collector advances the safe point, below which the stores drop old versions.
//
// Each round fences every shard at a candidate timestamp, and waits until none
// holds a lock below it. Only the next round makes that candidate the safe point,
// so no outcome record is dropped while a lock anywhere may still need it.
//
// Its state is soft: the shards store their own fence and safe point.
type collector struct {
	*leader
	safePoint atomic.Uint64
	// samples pairs timestamps with the monotonic clock, so that a step of the
	// wall clock neither shortens nor extends the retention.
	samples []timestampSample
	// cleared is the last fence that every shard confirmed.
	cleared uint64
	pins    *pinTable
}

type timestampSample struct {
	time      time.Time
	timestamp uint64
}

func (c *collector) run() {
	rpc.Repeat(c.ctx, max(c.config.Retention/roundsPerRetention, minRoundInterval), func() {
		timestamp, err := c.oracle.allocate(1)
		if err != nil {
			return
		}
		c.samples = append(c.samples, timestampSample{time.Now(), timestamp})
		// The holders of pins need time to renew them with a new leader.
		if time.Since(c.startTime) < pb.PinTTL/2 {
			return
		}
		if fence := c.raiseFence(); fence > c.safePoint.Load() {
			c.runRound(fence)
		}
	})
}

func (c *collector) raiseFence() uint64 {
	now := time.Now()
	for len(c.samples) > 1 && now.Sub(c.samples[1].time) >= c.config.Retention {
		c.samples = c.samples[1:]
	}
	if now.Sub(c.samples[0].time) < c.config.Retention {
		return 0
	}
	fence, revoked := c.pins.raiseFence(c.samples[0].timestamp, now)
	for _, request := range revoked {
		c.Logger.Warn("a pinned snapshot is given up, because a disk is filling", "holder", request.Holder, "snapshot", request.Timestamp)
	}
	return fence
}

func (c *collector) runRound(fence uint64) {
	ctx, cancel := context.WithTimeout(c.ctx, roundTimeout)
	defer cancel()
	request := &pb.Request{Body: &pb.Request_SafePoint{SafePoint: &pb.SafePointCommand{Fence: fence, SafePoint: c.cleared}}}
	if err := c.router.CallSpan(ctx, nil, mvcc.MaxRow, request, nil); err != nil {
		if c.ctx.Err() == nil {
			c.Logger.Warn("garbage collection is held back", "error", err)
		}
		return
	}
	c.safePoint.Store(c.cleared)
	c.cleared = fence
}

// PinSnapshot implements pb.CoordinatorServer.
func (c *coordinator) PinSnapshot(_ context.Context, request *pb.PinRequest) (*pb.Empty, error) {
	l, err := c.getLeader()
	if err != nil {
		return nil, err
	}
	if err := l.collector.pins.update(request, time.Now()); err != nil {
		return nil, status.Error(codes.FailedPrecondition, err.Error())
	}
	return &pb.Empty{}, nil
}
