package lsm

import (
	"bytes"
	"context"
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
type Filter func(view *View, emit Visitor) error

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

// garbageEstimate has the shares of a partition that a collection at timestamp would drop.
type garbageEstimate struct {
	timestamp           uint64
	progress            Usage
	keyShare, byteShare float64
}

// PartitionStatus describes a partition to the policy of collections.
type PartitionStatus struct {
	// Key selects the partition in Tree.PlanCollection.
	Key   []byte
	Total Usage
	// Unexamined is the uncollected keys of the runs that the collector has not passed.
	Unexamined Usage
	// DiskBytes includes the partition's share of the dead ranges of its files.
	DiskBytes int64
	// GarbageBytes is the part of DiskBytes that a collection would not write again, and
	// GarbageKeyShare the share of the keys. Both are estimates.
	GarbageBytes    int64
	GarbageKeyShare float64
	// MaxTimestamp is at least the greatest timestamp of a key.
	MaxTimestamp uint64
	// NeedsInspection and NeedsMerge tell that Tree.PlanInspection and Tree.PlanMerge have work here.
	NeedsInspection, NeedsMerge bool
}

// DescribePartitions returns the status of each partition. The result for one collector
// stays the same until Directory.GetChangeCount grows.
func (t *Tree) DescribePartitions(collector Collector) []PartitionStatus {
	t.mutex.Lock()
	partitions, maxRunCount := t.version.partitions, t.getMaxRunCount()
	t.mutex.Unlock()
	statuses := make([]PartitionStatus, len(partitions))
	for index := range partitions {
		p := &partitions[index]
		statuses[index] = p.describe(collector.Timestamp)
		statuses[index].NeedsInspection = p.needsSplit(t.directory.options.PartitionBytes) || p.needsEstimate(collector)
		statuses[index].NeedsMerge = len(p.selectMergeInputs(maxRunCount)) > 0
	}
	return statuses
}

func (p *Partition) describe(timestamp uint64) PartitionStatus {
	status := PartitionStatus{Key: p.Runs[0].Lower, Total: p.Runs.summarize().Total, Unexamined: p.Runs.sumUnexamined(timestamp)}
	for _, run := range p.Runs {
		status.DiskBytes += int64(float64(Runs{run}.countDiskBytes()) / run.getFileLiveShare())
		status.MaxTimestamp = max(status.MaxTimestamp, run.file.maxTimestamp)
	}
	liveBytes := p.Runs.countDiskBytes()
	if status.GarbageBytes = status.DiskBytes - liveBytes; p.estimate != nil {
		status.GarbageBytes, status.GarbageKeyShare = status.GarbageBytes+int64(p.estimate.byteShare*float64(liveBytes)), p.estimate.keyShare
	}
	return status
}

func (r Runs) sumUnexamined(timestamp uint64) (usage Usage) {
	for _, run := range r {
		if run.file.maxTimestamp > timestamp {
			usage = usage.Add(run.Summary.Uncollected)
		}
	}
	return usage
}

// measureProgress counts an uncollected key once when it is written, and again when
// timestamp has passed its whole file. The garbage that it makes appears between the two.
func (r Runs) measureProgress(timestamp uint64) Usage {
	uncollected := r.summarize().Uncollected
	return uncollected.Add(uncollected).subtract(r.sumUnexamined(timestamp))
}

func (p *Partition) needsEstimate(collector Collector) bool {
	summary := p.Runs.summarize()
	if collector.Timestamp == 0 || summary.Uncollected.KeyCount == 0 {
		return false
	}
	if p.estimate == nil {
		return true
	}
	growth := p.Runs.measureProgress(collector.Timestamp).subtract(p.estimate.progress)
	if p.estimate.timestamp <= collector.StaleTimestamp {
		return growth != Usage{}
	}
	return collector.Timestamp > p.estimate.timestamp &&
		(growth.KeyCount > summary.Total.KeyCount/resampleDivisor || growth.ByteCount > min(summary.Total.ByteCount/resampleDivisor, maxResampleBytes))
}

// estimateGarbage runs the collector's own filter on a sample of the rows, so it needs no
// model of what makes garbage. It is exact for a partition of a few blocks.
func (r Runs) estimateGarbage(ctx context.Context, options *Options, collector Collector) (_ *garbageEstimate, err error) {
	spans := []keySpan{r.getSpan()}
	if byteCount := r.summarize().Total.ByteCount; byteCount > int64(options.SectionBytes) {
		seekCount := max(int(byteCount/bytesPerSeek), minSeekCount)
		if spans, err = r.sampleRows(&options.Schema, min(max(seekCount/len(r), minSampleCount), maxSampleCount)); err != nil {
			return nil, err
		}
	}
	// Each span stands for the same number of bytes, so its counts are divided by its size.
	var total, kept Usage
	var spanCount, droppedBytes, keyCount, droppedKeyCount float64
	for index, span := range spans {
		if index == 0 || !bytes.Equal(span.lower, spans[index-1].lower) || !bytes.Equal(span.upper, spans[index-1].upper) {
			if total, kept, err = r.newView(&options.Schema, span).measureFilter(ctx, collector.Filter); err != nil {
				return nil, err
			}
		}
		if total.ByteCount > 0 {
			dropped, weight := total.subtract(kept), 1/float64(total.ByteCount)
			spanCount, droppedBytes = spanCount+1, droppedBytes+weight*float64(dropped.ByteCount)
			keyCount, droppedKeyCount = keyCount+weight*float64(total.KeyCount), droppedKeyCount+weight*float64(dropped.KeyCount)
		}
	}
	estimate := &garbageEstimate{timestamp: collector.Timestamp, progress: r.measureProgress(collector.Timestamp)}
	if spanCount > 0 {
		estimate.keyShare, estimate.byteShare = droppedKeyCount/keyCount, max(droppedBytes/spanCount, 0)
	}
	return estimate, nil
}

// measureFilter returns the usage of a view, and that of the part that filter keeps.
func (v *View) measureFilter(ctx context.Context, filter Filter) (total, kept Usage, err error) {
	v.visited = &total
	err = filter(v, func(key, value []byte) error {
		kept.record(key, value)
		return ctx.Err()
	})
	return total, kept, err
}
