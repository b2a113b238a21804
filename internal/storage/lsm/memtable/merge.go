package memtable

import (
	"slices"
	"sort"
	"sync"
	"sync/atomic"

	"github.com/cutwater/cutwater/internal/storage/lsm/kv"
)

const (
	// ReadFanIn and unreadFanIn are how many runs of similar length are merged together. A read
	// visits each run, so merging early pays only for runs that are read.
	ReadFanIn   = 8
	unreadFanIn = 128
	// A tree that expects reads merges up to maxEagerMergeLength entries without waiting for them.
	// Only a write starts a merge, so reads after the last one would otherwise visit hundreds of runs.
	maxEagerMergeLength = 16 << 10
	// entriesPerVisit is how many entries can be merged in the time that a seek spends on one run, whose
	// memory is seldom in the processor's cache.
	entriesPerVisit = 8
)

// addRun keeps the number of runs logarithmic in the number of entries.
func (b *Builder) addRun(run *sortedRun) {
	if b.seekCount == nil {
		b.seekCount = new(atomic.Int64)
	}
	run.initialSeekCount = b.seekCount.Load()
	index := sort.Search(len(b.runs), func(index int) bool { return len(b.runs[index].locations) < len(run.locations) })
	b.runs = slices.Concat(b.runs[:index], []*sortedRun{run}, b.runs[index:])
	if inputs := b.selectMergeInputs(); len(inputs) > 0 {
		b.runs = b.runs[:len(b.runs)-len(inputs)]
		b.addRun(b.mergeRuns(inputs))
	}
}

// selectMergeInputs returns the longest suffix of the runs that is due, which may be empty. An early merge
// waits until the seeks that have visited its runs have cost as much as it will.
func (b *Builder) selectMergeInputs() (inputs []*sortedRun) {
	var entryCount, visitCount int64
	seekCount := b.seekCount.Load()
	for index, run := range slices.Backward(b.runs) {
		length := int64(len(run.locations))
		entryCount, visitCount = entryCount+length, visitCount+seekCount-run.initialSeekCount
		isRead := b.ExpectsReads && entryCount <= max(entriesPerVisit*visitCount, maxEagerMergeLength)
		if entryCount >= unreadFanIn*length || (isRead && entryCount >= ReadFanIn*length) {
			inputs = b.runs[index:]
		}
	}
	return inputs
}

// mergeBuffers is the memory of a merge, which small transactions make frequent.
type mergeBuffers struct {
	kv.Merger
	cursors []Cursor
}

// A merged run keeps each copy of a key, since a scan may omit the chunks of the others and
// still need it as a base.
var mergeBuffersPool = sync.Pool{New: func() any { return &mergeBuffers{Merger: kv.Merger{KeepsDuplicates: true}} }}

func (m *Table) mergeRuns(runs []*sortedRun) *sortedRun {
	if len(runs) == 1 {
		return runs[0]
	}
	b, merged, length := mergeBuffersPool.Get().(*mergeBuffers), &sortedRun{}, 0
	defer mergeBuffersPool.Put(b)
	b.cursors = slices.Grow(b.cursors[:0], len(runs))[:len(runs)]
	inputs := b.GetInputBuffer()
	defer clear(b.cursors)
	for index, run := range runs {
		c := &b.cursors[index]
		c.table, c.run = m, run
		c.Seek(&kv.SeekTarget{})
		inputs = append(inputs, kv.MergeInput{Entry: &c.Entry, Cursor: c})
		length += len(run.locations)
		merged.timestamps.Extend(run.timestamps)
	}
	merged.locations = make([]location, 0, length)
	for b.Start(inputs, &kv.SeekTarget{}); b.HasEntry; b.Advance() {
		winner := &b.cursors[b.GetWinnerIndex()]
		merged.locations = append(merged.locations, winner.locations[winner.index])
	}
	return merged
}
