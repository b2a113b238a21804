package lsm

import (
	"bytes"
	"math"
	"slices"
)

// RunDescriptor is the stored form of a run: the keys [Lower, Upper) of a file.
type RunDescriptor struct {
	FileNumber   uint64
	Lower, Upper []byte
	Summary      Summary
}

// Run is an immutable sorted run on disk.
type Run struct {
	RunDescriptor
	file *file
}

// Runs is an immutable set of runs. Whoever is given one by this package holds a
// reference to each file, which is deleted when its last reference is released.
type Runs []*Run

// Retain adds a reference to each file, and returns r.
func (r Runs) Retain() Runs {
	for _, run := range r {
		run.file.referenceCount.Add(1)
	}
	return r
}

// Release drops a reference to each file.
func (r Runs) Release() {
	for _, run := range r {
		run.file.directory.releaseFile(run.file)
	}
}

func (r Runs) summarize() (summary Summary) {
	for _, run := range r {
		summary = summary.add(run.Summary)
	}
	return summary
}

// split returns the keys below boundary and the others, in the same files. The
// results use the references of r.
func (r Runs) split(boundary []byte) (left, right Runs, err error) {
	for _, run := range r {
		var below Usage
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
			left = append(left, run.narrow(run.Lower, boundary, below))
		}
		if above := run.Summary.Total.subtract(below); above.KeyCount > 0 {
			right = append(right, run.narrow(boundary, run.Upper, above))
		}
	}
	return left, right, nil
}

// join returns r and above, whose keys are greater. Adjacent ranges of a file become one run.
func (r Runs) join(above Runs) Runs {
	joined := slices.Clone(r)
	for _, run := range above {
		index := slices.IndexFunc(joined, func(below *Run) bool { return below.file == run.file && bytes.Equal(below.Upper, run.Lower) })
		if index < 0 {
			joined = append(joined, run)
		} else {
			joined[index] = &Run{RunDescriptor{run.FileNumber, joined[index].Lower, run.Upper, joined[index].Summary.add(run.Summary)}, run.file}
		}
	}
	return joined
}

// getSpan returns bounds of all runs, of which there must be one.
func (r Runs) getSpan() keySpan {
	span := keySpan{r[0].Lower, r[0].Upper}
	for _, run := range r[1:] {
		span = keySpan{getMinKey(span.lower, run.Lower), getMaxKey(span.upper, run.Upper)}
	}
	return span
}

// newView returns the keys in span. It uses the references of r, and is not closed.
func (r Runs) newView(schema *Schema, span keySpan) *View {
	var inside Runs
	for _, run := range r {
		if lower, upper := getMaxKey(run.Lower, span.lower), getMinKey(run.Upper, span.upper); bytes.Compare(lower, upper) < 0 {
			inside = append(inside, &Run{RunDescriptor{Lower: lower, Upper: upper}, run.file})
		}
	}
	return &View{schema: schema, Partitions: Partitions{{Runs: inside}}}
}

// getFileLiveShare returns the share of the run's file that trees use.
func (r *Run) getFileLiveShare() float64 {
	return min(float64(max(r.file.liveBytes.Load(), r.Summary.Total.ByteCount))/float64(r.file.usage.ByteCount), 1)
}

// measureBelow returns the usage of the run's keys below key, which is within its bounds.
func (r *Run) measureBelow(key []byte) (Usage, error) {
	belowLower, err := r.file.measureBelow(r.Lower)
	if err != nil {
		return Usage{}, err
	}
	belowKey, err := r.file.measureBelow(key)
	return belowKey.subtract(belowLower), err
}

// narrow assumes that the uncollected keys are spread evenly. It rounds up, since a
// run without any is never collected.
func (r *Run) narrow(lower, upper []byte, usage Usage) *Run {
	scale := func(uncollected, part, total int64) int64 {
		return int64(math.Ceil(float64(uncollected) * float64(part) / float64(total)))
	}
	uncollected, total := r.Summary.Uncollected, r.Summary.Total
	summary := Summary{usage, Usage{scale(uncollected.KeyCount, usage.KeyCount, total.KeyCount), scale(uncollected.ByteCount, usage.ByteCount, total.ByteCount)}}
	return &Run{RunDescriptor{r.FileNumber, lower, upper, summary}, r.file}
}

// countDiskBytes returns the runs' share of their files.
func (r Runs) countDiskBytes() (byteCount int64) {
	for _, run := range r {
		byteCount += int64(float64(run.file.diskBytes) * float64(run.Summary.Total.ByteCount) / float64(run.file.usage.ByteCount))
	}
	return byteCount
}
