package oracle

import (
	"math"
	"time"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"github.com/cutwater/cutwater/internal/base/queue"
	"github.com/cutwater/cutwater/internal/protocol/timing"
	"github.com/cutwater/cutwater/proto/pb"
)

// The ceiling orders the terms of one group, and a rollback of the group lowers it. The limit survives that:
// the oracle allocates nothing above a timestamp that a majority of some shard's voters has on disk.
//
// The group commits each limit before it requests it, and a store writes it together with the group's
// position. So a copy of the group that a store accepts has that store's limit, and its new timeline
// starts above it. A recovery starts above the limits of all stores.

const (
	timestampsPerSecond = uint64(time.Second/time.Millisecond) << pb.TimestampCounterBits
	// The stores are asked for a limit of at least limitWindow ahead, in steps of limitStep.
	// Each step costs every store one small file write. A new timeline can be the sum ahead.
	limitWindow = 10 * timestampsPerSecond
	limitStep   = 5 * timestampsPerSecond
	// minLimitWindow is the window and the step above timestamps that are ahead of the clock. Those only
	// count, and need little room. Twice its value, which a new timeline adds, is less than a reboot takes.
	minLimitWindow = timestampsPerSecond / 5
	// limitReserve is how far below the limit the timestamps stop following the clock. It
	// leaves room for the ceiling, and for allocations while no store raises the limit.
	limitReserve = 2 * ceilingWindow
	// limitCommitTimeout bounds a heartbeat's wait for the commit of a limit, so that the store's
	// next heartbeat arrives within timing.StoreSuspectTimeout.
	limitCommitTimeout = timing.StoreSuspectTimeout - 2*timing.StoreHeartbeatInterval
)

var errTimestampLimit = status.Error(codes.Unavailable, "the oracle is waiting for a majority of any shard's stores to raise its timestamp limit")

// RenewRequestedLimit returns the value of pb.HeartbeatResponse.TimestampLimit.
// It waits for a commit only if the timestamps or the clock have reached the previous value, and
// no such commit is overdue.
func (o *Oracle) RenewRequestedLimit() uint64 {
	if requested := o.term.State.GetRequestedTimestampLimit(); requested <= max(o.GetLastTimestamp(), o.getClockTimestamp()) && !o.isLimitCommitOverdue() {
		o.commitLimitsWithTimeout()
	} else if requested < o.computeRequestedLimit() {
		queue.Signal(o.limitSignal)
	}
	return o.term.State.GetRequestedTimestampLimit()
}

// commitLimitsWithTimeout returns after limitCommitTimeout at the latest. The commit then continues.
func (o *Oracle) commitLimitsWithTimeout() {
	done := make(chan struct{})
	go func() {
		defer close(done)
		o.commitLimits()
	}()
	select {
	case <-done:
	case <-time.After(limitCommitTimeout):
	}
}

func (o *Oracle) isLimitCommitOverdue() bool {
	proposalTime := o.limitProposalTime.Load()
	return proposalTime != nil && time.Since(*proposalTime) >= limitCommitTimeout
}

func (o *Oracle) computeRequestedLimit() uint64 {
	now, last := o.getClockTimestamp(), o.GetLastTimestamp()
	return max(now-now%limitStep+limitStep+limitWindow, last-last%minLimitWindow+2*minLimitWindow)
}

func (o *Oracle) getClockTimestamp() uint64 {
	return o.term.GetClockMilliseconds() << pb.TimestampCounterBits
}

// GetTimestampDelay returns how far the limit holds new timestamps behind the clock. It is negative
// while they are ahead of it, and only count.
func (o *Oracle) GetTimestampDelay() time.Duration {
	last, limit := o.GetLastTimestamp(), o.term.State.GetTimestampLimit()
	if limit < limitReserve {
		return 0
	}
	now := o.getClockTimestamp()
	return pb.GetTimestampTime(now).Sub(pb.GetTimestampTime(max(min(now, limit-limitReserve), last)))
}

// RecordStoredLimit takes the limit of a heartbeat that the directory.Tracker has recorded.
func (o *Oracle) RecordStoredLimit(limit uint64) {
	if limit > o.term.State.GetTimestampLimit() {
		queue.Signal(o.limitSignal)
	}
}

// RunLimitCommits commits each higher limit that is due or that the stores report, until the term ends.
func (o *Oracle) RunLimitCommits() {
	for {
		select {
		case <-o.limitSignal:
			o.commitLimits()
		case <-o.term.Context.Done():
			return
		}
	}
}

func (o *Oracle) commitLimits() {
	state, command := o.term.State, &pb.CoordinatorCommand{TimestampLimit: o.computeStoredLimit(), RequestedTimestampLimit: o.computeRequestedLimit()}
	if command.TimestampLimit > state.GetTimestampLimit() || command.RequestedTimestampLimit > state.GetRequestedTimestampLimit() {
		o.limitProposalTime.CompareAndSwap(nil, new(time.Now()))
		_ = o.term.Propose(command) // An error ends the term.
		o.limitProposalTime.Store(nil)
	}
}

// newSurvivorFilter returns whether a member's store is not declared lost.
func (o *Oracle) newSurvivorFilter() func(*pb.Member) bool {
	isLost := map[uint64]bool{}
	for _, store := range o.term.State.GetDirectory().GetStores() {
		isLost[store.NodeId] = store.IsLost
	}
	return func(member *pb.Member) bool { return !isLost[member.NodeId] }
}

// computeStoredLimit returns the greatest limit that a quorum of some shard has
// reported. If no quorum is left, all survivors do, so that the cluster can still report its status.
func (o *Oracle) computeStoredLimit() (limit uint64) {
	isSurvivor, shards := o.newSurvivorFilter(), o.term.State.ListShards(nil, math.MaxInt)
	heartbeats := o.stores.CopyHeartbeats()
	for _, shard := range shards {
		getValue, lostLimit := shard.Membership.GetQuorumValue, uint64(0)
		if !shard.Membership.HasMemberQuorum(isSurvivor) {
			getValue, lostLimit = shard.Membership.GetUnanimousValue, math.MaxUint64
		}
		shardLimit := getValue(func(member *pb.Member) uint64 {
			if isSurvivor(member) {
				return heartbeats[member.NodeId].TimestampLimit
			}
			return lostLimit
		})
		// Otherwise no voter survives.
		if shardLimit != math.MaxUint64 {
			limit = max(limit, shardLimit)
		}
	}
	return limit
}
