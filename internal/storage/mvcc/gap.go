package mvcc

import (
	"bytes"
	"cmp"
	"slices"
	"sync"
	"sync/atomic"

	"github.com/cutwater/cutwater/internal/protocol/rowcodec"
	"github.com/cutwater/cutwater/internal/storage/lsm"
)

const (
	// minGapSteps is how many columns in a row a scan must find empty to record a gap.
	minGapSteps = 2048
	// gapSkipSteps is about how many steps take as long as skipping one gap.
	gapSkipSteps = 512
	maxGapCount  = 128

	// allCellsSelector is that of a scan of all columns that are not reserved.
	allCellsSelector = string(rune(rowcodec.FamilyCell))
)

// gap is a span of whole rows in which a scan found nothing. Whatever exists there at
// firstTimestamp or later has a key above lastTimestamp.
type gap struct {
	// selector is the family and the escaped column that the scan read.
	selector     string
	lower, upper []byte
	// firstTimestamp is that of the newest deletion, and lastTimestamp a stable one.
	firstTimestamp, lastTimestamp uint64
}

func (g *gap) overlaps(selector string, lower, upper []byte) bool {
	return g.selector == selector && bytes.Compare(g.lower, upper) < 0 && bytes.Compare(g.upper, lower) > 0
}

// covers reports whether the scan that found the gap has read all that selector reads.
func (g *gap) covers(selector []byte) bool {
	return g.selector == string(selector) || (g.selector == string(selector[:1]) && selector[1] != rowcodec.ReservedColumnPrefix)
}

func (g *gap) clip(lower, upper []byte) {
	g.lower, g.upper = slices.MaxFunc([][]byte{g.lower, lower}, bytes.Compare), slices.MinFunc([][]byte{g.upper, upper}, bytes.Compare)
}

// Gaps remembers where scans of one shard stepped over many deleted cells, so that
// later scans read only what was written there since. Deleted cells otherwise slow
// every scan until garbage collection. A gap stays true whichever replica leads, and
// whichever shard has its rows. The zero value is ready to use.
type Gaps struct {
	mutex sync.Mutex
	// gaps is in the order of addition. Those of one selector are disjoint. The slice
	// is replaced, never modified.
	gaps []gap
	// unsavedStepCount is the cost of finding the gaps since the last TakeUnsaved.
	unsavedStepCount int
	samples          []DeletionSample
	// generation counts the calls of Clear.
	generation atomic.Uint64
}

// GetGeneration returns the value for ScanOptions.GapGeneration.
func (g *Gaps) GetGeneration() uint64 { return g.generation.Load() }

// CopyFrom replaces the gaps by those of other, unless Clear has been called, and adds
// its samples.
func (g *Gaps) CopyFrom(other *Gaps) {
	other.mutex.Lock()
	gaps, samples := other.gaps, slices.Clone(other.samples)
	other.mutex.Unlock()
	g.AddSamples(samples)
	g.mutex.Lock()
	defer g.mutex.Unlock()
	if g.GetGeneration() == 0 {
		g.gaps = gaps
	}
}

// Clear removes all gaps, including those that running scans have yet to add. Call it
// after keys below a stable timestamp have become readable.
func (g *Gaps) Clear() {
	g.mutex.Lock()
	defer g.mutex.Unlock()
	g.gaps = nil
	g.generation.Add(1)
}

func (g *Gaps) listAll() []gap {
	g.mutex.Lock()
	defer g.mutex.Unlock()
	return g.gaps
}

// addGap joins the pages of a long scan, so that a span of any length is one gap.
func (g *Gaps) addGap(added gap, generation uint64) {
	g.mutex.Lock()
	defer g.mutex.Unlock()
	if generation != g.GetGeneration() {
		return
	}
	kept := make([]gap, 0, len(g.gaps)+2)
	for _, old := range g.gaps {
		if !old.overlaps(added.selector, added.lower, added.upper) {
			kept = append(kept, old)
			continue
		}
		if old.firstTimestamp > added.lastTimestamp && old.lastTimestamp > added.lastTimestamp {
			// A scan of an old snapshot must not displace what current ones use.
			return
		}
		below, above := old, old
		below.upper, above.lower = added.lower, added.upper
		for _, remainder := range []gap{below, above} {
			if bytes.Compare(remainder.lower, remainder.upper) < 0 {
				kept = append(kept, remainder)
			}
		}
	}
	// The joined gap has the lesser lastTimestamp, so deletions above that would be read again.
	if index := slices.IndexFunc(kept, func(old gap) bool {
		return old.selector == added.selector && bytes.Equal(old.upper, added.lower) &&
			max(old.firstTimestamp, added.firstTimestamp) <= min(old.lastTimestamp, added.lastTimestamp)
	}); index >= 0 {
		previous := kept[index]
		added = gap{added.selector, previous.lower, added.upper, max(previous.firstTimestamp, added.firstTimestamp), min(previous.lastTimestamp, added.lastTimestamp)}
		kept = slices.Delete(kept, index, index+1)
	}
	g.gaps = append(kept[max(0, len(kept)+1-maxGapCount):], added)
}

// addFound is add for the result of a scan.
func (g *Gaps) addFound(found foundGap) {
	g.addGap(found.gap, found.generation)
	g.mutex.Lock()
	defer g.mutex.Unlock()
	if found.stepCount >= minGapSteps {
		g.unsavedStepCount += found.stepCount
	}
}

// listUsable returns the parts of the gaps that a scan can use, in key order. Those of
// different selectors may overlap, and the newer is then first.
func (g *Gaps) listUsable(selector []byte, span lsm.IteratorOptions, timestamp uint64) (usable []gap) {
	for _, candidate := range g.listAll() {
		if candidate.firstTimestamp <= timestamp && candidate.covers(selector) && candidate.overlaps(candidate.selector, span.Lower, span.Upper) {
			candidate.clip(span.Lower, span.Upper)
			usable = append(usable, candidate)
		}
	}
	slices.SortFunc(usable, func(first, second gap) int {
		return cmp.Or(bytes.Compare(first.lower, second.lower), cmp.Compare(second.lastTimestamp, first.lastTimestamp))
	})
	return usable
}

// gapScan uses and finds gaps during one scan.
type gapScan struct {
	reader   *Reader
	options  *ScanOptions
	selector []byte
	// ahead has the gaps that the scan has not passed. changes reads the first one.
	ahead   []gap
	changes *lsm.Iterator
	// entered is the last gap for which changes was opened.
	entered *gap

	// The scan has found nothing from emptyFrom on, at a cost of emptySteps. A nil
	// emptyFrom represents the next row. deletionTimestamp is the newest deletion there.
	emptyFrom         []byte
	emptySteps        int
	deletionTimestamp uint64
	// stepCount is the cost of the whole scan.
	stepCount int
	buffer    []byte
}

func (r *Reader) startGapScan(options *ScanOptions, selector []byte) gapScan {
	s := gapScan{reader: r, options: options, selector: selector, emptyFrom: r.span.Lower}
	if options.Gaps != nil {
		s.ahead = options.Gaps.listUsable(selector, r.span, options.Timestamp)
	}
	return s
}

// recordDeletion is called for a column that is empty from timestamp on.
func (s *gapScan) recordDeletion(timestamp uint64) {
	s.deletionTimestamp = max(s.deletionTimestamp, timestamp)
}

func (s *gapScan) countSteps(count int) {
	s.stepCount, s.emptySteps = s.stepCount+count, s.emptySteps+count
}

// enterRow is called at the first key of each row. It reports whether it has moved
// the reader past that row.
func (s *gapScan) enterRow(rowPrefix []byte) (isSkipped bool) {
	if s.emptyFrom == nil {
		s.buffer = append(s.buffer[:0], rowPrefix...)
		s.emptyFrom, s.emptySteps, s.deletionTimestamp = s.buffer, 0, 0
	}
	for len(s.ahead) > 0 && bytes.Compare(s.ahead[0].upper, rowPrefix) <= 0 {
		s.closeChanges()
		s.ahead = s.ahead[1:]
	}
	if len(s.ahead) == 0 || bytes.Compare(s.ahead[0].lower, rowPrefix) > 0 {
		return false
	}
	target := s.findChangedRow(&s.ahead[0], rowPrefix)
	if bytes.Compare(target, rowPrefix) <= 0 {
		return false
	}
	s.recordDeletion(s.ahead[0].firstTimestamp)
	s.reader.advanceTo(append(s.reader.seekKey[:0], target...))
	return true
}

// findChangedRow returns a key such that the rows of the gap from rowPrefix up to
// that key have not been written since the gap was found.
func (s *gapScan) findChangedRow(current *gap, rowPrefix []byte) []byte {
	if s.changes == nil {
		s.changes = s.reader.view.NewIterator(lsm.IteratorOptions{Upper: current.upper, AfterTimestamp: current.lastTimestamp})
		s.entered = current
		s.changes.Seek(rowPrefix)
		s.countSteps(gapSkipSteps)
	}
	for ; s.changes.IsValid(); s.changes.Next() {
		if key := s.changes.GetKey(); bytes.Compare(key, rowPrefix) >= 0 {
			return key[:getRowPrefixLength(key)]
		}
		s.countSteps(1)
	}
	return current.upper
}

// endEmptyRows is called when the row at upper has a cell, and when the scan ends there.
func (s *gapScan) endEmptyRows(upper []byte) {
	lower, lastTimestamp := s.emptyFrom, min(s.options.Timestamp, s.options.StableTimestamp)
	s.emptyFrom = nil
	if lower == nil || s.options.Gaps == nil || lastTimestamp == 0 {
		return
	}
	// A gap that is still empty gets a newer timestamp, so that the search for changes
	// does not read the deletions again once they are merged with later writes.
	isRenewal := s.entered != nil && s.entered.lastTimestamp < lastTimestamp &&
		bytes.Compare(lower, s.entered.lower) <= 0 && bytes.Compare(upper, s.entered.upper) >= 0
	if s.emptySteps >= minGapSteps || isRenewal {
		found := gap{string(s.selector), bytes.Clone(lower), bytes.Clone(upper), s.deletionTimestamp, lastTimestamp}
		s.reader.foundGaps = append(s.reader.foundGaps, foundGap{s.options.Gaps, s.options.GapGeneration, s.emptySteps, found})
	}
}

// foundGap waits for Reader.Close: a failed read also looks empty.
type foundGap struct {
	gaps       *Gaps
	generation uint64
	stepCount  int
	gap
}

func (s *gapScan) closeChanges() {
	if s.changes != nil {
		if err := s.changes.Close(); err != nil {
			s.reader.err = err
		}
		s.changes = nil
	}
}
