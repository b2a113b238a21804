package storage

import (
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/cutwater/cutwater/internal/storage/lsm/compaction"
	"github.com/cutwater/cutwater/internal/storage/lsm/kv"
)

const (
	simulatedTickCount = 1200
	// A collection has mergesPerCollection times the bytes of a merge.
	mergeTickCount, mergesPerCollection = 3, 4
	collectionTickCount                 = mergeTickCount * mergesPerCollection
)

// jobCounts is the number of jobs that have started in one shard.
type jobCounts struct{ mergeCount, collectionCount int }

// simulatePlanner runs one pass in each tick, over shards whose work never ends. Collections
// become due in dueShardIndexes once merges have taken all slots.
func simulatePlanner(p compactionPlanner, dueShardIndexes []int) []jobCounts {
	type runningJob struct {
		compactionJob
		endTick int
	}
	var running []runningJob
	counts := make([]jobCounts, len(p.shards))
	for index := range p.shards {
		p.shards[index].isAvailable, p.shards[index].history = true, new(compactionHistory)
	}
	for tick := range simulatedTickCount {
		running = slices.DeleteFunc(running, func(job runningJob) bool {
			if job.endTick > tick {
				return false
			}
			if p.shards[job.shardIndex].isAvailable = true; job.usesCollectionSlot {
				p.collectionCount--
			} else {
				p.mergeCount--
			}
			return true
		})
		p.jobs = nil
		for _, job := range p.planJobs() {
			if job.kind == jobCollection {
				counts[job.shardIndex].collectionCount++
				running = append(running, runningJob{job, tick + collectionTickCount})
			} else {
				counts[job.shardIndex].mergeCount++
				running = append(running, runningJob{job, tick + mergeTickCount})
			}
		}
		for _, shardIndex := range dueShardIndexes[len(p.dueCollections):] {
			status := &compaction.PartitionStatus{Total: kv.Usage{ByteCount: mergesPerCollection * compaction.MaxBatchBytes}}
			p.dueCollections = append(p.dueCollections, shardPartition{shardIndex, status})
		}
	}
	return counts
}

// One slot has time for 400 merges or 100 collections.
func TestMergesAndCollectionsDoNotStarveEachOther(t *testing.T) {
	t.Parallel()
	merged, unmerged := compactionCandidate{}, compactionCandidate{needsMerge: true, runCount: 20}
	lagging, transferring := compactionCandidate{needsMerge: true, runCount: 60}, compactionCandidate{isTransferring: true}
	for name, test := range map[string]struct {
		shards                            []compactionCandidate
		dueShardIndexes                   []int
		garbageShare, allowedGarbageShare float64
		expected                          []jobCounts
	}{
		"only merges":                {[]compactionCandidate{unmerged, lagging, lagging}, nil, 0, maxGarbageShare, []jobCounts{{}, {400, 0}, {400, 0}}},
		"collections beside merges":  {[]compactionCandidate{merged, unmerged, lagging}, []int{0}, 0.17, maxGarbageShare, []jobCounts{{0, 100}, {1, 0}, {400, 0}}},
		"both in one shard":          {[]compactionCandidate{unmerged}, []int{0}, 0.17, maxGarbageShare, []jobCounts{{200, 50}}},
		"merge behind another shard": {[]compactionCandidate{unmerged, lagging, lagging}, []int{0}, 0.17, maxGarbageShare, []jobCounts{{200, 50}, {400, 0}, {201, 0}}},
		"garbage near its limit":     {[]compactionCandidate{merged, merged}, []int{0, 1}, 0.17, maxGarbageShare, []jobCounts{{0, 100}, {}}},
		"garbage lags":               {[]compactionCandidate{merged, merged, lagging}, []int{0, 1}, 0.3, maxGarbageShare, []jobCounts{{0, 100}, {0, 100}, {400, 0}}},
		"mostly dead file":           {[]compactionCandidate{{needsMerge: true, runCount: 3}}, []int{0}, 0.17, maxGarbageShare, []jobCounts{{1, 100}}},
		"transfer":                   {[]compactionCandidate{transferring}, []int{0}, 0.3, maxGarbageShare, []jobCounts{{}}},
		"transfer from low disk":     {[]compactionCandidate{transferring}, []int{0}, 0.3, lowDiskGarbageShare, []jobCounts{{0, 100}}},
		"low disk":                   {[]compactionCandidate{unmerged}, []int{0}, 0.3, lowDiskGarbageShare, []jobCounts{{80, 80}}},
		"critical disk":              {[]compactionCandidate{unmerged, unmerged}, []int{0, 1}, 0.3, criticalDiskGarbageShare, []jobCounts{{1, 100}, {400, 0}}},
	} {
		planner := compactionPlanner{shards: test.shards, slotCount: 2, garbageShare: test.garbageShare, allowedGarbageShare: test.allowedGarbageShare}
		require.Equal(t, test.expected, simulatePlanner(planner, test.dueShardIndexes), name)
	}
}
