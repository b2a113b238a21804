package lsm

import (
	"bytes"
	"slices"
)

// An iterator reads one partition at a time, so its cost does not depend on their number.

// mayHaveKeys reports whether the run's timestamps reach the iterator's interval.
func (it *Iterator) mayHaveKeys(run *Run) bool {
	return it.options.getInterval().overlaps(newTimestampRange(0, run.file.maxTimestamp))
}

// selectPartition opens the runs of the first partition from the target's key on that may
// have keys, and makes the target end with that partition.
func (it *Iterator) selectPartition() {
	index := it.partitions.findPartition(it.target.key)
	for it.target.upper = it.upper; ; index++ {
		upper := it.partitions.getUpper(index)
		if it.endsAtPartition = upper != nil && (it.upper == nil || bytes.Compare(upper, it.upper) < 0); !it.endsAtPartition {
			break
		}
		if slices.ContainsFunc(it.partitions[index].Runs, it.mayHaveKeys) {
			it.target.upper = upper
			break
		}
	}
	if index == it.partitionIndex || len(it.partitions) == 0 {
		return
	}
	it.closeFileCursors()
	it.partitionIndex = index
	for _, run := range it.partitions[index].Runs {
		if it.mayHaveKeys(run) {
			it.fileCursors = append(it.fileCursors, fileCursor{run: run, err: &it.err, afterTimestamp: it.options.AfterTimestamp})
		}
	}
}

// enterNextPartition moves an iterator that has no entry to the next partition that has one.
func (it *Iterator) enterNextPartition() bool {
	for it.endsAtPartition && it.err == nil {
		if it.target.key = it.target.upper; it.seekInPartition() {
			return true
		}
	}
	return false
}

func (it *Iterator) closeFileCursors() {
	for index := range it.fileCursors {
		it.fileCursors[index].close()
	}
	it.fileCursors = it.fileCursors[:0]
}
