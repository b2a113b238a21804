package lsm

import (
	"bytes"
	"slices"
)

// samplesPerPart is how many keys of the memory runs are sampled for each part.
const samplesPerPart = 16

// keySample stands for keyCount keys from key on.
type keySample struct {
	key      []byte
	keyCount int
}

// ListSplitKeys returns up to maxCount prefixes of keys, in ascending order, which cut
// the keys after the current one into parts that each take a scan about partKeyCount
// steps. It reads no file, and does not move the iterator, which must be valid after
// a Seek. The result is valid until the view is closed.
func (it *Iterator) ListSplitKeys(partKeyCount, maxCount int) (keys [][]byte) {
	var samples []keySample
	lower, stride, maxRunKeyCount := it.GetKey(), max(partKeyCount/samplesPerPart, 1), partKeyCount*(maxCount+1)
	for index := range it.memoryCursors {
		c := &it.memoryCursors[index]
		for index, keyCount := c.index+stride/2, 0; index < len(c.locations) && keyCount < maxRunKeyCount; index += stride {
			if !c.hasChunk(c.locations[index]) {
				continue
			}
			key := c.table.getKey(c.locations[index])
			if c.upper != nil && bytes.Compare(key, c.upper) >= 0 {
				break
			}
			samples, keyCount = append(samples, keySample{key, stride}), keyCount+stride
		}
	}
	for index := range it.fileCursors {
		c, keyCount := &it.fileCursors[index], 0
		sections := c.run.file.sections
		for index := c.run.file.findSection(lower); index < len(sections) && keyCount < maxRunKeyCount; index++ {
			s := &sections[index]
			if bytes.Compare(s.separator, c.upper) >= 0 {
				break
			}
			if s.maxTimestamp > c.afterTimestamp {
				samples, keyCount = append(samples, keySample{s.separator, int(s.usage.KeyCount)}), keyCount+int(s.usage.KeyCount)
			}
		}
	}
	slices.SortFunc(samples, func(first, second keySample) int { return bytes.Compare(first.key, second.key) })
	keyCount := 0
	for _, sample := range samples {
		if keyCount >= partKeyCount && len(keys) < maxCount && bytes.Compare(sample.key, lower) > 0 {
			keys, lower, keyCount = append(keys, sample.key), sample.key, 0
		}
		keyCount += sample.keyCount
	}
	return keys
}
