package table

import (
	"bytes"
	"iter"
	"math/rand/v2"
	"slices"
	"sort"

	"github.com/cutwater/cutwater/internal/lsm/kv"
)

// SampleRows returns sampleCount spans of whole rows, sorted by their starts. Each covers
// one block, from each of sampleCount equal parts of the bytes of all runs. So a row is sampled in
// proportion to its size, and a span may repeat. The offset in each part is pseudorandom, since a
// fixed one can miss all rows of a periodic pattern. It reads only section indexes.
func (r Runs) SampleRows(schema *kv.Schema, sampleCount int) (spans []kv.Span, err error) {
	totalBytes := r.Summarize().Total.ByteCount
	stride, random := float64(totalBytes)/float64(sampleCount), rand.New(rand.NewPCG(uint64(totalBytes), 0))
	position, runStart := stride*random.Float64(), 0.0
	for _, run := range r {
		runBytes := float64(run.Summary.Total.ByteCount)
		for ; position < runStart+runBytes; position = stride * (float64(len(spans)) + random.Float64()) {
			span, err := run.findBlockSpan((position - runStart) / runBytes)
			if err != nil {
				return nil, err
			}
			spans = append(spans, schema.ExtendToRows(span))
		}
		runStart += runBytes
	}
	slices.SortFunc(spans, func(first, second kv.Span) int { return bytes.Compare(first.Lower, second.Lower) })
	return spans, nil
}

// findBlockSpan returns the keys of the block at a fraction of the run's extent in its file.
func (r *Run) findBlockSpan(fraction float64) (kv.Span, error) {
	start, _, err := r.File.findBlockExtent(r.Lower)
	if err != nil {
		return kv.Span{}, err
	}
	_, end, err := r.File.findBlockExtent(r.Upper)
	if err != nil {
		return kv.Span{}, err
	}
	offset, sections := start+int64(fraction*float64(end-start)), r.File.sections
	sectionNumber := sort.Search(len(sections)-1, func(index int) bool { return sections[index+1].offset > offset })
	index, err := r.File.getSectionIndex(&sections[sectionNumber])
	if err != nil {
		return kv.Span{}, err
	}
	block := sort.Search(index.countBlocks()-1, func(block int) bool {
		_, blockEnd := index.getBlockExtent(block)
		return sections[sectionNumber].offset+int64(blockEnd) > offset
	})
	span := kv.Span{Lower: kv.GetMaxKey(index.getSeparator(block), r.Lower), Upper: r.Upper}
	if block+1 < index.countBlocks() {
		span.Upper = kv.GetMinKey(index.getSeparator(block+1), r.Upper)
	} else if sectionNumber+1 < len(sections) {
		span.Upper = kv.GetMinKey(sections[sectionNumber+1].separator, r.Upper)
	}
	return span, nil
}

// findBlockExtent returns the file offsets of the block in which a seek for key begins.
func (f *File) findBlockExtent(key []byte) (start, end int64, err error) {
	s := &f.sections[f.findSection(key)]
	index, err := f.getSectionIndex(s)
	if err != nil {
		return 0, 0, err
	}
	block := index.findBlock(key)
	blockStart, blockEnd := index.getBlockExtent(block)
	return s.offset + int64(blockStart), s.offset + int64(blockEnd), nil
}

// bytesPerQuantile is a few blocks, since a quantile is only known to within one.
const bytesPerQuantile = 16 << 10

// ListQuantileKeys returns up to maxCount sorted keys, each of which starts a row, and about
// an equal part of the runs' byteCount bytes.
func (r Runs) ListQuantileKeys(schema *kv.Schema, maxCount int) (keys [][]byte, byteCount int64, err error) {
	byteCount = r.Summarize().Total.ByteCount
	// Runs overlap and are sampled one by one, so a quantile needs several samples.
	spans, err := r.SampleRows(schema, SamplesPerPart*min(maxCount, 1+int(byteCount/bytesPerQuantile)))
	for index := 0; index < len(spans); index += SamplesPerPart {
		keys = append(keys, spans[index].Lower)
	}
	return keys, byteCount, err
}

// SamplesPerPart is how many keys are sampled for each part of a range that is to be cut.
const SamplesPerPart = 16

// SectionStats describes the part of a run that is in one section.
type SectionStats struct {
	// Lower may be only a prefix of a key. It is valid while the run is retained.
	Lower []byte
	// Usage and MaxTimestamp are upper bounds.
	Usage        kv.Usage
	MaxTimestamp uint64
}

// DescribeSections yields the sections with keys of the run in [lower, upper). It reads no file.
func (r *Run) DescribeSections(lower, upper []byte) iter.Seq[SectionStats] {
	return func(yield func(SectionStats) bool) {
		total, end := r.Summary.Total, kv.GetMinKey(r.Upper, upper)
		for index := r.File.findSection(kv.GetMaxKey(r.Lower, lower)); index < len(r.File.sections); index++ {
			s := &r.File.sections[index]
			usage := kv.Usage{KeyCount: min(s.usage.KeyCount, total.KeyCount), ByteCount: min(s.usage.ByteCount, total.ByteCount)}
			stats := SectionStats{kv.GetMaxKey(s.separator, r.Lower), usage, s.maxTimestamp}
			if bytes.Compare(stats.Lower, end) >= 0 || !yield(stats) {
				return
			}
		}
	}
}

// FindSectionNumbers returns the first and the last section that a read of the run can need.
func (r *Run) FindSectionNumbers() (first, last int) {
	return r.File.findSection(r.Lower), r.File.findSection(r.Upper)
}
