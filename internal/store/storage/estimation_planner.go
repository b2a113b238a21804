package storage

import (
	"cmp"
	"slices"
	"sync"
	"time"

	"github.com/cutwater/cutwater/internal/storage/lsm"
	"github.com/cutwater/cutwater/internal/storage/lsm/compaction"
)

// The policy of garbage estimates. journal/decisions/background-work.md has the measurements.

const (
	// A store makes one seek in each staleSeekInterval for estimates that are stale but not due.
	// That renews those of 400 partitions of 2 GiB in about four hours.
	staleSeekInterval = time.Second / 32
	// burstSeekCount covers about 512 MiB of partitions, so a small store does not wait.
	burstSeekCount = 1024
	// maxBatchSeekCount bounds a job that takes several partitions, which share a pass of the Scheduler.
	maxBatchSeekCount = 1024
)

// selectEstimates returns the partitions whose estimates are due, the most changed first, and then
// those with stale ones, the oldest first.
func selectEstimates(shards []shardStats) []shardPartition {
	var due, stale []shardPartition
	for shardIndex, shard := range shards {
		for index := range shard.partitions {
			switch p := (shardPartition{shardIndex, &shard.partitions[index]}); p.EstimateState {
			case compaction.EstimateDue:
				due = append(due, p)
			case compaction.EstimateStale:
				stale = append(stale, p)
			case compaction.EstimateCurrent:
			}
		}
	}
	compareChanges := func(first, second shardPartition) int { return cmp.Compare(second.ChangedShare, first.ChangedShare) }
	slices.SortFunc(due, compareChanges)
	slices.SortFunc(stale, func(first, second shardPartition) int {
		return cmp.Or(cmp.Compare(first.EstimateTimestamp, second.EstimateTimestamp), compareChanges(first, second))
	})
	return append(due, stale...)
}

// seekBudget limits the rate of the seeks for stale estimates. A nil *seekBudget has no limit.
type seekBudget struct {
	mutex sync.Mutex
	// refillTime is when the budget has burstSeekCount again.
	refillTime time.Time
}

// getDelay returns the time until the next stale estimate, of any size, may be renewed.
func (b *seekBudget) getDelay() time.Duration {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	return max(time.Until(b.refillTime.Add(-burstSeekCount*staleSeekInterval)), 0)
}

// chargeSeeks returns seeks to the budget if seekCount is negative.
func (b *seekBudget) chargeSeeks(seekCount int) {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	if now := time.Now(); b.refillTime.Before(now) {
		b.refillTime = now
	}
	b.refillTime = b.refillTime.Add(time.Duration(seekCount) * staleSeekInterval)
}

func (b *seekBudget) isLimiting(p shardPartition) bool {
	return b != nil && p.EstimateState == compaction.EstimateStale
}

// admitBatch returns the first of candidates, as many as one job may sample now, and charges their seeks.
func (b *seekBudget) admitBatch(candidates []shardPartition) []shardPartition {
	seekCount := 0
	for index, p := range candidates {
		// A stale estimate after the first candidate would overtake older ones of other shards.
		if seekCount += p.EstimateSeekCount; index > 0 && (seekCount > maxBatchSeekCount || b.isLimiting(p)) {
			return candidates[:index]
		}
		if b.isLimiting(p) {
			if b.getDelay() > 0 {
				return nil
			}
			b.chargeSeeks(p.EstimateSeekCount)
		}
	}
	return candidates
}

// refundUrgent returns the seeks for each partition of batch that proved to be mostly garbage. They
// cost a fraction of its collection, and a mass deletion before a restart is thus collected without delay.
func (b *seekBudget) refundUrgent(batch []shardPartition, estimates []*lsm.GarbageEstimate) {
	for index, estimate := range estimates {
		if p := batch[index]; b.isLimiting(p) && max(estimate.ByteShare, estimate.KeyShare) >= urgentGarbageShare {
			b.chargeSeeks(-p.EstimateSeekCount)
		}
	}
}
