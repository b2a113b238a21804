// Package gc advances the safe point of garbage collection, and keeps pinned snapshots readable.
package gc

import (
	"cmp"
	"context"
	"sync/atomic"
	"time"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"github.com/cutwater/cutwater/internal/coordinator/leadership"
	"github.com/cutwater/cutwater/internal/coordinator/oracle"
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

// Collector advances the safe point, below which the stores drop old versions.
//
// Each round fences every shard at a candidate timestamp, and waits until none
// holds a lock below it. Only the next round makes that candidate the safe point,
// so no outcome record is dropped while a lock anywhere may still need it.
//
// Its state is replicated, so that each leader continues where the last one stopped. Only the
// pins are soft. It measures time with monotonic clocks, so that a step of the wall clock
// neither shortens nor extends the retention.
type Collector struct {
	term      *leadership.Term
	oracle    *oracle.Oracle
	retention time.Duration
	safePoint atomic.Uint64
	pins      *pinTable
	// state belongs to Run.
	state *pb.CollectorState
}

// NewCollector returns a collector that keeps each snapshot readable for retention.
func NewCollector(term *leadership.Term, oracle *oracle.Oracle, retention time.Duration) *Collector {
	return &Collector{term: term, oracle: oracle, retention: retention, pins: newPinTable()}
}

// Run returns when the term ends.
func (c *Collector) Run() {
	c.state = cmp.Or(c.term.State.GetCollectorState().CloneVT(), &pb.CollectorState{})
	c.safePoint.Store(c.state.SafePoint)
	roundInterval := max(c.retention/roundsPerRetention, minRoundInterval)
	// The holders of pins need time to renew them with a new leader.
	renewalDelay := min(max(c.retention, timing.PinTTL/2), timing.PinTTL)
	ticksPerRound := (roundInterval + maxTickInterval - 1) / maxTickInterval
	earlierTermsNs, isRoundDue := c.state.ElapsedNs, true
	rpc.Repeat(c.term.Context, (roundInterval+ticksPerRound-1)/ticksPerRound, func() {
		timestamp, err := c.oracle.Allocate(1)
		if err != nil {
			return
		}
		termDuration := time.Since(c.term.StartTime)
		c.state.ElapsedNs = earlierTermsNs + termDuration.Nanoseconds()
		if samples := c.state.Samples; len(samples) == 0 || c.getAge(samples[len(samples)-1]) >= roundInterval {
			c.state.Samples, isRoundDue = append(samples, &pb.CollectorState_Sample{ElapsedNs: c.state.ElapsedNs, Timestamp: timestamp}), true
		}
		for len(c.state.Samples) > 1 && c.getAge(c.state.Samples[1]) >= c.retention {
			c.state.Samples = c.state.Samples[1:]
		}
		startsRound := isRoundDue && termDuration >= renewalDelay && c.getAge(c.state.Samples[0]) >= c.retention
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

func (c *Collector) getAge(sample *pb.CollectorState_Sample) time.Duration {
	return time.Duration(c.state.ElapsedNs - sample.ElapsedNs)
}

func (c *Collector) saveProgress() error {
	return c.term.Propose(&pb.CoordinatorCommand{Collector: c.state})
}

func (c *Collector) raiseFence() {
	fence, revoked := c.pins.raiseFence(c.state.Samples[0].Timestamp, time.Now())
	for _, request := range revoked {
		c.term.Logger.Warn("a pinned snapshot is released, because a disk is filling", "holder", request.Holder, "snapshot", request.Timestamp)
	}
	c.state.Fence = max(c.state.Fence, fence)
}

func (c *Collector) runRound() {
	ctx, cancel := context.WithTimeout(c.term.Context, roundTimeout)
	defer cancel()
	request := &pb.Request{Body: &pb.Request_SafePoint{SafePoint: &pb.SafePointCommand{Fence: c.state.Fence, SafePoint: c.state.ClearedFence}}}
	if err := c.term.Router.CallSpan(ctx, nil, rowcodec.MaxRow, request, nil); err != nil {
		if c.term.Context.Err() == nil {
			c.term.Logger.Warn("garbage collection is held back", "error", err)
		}
		return
	}
	c.state.SafePoint, c.state.ClearedFence = c.state.ClearedFence, c.state.Fence
	c.safePoint.Store(c.state.SafePoint)
	_ = c.saveProgress() // If the term has ended, the next leader repeats the round.
}

// PinSnapshot takes, renews or releases a pin.
func (c *Collector) PinSnapshot(request *pb.PinRequest) error {
	c.pins.raiseFloor(max(c.term.State.GetCollectorState().GetFence(), c.term.State.GetHistory().StartTimestamp))
	if err := c.pins.update(request, time.Now()); err != nil {
		return status.Error(codes.FailedPrecondition, err.Error())
	}
	// The successor of a deposed leader may have raised the fence.
	return c.term.ConfirmLeadership()
}

// RecordHeartbeat takes the safe point and the disk space of a store.
func (c *Collector) RecordHeartbeat(request *pb.HeartbeatRequest) {
	c.pins.raiseFloor(request.SafePoint)
	c.pins.recordDisk(request.Store.GetNodeId(), request.Disk, request.LastTimestamp)
}

// AddStatus sets the safe point of cluster, and the pins that hold it back.
func (c *Collector) AddStatus(cluster *pb.ClusterStatus) {
	cluster.SafePoint, cluster.Pins = c.safePoint.Load(), c.pins.listHolding()
}
