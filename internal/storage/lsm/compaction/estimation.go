package compaction

import (
	"bytes"
	"context"
	"slices"

	"github.com/cutwater/cutwater/internal/storage/diskspace"
	"github.com/cutwater/cutwater/internal/storage/lsm"
	"github.com/cutwater/cutwater/internal/storage/lsm/kv"
	"github.com/cutwater/cutwater/internal/storage/lsm/table"
)

// A sample seeks in each run, and a seek costs about as much as the collection of two blocks. An
// estimate has the seeks for a sampledBytesDivisor-th of a partition, or for minSampledBytes, so that
// it costs a fraction of a collection however many runs there are. maxSampleCount bounds the standard
// error by a twentieth of the partition.
const (
	sampledBytesDivisor, minSampledBytes = 512, 64 << 10
	minSampleCount, maxSampleCount       = 2, 128
	// The estimate of a partition that is no longer written is its last, and has more samples.
	minFinalSampleCount, bytesPerFinalSample = 8, 2 << 20
	// A low disk must also find a few percent of garbage, whatever that costs.
	lowDiskSampledBytesDivisor = 4
)

// minMeasuredDiskShare is about the error of a sample's compressed size. A smaller gain counts
// only as far as the filter drops bytes.
const minMeasuredDiskShare = 1.0 / 16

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

func isDiskLow(options *table.Options) bool {
	return options.Disk.GetSpareBytes(diskspace.Rebalance) < 0
}

// countSamples returns 1 for runs that are read whole.
func countSamples(r table.Runs, options *table.Options, timestamp uint64) int {
	byteCount := r.Summarize().Total.ByteCount
	if byteCount <= int64(options.SectionBytes) {
		return 1
	}
	divisor := int64(sampledBytesDivisor)
	if isDiskLow(options) {
		divisor = lowDiskSampledBytesDivisor
	}
	seekCount := int(max(byteCount/divisor, minSampledBytes)) / options.BlockBytes
	minCount := minSampleCount
	if sumUnexamined(r, timestamp).KeyCount == 0 {
		minCount = min(minFinalSampleCount, minSampleCount+int(byteCount/bytesPerFinalSample))
	}
	return min(max(seekCount/len(r), minCount), maxSampleCount)
}

// estimateGarbage runs the collector's own filter and the compression on a sample of the rows, so it
// needs no model of what makes garbage. It is exact for a partition of a few blocks.
func estimateGarbage(ctx context.Context, r table.Runs, options *table.Options, collector Collector) (_ *lsm.GarbageEstimate, err error) {
	s := sampler{runs: r, schema: &options.Schema, filter: collector.Filter, localIndexes: table.NewLocalIndexes(), output: table.NewSizeEstimator(options)}
	spans, isCoarse := []table.Sample{{Span: r.GetSpan()}}, !isDiskLow(options)
	if sampleCount := countSamples(r, options, collector.Timestamp); sampleCount > 1 {
		if spans, err = r.SampleRows(s.schema, sampleCount, s.localIndexes); err != nil {
			return nil, err
		}
	}
	// Each span represents the same number of bytes, so its counts are divided by its size.
	var sample spanUsage
	var spanCount, droppedBytes, diskShareSum, keyCount, droppedKeyCount float64
	for index, span := range spans {
		if index == 0 || !bytes.Equal(span.Lower, spans[index-1].Lower) || !bytes.Equal(span.Upper, spans[index-1].Upper) {
			if sample, err = s.measureSpan(ctx, span.Span); err != nil {
				return nil, err
			}
		}
		if sample.total.ByteCount > 0 {
			dropped, weight := sample.total.Subtract(sample.kept), 1/float64(sample.total.ByteCount)
			spanCount, droppedBytes, diskShareSum = spanCount+1, droppedBytes+weight*float64(dropped.ByteCount), diskShareSum+1-sample.outputBytes/sample.inputBytes
			keyCount, droppedKeyCount = keyCount+weight*float64(sample.total.KeyCount), droppedKeyCount+weight*float64(dropped.KeyCount)
		}
	}
	estimate := &lsm.GarbageEstimate{Timestamp: collector.Timestamp, Progress: measureProgress(r, collector.Timestamp), IsCoarse: isCoarse}
	if spanCount > 0 {
		estimate.KeyShare, estimate.ByteShare, estimate.DiskShare = droppedKeyCount/keyCount, max(droppedBytes/spanCount, 0), diskShareSum/spanCount
	}
	if estimate.DiskShare < minMeasuredDiskShare {
		estimate.DiskShare = min(estimate.ByteShare, minMeasuredDiskShare)
	}
	return estimate, nil
}

// sampler collects spans of some runs in memory.
type sampler struct {
	runs         table.Runs
	schema       *kv.Schema
	filter       Filter
	localIndexes *table.LocalIndexes
	output       *table.SizeEstimator
}

// spanUsage describes all entries of a span and those that the filter keeps, and has their sizes on disk.
type spanUsage struct {
	total, kept             kv.Usage
	inputBytes, outputBytes float64
}

func (s *sampler) measureSpan(ctx context.Context, span kv.Span) (usage spanUsage, err error) {
	view := lsm.NewRunView(s.schema, s.runs, span, s.localIndexes)
	if usage.inputBytes, err = view.Partitions.ListRuns().MeasureBlockBytes(s.localIndexes); err != nil {
		return usage, err
	}
	view.OnVisit = usage.total.Record
	err = s.filter(view, func(key, value []byte) error {
		usage.kept.Record(key, value)
		s.output.Add(key, value)
		return ctx.Err()
	})
	usage.outputBytes = float64(s.output.Finish())
	return usage, err
}
