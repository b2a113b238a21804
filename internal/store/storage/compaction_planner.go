package storage

import (
	"cmp"
	"slices"

	"github.com/cutwater/cutwater/internal/storage/lsm/compaction"
)

// laggingGarbageShare is the share of garbage from which collections may use one more slot.
const laggingGarbageShare = maxGarbageShare * 17 / 16

type jobKind int

const (
	jobSplit jobKind = iota
	jobMerge
	jobCollection
)

// compactionJob is a compaction that is to start in the shard at shardIndex.
type compactionJob struct {
	shardIndex         int
	kind               jobKind
	usesCollectionSlot bool
	// duePartitions are those of a collection, with the most garbage first.
	duePartitions []shardPartition
}

// compactionHistory divides a shard's time between collections and merges.
type compactionHistory struct {
	// collectedBytes is the size of the first partition of the last collection, and mergeCount
	// the number of merges since.
	collectedBytes, mergeCount int64
}

// compactionCandidate describes a shard to the compactionPlanner.
type compactionCandidate struct {
	isAvailable, isTransferring bool
	needsSplit, needsMerge      bool
	runCount                    int
	history                     *compactionHistory
}

// compactionPlanner assigns the free slots of one pass to compactions. It does no I/O.
type compactionPlanner struct {
	shards         []compactionCandidate
	dueCollections []shardPartition
	// Merges and collections have slotCount slots each, of which mergeCount and collectionCount are in use.
	slotCount, mergeCount, collectionCount int
	// garbageShare is the estimated share of the store's run files, and allowedGarbageShare its limit.
	garbageShare, allowedGarbageShare float64

	jobs []compactionJob
}

// planJobs returns the jobs that are to start, and records them in the histories. While both have
// work, collections use all but one of slotCount slots, and merges one.
func (p *compactionPlanner) planJobs() []compactionJob {
	p.postponeSparseMerges()
	p.fillCollectionSlots(func(shard *compactionCandidate) bool { return !shard.needsSplit && !p.isMergeFirst(shard) })
	p.fillMergeSlots()
	// A collection must not wait for a merge that waits behind those of shards with more runs.
	p.fillCollectionSlots(func(*compactionCandidate) bool { return true })
	return p.jobs
}

// postponeSparseMerges drops the merges that would only free mostly dead files, in shards whose due
// collections may free those too. On a low disk a collection may not fit.
func (p *compactionPlanner) postponeSparseMerges() {
	for _, due := range p.dueCollections {
		if shard := &p.shards[due.shardIndex]; shard.runCount <= compaction.MaxReadRunCount && p.allowedGarbageShare == maxGarbageShare {
			shard.needsMerge = false
		}
	}
}

func (p *compactionPlanner) getCollectionLimit() int {
	switch {
	case p.allowedGarbageShare == criticalDiskGarbageShare:
		// The headroom holds the output of one.
		return 1
	case p.allowedGarbageShare == maxGarbageShare && p.garbageShare >= laggingGarbageShare:
		return p.slotCount
	default:
		return p.slotCount - 1
	}
}

// isMergeFirst reports whether a merge precedes the shard's next collection. A collection makes a
// merge unnecessary, but the other partitions gain runs meanwhile. So merges of about as many bytes follow it.
func (p *compactionPlanner) isMergeFirst(shard *compactionCandidate) bool {
	mergeBytes := shard.history.collectedBytes
	switch p.allowedGarbageShare {
	case criticalDiskGarbageShare:
		// No merge gets space.
		return false
	case lowDiskGarbageShare:
		mergeBytes = min(mergeBytes, compaction.MaxBatchBytes)
	}
	return shard.needsMerge && shard.history.mergeCount*compaction.MaxBatchBytes < mergeBytes
}

// fillCollectionSlots starts the due collections of the selected shards, or the jobs that precede them.
func (p *compactionPlanner) fillCollectionSlots(isSelected func(*compactionCandidate) bool) {
	for _, due := range p.dueCollections {
		shard := &p.shards[due.shardIndex]
		isPaused := shard.isTransferring && p.allowedGarbageShare == maxGarbageShare
		if p.collectionCount >= p.getCollectionLimit() || !shard.isAvailable || isPaused || !isSelected(shard) {
			continue
		}
		if p.collectionCount++; shard.needsSplit || p.isMergeFirst(shard) {
			p.addSplitOrMerge(compactionJob{shardIndex: due.shardIndex, usesCollectionSlot: true})
			continue
		}
		shard.isAvailable, *shard.history = false, compactionHistory{collectedBytes: due.Total.ByteCount}
		p.jobs = append(p.jobs, compactionJob{shardIndex: due.shardIndex, kind: jobCollection, usesCollectionSlot: true, duePartitions: filterByShard(p.dueCollections, due.shardIndex)})
	}
}

// fillMergeSlots starts splits, which are short, and then merges in the shards with the most runs.
func (p *compactionPlanner) fillMergeSlots() {
	var splitIndexes, mergeIndexes []int
	for index, shard := range p.shards {
		if shard.isAvailable && shard.needsSplit {
			splitIndexes = append(splitIndexes, index)
		} else if shard.isAvailable && shard.needsMerge {
			mergeIndexes = append(mergeIndexes, index)
		}
	}
	slices.SortFunc(mergeIndexes, func(first, second int) int { return cmp.Compare(p.shards[second].runCount, p.shards[first].runCount) })
	for _, index := range slices.Concat(splitIndexes, mergeIndexes) {
		if p.mergeCount < max(p.slotCount-p.collectionCount, 1) {
			p.mergeCount++
			p.addSplitOrMerge(compactionJob{shardIndex: index})
		}
	}
}

func (p *compactionPlanner) addSplitOrMerge(job compactionJob) {
	shard := &p.shards[job.shardIndex]
	if shard.isAvailable, job.kind = false, jobSplit; !shard.needsSplit {
		job.kind = jobMerge
		shard.history.mergeCount++
	}
	p.jobs = append(p.jobs, job)
}
