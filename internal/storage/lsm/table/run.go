package table

import (
	"bytes"
	"math"
	"slices"

	"github.com/cutwater/cutwater/internal/base/invariants"
	"github.com/cutwater/cutwater/internal/storage/lsm/kv"
)

// RunDescriptor is the stored form of a run: the keys [Lower, Upper) of a file.
type RunDescriptor struct {
	FileNumber   uint64
	Lower, Upper []byte
	Summary      kv.Summary
	// Digest is zero if it is unknown, as after a split.
	Digest kv.Digest
}

// Run is an immutable sorted run on disk.
type Run struct {
	RunDescriptor
	File *File
}

// Runs is an immutable set of runs. Whoever is given one by this package holds a
// reference to each file, which is deleted when its last reference is released.
type Runs []*Run

// Retain adds a reference to each file, and returns r.
func (r Runs) Retain() Runs {
	for _, run := range r {
		if invariants.Enabled {
			run.File.checkReferenced()
		}
		run.File.referenceCount.Add(1)
	}
	return r
}

// Release drops a reference to each file.
func (r Runs) Release() {
	for _, run := range r {
		run.File.Release()
	}
}

// Summarize returns the sum of the runs' summaries.
func (r Runs) Summarize() (summary kv.Summary) {
	for _, run := range r {
		summary = summary.Add(run.Summary)
	}
	return summary
}

// Split returns the keys below boundary and the others, in the same files. The
// results use the references of r.
func (r Runs) Split(boundary []byte) (left, right Runs, err error) {
	for _, run := range r {
		var below kv.Usage
		switch {
		case bytes.Compare(run.Upper, boundary) <= 0:
			left = append(left, run)
			continue
		case bytes.Compare(run.Lower, boundary) >= 0:
			right = append(right, run)
			continue
		default:
			if below, err = run.measureBelow(boundary); err != nil {
				return nil, nil, err
			}
		}
		if below.KeyCount > 0 {
			left = append(left, run.restrictRange(run.Lower, boundary, below))
		}
		if above := run.Summary.Total.Subtract(below); above.KeyCount > 0 {
			right = append(right, run.restrictRange(boundary, run.Upper, above))
		}
	}
	return left, right, nil
}

// Join returns r and above, whose keys are greater. Adjacent ranges of a file become one run.
func (r Runs) Join(above Runs) Runs {
	joined := slices.Clone(r)
	for _, run := range above {
		index := slices.IndexFunc(joined, func(below *Run) bool { return below.File == run.File && bytes.Equal(below.Upper, run.Lower) })
		if index < 0 {
			joined = append(joined, run)
		} else {
			joined[index] = joined[index].extendRange(run)
		}
	}
	return joined
}

// extendRange returns the keys of r and of above, which follows it in the same file.
func (r *Run) extendRange(above *Run) *Run {
	joined := &Run{RunDescriptor{r.FileNumber, r.Lower, above.Upper, r.Summary.Add(above.Summary), 0}, r.File}
	if r.Digest != 0 && above.Digest != 0 {
		joined.Digest = r.Digest + above.Digest
	}
	return joined
}

// GetSpan returns bounds of all runs, of which there must be one.
func (r Runs) GetSpan() kv.Span {
	span := kv.Span{Lower: r[0].Lower, Upper: r[0].Upper}
	for _, run := range r[1:] {
		span = kv.Span{Lower: kv.GetMinKey(span.Lower, run.Lower), Upper: kv.GetMaxKey(span.Upper, run.Upper)}
	}
	return span
}

// GetFileLiveShare returns the share of the run's file that trees use.
func (r *Run) GetFileLiveShare() float64 {
	return min(float64(max(r.File.LiveBytes.Load(), r.Summary.Total.ByteCount))/float64(r.File.Usage.ByteCount), 1)
}

// measureBelow returns the usage of the run's keys below key, which is within its bounds.
func (r *Run) measureBelow(key []byte) (kv.Usage, error) {
	belowLower, err := r.File.measureBelow(r.Lower)
	if err != nil {
		return kv.Usage{}, err
	}
	belowKey, err := r.File.measureBelow(key)
	return belowKey.Subtract(belowLower), err
}

// restrictRange assumes that the uncollected keys are spread evenly. It rounds up, since a
// run without any is never collected.
func (r *Run) restrictRange(lower, upper []byte, usage kv.Usage) *Run {
	scale := func(uncollected, part, total int64) int64 {
		return int64(math.Ceil(float64(uncollected) * float64(part) / float64(total)))
	}
	uncollected, total := r.Summary.Uncollected, r.Summary.Total
	summary := kv.Summary{Total: usage, Uncollected: kv.Usage{KeyCount: scale(uncollected.KeyCount, usage.KeyCount, total.KeyCount), ByteCount: scale(uncollected.ByteCount, usage.ByteCount, total.ByteCount)}}
	return &Run{RunDescriptor{r.FileNumber, lower, upper, summary, 0}, r.File}
}

// CountDiskBytes returns the runs' share of their files.
func (r Runs) CountDiskBytes() (byteCount int64) {
	for _, run := range r {
		byteCount += int64(float64(run.File.DiskBytes) * float64(run.Summary.Total.ByteCount) / float64(run.File.Usage.ByteCount))
	}
	return byteCount
}
