package oracle

import (
	"math"
	"time"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"github.com/cutwater/cutwater/internal/queue"
	"github.com/cutwater/cutwater/proto/pb"
)

// The ceiling orders the terms of one group, and is lost with it. The limit orders groups:
// the oracle allocates nothing above a timestamp that a majority of some shard's voters has
// on disk. A rebuild hears from a majority of every shard, and starts above all their limits.
// Those stores then stop a former group that reaches them, so its limit rises no further.

const (
	timestampsPerSecond = uint64(time.Second/time.Millisecond) << pb.TimestampCounterBits
	// The stores are asked for a limit of at least limitWindow ahead, in steps of limitStep.
	// Each step costs every store one small file write. A rebuilt oracle can be the sum ahead.
	limitWindow = 10 * timestampsPerSecond
	limitStep   = 5 * timestampsPerSecond
	// limitReserve is how far below the limit the timestamps stop following the clock. It
	// leaves room for the ceiling, and for allocations while no store raises the limit.
	limitReserve = 2 * ceilingWindow
)

var errTimestampLimit = status.Error(codes.Unavailable, "the oracle is waiting for a majority of any shard's stores to raise its timestamp limit")

// GetRequestedLimit returns the value of pb.HeartbeatResponse.TimestampLimit after any rebuild.
func (o *Oracle) GetRequestedLimit() uint64 {
	timestamp := max(o.GetLastTimestamp(), o.term.GetClockMilliseconds()<<pb.TimestampCounterBits)
	return timestamp - timestamp%limitStep + limitStep + limitWindow
}

// RecordStoredLimit takes the limit of a heartbeat that the directory.Tracker has recorded.
func (o *Oracle) RecordStoredLimit(limit uint64) {
	if limit > o.term.State.GetTimestampLimit() {
		queue.Signal(o.limitSignal)
	}
}

// FollowStoredLimits commits each higher limit that the stores report, until the term ends.
func (o *Oracle) FollowStoredLimits() {
	for {
		select {
		case <-o.limitSignal:
		case <-o.term.Context.Done():
			return
		}
		if limit := o.computeStoredLimit(); limit > o.term.State.GetTimestampLimit() {
			_ = o.term.Propose(&pb.CoordinatorCommand{TimestampLimit: limit}) // An error ends the term.
		}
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
// reported. If no quorum is left, all survivors do, so that the shard can be recovered.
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
