package table

import (
	"bytes"
	"iter"
	"math/rand/v2"
	"slices"
	"sort"

	"github.com/cutwater/cutwater/internal/storage/lsm/kv"
)

// Sample is a span of whole rows around one block of a run.
type Sample struct {
	kv.Span
	run *Run
}

// SampleRows returns sampleCount spans of whole rows, sorted by their starts. Each covers
// one block, from each of sampleCount equal parts of the bytes of all runs. So a row is sampled in
// proportion to its size, and a span may repeat. The offset in each part is pseudorandom, since a
// fixed one can miss all rows of a periodic pattern. It reads only section indexes.
func (r Runs) SampleRows(schema *kv.Schema, sampleCount int, local *LocalIndexes) (spans []Sample, err error) {
	totalBytes := r.Summarize().Total.ByteCount
	stride, random := float64(totalBytes)/float64(sampleCount), rand.New(rand.NewPCG(uint64(totalBytes), 0))
	position, runStart := stride*random.Float64(), 0.0
	for _, run := range r {
		runBytes := float64(run.Summary.Total.ByteCount)
		var fractions []float64
		for ; position < runStart+runBytes; position = stride * (float64(len(spans)+len(fractions)) + random.Float64()) {
			fractions = append(fractions, (position-runStart)/runBytes)
		}
		blocks, err := run.findBlockSpans(fractions, local)
		if err != nil {
			return nil, err
		}
		for _, block := range blocks {
			spans = append(spans, Sample{schema.ExtendToRows(block), run})
		}
		runStart += runBytes
	}
	slices.SortFunc(spans, func(first, second Sample) int { return bytes.Compare(first.Lower, second.Lower) })
	return spans, nil
}

// findBlockSpans returns the keys of the block at each of fractions of the run's extent in its file.
func (r *Run) findBlockSpans(fractions []float64, local *LocalIndexes) ([]kv.Span, error) {
	if len(fractions) == 0 {
		return nil, nil
	}
	start, _, err := r.File.findBlockExtent(r.Lower, local)
	if err != nil {
		return nil, err
	}
	_, end, err := r.File.findBlockExtent(r.Upper, local)
	if err != nil {
		return nil, err
	}
	spans := make([]kv.Span, len(fractions))
	for index, fraction := range fractions {
		if spans[index], err = r.findBlockSpan(start+int64(fraction*float64(end-start)), local); err != nil {
			return nil, err
		}
	}
	return spans, nil
}

// findBlockSpan returns the run's keys in the block at an offset of its file.
func (r *Run) findBlockSpan(offset int64, local *LocalIndexes) (kv.Span, error) {
	sections := r.File.sections
	sectionNumber := sort.Search(len(sections)-1, func(index int) bool { return sections[index+1].offset > offset })
	index, err := r.File.getSectionIndex(&sections[sectionNumber], local)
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
func (f *File) findBlockExtent(key []byte, local *LocalIndexes) (start, end int64, err error) {
	s := &f.sections[f.findSection(key)]
	index, err := f.getSectionIndex(s, local)
	if err != nil {
		return 0, 0, err
	}
	block := index.findBlock(key)
	blockStart, blockEnd := index.getBlockExtent(block)
	return s.offset + int64(blockStart), s.offset + int64(blockEnd), nil
}

// bytesPerQuantile bounds the quantiles of small runs, since one is only known to within a block.
const bytesPerQuantile = 16 << 10

// ListQuantileKeys returns up to maxCount sorted keys of the runs, the row of each of which starts
// about an equal part of their byteCount bytes. It reads one block for each.
func (r Runs) ListQuantileKeys(schema *kv.Schema, maxCount int) (keys [][]byte, byteCount int64, err error) {
	byteCount = r.Summarize().Total.ByteCount
	// Runs overlap and are sampled one by one, so a quantile needs several samples.
	samples, err := r.SampleRows(schema, SamplesPerPart*min(maxCount, 1+int(byteCount/bytesPerQuantile)), nil)
	for index := 0; index < len(samples) && err == nil; index += SamplesPerPart {
		c, lower := NewCursor(samples[index].run, 0, nil, &err), samples[index].Lower
		if c.Seek(&kv.SeekTarget{Key: lower}) {
			keys = append(keys, slices.Concat(lower[:c.SharedLength], c.Suffix))
		}
		c.Close()
	}
	slices.SortFunc(keys, bytes.Compare)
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
