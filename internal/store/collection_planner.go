package store

import (
	"cmp"
	"time"

	"github.com/cutwater/cutwater/internal/lsm"
	"github.com/cutwater/cutwater/proto/pb"
)

const (
	// A shard is collected once this fraction of its keys or bytes has not been
	// examined. That bounds its garbage, and makes rewriting cost a constant per write.
	uncollectedDivisor = 2
	// lowDiskUncollectedDivisor trades four times the rewriting for a seventh of the garbage.
	lowDiskUncollectedDivisor = 8
	// maxCollectionDelay is how far the safe point passes a write before that alone causes
	// a collection: a small write may hide a large version. It is a day, in timestamps.
	maxCollectionDelay = uint64(24*time.Hour/time.Millisecond) << pb.TimestampCounterBits
)

// collectionPlanner decides when a replica collects its garbage: once a large share of
// the shard is unexamined, or any of it has been for long. Each collection resets it to
// the zero value.
type collectionPlanner struct {
	// isDiskLow is set before each call of isDue.
	isDiskLow bool
	// planned is nil unless a large share is unexamined.
	planned *plannedCollection
	// overdueSafePoint, if not zero, is the safe point from which any unexamined key
	// causes a collection.
	overdueSafePoint uint64
}

// plannedCollection waits for the safe point to pass the writes that caused it.
type plannedCollection struct {
	safePoint   uint64
	uncollected lsm.Usage
}

// isDue is called in each storage round, and advances the plan.
func (p *collectionPlanner) isDue(state *pb.ShardState, summary lsm.Summary) bool {
	if p.isWorthCollecting(summary.Uncollected, summary.Total) {
		return p.isDueByShare(state, summary)
	}
	p.planned = nil
	return summary.Uncollected.KeyCount > 0 && p.isDueByAge(state)
}

// isDueByShare reports whether enough of the shard is both unexamined and below the
// safe point. A small shard is not worth waiting for that share.
func (p *collectionPlanner) isDueByShare(state *pb.ShardState, summary lsm.Summary) bool {
	if p.planned != nil {
		if state.SafePoint < p.planned.safePoint {
			return false
		}
		if p.isWorthCollecting(p.planned.uncollected, summary.Total) || summary.Total.ByteCount <= smallMemtableBytes {
			return true
		}
	}
	p.planned = &plannedCollection{safePoint: state.MaxTimestamp, uncollected: summary.Uncollected}
	return state.SafePoint >= state.MaxTimestamp
}

func (p *collectionPlanner) isDueByAge(state *pb.ShardState) bool {
	p.overdueSafePoint = cmp.Or(p.overdueSafePoint, state.MaxTimestamp+maxCollectionDelay)
	return state.SafePoint >= p.overdueSafePoint
}

func (p *collectionPlanner) isWorthCollecting(uncollected, total lsm.Usage) bool {
	divisor := int64(uncollectedDivisor)
	if p.isDiskLow {
		divisor = lowDiskUncollectedDivisor
	}
	return uncollected.KeyCount > 0 &&
		(uncollected.KeyCount*divisor >= total.KeyCount || uncollected.ByteCount*divisor >= total.ByteCount)
}
