// Package gc advances the safe point of garbage collection, and keeps pinned snapshots readable.
package gc

import (
	"cmp"
	"context"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"github.com/cutwater/cutwater/internal/base/queue"
	"github.com/cutwater/cutwater/internal/coordinator/leadership"
	"github.com/cutwater/cutwater/internal/coordinator/oracle"
	"github.com/cutwater/cutwater/internal/network/rpc"
	"github.com/cutwater/cutwater/internal/protocol/rowcodec"
	"github.com/cutwater/cutwater/internal/protocol/timing"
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
// pins, unlike the feeds and a summary of the leases, are soft. It measures time with monotonic clocks, so that a step of the wall clock
// neither shortens nor extends the retention.
type Collector struct {
	term        *leadership.Term
	oracle      *oracle.Oracle
	retention   time.Duration
	flushes     flushMeter
	pins        *pinTable
	inheritance sync.Once

	// lowDiskTime is that of the last heartbeat with a disk that is low on space, or nil.
	lowDiskTime atomic.Pointer[time.Time]

	// leaseChangeCount counts the calls of storeLeases, of which the first storedLeaseChangeCount are
	// in the log. leaseMutex guards the latter, and is locked before mutex.
	leaseChangeCount       atomic.Uint64
	leaseMutex             queue.LongMutex
	storedLeaseChangeCount uint64

	// mutex guards the fields below, and is held while state is replicated. So the log has the
	// changes of the feeds and of the fence in the order in which they were decided.
	mutex queue.LongMutex
	// feedWarningTimes is keyed by the name of the feed.
	feedWarningTimes map[string]time.Time
	// state is nil until the first updateState.
	state          *pb.CollectorState
	earlierTermsNs int64
}

// NewCollector returns a collector that keeps each snapshot readable for retention.
func NewCollector(term *leadership.Term, oracle *oracle.Oracle, retention time.Duration) *Collector {
	return &Collector{term: term, oracle: oracle, retention: retention, pins: newPinTable(), flushes: flushMeter{totalByNodeID: map[uint64]uint64{}}}
}

// Run returns when the term ends.
func (c *Collector) Run() {
	roundInterval := max(c.retention/roundsPerRetention, minRoundInterval)
	// The holders of pins need time to renew them with a new leader.
	renewalDelay := min(max(c.retention, timing.PinTTL/2), timing.PinTTL)
	ticksPerRound := (roundInterval + maxTickInterval - 1) / maxTickInterval
	isRoundDue := true
	rpc.Repeat(c.term.Context, (roundInterval+ticksPerRound-1)/ticksPerRound, func() {
		var round *pb.SafePointCommand
		// The fence is stored first, so that later leaders refuse the pins below it.
		err := c.updateState(func(now *sample) error {
			if samples := c.state.Samples; len(samples) == 0 || c.getAge(samples[len(samples)-1]) >= roundInterval {
				c.state.Samples, isRoundDue = append(samples, now), true
			}
			for len(c.state.Samples) > 1 && c.getAge(c.state.Samples[1]) >= c.retention {
				c.state.Samples = c.state.Samples[1:]
			}
			if isRoundDue && time.Since(c.term.StartTime) >= renewalDelay && c.getAge(c.state.Samples[0]) >= c.retention {
				isRoundDue = false
				if c.raiseFence(); c.state.Fence > c.state.SafePoint {
					round = &pb.SafePointCommand{Fence: c.state.Fence, SafePoint: c.state.ClearedFence}
				}
			}
			c.expireFeeds()
			return nil
		})
		if err == nil && round != nil {
			c.runRound(round)
		}
	})
}

func (c *Collector) getAge(earlier *sample) time.Duration {
	return time.Duration(c.state.ElapsedNs - earlier.ElapsedNs)
}

// updateState calls change with a new sample, and replicates c.state unless that fails.
func (c *Collector) updateState(change func(now *sample) error) error {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	timestamp, err := c.oracle.Allocate(1)
	if err != nil {
		return err
	}
	if c.state == nil {
		c.state = cmp.Or(c.term.State.GetCollectorState().CloneVT(), &pb.CollectorState{})
		c.earlierTermsNs = c.state.ElapsedNs
	}
	c.inheritLeases()
	c.state.ElapsedNs = c.earlierTermsNs + time.Since(c.term.StartTime).Nanoseconds()
	c.state.InheritedLeases = c.pins.listLeases(time.Now())
	c.state.FlushedBytes += c.flushes.takeIncrease()
	if err := change(&sample{ElapsedNs: c.state.ElapsedNs, Timestamp: timestamp, FlushedBytes: c.state.FlushedBytes}); err != nil {
		return err
	}
	return c.saveState()
}

// inheritLeases precedes the first use of c.pins for a lease, which it would otherwise undo.
func (c *Collector) inheritLeases() {
	c.inheritance.Do(func() { c.pins.inheritLeases(c.term.State.GetCollectorState().GetInheritedLeases(), c.term.StartTime) })
}

func (c *Collector) saveState() error {
	return c.term.Propose(&pb.CoordinatorCommand{Collector: c.state})
}

func (c *Collector) raiseFence() {
	c.state.YieldedBelow = c.pins.raiseYield(c.state.YieldedBelow)
	fence, revoked := c.pins.raiseFence(c.state.Samples[0].Timestamp, time.Now(), c.listFeedTimestamps()...)
	for _, request := range revoked {
		c.term.Logger.Warn("a pinned snapshot is released, because a disk is filling", "holder", request.Holder, "snapshot", request.Timestamp)
	}
	c.state.Fence = max(c.state.Fence, fence)
}

func (c *Collector) runRound(round *pb.SafePointCommand) {
	ctx, cancel := context.WithTimeout(c.term.Context, roundTimeout)
	defer cancel()
	if err := c.term.Router.CallSpan(ctx, nil, rowcodec.MaxRow, &pb.Request{Body: &pb.Request_SafePoint{SafePoint: round}}, nil); err != nil {
		if c.term.Context.Err() == nil {
			c.term.Logger.Warn("garbage collection is held back", "error", err)
		}
		return
	}
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.state.SafePoint, c.state.ClearedFence = round.SafePoint, round.Fence
	_ = c.saveState() // If the term has ended, the next leader repeats the round.
}

// checkReadable refuses a timestamp that no new feed could keep readable. The caller holds c.mutex.
func (c *Collector) checkReadable(timestamp uint64) error {
	if fence := max(c.state.Fence, c.term.State.GetHistory().StartTimestamp); timestamp < fence {
		return status.Errorf(codes.FailedPrecondition, "timestamp %d is below the garbage collection fence %d", timestamp, fence)
	}
	return nil
}

// PinSnapshot takes, renews or releases a pin.
func (c *Collector) PinSnapshot(request *pb.PinRequest) error {
	c.inheritLeases()
	c.pins.raiseFloor(max(c.term.State.GetCollectorState().GetFence(), c.term.State.GetHistory().StartTimestamp))
	if err := c.pins.update(request, time.Now()); err != nil {
		return status.Error(codes.FailedPrecondition, err.Error())
	}
	// A lease may outlive its holder, so the next leader needs it. The stored time is up to a tick old.
	// Another holder's lease covers nothing, since that holder can release it.
	coversRequest := func(stored *pb.PinRequest) bool {
		return (stored.PinId == request.PinId || stored.PinId == c.pins.summaryPinID) &&
			stored.Timestamp <= request.Timestamp && stored.TtlNs >= maxTickInterval.Nanoseconds()+request.TtlNs
	}
	// It needs the release too, unless the stored lease is about to end.
	isReleased := func(stored *pb.PinRequest) bool {
		return request.Timestamp == 0 && stored.PinId == request.PinId && stored.TtlNs > (timing.PinTTL+leaseSlack).Nanoseconds()
	}
	storedLeases := c.term.State.GetCollectorState().GetInheritedLeases()
	if isLease(request) && !slices.ContainsFunc(storedLeases, coversRequest) || slices.ContainsFunc(storedLeases, isReleased) {
		return c.storeLeases()
	}
	// The successor of a deposed leader may have raised the fence.
	return c.term.ConfirmLeadership()
}

// storeLeases returns once a log entry has the changes of c.pins that precede the call. Concurrent
// calls share one entry, and only one of them at a time waits for c.mutex.
func (c *Collector) storeLeases() error {
	changeNumber := c.leaseChangeCount.Add(1)
	c.leaseMutex.Lock()
	defer c.leaseMutex.Unlock()
	if changeNumber <= c.storedLeaseChangeCount {
		return nil
	}
	// updateState lists the leases after this load.
	changeCount := c.leaseChangeCount.Load()
	if err := c.updateState(func(*sample) error { return nil }); err != nil {
		return err
	}
	c.storedLeaseChangeCount = changeCount
	return nil
}

// RecordHeartbeat takes the safe point, the flushed bytes and the disk space of a store.
func (c *Collector) RecordHeartbeat(request *pb.HeartbeatRequest) {
	c.pins.raiseFloor(request.SafePoint)
	c.flushes.recordTotal(request.Store.GetNodeId(), request.Events[pb.EventFlushedBytes])
	c.pins.recordDisk(request.Store.GetNodeId(), request.Disk, request.LastTimestamp)
	if request.Disk.GetLevel() != pb.DiskStatus_OK {
		c.lowDiskTime.Store(new(time.Now()))
	}
}

// AddStatus sets the safe point of cluster, the pins that hold it back, and the feeds.
func (c *Collector) AddStatus(cluster *pb.ClusterStatus) {
	state := c.term.State.GetCollectorState()
	cluster.SafePoint, cluster.Pins, cluster.Feeds = state.GetSafePoint(), c.pins.listHolding(), listFeedStatuses(state)
}
