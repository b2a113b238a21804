package lsm

import (
	"bytes"
	"cmp"
	"context"
	"maps"
	"slices"

	"github.com/cutwater/cutwater/internal/diskspace"
)

const (
	// minPrunedShare is the least share of a file that its pruning must free, and
	// minCriticalPrunedShare that on a critical disk.
	minPrunedShare, minCriticalPrunedShare = 1.0 / 16, 1.0 / 1024
	// maxPruningReadFactor bounds the bytes that a pruning reads for each byte of its inputs,
	// since it reads the whole partitions that a file spans.
	maxPruningReadFactor = 256
)

// PlanPruning returns a compaction for a disk that has no space for a collection. It rewrites
// single files of the partitions that have keys, without the garbage for which
// Collector.IsPrunable holds. It needs space only for the rest of one file, and then frees that
// file, whereas a collection frees a flush file only with the last partition that uses it.
// Write selects the files, and may find none.
func (t *Tree) PlanPruning(collector Collector, keys ...[]byte) *Compaction {
	c := t.newCompaction(Collector{})
	c.purpose = diskspace.Reclamation
	c.pruner = &pruner{collector: collector, options: &t.directory.options, partitions: c.version.partitions, keys: keys}
	return c
}

// pruner selects and filters the inputs of a pruning.
type pruner struct {
	collector  Collector
	options    *Options
	partitions Partitions
	keys       [][]byte
}

// filterView is a Filter for a view of some of the runs. Their garbage depends on all runs.
func (p *pruner) filterView(view *View, emit Visitor) error {
	inputs := view.Partitions.ListRuns()
	if len(inputs) == 0 {
		return nil
	}
	it := view.NewIterator(IteratorOptions{})
	it.Seek(nil)
	// advanceThrough passes the entries up to liveKey, or all of them if that is nil.
	advanceThrough := func(liveKey []byte) error {
		for ; it.IsValid() && (liveKey == nil || bytes.Compare(it.GetKey(), liveKey) <= 0); it.Next() {
			if view.visited != nil {
				view.visited.record(it.GetKey(), it.GetValue())
			}
			if bytes.Equal(it.GetKey(), liveKey) || !p.collector.IsPrunable(it.GetKey()) {
				if err := emit(it.GetKey(), it.GetValue()); err != nil {
					return err
				}
			}
		}
		return nil
	}
	wholeRows := p.partitions.ListRuns().newView(view.schema, view.schema.extendToRows(inputs.getSpan()))
	err := p.collector.Filter(wholeRows, func(key, _ []byte) error { return advanceThrough(key) })
	if err == nil {
		err = advanceThrough(nil)
	}
	return cmp.Or(it.Close(), err)
}

// pruningCandidate is the part of a file that one tree uses.
type pruningCandidate struct {
	file *file
	runs Runs
	// readBytes is the size of the partitions of runs.
	readBytes int64
	// isSelectable is set if one of those partitions was requested.
	isSelectable bool
}

// listCandidates returns the files of the requested partitions, the largest first.
func (p *pruner) listCandidates() []*pruningCandidate {
	isRequested := map[int]bool{}
	for _, key := range p.keys {
		isRequested[p.partitions.findPartition(key)] = true
	}
	candidatesByFile := map[*file]*pruningCandidate{}
	for index, partition := range p.partitions {
		partitionBytes := partition.Runs.summarize().Total.ByteCount
		for _, run := range partition.Runs {
			candidate := cmp.Or(candidatesByFile[run.file], &pruningCandidate{file: run.file})
			candidate.runs, candidate.readBytes = append(candidate.runs, run), candidate.readBytes+partitionBytes
			candidate.isSelectable = candidate.isSelectable || isRequested[index]
			candidatesByFile[run.file] = candidate
		}
	}
	candidates := slices.DeleteFunc(slices.Collect(maps.Values(candidatesByFile)), func(candidate *pruningCandidate) bool {
		return !candidate.isSelectable || candidate.readBytes > maxPruningReadFactor*candidate.file.usage.ByteCount
	})
	slices.SortFunc(candidates, func(first, second *pruningCandidate) int {
		return cmp.Or(cmp.Compare(second.file.diskBytes, first.file.diskBytes), cmp.Compare(first.file.number, second.file.number))
	})
	return candidates
}

// estimateRemainder returns the disk space of what the pruning of a file keeps, including the
// runs of other trees.
func (p *pruner) estimateRemainder(ctx context.Context, candidate *pruningCandidate) (int64, error) {
	byteCount := float64(candidate.file.diskBytes) * candidate.runs[0].getFileLiveShare()
	for _, run := range candidate.runs {
		estimate, err := Runs{run}.estimateGarbage(ctx, p.options, Collector{Filter: p.filterView})
		if err != nil {
			return 0, err
		}
		byteCount -= estimate.byteShare * float64(Runs{run}.countDiskBytes())
	}
	return int64(byteCount), nil
}

// selectTasks returns the tasks for a batch of files with garbage, whose remainders fit on the disk.
func (p *pruner) selectTasks(ctx context.Context) (tasks []task, err error) {
	isSelected := map[*file]bool{}
	var batchBytes int64
	disk, minShare := p.options.Disk, minPrunedShare
	sharedLimitBytes := max(disk.GetSpareBytes(diskspace.AcceptedWork), disk.GetSpareBytes(diskspace.Deletion)/2)
	if disk.IsCritical() {
		minShare, sharedLimitBytes = minCriticalPrunedShare, disk.GetSpareBytes(diskspace.DeletionReplication)
	}
	for _, candidate := range p.listCandidates() {
		limitBytes := disk.GetSpareBytes(diskspace.Reclamation)
		// A file that a split has shared stays until the other tree has rewritten its runs too. The
		// remainder includes those runs, so the space for them is left after this step.
		if candidate.runs.summarize().Total.ByteCount < candidate.file.liveBytes.Load() {
			limitBytes = sharedLimitBytes
		}
		if len(isSelected) > 0 {
			// The output must be small enough for a later pruning.
			if limitBytes = min(MaxBatchBytes, limitBytes/2) - batchBytes; candidate.file.diskBytes > limitBytes {
				continue
			}
		}
		remainderBytes, err := p.estimateRemainder(ctx, candidate)
		if err != nil {
			return nil, err
		}
		if remainderBytes <= limitBytes && float64(remainderBytes) <= (1-minShare)*float64(candidate.file.diskBytes) {
			isSelected[candidate.file], batchBytes = true, batchBytes+remainderBytes
		}
	}
	for index, partition := range p.partitions {
		if inputs := slices.DeleteFunc(slices.Clone(partition.Runs), func(run *Run) bool { return !isSelected[run.file] }); len(inputs) > 0 {
			tasks = append(tasks, task{partitionIndex: index, inputs: inputs})
		}
	}
	return tasks, nil
}
