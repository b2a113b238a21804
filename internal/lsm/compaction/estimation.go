package compaction

import (
	"bytes"
	"context"
	"slices"

	"github.com/cutwater/cutwater/internal/lsm"
	"github.com/cutwater/cutwater/internal/lsm/kv"
	"github.com/cutwater/cutwater/internal/lsm/table"
)

// A sample seeks in each run. An estimate makes one seek for each bytesPerSeek of a partition,
// or minSeekCount, so that it costs a fraction of a collection however many runs there are.
// maxSampleCount bounds the standard error by a twentieth of the partition.
const (
	bytesPerSeek, minSeekCount     = 128 << 10, 16
	minSampleCount, maxSampleCount = 2, 128
)

// Estimation renews the garbage estimates of some partitions. Call Sample, Install and Close.
// Flushes and compactions may change the tree between those calls.
type Estimation struct {
	tree      *lsm.Tree
	collector Collector
	// partitions are retained, and estimates has the result of Sample for each.
	partitions lsm.Partitions
	estimates  []*lsm.GarbageEstimate
}

// PlanEstimation returns the estimation of the partition of each of keys.
func PlanEstimation(tree *lsm.Tree, collector Collector, keys ...[]byte) *Estimation {
	view := tree.OpenFlushedView()
	defer view.Close()
	var partitions lsm.Partitions
	for _, key := range keys {
		if len(view.Partitions) > 0 {
			partitions = append(partitions, view.Partitions[view.Partitions.FindPartition(key)])
		}
	}
	return &Estimation{tree: tree, collector: collector, partitions: partitions.Retain()}
}

// Sample does all reading. It returns the estimates in the order of the planned keys, or none
// if the tree was empty.
func (e *Estimation) Sample(ctx context.Context) ([]*lsm.GarbageEstimate, error) {
	for _, p := range e.partitions {
		estimate, err := estimateGarbage(ctx, p.Runs, &e.tree.Directory.Options, e.collector)
		if err != nil {
			return nil, err
		}
		e.estimates = append(e.estimates, estimate)
	}
	return e.estimates, nil
}

// Install applies the estimates that still describe their partitions. Like lsm.Tree.Flush, it
// needs one caller at a time. Estimates are not stored.
func (e *Estimation) Install() {
	next := slices.Clone(e.tree.GetPartitions())
	if len(next) == 0 {
		return
	}
	for index, estimate := range e.estimates {
		sampled := &e.partitions[index]
		if current := &next[next.FindPartition(sampled.Runs[0].Lower)]; hasSampledKeys(current, sampled) {
			current.Estimate = estimate
		}
	}
	e.tree.Replace(next)
}

// Close releases the runs.
func (e *Estimation) Close() { e.partitions.Release() }

// hasSampledKeys reports whether current is known to have all keys of sampled. Only flushes and
// merges keep a partition's estimate.
func hasSampledKeys(current, sampled *lsm.Partition) bool {
	if current.Estimate != nil {
		return current.Estimate == sampled.Estimate
	}
	return !slices.ContainsFunc(sampled.Runs, func(run *table.Run) bool { return !slices.Contains(current.Runs, run) })
}

// countSamples returns 1 for runs that are read whole.
func countSamples(r table.Runs, options *table.Options) int {
	byteCount := r.Summarize().Total.ByteCount
	if byteCount <= int64(options.SectionBytes) {
		return 1
	}
	seekCount := max(int(byteCount/bytesPerSeek), minSeekCount)
	return min(max(seekCount/len(r), minSampleCount), maxSampleCount)
}

// estimateGarbage runs the collector's own filter on a sample of the rows, so it needs no
// model of what makes garbage. It is exact for a partition of a few blocks.
func estimateGarbage(ctx context.Context, r table.Runs, options *table.Options, collector Collector) (_ *lsm.GarbageEstimate, err error) {
	spans, localIndexes := []table.Sample{{Span: r.GetSpan()}}, table.NewLocalIndexes()
	if sampleCount := countSamples(r, options); sampleCount > 1 {
		if spans, err = r.SampleRows(&options.Schema, sampleCount, localIndexes); err != nil {
			return nil, err
		}
	}
	// Each span represents the same number of bytes, so its counts are divided by its size.
	var total, kept kv.Usage
	var spanCount, droppedBytes, keyCount, droppedKeyCount float64
	for index, span := range spans {
		if index == 0 || !bytes.Equal(span.Lower, spans[index-1].Lower) || !bytes.Equal(span.Upper, spans[index-1].Upper) {
			if total, kept, err = measureFilter(ctx, lsm.NewRunView(&options.Schema, r, span.Span, localIndexes), collector.Filter); err != nil {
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
