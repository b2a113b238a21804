package lsm

import (
	"bytes"
	"slices"

	"github.com/cutwater/cutwater/internal/storage/lsm/kv"
)

// Subrange estimates the keys and values from Lower to the next subrange. Lower may be only a
// prefix of a key, and is valid while its partitions are retained.
type Subrange struct {
	Lower     []byte
	ByteCount int64
}

// CutRange cuts the keys [lower, upper) into at most maxCount subranges of about equal size,
// and of at least minBytes except for the last. It reads no file.
func (p Partitions) CutRange(lower, upper []byte, minBytes, maxCount int64) []Subrange {
	var sections []Subrange
	var totalBytes int64
	for _, partition := range p {
		firstIndex := len(sections)
		for _, run := range partition.Runs {
			for section := range run.DescribeSections(lower, upper) {
				if start := kv.GetMaxKey(section.Lower, lower); bytes.Compare(start, kv.GetMinKey(run.Upper, upper)) < 0 {
					sections, totalBytes = append(sections, Subrange{start, section.Usage.ByteCount}), totalBytes+section.Usage.ByteCount
				}
			}
		}
		slices.SortFunc(sections[firstIndex:], func(first, second Subrange) int { return bytes.Compare(first.Lower, second.Lower) })
	}
	subranges, subrangeBytes := []Subrange{{Lower: lower}}, max(minBytes, totalBytes/maxCount+1)
	for _, section := range sections {
		if last := &subranges[len(subranges)-1]; last.ByteCount < subrangeBytes {
			last.ByteCount += section.ByteCount
		} else {
			subranges = append(subranges, section)
		}
	}
	return subranges
}
