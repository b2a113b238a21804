package compaction

import (
	"bytes"
	"context"

	"github.com/cutwater/cutwater/internal/lsm"
	"github.com/cutwater/cutwater/internal/lsm/kv"
	"github.com/cutwater/cutwater/internal/lsm/table"
)

const (
	// A sample seeks in each run. An estimate makes one seek for each bytesPerSeek of a partition,
	// or minSeekCount, so that it costs a fraction of a collection however many runs there are.
	// maxSampleCount bounds the standard error by a twentieth of the partition.
	bytesPerSeek, minSeekCount     = 128 << 10, 16
	minSampleCount, maxSampleCount = 2, 128
	// A partition is sampled again once its progress has grown by a 1/resampleDivisor of its
	// size, which takes new keys of half that share.
	resampleDivisor = 4
	// maxResampleBytes makes that sooner in a large partition, where it costs little.
	maxResampleBytes = 128 << 20
)

// Filter passes to emit the entries that are to stay of those in a view, which has whole rows.
// It reads them with one call of Visit.
type Filter func(view *lsm.View, emit lsm.Visitor) error

// Collector defines the garbage of a tree.
type Collector struct {
	// Filter examines the keys up to Timestamp. Nothing is garbage while that is zero.
	Timestamp uint64
	Filter    Filter
	// IsPrunable reports whether a key that Filter drops may be removed while other such keys stay.
	IsPrunable func(key []byte) bool
	// An estimate that was made at or below StaleTimestamp is repeated after any change
	// of its partition. A later one waits for a large change, although a small deletion may
	// hide a large value.
	StaleTimestamp uint64
}

// PartitionStatus describes a partition to the policy of collections.
type PartitionStatus struct {
	// Key selects the partition in PlanCollection.
	Key   []byte
	Total kv.Usage
	// Unexamined is the uncollected keys of the runs that the collector has not passed.
	Unexamined kv.Usage
	// DiskBytes includes the partition's share of the dead ranges of its files.
	DiskBytes int64
	// GarbageBytes is the part of DiskBytes that a collection would not write again, and
	// GarbageKeyShare the share of the keys. Both are estimates.
	GarbageBytes    int64
	GarbageKeyShare float64
	// MaxTimestamp is at least the greatest timestamp of a key.
	MaxTimestamp uint64
	// NeedsInspection and NeedsMerge tell that PlanInspection and PlanMerge have work here.
	NeedsInspection, NeedsMerge bool
}

// DescribePartitions returns the status of each partition. The result for one collector
// stays the same until lsm.Directory.GetChangeCount grows.
func DescribePartitions(tree *lsm.Tree, collector Collector) []PartitionStatus {
	partitions, maxRunCount := tree.GetPartitions(), getMaxRunCount(tree)
	statuses := make([]PartitionStatus, len(partitions))
	for index := range partitions {
		p := &partitions[index]
		statuses[index] = describePartition(p, collector.Timestamp)
		statuses[index].NeedsInspection = needsSplit(p, tree.Directory.Options.PartitionBytes) || needsEstimate(p, collector)
		statuses[index].NeedsMerge = len(selectMergeInputs(p, maxRunCount)) > 0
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
	if status.GarbageBytes = status.DiskBytes - liveBytes; p.Estimate != nil {
		status.GarbageBytes, status.GarbageKeyShare = status.GarbageBytes+int64(p.Estimate.ByteShare*float64(liveBytes)), p.Estimate.KeyShare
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

func needsEstimate(p *lsm.Partition, collector Collector) bool {
	summary := p.Runs.Summarize()
	if collector.Timestamp == 0 || summary.Uncollected.KeyCount == 0 {
		return false
	}
	if p.Estimate == nil {
		return true
	}
	growth := measureProgress(p.Runs, collector.Timestamp).Subtract(p.Estimate.Progress)
	if p.Estimate.Timestamp <= collector.StaleTimestamp {
		return growth != kv.Usage{}
	}
	return collector.Timestamp > p.Estimate.Timestamp &&
		(growth.KeyCount > summary.Total.KeyCount/resampleDivisor || growth.ByteCount > min(summary.Total.ByteCount/resampleDivisor, maxResampleBytes))
}

// estimateGarbage runs the collector's own filter on a sample of the rows, so it needs no
// model of what makes garbage. It is exact for a partition of a few blocks.
func estimateGarbage(ctx context.Context, r table.Runs, options *table.Options, collector Collector) (_ *lsm.GarbageEstimate, err error) {
	spans, localIndexes := []kv.Span{r.GetSpan()}, table.NewLocalIndexes()
	if byteCount := r.Summarize().Total.ByteCount; byteCount > int64(options.SectionBytes) {
		seekCount := max(int(byteCount/bytesPerSeek), minSeekCount)
		if spans, err = r.SampleRows(&options.Schema, min(max(seekCount/len(r), minSampleCount), maxSampleCount), localIndexes); err != nil {
			return nil, err
		}
	}
	// Each span represents the same number of bytes, so its counts are divided by its size.
	var total, kept kv.Usage
	var spanCount, droppedBytes, keyCount, droppedKeyCount float64
	for index, span := range spans {
		if index == 0 || !bytes.Equal(span.Lower, spans[index-1].Lower) || !bytes.Equal(span.Upper, spans[index-1].Upper) {
			if total, kept, err = measureFilter(ctx, lsm.NewRunView(&options.Schema, r, span, localIndexes), collector.Filter); err != nil {
				return nil, err
			}
		}
		if total.ByteCount > 0 {
			dropped, weight := total.Subtract(kept), 1/float64(total.ByteCount)
			spanCount, droppedBytes = spanCount+1, droppedBytes+weight*float64(dropped.ByteCount)
			keyCount, droppedKeyCount = keyCount+weight*float64(total.KeyCount), droppedKeyCount+weight*float64(dropped.KeyCount)
		}
	}
	estimate := &lsm.GarbageEstimate{Timestamp: collector.Timestamp, Progress: measureProgress(r, collector.Timestamp)}
	if spanCount > 0 {
		estimate.KeyShare, estimate.ByteShare = droppedKeyCount/keyCount, max(droppedBytes/spanCount, 0)
	}
	return estimate, nil
}

// measureFilter returns the usage of a view, and that of the part that filter keeps.
func measureFilter(ctx context.Context, v *lsm.View, filter Filter) (total, kept kv.Usage, err error) {
	v.Visited = &total
	err = filter(v, func(key, value []byte) error {
		kept.Record(key, value)
		return ctx.Err()
	})
	return total, kept, err
}
