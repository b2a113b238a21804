package compaction

import (
	"bytes"
	"cmp"
	"context"
	"maps"
	"slices"

	"github.com/cutwater/cutwater/internal/storage/diskspace"
	"github.com/cutwater/cutwater/internal/storage/lsm"
	"github.com/cutwater/cutwater/internal/storage/lsm/table"
)

const (
	// preferredPrunedShare is the least share of a file that its pruning should free. Without such a
	// file, a disk that takes only deletions accepts minPrunedShare.
	preferredPrunedShare, minPrunedShare = 1.0 / 16, 1.0 / 1024
	// maxPruningReadFactor bounds the bytes that a pruning reads for each byte of its inputs,
	// since it reads the whole partitions that a file spans.
	maxPruningReadFactor = 256
)

// PlanPruning returns a compaction for a disk that has no space for a collection. It rewrites
// single files of the partitions that have keys, without the garbage for which
// Collector.IsPrunable holds. It needs space only for the rest of one file, and then frees that
// file, whereas a collection frees a flush file only with the last partition that uses it.
// Write selects the files, and returns diskspace.ErrNoSpace if it finds none.
func PlanPruning(tree *lsm.Tree, collector Collector, keys ...[]byte) *Compaction {
	c := newCompaction(tree, Collector{})
	c.priority = diskspace.Reclamation
	c.pruner = &pruner{collector: collector, options: &tree.Directory.Options, partitions: c.view.Partitions, keys: keys}
	return c
}

// pruner selects and filters the inputs of a pruning.
type pruner struct {
	collector  Collector
	options    *table.Options
	partitions lsm.Partitions
	keys       [][]byte
}

// filterView is a Filter for a view of some of the runs. Their garbage depends on all runs, and is
// added to view.SkippedDigest.
func (p *pruner) filterView(view *lsm.View, emit lsm.Visitor) error {
	inputs := view.Partitions.ListRuns()
	if len(inputs) == 0 {
		return nil
	}
	it := view.NewIterator(lsm.IteratorOptions{})
	it.Seek(nil)
	skipEntry := func(key, value []byte) error {
		if view.SkippedDigest != nil {
			view.SkippedDigest.AddEntry(key, value)
		}
		return nil
	}
	// advanceThrough passes the entries up to liveKey, or all of them if that is nil.
	advanceThrough := func(liveKey []byte) error {
		for ; it.IsValid() && (liveKey == nil || bytes.Compare(it.GetKey(), liveKey) <= 0); it.Next() {
			visit := emit
			if !bytes.Equal(it.GetKey(), liveKey) && p.collector.IsPrunable(it.GetKey()) {
				visit = skipEntry
			}
			if err := view.VisitEntry(it, visit); err != nil {
				return err
			}
		}
		return nil
	}
	wholeRows := lsm.NewRunView(view.Schema, p.partitions.ListRuns(), view.Schema.ExtendToRows(inputs.GetSpan()), view.LocalIndexes)
	err := p.collector.PruningFilter(wholeRows, func(key, _ []byte) error { return advanceThrough(key) })
	if err == nil {
		err = advanceThrough(nil)
	}
	return cmp.Or(view.EndVisit(it), err)
}

// pruningCandidate is the part of a file that one tree uses.
type pruningCandidate struct {
	file *table.File
	runs table.Runs
	// readBytes is the size of the partitions of runs.
	readBytes int64
	// isSelectable is set if one of those partitions was requested.
	isSelectable bool
}

// listCandidates returns the files of the requested partitions, the largest first.
func (p *pruner) listCandidates() []*pruningCandidate {
	isRequested := map[int]bool{}
	for _, key := range p.keys {
		isRequested[p.partitions.FindPartition(key)] = true
	}
	candidatesByFile := map[*table.File]*pruningCandidate{}
	for index, partition := range p.partitions {
		partitionBytes := partition.Runs.Summarize().Total.ByteCount
		for _, run := range partition.Runs {
			candidate := cmp.Or(candidatesByFile[run.File], &pruningCandidate{file: run.File})
			candidate.runs, candidate.readBytes = append(candidate.runs, run), candidate.readBytes+partitionBytes
			candidate.isSelectable = candidate.isSelectable || isRequested[index]
			candidatesByFile[run.File] = candidate
		}
	}
	candidates := slices.DeleteFunc(slices.Collect(maps.Values(candidatesByFile)), func(candidate *pruningCandidate) bool {
		return !candidate.isSelectable || candidate.readBytes > maxPruningReadFactor*candidate.file.Usage.ByteCount
	})
	slices.SortFunc(candidates, func(first, second *pruningCandidate) int {
		return cmp.Or(cmp.Compare(second.file.DiskBytes, first.file.DiskBytes), cmp.Compare(first.file.Number, second.file.Number))
	})
	return candidates
}

// estimateRemainder returns the disk space of what the pruning of a file keeps, including the
// runs of other trees.
func (p *pruner) estimateRemainder(ctx context.Context, candidate *pruningCandidate) (int64, error) {
	byteCount := float64(candidate.file.DiskBytes) * candidate.runs[0].GetFileLiveShare()
	for _, run := range candidate.runs {
		estimate, err := estimateGarbage(ctx, table.Runs{run}, p.options, Collector{Filter: p.filterView})
		if err != nil {
			return 0, err
		}
		byteCount -= estimate.ByteShare * float64(table.Runs{run}.CountDiskBytes())
	}
	return int64(byteCount), nil
}

func (p *pruner) selectTasks(ctx context.Context) ([]task, error) {
	tasks, err := p.selectFiles(ctx, preferredPrunedShare)
	if err == nil && len(tasks) == 0 && p.options.Disk.GetSpareBytes(diskspace.Background) < 0 {
		tasks, err = p.selectFiles(ctx, minPrunedShare)
	}
	if err == nil && len(tasks) == 0 {
		return nil, diskspace.ErrNoSpace
	}
	return tasks, err
}

// selectFiles returns the tasks for a batch of files with minShare of garbage, whose remainders fit on the disk.
func (p *pruner) selectFiles(ctx context.Context, minShare float64) (tasks []task, err error) {
	isSelected := map[*table.File]bool{}
	var batchBytes int64
	for _, candidate := range p.listCandidates() {
		limitBytes := p.options.Disk.GetSpareBytes(diskspace.Reclamation)
		if len(isSelected) > 0 {
			// The output must be small enough for a later pruning.
			if limitBytes = min(MaxBatchBytes, limitBytes/2) - batchBytes; candidate.file.DiskBytes > limitBytes {
				continue
			}
		}
		remainderBytes, err := p.estimateRemainder(ctx, candidate)
		if err != nil {
			return nil, err
		}
		if remainderBytes <= limitBytes && float64(remainderBytes) <= (1-minShare)*float64(candidate.file.DiskBytes) {
			isSelected[candidate.file], batchBytes = true, batchBytes+remainderBytes
		}
	}
	for index, partition := range p.partitions {
		if inputs := slices.DeleteFunc(slices.Clone(partition.Runs), func(run *table.Run) bool { return !isSelected[run.File] }); len(inputs) > 0 {
			tasks = append(tasks, task{partitionIndex: index, inputs: inputs})
		}
	}
	return tasks, nil
}
