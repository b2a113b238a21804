package compaction

import (
	"slices"

	"github.com/cutwater/cutwater/internal/storage/lsm"
	"github.com/cutwater/cutwater/internal/storage/lsm/kv"
	"github.com/cutwater/cutwater/internal/storage/lsm/table"
)

const (
	// An estimate is due once its partition's progress has grown by resampleShare of its size,
	// which takes new keys of half that share. oldResampleShare applies from Collector.StaleTimestamp.
	resampleShare, oldResampleShare = 1.0 / 4, 1.0 / 16
	// maxResampleBytes makes that sooner in a large partition, where it costs little.
	maxResampleBytes = 256 << 20
	// seekCostBytes is the block size at which a seek counts once in PartitionStatus.EstimateSeekCount.
	seekCostBytes = 4 << 10
)

// Filter passes to emit the entries that are to stay of those in a view, which has whole rows.
// It reads them with one call of Visit.
type Filter func(view *lsm.View, emit lsm.Visitor) error

// Collector defines the garbage of a tree.
type Collector struct {
	// Filter examines the keys up to Timestamp. Nothing is garbage while that is zero.
	Timestamp uint64
	Filter    Filter
	// NewGarbageDigest, given Timestamp, checks each collection. If it is nil, Filter must keep all entries.
	NewGarbageDigest func(timestamp uint64) GarbageDigest
	// PruningFilter is Filter for a pruning, which can drop entries but cannot add any.
	PruningFilter Filter
	// IsPrunable reports whether a key that PruningFilter drops may be removed while other such keys stay.
	IsPrunable func(key []byte) bool
	// An estimate that was made at or below StaleTimestamp is stale after any change of its
	// partition. A later one stays current until a large change.
	StaleTimestamp uint64
}

// EstimateState tells whether a partition's garbage should be estimated again.
type EstimateState int

const (
	// EstimateCurrent needs no new estimate.
	EstimateCurrent EstimateState = iota
	// EstimateStale follows a restart or a small change, which may be the deletion of a large value.
	// Renewing all such estimates costs in proportion to the stored data, and so needs a rate limit.
	EstimateStale
	// EstimateDue follows a change that is large in proportion to the cost of an estimate.
	EstimateDue
)

// PartitionStatus describes a partition to the policy of collections.
type PartitionStatus struct {
	// Key selects the partition in PlanCollection.
	Key   []byte
	Total kv.Usage
	// Unexamined is the uncollected keys of the runs that the collector has not passed.
	Unexamined kv.Usage
	// DiskBytes includes DeadBytes, the partition's share of the dead ranges of its files.
	DiskBytes, DeadBytes int64
	// GarbageBytes is the part of DiskBytes that a collection would free, and
	// GarbageKeyShare the share of the keys. Both are estimates.
	GarbageBytes    int64
	GarbageKeyShare float64
	// MaxTimestamp is at least the greatest timestamp of a key.
	MaxTimestamp uint64
	// NeedsSplit and NeedsMerge tell that PlanSplit and PlanMerge have work here.
	NeedsSplit, NeedsMerge bool

	EstimateState EstimateState
	// EstimateTimestamp is that of the last estimate, or zero. ChangedShare measures the change
	// since then, relative to Total.
	EstimateTimestamp uint64
	ChangedShare      float64
	// EstimateSeekCount is the cost of a new estimate. A seek in large blocks counts several times.
	EstimateSeekCount int
}

// DescribePartitions returns the status of each partition. The result for one collector
// stays the same until lsm.Directory.GetChangeCount grows.
func DescribePartitions(tree *lsm.Tree, collector Collector) []PartitionStatus {
	partitions, maxRunCount, options := tree.GetPartitions(), getMaxRunCount(tree), &tree.Directory.Options
	statuses := make([]PartitionStatus, len(partitions))
	for index := range partitions {
		p, status := &partitions[index], &statuses[index]
		*status = describePartition(p, collector.Timestamp)
		status.NeedsSplit, status.NeedsMerge = needsSplit(p, options.PartitionBytes), len(selectMergeInputs(p, maxRunCount)) > 0
		// A split discards the estimate.
		if !status.NeedsSplit {
			status.EstimateState, status.ChangedShare = getEstimateState(p, collector, isDiskLow(options))
			status.EstimateSeekCount = countSamples(p.Runs, options, collector.Timestamp) * len(p.Runs) * max(options.BlockBytes/seekCostBytes, 1)
		}
	}
	return statuses
}

func describePartition(p *lsm.Partition, timestamp uint64) PartitionStatus {
	status := PartitionStatus{Key: p.Runs[0].Lower, Total: p.Runs.Summarize().Total, Unexamined: sumUnexamined(p.Runs, timestamp)}
	for _, run := range p.Runs {
		status.DiskBytes += int64(float64(table.Runs{run}.CountDiskBytes()) / run.GetFileLiveShare())
		status.MaxTimestamp = max(status.MaxTimestamp, run.File.MaxTimestamp)
	}
	liveBytes := p.Runs.CountDiskBytes()
	status.DeadBytes = status.DiskBytes - liveBytes
	if status.GarbageBytes = status.DeadBytes; p.Estimate != nil {
		status.GarbageBytes, status.GarbageKeyShare = status.GarbageBytes+int64(p.Estimate.DiskShare*float64(liveBytes)), p.Estimate.KeyShare
		status.EstimateTimestamp = p.Estimate.Timestamp
	}
	return status
}

func sumUnexamined(r table.Runs, timestamp uint64) (usage kv.Usage) {
	for _, run := range r {
		if run.File.MaxTimestamp > timestamp {
			usage = usage.Add(run.Summary.Uncollected)
		}
	}
	return usage
}

// measureProgress counts an uncollected key once when it is written, and again when
// timestamp has passed its whole file. The garbage that it makes appears between the two.
func measureProgress(r table.Runs, timestamp uint64) kv.Usage {
	uncollected := r.Summarize().Uncollected
	return uncollected.Add(uncollected).Subtract(sumUnexamined(r, timestamp))
}

// getEstimateState also returns the growth of p's progress since its estimate, relative to its size.
func getEstimateState(p *lsm.Partition, collector Collector, needsPrecision bool) (state EstimateState, changedShare float64) {
	summary := p.Runs.Summarize()
	if collector.Timestamp == 0 || summary.Uncollected.KeyCount == 0 {
		return EstimateCurrent, 0
	}
	progress := measureProgress(p.Runs, collector.Timestamp)
	if p.Estimate == nil {
		return EstimateDue, getMaxShare(progress, summary.Total)
	}
	growth, isOld := progress.Subtract(p.Estimate.Progress), p.Estimate.Timestamp <= collector.StaleTimestamp
	changedShare = getMaxShare(growth, summary.Total)
	isLarge := changedShare > resampleShare || (isOld && changedShare > oldResampleShare) || growth.ByteCount > maxResampleBytes
	switch {
	case isLarge && (isOld || collector.Timestamp > p.Estimate.Timestamp):
		return EstimateDue, changedShare
	case p.Estimate.Timestamp == 0:
		return EstimateStale, getMaxShare(progress, summary.Total)
	case isOld && growth != kv.Usage{}, needsPrecision && p.Estimate.IsCoarse:
		return EstimateStale, changedShare
	default:
		return EstimateCurrent, changedShare
	}
}

// getMaxShare returns the greater of part's shares of the keys and of the bytes of total.
func getMaxShare(part, total kv.Usage) float64 {
	return max(float64(part.KeyCount)/float64(total.KeyCount), float64(part.ByteCount)/float64(total.ByteCount))
}

// DeferEstimates returns a copy of partitions in which those without an estimate are
// EstimateStale, until they change as much as makes any estimate due. timestamp is that
// of the current collector.
func DeferEstimates(partitions lsm.Partitions, timestamp uint64) lsm.Partitions {
	partitions = slices.Clone(partitions)
	for index := range partitions {
		if p := &partitions[index]; p.Estimate == nil {
			p.Estimate = &lsm.GarbageEstimate{Progress: measureProgress(p.Runs, timestamp)}
		}
	}
	return partitions
}
