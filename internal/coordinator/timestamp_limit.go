package coordinator

import (
	"math"
	"time"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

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

// getTimestampLimit returns the greatest timestamp that may be allocated.
func (r *replica) getTimestampLimit() uint64 {
	r.mutex.RLock()
	defer r.mutex.RUnlock()
	if r.state.FirstShard == nil && r.state.Rebuild == nil {
		// A cluster without a shard cannot be rebuilt.
		return math.MaxUint64
	}
	return r.state.TimestampLimit
}

// getRequestedLimit returns the value of pb.HeartbeatResponse.TimestampLimit, which is
// zero during a rebuild.
func (l *leader) getRequestedLimit() uint64 {
	if !l.hasState.Load() {
		return 0
	}
	timestamp := max(l.oracle.getLastTimestamp(), l.getClockMilliseconds()<<pb.TimestampCounterBits)
	return timestamp - timestamp%limitStep + limitStep + limitWindow
}

// followStoredLimits commits each higher limit that the stores report, until the term ends.
func (l *leader) followStoredLimits() {
	for {
		select {
		case <-l.limitSignal:
		case <-l.ctx.Done():
			return
		}
		if limit := l.computeStoredLimit(); limit > l.replica.getTimestampLimit() {
			_ = l.propose(&pb.CoordinatorCommand{TimestampLimit: limit}, nil) // An error ends the term.
		}
	}
}

// newSurvivorFilter returns whether a member's store is not declared lost.
func (l *leader) newSurvivorFilter() func(*pb.Member) bool {
	isLost := map[uint64]bool{}
	for _, store := range l.replica.getDirectory().GetStores() {
		isLost[store.NodeId] = store.IsLost
	}
	return func(member *pb.Member) bool { return !isLost[member.NodeId] }
}

// computeStoredLimit returns the greatest limit that a quorum of some shard has
// reported. If no quorum is left, all survivors do, so that the shard can be recovered.
func (l *leader) computeStoredLimit() (limit uint64) {
	isSurvivor, shards := l.newSurvivorFilter(), l.replica.listShards(nil, math.MaxInt)
	l.mutex.Lock()
	defer l.mutex.Unlock()
	for _, shard := range shards {
		getValue, lostLimit := shard.Membership.GetQuorumValue, uint64(0)
		if !shard.Membership.HasMemberQuorum(isSurvivor) {
			getValue, lostLimit = shard.Membership.GetUnanimousValue, math.MaxUint64
		}
		shardLimit := getValue(func(member *pb.Member) uint64 {
			if isSurvivor(member) {
				return l.heartbeats[member.NodeId].timestampLimit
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
