package compaction

import (
	"cmp"
	"slices"

	"github.com/cutwater/cutwater/internal/storage/diskspace"
	"github.com/cutwater/cutwater/internal/storage/lsm"
	"github.com/cutwater/cutwater/internal/storage/lsm/kv"
	"github.com/cutwater/cutwater/internal/storage/lsm/table"
)

const (
	// MaxReadRunCount is how many runs a partition has before it merges some. A point read
	// probes one Bloom filter in each.
	MaxReadRunCount = 16
	// MaxUnreadRunCount lets a tree that is not read often reach its next collection without a merge.
	MaxUnreadRunCount = 48
	// minMergeGrowth is how many times larger than each of its inputs a merged run is.
	minMergeGrowth = 4
	// The runs of a file are rewritten once they are less than minFileLiveShare of it. So a
	// few cold partitions do not keep a flush file, and each byte written frees three.
	minFileLiveShare = 0.25
	// MaxBatchBytes bounds the input of a compaction that takes several partitions, so that they
	// share the commit and the planning.
	MaxBatchBytes = 32 << 20
)

func getMaxRunCount(tree *lsm.Tree) int {
	if tree.IsReadExpected() {
		return MaxReadRunCount
	}
	return MaxUnreadRunCount
}

// selectMergeInputs returns no runs unless a merge is due.
func selectMergeInputs(p *lsm.Partition, maxRunCount int) (inputs table.Runs) {
	if len(p.Runs) > maxRunCount {
		runs := slices.SortedFunc(slices.Values(p.Runs), func(first, second *table.Run) int {
			return cmp.Compare(second.Summary.Total.ByteCount, first.Summary.Total.ByteCount)
		})
		if count := kv.CountMergeable(len(runs), minMergeGrowth, func(index int) int64 { return runs[index].Summary.Total.ByteCount }); count > 0 {
			return runs[len(runs)-count:]
		}
	}
	for _, run := range p.Runs {
		if run.GetFileLiveShare() < minFileLiveShare {
			inputs = append(inputs, run)
		}
	}
	return inputs
}

// needsSplit lets a partition reach twice partitionBytes. One that grows by garbage is
// collected before that, and one that is a single row is tried once for each doubling.
func needsSplit(p *lsm.Partition, partitionBytes int64) bool {
	return p.Runs.Summarize().Total.ByteCount/2 > max(partitionBytes, p.UnsplittableBytes)
}

func newCompaction(tree *lsm.Tree, collector Collector) *Compaction {
	return &Compaction{tree: tree, view: tree.OpenFlushedView(), localIndexes: table.NewLocalIndexes(), maxRunCount: getMaxRunCount(tree), priority: diskspace.Background, collector: collector}
}

// addRewrites adds a task for each partition that has inputs, until the batch is
// full. On a nearly full disk it takes one partition only.
func (c *Compaction) addRewrites(selectInputs func(partitionIndex int) table.Runs) *Compaction {
	limitBytes := min(MaxBatchBytes, c.tree.Directory.Options.Disk.GetSpareBytes(diskspace.Background)/2)
	for index := range c.view.Partitions {
		if inputs := selectInputs(index); len(inputs) > 0 {
			if limitBytes -= inputs.Summarize().Total.ByteCount; limitBytes < 0 && len(c.tasks) > 0 {
				break
			}
			c.tasks = append(c.tasks, task{partitionIndex: index, inputs: inputs})
		}
	}
	return c
}

// PlanMerge returns a compaction that keeps all entries, of some partitions that have
// PartitionStatus.NeedsMerge.
func PlanMerge(tree *lsm.Tree) *Compaction {
	c := newCompaction(tree, Collector{})
	return c.addRewrites(func(index int) table.Runs { return selectMergeInputs(&c.view.Partitions[index], c.maxRunCount) })
}

// PlanCollection returns a compaction that rewrites, through the collector's filter,
// at least one of the partitions that have one of keys.
func PlanCollection(tree *lsm.Tree, collector Collector, keys ...[]byte) *Compaction {
	c := newCompaction(tree, collector)
	inputs := map[int]table.Runs{}
	for _, key := range keys {
		if partitions := c.view.Partitions; len(partitions) > 0 {
			index := partitions.FindPartition(key)
			inputs[index] = partitions[index].Runs
		}
	}
	if c.addRewrites(func(index int) table.Runs { return inputs[index] }); c.isReclamation() {
		c.priority = diskspace.Reclamation
	}
	return c
}

// isReclamation reports whether the estimated output of a collection fits on the disk, and is
// smaller than the files that the collection frees. One that drops most of its input counts too, since
// it is a step toward freeing the files that it shares with other partitions.
func (c *Compaction) isReclamation() bool {
	var outputBytes int64
	for _, t := range c.tasks {
		estimate := c.view.Partitions[t.partitionIndex].Estimate
		if estimate == nil {
			return false
		}
		outputBytes += int64((1 - estimate.DiskShare) * float64(t.inputs.CountDiskBytes()))
	}
	inputBytes, freedBytes := c.measureInputs()
	return outputBytes < min(max(freedBytes, inputBytes/2), c.tree.Directory.Options.Disk.GetSpareBytes(diskspace.Reclamation))
}

// PlanSplit returns a compaction that splits the partitions that are too large. It writes no file.
func PlanSplit(tree *lsm.Tree) *Compaction {
	c := newCompaction(tree, Collector{})
	for index := range c.view.Partitions {
		if needsSplit(&c.view.Partitions[index], tree.Directory.Options.PartitionBytes) {
			c.tasks = append(c.tasks, task{partitionIndex: index})
		}
	}
	return c
}
