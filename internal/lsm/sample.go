package lsm

import (
	"bytes"
	"math/rand/v2"
	"slices"
	"sort"
)

// keySpan is the keys [lower, upper).
type keySpan struct{ lower, upper []byte }

func getMinKey(keys ...[]byte) []byte { return slices.MinFunc(keys, bytes.Compare) }
func getMaxKey(keys ...[]byte) []byte { return slices.MaxFunc(keys, bytes.Compare) }

// sampleRows returns sampleCount spans of whole rows, sorted by their starts. Each covers
// one block, from each of sampleCount equal parts of the bytes of all runs. So a row is sampled in
// proportion to its size, and a span may repeat. The offset in each part is pseudorandom, since a
// fixed one can miss all rows of a periodic pattern. It reads only section indexes.
func (r Runs) sampleRows(schema *Schema, sampleCount int) (spans []keySpan, err error) {
	totalBytes := r.summarize().Total.ByteCount
	stride, random := float64(totalBytes)/float64(sampleCount), rand.New(rand.NewPCG(uint64(totalBytes), 0))
	position, runStart := stride*random.Float64(), 0.0
	for _, run := range r {
		runBytes := float64(run.Summary.Total.ByteCount)
		for ; position < runStart+runBytes; position = stride * (float64(len(spans)) + random.Float64()) {
			span, err := run.findBlockSpan((position - runStart) / runBytes)
			if err != nil {
				return nil, err
			}
			spans = append(spans, schema.extendToRows(span))
		}
		runStart += runBytes
	}
	slices.SortFunc(spans, func(first, second keySpan) int { return bytes.Compare(first.lower, second.lower) })
	return spans, nil
}

// extendToRows returns the least span of whole rows that contains span.
func (s *Schema) extendToRows(span keySpan) keySpan {
	span.lower = span.lower[:s.GetRowLength(span.lower)]
	if rowLength := s.GetRowLength(span.upper); rowLength < len(span.upper) {
		span.upper = bytes.Clone(span.upper[:rowLength])
		span.upper[rowLength-1]++
	}
	return span
}

// findBlockSpan returns the keys of the block at a fraction of the run's extent in its file.
func (r *Run) findBlockSpan(fraction float64) (keySpan, error) {
	start, _, err := r.file.findBlockExtent(r.Lower)
	if err != nil {
		return keySpan{}, err
	}
	_, end, err := r.file.findBlockExtent(r.Upper)
	if err != nil {
		return keySpan{}, err
	}
	offset, sections := start+int64(fraction*float64(end-start)), r.file.sections
	sectionNumber := sort.Search(len(sections)-1, func(index int) bool { return sections[index+1].offset > offset })
	index, err := r.file.getSectionIndex(&sections[sectionNumber])
	if err != nil {
		return keySpan{}, err
	}
	block := sort.Search(index.countBlocks()-1, func(block int) bool {
		_, blockEnd := index.getBlockExtent(block)
		return sections[sectionNumber].offset+int64(blockEnd) > offset
	})
	span := keySpan{getMaxKey(index.getSeparator(block), r.Lower), r.Upper}
	if block+1 < index.countBlocks() {
		span.upper = getMinKey(index.getSeparator(block+1), r.Upper)
	} else if sectionNumber+1 < len(sections) {
		span.upper = getMinKey(sections[sectionNumber+1].separator, r.Upper)
	}
	return span, nil
}

// findBlockExtent returns the file offsets of the block in which a seek for key begins.
func (f *file) findBlockExtent(key []byte) (start, end int64, err error) {
	s := &f.sections[f.findSection(key)]
	index, err := f.getSectionIndex(s)
	if err != nil {
		return 0, 0, err
	}
	block := sort.Search(index.countBlocks()-1, func(block int) bool { return bytes.Compare(index.getSeparator(block+1), key) > 0 })
	blockStart, blockEnd := index.getBlockExtent(block)
	return s.offset + int64(blockStart), s.offset + int64(blockEnd), nil
}
