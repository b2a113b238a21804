package lsm

import (
	"bytes"
	"slices"
)

// samplesPerPart is how many keys are sampled for each part of a range that is to be cut.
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
			key := c.table.getRestartKey(c.locations[findRestart(c.locations, index)])
			if it.upper != nil && bytes.Compare(key, it.upper) >= 0 {
				break
			}
			samples, keyCount = append(samples, keySample{key, stride}), keyCount+stride
		}
	}
	for index, keyCount := it.partitionIndex, 0; index >= 0 && index < len(it.partitions) && keyCount < maxRunKeyCount; index++ {
		for _, run := range it.partitions[index].Runs {
			for _, sample := range it.sampleSections(run, maxRunKeyCount) {
				samples, keyCount = append(samples, sample), keyCount+sample.keyCount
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

// sampleSections returns the sections of run that the iterator has yet to read, until they
// have maxKeyCount keys.
func (it *Iterator) sampleSections(run *Run, maxKeyCount int) (samples []keySample) {
	lower, upper := getMaxKey(it.GetKey(), run.Lower), run.Upper
	if it.upper != nil {
		upper = getMinKey(upper, it.upper)
	}
	sections := run.file.sections
	for index := run.file.findSection(lower); index < len(sections) && maxKeyCount > 0; index++ {
		s := &sections[index]
		key, keyCount := getMaxKey(s.separator, run.Lower), int(min(s.usage.KeyCount, run.Summary.Total.KeyCount))
		if bytes.Compare(key, upper) >= 0 {
			break
		}
		if s.maxTimestamp > it.options.AfterTimestamp {
			samples, maxKeyCount = append(samples, keySample{key, keyCount}), maxKeyCount-keyCount
		}
	}
	return samples
}
