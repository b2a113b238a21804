package lsm

import (
	"cmp"
	"slices"

	"github.com/cutwater/cutwater/internal/diskspace"
)

const (
	// These are how many runs a partition collects before it merges some. A point read
	// probes one Bloom filter in each. A tree that is not read often reaches its next
	// collection without a merge.
	maxReadRunCount   = 16
	maxUnreadRunCount = 48
	// minMergeGrowth is how many times larger than each of its inputs a merged run is.
	minMergeGrowth = 4
	// The runs of a file are rewritten once they are less than minFileLiveShare of it. So a
	// few cold partitions do not keep a flush file, and each byte written frees three.
	minFileLiveShare = 0.25
	// MaxBatchBytes bounds the input of a compaction that takes several partitions, so that they
	// share the commit and the planning.
	MaxBatchBytes = 32 << 20
)

// getMaxRunCount must be called with the mutex held.
func (t *Tree) getMaxRunCount() int {
	if t.expectsReads {
		return maxReadRunCount
	}
	return maxUnreadRunCount
}

// selectMergeInputs returns no runs unless a merge is due.
func (p *Partition) selectMergeInputs(maxRunCount int) (inputs Runs) {
	if len(p.Runs) > maxRunCount {
		runs := slices.SortedFunc(slices.Values(p.Runs), func(first, second *Run) int {
			return cmp.Compare(second.Summary.Total.ByteCount, first.Summary.Total.ByteCount)
		})
		if count := countMergeable(len(runs), minMergeGrowth, func(index int) int64 { return runs[index].Summary.Total.ByteCount }); count > 0 {
			return runs[len(runs)-count:]
		}
	}
	for _, run := range p.Runs {
		if run.getFileLiveShare() < minFileLiveShare {
			inputs = append(inputs, run)
		}
	}
	return inputs
}

// needsSplit lets a partition reach twice partitionBytes. One that grows by garbage is
// collected before that, and one that is a single row is tried once for each doubling.
func (p *Partition) needsSplit(partitionBytes int64) bool {
	return p.Runs.summarize().Total.ByteCount/2 > max(partitionBytes, p.unsplittableBytes)
}

func (t *Tree) newCompaction(collector Collector) *Compaction {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	return &Compaction{tree: t, version: t.version.retain(), maxRunCount: t.getMaxRunCount(), purpose: diskspace.Compaction, collector: collector}
}

// addRewrites adds a task for each partition that has inputs, until the batch is
// full. On a nearly full disk it takes one partition only.
func (c *Compaction) addRewrites(selectInputs func(partitionIndex int) Runs) *Compaction {
	limitBytes := min(MaxBatchBytes, c.tree.directory.options.Disk.GetSpareBytes(diskspace.Compaction)/2)
	for index := range c.version.partitions {
		if inputs := selectInputs(index); len(inputs) > 0 {
			if limitBytes -= inputs.summarize().Total.ByteCount; limitBytes < 0 && len(c.tasks) > 0 {
				break
			}
			c.tasks = append(c.tasks, task{partitionIndex: index, inputs: inputs})
		}
	}
	return c
}

// PlanMerge returns a compaction that keeps all entries, of some partitions that have
// PartitionStatus.NeedsMerge.
func (t *Tree) PlanMerge() *Compaction {
	c := t.newCompaction(Collector{})
	return c.addRewrites(func(index int) Runs { return c.version.partitions[index].selectMergeInputs(c.maxRunCount) })
}

// PlanCollection returns a compaction that rewrites, through the collector's filter,
// at least one of the partitions that have one of keys.
func (t *Tree) PlanCollection(collector Collector, keys ...[]byte) *Compaction {
	c := t.newCompaction(collector)
	inputs := map[int]Runs{}
	for _, key := range keys {
		if partitions := c.version.partitions; len(partitions) > 0 {
			index := partitions.findPartition(key)
			inputs[index] = partitions[index].Runs
		}
	}
	if c.addRewrites(func(index int) Runs { return inputs[index] }); c.isReclamation() {
		c.purpose = diskspace.Reclamation
	}
	return c
}

// isReclamation reports whether the estimated output of a collection fits on the disk, and is
// smaller than the files that the collection frees.
func (c *Compaction) isReclamation() bool {
	var outputBytes int64
	for _, t := range c.tasks {
		estimate := c.version.partitions[t.partitionIndex].estimate
		if estimate == nil {
			return false
		}
		outputBytes += int64((1 - estimate.byteShare) * float64(t.inputs.countDiskBytes()))
	}
	_, _, freedBytes := c.MeasureFiles()
	return outputBytes < min(freedBytes, c.tree.directory.options.Disk.GetSpareBytes(diskspace.Reclamation))
}

// PlanInspection returns a compaction that writes no file. It splits the partitions that
// are too large, and estimates the garbage of those that have changed.
func (t *Tree) PlanInspection(collector Collector) *Compaction {
	c := t.newCompaction(collector)
	for index := range c.version.partitions {
		if p := &c.version.partitions[index]; p.needsSplit(t.directory.options.PartitionBytes) || p.needsEstimate(collector) {
			c.tasks = append(c.tasks, task{partitionIndex: index})
		}
	}
	return c
}
