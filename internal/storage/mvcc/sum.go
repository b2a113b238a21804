package mvcc

import (
	"hash/maphash"
	"sync/atomic"

	"github.com/cutwater/cutwater/internal/protocol/rowcodec"
	"github.com/cutwater/cutwater/proto/pb"
)

// maxCachedSumBytes bounds the key and the value of an entry of a SumCache.
const maxCachedSumBytes = 384

// SumCache has recent sums of counters, each in one possible slot. A later read of such a counter
// adds only the newer deltas, and so searches only the runs that have been written since. It is
// safe for concurrent use.
type SumCache struct {
	seed  maphash.Seed
	slots []atomic.Pointer[counterSum]
}

// NewSumCache returns an empty cache. slotCount is positive.
func NewSumCache(slotCount int) *SumCache {
	return &SumCache{seed: maphash.MakeSeed(), slots: make([]atomic.Pointer[counterSum], slotCount)}
}

// SumScope identifies the views that agree on all versions at or below their stable timestamps.
type SumScope struct{ LeaderID, RestoreGeneration uint64 }

// SumOptions lets a Reader use a cache. The zero value uses none.
type SumOptions struct {
	Cache *SumCache
	Scope SumScope
	// StableTimestamp, read before the view was opened, bounds the sums that are cached.
	StableTimestamp uint64
	// SafePoint, read after the view was opened, invalidates the earlier sums: a collection
	// drops the deltas of a counter whose sum is zero there, and leaves no rollup.
	SafePoint uint64
}

// counterSum is the sum of a counter at timestamp. It is immutable once it is in a cache.
type counterSum struct {
	scope        SumScope
	columnPrefix string
	timestamp    uint64
	// value is an encoded rowcodec.Vector.
	value []byte
	// newestTimestamp is that of the newest of termCount entries, which reach back to a rollup.
	newestTimestamp uint64
	termCount       int
}

func (c *SumCache) getSlot(columnPrefix []byte) *atomic.Pointer[counterSum] {
	return &c.slots[maphash.Bytes(c.seed, columnPrefix)%uint64(len(c.slots))]
}

// findCachedSum returns a sum of the current column at or below timestamp, or the zero value.
func (r *Reader) findCachedSum(timestamp uint64) counterSum {
	if r.Sums.Cache != nil {
		cached := r.Sums.Cache.getSlot(r.columnPrefix).Load()
		if cached != nil && cached.scope == r.Sums.Scope && cached.timestamp >= r.Sums.SafePoint && cached.timestamp <= timestamp && cached.columnPrefix == string(r.columnPrefix) {
			return *cached
		}
	}
	return counterSum{}
}

// cacheSum has Close store a sum of the current column, unless a read fails.
func (r *Reader) cacheSum(sum counterSum) {
	if r.Sums.Cache == nil || sum.timestamp > r.Sums.StableTimestamp || len(r.columnPrefix)+len(sum.value) > maxCachedSumBytes {
		return
	}
	if sum.scope = r.Sums.Scope; sum.columnPrefix == "" {
		sum.columnPrefix = string(r.columnPrefix)
	}
	r.foundSums = append(r.foundSums, foundSum{r.Sums.Cache.getSlot(r.columnPrefix), new(sum)})
}

type foundSum struct {
	slot *atomic.Pointer[counterSum]
	sum  *counterSum
}

// computeSum makes the counter the current column, and returns its sum at timestamp.
func (r *Reader) computeSum(row, column []byte, timestamp uint64) counterSum {
	r.selectVersion(rowcodec.FamilyCounter, row, column, timestamp)
	sum := r.findCachedSum(timestamp)
	baseTimestamp := sum.timestamp
	if sum.timestamp = timestamp; timestamp == baseTimestamp ||
		!r.iterator.SeekVersionAfter(r.seekKey, len(r.columnPrefix), baseTimestamp) || r.getKey().getTimestamp() <= baseTimestamp {
		return sum
	}
	sum.newestTimestamp = r.getKey().getTimestamp()
	termCount, hasRollup := r.sumDeltas(baseTimestamp)
	if !hasRollup {
		r.sum, termCount = r.sum.AddEncoded(sum.value), termCount+sum.termCount
	}
	sum.value, sum.termCount = r.sum.AppendEncoded(nil), termCount
	return sum
}

// getSum is Get for a counter.
func (r *Reader) getSum(row, column []byte, timestamp uint64) *pb.Cell {
	sum := r.computeSum(row, column, timestamp)
	if r.cacheSum(sum); r.OnLongSum != nil && sum.termCount >= LongSumLength {
		r.OnLongSum(row, column)
	}
	if len(sum.value) == 0 {
		return &pb.Cell{}
	}
	return r.results.newCell(sum.value, sum.newestTimestamp)
}

// ComputeRollup returns the engine entry that records the sum of a counter at
// timestamp, or nil if that is not a long sum. Nothing may
// commit to the counter at or below timestamp any more.
func (r *Reader) ComputeRollup(row, column []byte, timestamp uint64) (rollup *pb.KeyValue) {
	sum := r.computeSum(row, column, timestamp)
	if sum.termCount >= LongSumLength {
		key := appendVersion(append([]byte(nil), r.columnPrefix...), sum.newestTimestamp, kindRollup)
		rollup, sum.termCount = &pb.KeyValue{Key: key, Value: sum.value}, 1
	}
	r.cacheSum(sum)
	return rollup
}

// sumDeltas sets r.sum to the current and older entries above afterTimestamp, down to the
// first rollup, and returns their number.
func (r *Reader) sumDeltas(afterTimestamp uint64) (termCount int, hasRollup bool) {
	r.sum = r.sum[:0]
	for {
		r.sum = r.sum.AddEncoded(r.getValue())
		if termCount++; r.getKey().getKind() == kindRollup {
			return termCount, true
		}
		if r.iterator.Next(); !r.isInColumn() || r.getKey().getTimestamp() <= afterTimestamp {
			return termCount, false
		}
	}
}
