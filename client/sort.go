package client

import (
	"cmp"
	"encoding/binary"
	"slices"
)

// digitBytes is the part of a row that one level of the sort compares.
const digitBytes = 16

// sortedRun is the writes [start, end) of a buffer. They are in ascending order, and
// their rows are equal up to the end of digit.
type sortedRun struct {
	// digit is padded with zeros. It decides comparisons without a cache miss in the arena.
	digit      [2]uint64
	start, end uint32
}

// visitSorted visits the writes by target and then by age.
//
// It is a radix sort from the most significant digit, whose items are runs.
// Applications write related rows in order, and a run whose digit no other has is
// not examined again. The others are cut by their next digit while they are in the
// cache, where visit then finds them too.
func (b *writeBuffer) visitSorted(visit func(write)) {
	b.runs = b.runs[:0]
	for index, w := range b.writes {
		digit := b.getDigit(w, 0)
		if last := len(b.runs) - 1; last >= 0 && b.runs[last].digit == digit && b.compareTargets(b.writes[index-1], w) <= 0 {
			b.runs[last].end++
		} else {
			b.runs = append(b.runs, sortedRun{digit, uint32(index), uint32(index + 1)})
		}
	}
	b.visitRuns(0, 0, visit)
}

// visitRuns consumes b.runs[first:], whose rows are equal before offset.
func (b *writeBuffer) visitRuns(first, offset int, visit func(write)) {
	end := len(b.runs)
	slices.SortFunc(b.runs[first:], compareRuns)
	for low, high := first, first; low < end; low = high {
		for high++; high < end && b.runs[high].digit == b.runs[low].digit; {
			high++
		}
		switch group := b.runs[low:high]; {
		case len(group) == 1:
			for _, w := range b.writes[group[0].start:group[0].end] {
				visit(w)
			}
		case b.cutRuns(group, offset+digitBytes):
			b.visitRuns(end, offset+digitBytes, visit)
		default:
			b.visitEndedRows(group, visit)
		}
		b.runs = b.runs[:end]
	}
}

func compareRuns(first, second sortedRun) int {
	switch {
	case first.digit[0] != second.digit[0]:
		return cmp.Compare(first.digit[0], second.digit[0])
	case first.digit[1] != second.digit[1]:
		return cmp.Compare(first.digit[1], second.digit[1])
	}
	return cmp.Compare(first.start, second.start)
}

// cutRuns appends to b.runs the parts of runs that have one digit at offset. It
// reports whether any row is longer than offset.
func (b *writeBuffer) cutRuns(runs []sortedRun, offset int) (hasLongerRow bool) {
	for _, run := range runs {
		for index := run.start; index < run.end; index++ {
			w := b.writes[index]
			hasLongerRow = hasLongerRow || int(w.rowLength) > offset
			if digit := b.getDigit(w, offset); index > run.start && b.runs[len(b.runs)-1].digit == digit {
				b.runs[len(b.runs)-1].end++
			} else {
				b.runs = append(b.runs, sortedRun{digit, index, index + 1})
			}
		}
	}
	return hasLongerRow
}

// visitEndedRows visits runs whose rows are equal except for trailing zeros.
func (b *writeBuffer) visitEndedRows(runs []sortedRun, visit func(write)) {
	b.tiedWrites = b.tiedWrites[:0]
	for _, run := range runs {
		b.tiedWrites = append(b.tiedWrites, b.writes[run.start:run.end]...)
	}
	slices.SortFunc(b.tiedWrites, func(first, second write) int {
		return cmp.Or(b.compareTargets(first, second), cmp.Compare(first.offset, second.offset))
	})
	for _, w := range b.tiedWrites {
		visit(w)
	}
}

func (b *writeBuffer) getDigit(w write, offset int) [2]uint64 {
	rest := b.getRow(w)[min(offset, int(w.rowLength)):]
	if len(rest) < digitBytes {
		var padded [digitBytes]byte
		copy(padded[:], rest)
		rest = padded[:]
	}
	return [2]uint64{binary.BigEndian.Uint64(rest), binary.BigEndian.Uint64(rest[8:])}
}
