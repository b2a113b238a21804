package writebuffer

import (
	"bytes"
	"encoding/binary"
	"slices"
)

// headerLength is that of an entry's key length and value length.
const headerLength = 4

// runSet is a set of entries in a few sorted runs. A copy stays valid while the
// original grows: the arena is only appended to, and runs are never modified.
type runSet struct {
	arena []byte
	// runs hold arena offsets in key order. Each is more than twice as long as the
	// next, so there are logarithmically many.
	runs [][]uint32
}

func (s *runSet) getKey(offset uint32) []byte {
	return s.arena[offset+headerLength:][:binary.LittleEndian.Uint16(s.arena[offset:])]
}

func (s *runSet) getEntry(offset uint32) (key, value []byte) {
	key = s.getKey(offset)
	return key, s.arena[int(offset)+headerLength+len(key):][:binary.LittleEndian.Uint16(s.arena[offset+2:])]
}

// appendEntry copies an entry, and returns run with it. If the entry is out of
// order, run is added to the set and a new one begins.
func (s *runSet) appendEntry(run []uint32, key, value []byte) []uint32 {
	if len(run) > 0 && bytes.Compare(key, s.getKey(run[len(run)-1])) < 0 {
		s.addRun(run)
		run = run[len(run):]
	}
	run = append(run, uint32(len(s.arena)))
	s.arena = binary.LittleEndian.AppendUint16(binary.LittleEndian.AppendUint16(s.arena, uint16(len(key))), uint16(len(value)))
	s.arena = append(append(s.arena, key...), value...)
	return run
}

func (s *runSet) addRun(run []uint32) {
	runs := s.runs
	for len(runs) > 0 && len(runs[len(runs)-1]) <= 2*len(run) {
		runs, run = runs[:len(runs)-1], s.mergeRuns(runs[len(runs)-1], run)
	}
	s.runs = append(slices.Clip(runs), run)
}

// mergeRuns puts the older of two entries with the same key first.
func (s *runSet) mergeRuns(older, newer []uint32) []uint32 {
	merged := make([]uint32, 0, len(older)+len(newer))
	for len(older) > 0 && len(newer) > 0 {
		if bytes.Compare(s.getKey(newer[0]), s.getKey(older[0])) < 0 {
			merged, newer = append(merged, newer[0]), newer[1:]
		} else {
			merged, older = append(merged, older[0]), older[1:]
		}
	}
	return append(append(merged, older...), newer...)
}

// listAll returns the offsets of all entries in key order.
func (s *runSet) listAll() (offsets []uint32) {
	for _, run := range slices.Backward(s.runs) {
		offsets = s.mergeRuns(run, offsets)
	}
	return offsets
}

// appendSpan appends the offsets of the entries in [start, end), oldest run first.
func (s *runSet) appendSpan(offsets []uint32, span Span) []uint32 {
	search := func(run []uint32, key []byte) int {
		index, _ := slices.BinarySearchFunc(run, key, func(offset uint32, key []byte) int { return bytes.Compare(s.getKey(offset), key) })
		return index
	}
	for _, run := range s.runs {
		if run = run[search(run, span.Start):]; len(run) > 0 && bytes.Compare(s.getKey(run[0]), span.End) < 0 {
			offsets = append(offsets, run[:search(run, span.End)]...)
		}
	}
	return offsets
}
