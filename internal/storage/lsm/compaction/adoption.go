package compaction

import (
	"bytes"
	"slices"

	"github.com/cutwater/cutwater/internal/storage/lsm"
	"github.com/cutwater/cutwater/internal/storage/lsm/kv"
	"github.com/cutwater/cutwater/internal/storage/lsm/table"
)

const (
	// maxAdoptedGrowth lets a partition be adopted that has a few more duplicates than the runs that
	// it replaces, but not one with garbage that this tree has already dropped.
	maxAdoptedGrowth = 1 + 1.0/32
	// Files with assigned IDs differ on all replicas. They are fetched only in place of a collection.
	maxAssignedGrowth = 0.75
)

// Adoption replaces the runs in one key range of a tree by those of a manifest. That must describe
// a tree of the same entries, apart from garbage. Call Check, Install and Close. As during a
// Compaction, only flushes and estimations may change the tree meanwhile.
type Adoption struct {
	// Needed is the part of the manifest that Check needs opened.
	Needed lsm.Manifest
	// Changes are those that Check has found to lead to the adopted partitions.
	Changes []Change

	tree *lsm.Tree
	// view has the partitions as they were planned.
	view *lsm.View
	span kv.Span
	// next is view with the partitions of Check.
	next lsm.Partitions
}

// adoptionPlanner compares the partitions of a tree with those of a manifest.
type adoptionPlanner struct {
	directory *lsm.Directory
	own       lsm.Partitions
	files     map[uint64]table.FileDescriptor
}

func newAdoptionPlanner(directory *lsm.Directory, own lsm.Partitions, manifest lsm.Manifest) adoptionPlanner {
	p := adoptionPlanner{directory, own, map[uint64]table.FileDescriptor{}}
	for _, file := range manifest.Files {
		p.files[file.Number] = file
	}
	return p
}

// CopyEstimates gives the partitions of tree the newer estimates of identical ones in manifest, so
// that a new leader need not sample them again. Like lsm.Tree.Flush, it needs one caller at a time.
func CopyEstimates(tree *lsm.Tree, treeSpan kv.Span, manifest lsm.Manifest) {
	p, hasChanged := newAdoptionPlanner(tree.Directory, slices.Clone(tree.GetPartitions()), manifest), false
	for index, descriptor := range manifest.Partitions {
		span := manifest.GetPartitionSpan(index, treeSpan)
		if descriptor.Estimate == nil || !p.hasPartition(descriptor, span) {
			continue
		}
		if own := &p.own[p.own.FindPartition(span.Lower)]; own.Estimate == nil || own.Estimate.Timestamp < descriptor.Estimate.Timestamp {
			own.Estimate, hasChanged = descriptor.Estimate, true
		}
	}
	if hasChanged {
		tree.Replace(p.own)
	}
}

// PlanAdoption returns the adoption of the first consecutive partitions of manifest that differ from
// those of tree and are no worse, or nil. The keys of both are within treeSpan.
func PlanAdoption(tree *lsm.Tree, treeSpan kv.Span, manifest lsm.Manifest) *Adoption {
	a := &Adoption{tree: tree, view: tree.OpenFlushedView()}
	p := newAdoptionPlanner(tree.Directory, a.view.Partitions, manifest)
	if len(manifest.Partitions) == 0 && len(p.own) > 0 {
		a.span = treeSpan
		return a
	}
	var byteCount int64
	isNeeded := map[uint64]bool{}
	for index, descriptor := range manifest.Partitions {
		span := manifest.GetPartitionSpan(index, treeSpan)
		if p.hasPartition(descriptor, span) || !p.isWorthAdopting(descriptor, span) {
			if a.span.Upper != nil {
				break
			}
			continue
		}
		if a.span.Upper == nil {
			a.span.Lower = span.Lower
		}
		a.span.Upper, a.Needed.Partitions = span.Upper, append(a.Needed.Partitions, descriptor)
		for _, run := range descriptor.Runs {
			if byteCount += run.Summary.Total.ByteCount; !isNeeded[run.FileNumber] {
				isNeeded[run.FileNumber], a.Needed.Files = true, append(a.Needed.Files, p.files[run.FileNumber])
			}
		}
		// The outputs of one collection stay together, since only all of them have the digest of its input.
		if byteCount > MaxBatchBytes && bytes.Equal(p.own[p.own.FindPartition(span.Upper)].Lower, span.Upper) {
			break
		}
	}
	if a.span.Upper == nil {
		a.Close()
		return nil
	}
	return a
}

// hasPartition reports whether the tree has one partition in span, with the runs of descriptor.
func (p *adoptionPlanner) hasPartition(descriptor lsm.PartitionDescriptor, span kv.Span) bool {
	index := p.own.FindPartition(span.Lower)
	if len(p.own) == 0 || (index+1 < len(p.own) && bytes.Compare(p.own[index+1].Lower, span.Upper) < 0) {
		return false
	}
	return slices.EqualFunc(p.own[index].Runs, descriptor.Runs, func(own *table.Run, other table.RunDescriptor) bool {
		return own.File.GetContent().ID == p.files[other.FileNumber].ID && own.Summary == other.Summary && bytes.Equal(own.Lower, other.Lower) && bytes.Equal(own.Upper, other.Upper)
	})
}

// isWorthAdopting reads no file, since a partition that is not is examined again at each change.
func (p *adoptionPlanner) isWorthAdopting(descriptor lsm.PartitionDescriptor, span kv.Span) bool {
	var offered kv.Usage
	lacksAssignedFile := false
	for _, run := range descriptor.Runs {
		offered = offered.Add(run.Summary.Total)
		if content := p.files[run.FileNumber].Content; content.ID.IsAssigned() {
			if f := p.directory.FindFile(content); f != nil {
				f.Release()
			} else {
				lacksAssignedFile = true
			}
		}
	}
	own := p.boundUsage(span)
	if lacksAssignedFile {
		return float64(offered.ByteCount) <= maxAssignedGrowth*float64(own.ByteCount)
	}
	return offered.KeyCount <= own.KeyCount || float64(offered.ByteCount) <= maxAdoptedGrowth*float64(own.ByteCount)
}

// boundUsage returns an upper bound of the tree's usage in span, by whole sections.
func (p *adoptionPlanner) boundUsage(span kv.Span) (total kv.Usage) {
	if len(p.own) == 0 {
		return total
	}
	for _, run := range p.own[p.own.FindPartition(span.Lower) : p.own.FindPartition(span.Upper)+1].ListRuns() {
		if bytes.Compare(run.Lower, span.Upper) >= 0 || bytes.Compare(span.Lower, run.Upper) >= 0 {
			continue
		}
		var usage kv.Usage
		for section := range run.DescribeSections(span.Lower, span.Upper) {
			usage = usage.Add(section.Usage)
		}
		total = total.Add(kv.Usage{KeyCount: min(usage.KeyCount, run.Summary.Total.KeyCount), ByteCount: min(usage.ByteCount, run.Summary.Total.ByteCount)})
	}
	return total
}

// Install applies the partitions of Check. Like lsm.Tree.Flush, it needs one caller at a time.
func (a *Adoption) Install(commit lsm.Commit) error {
	isPlanned := map[*table.Run]bool{}
	for _, run := range a.view.Partitions.ListRuns() {
		isPlanned[run] = true
	}
	flushed, err := a.next.CutRuns(slices.DeleteFunc(a.tree.GetPartitions().ListRuns(), func(run *table.Run) bool { return isPlanned[run] }))
	if err != nil {
		return err
	}
	return a.tree.Install(a.next.AddRuns(flushed), nil, commit)
}

// Close releases the runs.
func (a *Adoption) Close() { a.view.Close() }
