package lsm

import (
	"bytes"
	"slices"

	"github.com/cutwater/cutwater/internal/storage/lsm/kv"
	"github.com/cutwater/cutwater/internal/storage/lsm/table"
)

// An iterator reads one partition at a time, so its cost does not depend on their number.

// mayHaveKeys reports whether the run's timestamps reach the iterator's interval.
func (it *Iterator) mayHaveKeys(run *table.Run) bool {
	return it.options.getInterval().Overlaps(kv.NewTimestampRange(0, run.File.MaxTimestamp))
}

// selectPartition opens the runs of the first partition from the target's key on that may
// have keys, and makes the target end with that partition.
func (it *Iterator) selectPartition() {
	index := it.partitions.FindPartition(it.target.Key)
	for it.target.Upper = it.upper; ; index++ {
		upper := it.partitions.getUpper(index)
		if it.endsAtPartition = upper != nil && (it.upper == nil || bytes.Compare(upper, it.upper) < 0); !it.endsAtPartition {
			break
		}
		if slices.ContainsFunc(it.partitions[index].Runs, it.mayHaveKeys) {
			it.target.Upper = upper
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
			it.fileCursors = append(it.fileCursors, table.NewCursor(run, it.options.AfterTimestamp, it.localIndexes, &it.err))
			it.fileCursors[len(it.fileCursors)-1].LargeBuffers = &it.largeBuffers
		}
	}
}

// enterNextPartition moves an iterator that has no entry to the next partition that has one.
func (it *Iterator) enterNextPartition() bool {
	for it.endsAtPartition && it.err == nil {
		if it.target.Key = it.target.Upper; it.seekInPartition() {
			return true
		}
	}
	return false
}

func (it *Iterator) closeFileCursors() {
	for index := range it.fileCursors {
		it.fileCursors[index].Close()
	}
	it.fileCursors = it.fileCursors[:0]
	it.largeBuffers.Release()
}
