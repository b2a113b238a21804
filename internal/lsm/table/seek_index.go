package table

import (
	"bytes"
	"sort"

	"github.com/cockroachdb/crlib/crbytes"

	"github.com/cutwater/cutwater/internal/lsm/kv"
)

// bytesPerSeekKey is the spacing of the keys of a seekIndex.
const bytesPerSeekKey = 2 << 10

// seekIndex has the whole keys of some cached entries. Those are rarely in the processor's
// caches, so a scan from their start would wait for memory at most steps.
type seekIndex struct {
	keys stringList
	// entryEnds has the offset after the entry of each key.
	entryEnds []int
}

// newSeekIndex returns nil for entries that are too short to need one.
func newSeekIndex(entries []byte) *seekIndex {
	if len(entries) < 4*bytesPerSeekKey {
		return nil
	}
	maxKeyCount := len(entries)/bytesPerSeekKey + 2
	x := &seekIndex{keys: stringList{offsets: make([]int, 0, maxKeyCount)}, entryEnds: make([]int, 1, maxKeyCount)}
	x.keys.reset()
	var entry kv.Entry
	var key []byte
	for offset, indexedOffset := 0, 0; offset < len(entries); {
		offset += entry.Decode(entries[offset:])
		if key = append(key[:entry.SharedLength], entry.Suffix...); offset-indexedOffset >= bytesPerSeekKey {
			x.keys.data, x.entryEnds, indexedOffset = append(x.keys.data, key...), append(x.entryEnds, offset), offset
			x.keys.endString()
		}
	}
	return x
}

func (x *seekIndex) countBytes() int {
	if x == nil {
		return 0
	}
	return cap(x.keys.data) + 8*(cap(x.keys.offsets)+cap(x.entryEnds))
}

// findOffset returns an offset before which all keys are below target, and the length of the prefix that
// the last of them shares with it.
func (x *seekIndex) findOffset(target []byte) (offset, matchedLength int) {
	if x == nil {
		return 0, 0
	}
	index := sort.Search(len(x.entryEnds)-1, func(index int) bool { return bytes.Compare(x.keys.getString(index+1), target) >= 0 })
	return x.entryEnds[index], crbytes.CommonPrefix(x.keys.getString(index), target)
}
