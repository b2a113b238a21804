package lsm

import (
	"bytes"
	"slices"

	"github.com/cutwater/cutwater/internal/storage/lsm/kv"
)

// SeekVersion is SeekInGroup, except that the iterator ends with the keys that start with
// key[:prefixLength]. That prefix must include the group and not end with the byte 0xff, and
// its keys must be in descending order of timestamp.
//
// A run on disk is then searched only when the iterator has come down to the run's greatest
// timestamp. So a read of the newest versions does not pay for the older ones.
func (it *Iterator) SeekVersion(key []byte, prefixLength int) bool {
	return it.SeekVersionAfter(key, prefixLength, 0)
}

// SeekVersionAfter is SeekVersion, except that the iterator may omit any keys with a timestamp
// at or below afterTimestamp, unless that is zero.
func (it *Iterator) SeekVersionAfter(key []byte, prefixLength int, afterTimestamp uint64) bool {
	it.versionKey = append(it.versionKey[:0], key...)
	target := it.newPrefixTarget(it.versionKey, prefixLength)
	target.DefersOlderRuns = !it.options.hasInterval()
	if afterTimestamp != 0 {
		target.MinTimestamp = afterTimestamp + 1
	}
	return it.seekTarget(target)
}

// advanceToOlderVersion is Next while some runs are deferred.
func (it *Iterator) advanceToOlderVersion() {
	// The least key above the current one is a base for every input. The group stays in place.
	it.versionKey = append(append(it.versionKey[:0], it.merger.Key...), 0)
	it.target.Key = it.versionKey
	if it.merger.Advance(); it.mayPrecedeEntry(it.deferredTimestamp) {
		it.seekDeferredRuns()
	}
}

// mayPrecedeEntry reports whether a run whose greatest timestamp is maxTimestamp may have a
// key between the target and the current entry.
func (it *Iterator) mayPrecedeEntry(maxTimestamp uint64) bool {
	if !it.merger.HasEntry {
		return true
	}
	timestamp, _ := it.schema.Describe(it.merger.Key)
	return maxTimestamp >= timestamp && !bytes.Equal(it.merger.Key, it.target.Key)
}

// seekDeferredRuns begins with the last runs, which are usually the newest. Each run that it
// adds can only make the current entry newer, so any order is right.
func (it *Iterator) seekDeferredRuns() {
	it.hasDeferredRuns, it.deferredTimestamp = false, 0
	for index := range slices.Backward(it.fileCursors) {
		switch c := &it.fileCursors[index]; {
		case !c.IsDeferred || c.Run.File.MaxTimestamp < it.target.MinTimestamp:
		case !it.mayPrecedeEntry(c.Run.File.MaxTimestamp):
			it.hasDeferredRuns, it.deferredTimestamp = true, max(it.deferredTimestamp, c.Run.File.MaxTimestamp)
		default:
			if c.IsDeferred = false; c.Seek(&it.target) {
				it.merger.AddInput(kv.MergeInput{Entry: &c.Entry, Cursor: c}, &it.target)
			}
		}
	}
}
