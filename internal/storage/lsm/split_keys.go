package lsm

import (
	"bytes"
	"slices"

	"github.com/cutwater/cutwater/internal/storage/lsm/table"
)

// keySample represents keyCount keys from key on.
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
	lower, stride, maxRunKeyCount := it.GetKey(), max(partKeyCount/table.SamplesPerPart, 1), partKeyCount*(maxCount+1)
	for index := range it.memoryCursors {
		keyCount := 0
		for key := range it.memoryCursors[index].SampleKeys(stride) {
			if keyCount >= maxRunKeyCount || (it.upper != nil && bytes.Compare(key, it.upper) >= 0) {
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
func (it *Iterator) sampleSections(run *table.Run, maxKeyCount int) (samples []keySample) {
	upper := it.upper
	if upper == nil {
		upper = run.Upper
	}
	for section := range run.DescribeSections(it.GetKey(), upper) {
		if maxKeyCount <= 0 {
			break
		}
		if keyCount := int(section.Usage.KeyCount); section.MaxTimestamp > it.options.AfterTimestamp {
			samples, maxKeyCount = append(samples, keySample{section.Lower, keyCount}), maxKeyCount-keyCount
		}
	}
	return samples
}
