package mvcc

import (
	"bytes"
	"slices"
	"sync"

	"github.com/cutwater/cutwater/internal/lsm"
)

const (
	// minGapSteps is how many columns in a row a scan must find empty to record a gap.
	minGapSteps = 2048
	// gapSkipSteps is about how many steps take as long as skipping one gap.
	gapSkipSteps = 512
	maxGapCount  = 128
)

// gap is a span of whole rows in which a scan found nothing at timestamp. Whatever
// exists there at a later timestamp has a key above timestamp.
type gap struct {
	// selector is the family and the escaped column that the scan read.
	selector     string
	lower, upper []byte
	timestamp    uint64
}

// Gaps remembers where scans of one shard stepped over many deleted cells, so that
// later scans read only what was written there since. Deleted cells otherwise slow
// every scan until garbage collection. The zero value is ready to use.
type Gaps struct {
	mutex sync.Mutex
	// gaps is oldest first.
	gaps []*gap
}

func (g *Gaps) add(added *gap) {
	g.mutex.Lock()
	defer g.mutex.Unlock()
	g.gaps = slices.DeleteFunc(g.gaps, func(old *gap) bool {
		return old.selector == added.selector && old.timestamp <= added.timestamp &&
			bytes.Compare(old.lower, added.lower) >= 0 && bytes.Compare(old.upper, added.upper) <= 0
	})
	g.gaps = append(g.gaps[max(0, len(g.gaps)+1-maxGapCount):], added)
}

// list returns the gaps that a scan can use, by lower bound.
func (g *Gaps) list(selector []byte, span lsm.IteratorOptions, timestamp uint64) (usable []*gap) {
	g.mutex.Lock()
	defer g.mutex.Unlock()
	for _, candidate := range g.gaps {
		if candidate.selector == string(selector) && candidate.timestamp <= timestamp &&
			bytes.Compare(candidate.lower, span.Upper) < 0 && bytes.Compare(candidate.upper, span.Lower) > 0 {
			usable = append(usable, candidate)
		}
	}
	slices.SortFunc(usable, func(first, second *gap) int { return bytes.Compare(first.lower, second.lower) })
	return usable
}

// gapScan uses and finds gaps during one scan.
type gapScan struct {
	reader   *Reader
	options  *ScanOptions
	selector []byte
	// ahead has the gaps that the scan has not passed. changes reads the first one.
	ahead   []*gap
	changes *lsm.Iterator

	// The scan has found nothing from emptyFrom on, at a cost of emptySteps. A nil
	// emptyFrom stands for the next row.
	emptyFrom  []byte
	emptySteps int
	// stepCount is the cost of the whole scan.
	stepCount int
	buffer    []byte
}

func (r *Reader) startGapScan(options *ScanOptions, selector []byte) gapScan {
	s := gapScan{reader: r, options: options, selector: selector, emptyFrom: r.span.Lower}
	if options.Gaps != nil {
		s.ahead = options.Gaps.list(selector, r.span, options.Timestamp)
	}
	return s
}

func (s *gapScan) countSteps(count int) {
	s.stepCount, s.emptySteps = s.stepCount+count, s.emptySteps+count
}

// enterRow is called at the first key of each row. It reports whether it has moved
// the reader past that row.
func (s *gapScan) enterRow(rowPrefix []byte) (isSkipped bool) {
	if s.emptyFrom == nil {
		s.buffer = append(s.buffer[:0], rowPrefix...)
		s.emptyFrom, s.emptySteps = s.buffer, 0
	}
	for len(s.ahead) > 0 && bytes.Compare(s.ahead[0].upper, rowPrefix) <= 0 {
		s.closeChanges()
		s.ahead = s.ahead[1:]
	}
	if len(s.ahead) == 0 || bytes.Compare(s.ahead[0].lower, rowPrefix) > 0 {
		return false
	}
	target := s.findChangedRow(s.ahead[0], rowPrefix)
	if bytes.Compare(target, rowPrefix) <= 0 {
		return false
	}
	s.reader.advanceTo(append(s.reader.seekKey[:0], target...))
	return true
}

// findChangedRow returns a key such that the rows of the gap from rowPrefix up to
// that key have not been written since the gap was found.
func (s *gapScan) findChangedRow(current *gap, rowPrefix []byte) []byte {
	if s.changes == nil {
		s.changes = s.reader.view.NewIterator(lsm.IteratorOptions{Upper: current.upper, AfterTimestamp: current.timestamp})
		s.changes.Seek(rowPrefix)
		s.countSteps(gapSkipSteps)
	}
	for ; s.changes.IsValid(); s.changes.Next() {
		key := dataKey(s.changes.GetKey())
		if bytes.Compare(key, rowPrefix) >= 0 && (key.getTimestamp() > current.timestamp || s.stepCount >= maxScannedColumns) {
			return key[:getRowPrefixLength(key)]
		}
		s.countSteps(1)
	}
	return current.upper
}

// endEmptyRows is called when the row at upper has a cell, and when the scan ends there.
func (s *gapScan) endEmptyRows(upper []byte) {
	if s.emptyFrom != nil && s.emptySteps >= minGapSteps && s.options.Gaps != nil && s.options.IsStable {
		s.reader.foundGaps = append(s.reader.foundGaps, foundGap{s.options.Gaps, &gap{string(s.selector), bytes.Clone(s.emptyFrom), bytes.Clone(upper), s.options.Timestamp}})
	}
	s.emptyFrom = nil
}

// foundGap waits for Reader.Close: a failed read also looks empty.
type foundGap struct {
	gaps *Gaps
	*gap
}

func (s *gapScan) closeChanges() {
	if s.changes != nil {
		if err := s.changes.Close(); err != nil {
			s.reader.err = err
		}
		s.changes = nil
	}
}
