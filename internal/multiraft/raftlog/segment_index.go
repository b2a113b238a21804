package raftlog

import (
	"cmp"
	"encoding/binary"
	"fmt"
	"math"
	"slices"
)

// The checkpoint of a segment begins with an opSegmentIndex, which locates the chunks that were
// live in the previous segment when that ended. So Open need not read that segment.
//
//	index:  (group | replica | extent count | extent...)...
//	extent: first index | entry count | offset | length
//
// All fields are uvarints. A first index counts from the end of the log's previous extent.

// appendSegmentIndex appends the opSegmentIndex of the segment with number.
func appendSegmentIndex(buffer []byte, groups map[ID]*group, number uint32) []byte {
	var index, extents []byte
	for id, g := range groups {
		var extentCount, endIndex uint64
		for _, e := range g.extents {
			if e.segment == number {
				extents = appendUvarints(extents, e.firstIndex-endIndex, uint64(e.count), uint64(e.offset), uint64(e.length))
				extentCount, endIndex = extentCount+1, e.getEndIndex()
			}
		}
		if extentCount > 0 {
			index, extents = append(appendUvarints(index, id.Group, id.Replica, extentCount), extents...), extents[:0]
		}
	}
	return append(appendOperation(buffer, opSegmentIndex, uint64(len(index))), index...)
}

// indexedExtents has the content of the indexes of consecutive segments.
type indexedExtents map[ID][]extent

// addIndex decodes the index of the segment with number, whose valid prefix has segmentLength.
func (x indexedExtents) addIndex(index []byte, number, segmentLength uint32) error {
	for d := (decoder{data: index}); len(d.data) > 0; {
		id, extentCount, endIndex := ID{Group: d.readUvarint(), Replica: d.readUvarint()}, d.readUvarint(), uint64(0)
		// No log is listed without an extent, and a truncated one has no entries.
		for range max(extentCount, 1) {
			firstIndex, count, offset, length := endIndex+d.readUvarint(), d.readUvarint(), d.readUvarint(), d.readUvarint()
			if endIndex = firstIndex + count; endIndex <= firstIndex || max(count, offset, length) > math.MaxUint32 || offset+length > uint64(segmentLength) {
				return fmt.Errorf("log %v: invalid extent of %d entries from index %d, with offset %d and length %d", id, count, firstIndex, offset, length)
			}
			x[id] = append(x[id], extent{firstIndex, uint32(count), number, uint32(offset), uint32(length)})
		}
	}
	return nil
}

// attachTo gives their extents to groups, which are from the checkpoint after the indexed segments.
//
// A stored entry is in the last segment that lists its index. A later extent replaces an earlier
// one either whole, by a relocation, or from some index to its end, by an append.
func (x indexedExtents) attachTo(groups map[ID]*group) {
	for id, g := range groups {
		slices.SortFunc(x[id], func(first, second extent) int {
			return cmp.Or(cmp.Compare(first.firstIndex, second.firstIndex), cmp.Compare(second.segment, first.segment))
		})
		var live []extent
		for _, e := range x[id] {
			if e.firstIndex > g.Last.Index {
				break
			}
			if len(live) > 0 && e.firstIndex < live[len(live)-1].getEndIndex() {
				previous := &live[len(live)-1]
				if previous.segment > e.segment {
					continue
				}
				previous.count = uint32(e.firstIndex - previous.firstIndex)
			}
			e.count = uint32(min(uint64(e.count), g.Last.Index+1-e.firstIndex))
			live = append(live, e)
		}
		g.extents = live[findExtent(live, g.Base.Index+1):]
		g.usage.addExtents(g.extents, 1)
	}
}

// readIndexes returns the extents of the segments that need no replay, and the number of those.
// Segments of earlier versions have no index.
func (l *Log) readIndexes() (extents indexedExtents, segmentCount int, err error) {
	extents = indexedExtents{}
	for ; segmentCount < len(l.segments)-l.limits.replayedSegmentCount; segmentCount++ {
		s, next := l.segments[segmentCount], l.segments[segmentCount+1]
		if s.fileBytes < int64(next.previousLength) {
			return nil, 0, s.newCorruptionError(uint32(s.fileBytes), "unexpected end of file")
		}
		checkpoint, err := next.readCheckpoint()
		if err != nil {
			return nil, 0, err
		}
		if checkpoint.readByte() != opSegmentIndex {
			break
		}
		if err := extents.addIndex(checkpoint.readBytes(checkpoint.readUvarint()), s.number, next.previousLength); err != nil {
			return nil, 0, next.newCorruptionError(segmentHeaderBytes, err.Error())
		}
	}
	return extents, segmentCount, nil
}

// readCheckpoint returns the verified payload of the first record.
func (s *segment) readCheckpoint() (*decoder, error) {
	record := make([]byte, recordHeaderBytes)
	if err := s.readAt(record, segmentHeaderBytes); err != nil {
		return nil, err
	}
	if s.hasRecordHeader(record) {
		record = append(record, make([]byte, binary.LittleEndian.Uint32(record[8:]))...)
		if err := s.readAt(record[recordHeaderBytes:], segmentHeaderBytes+recordHeaderBytes); err != nil {
			return nil, err
		}
	}
	payload, isIntact := s.decodeRecord(record)
	if !isIntact {
		return nil, s.newCorruptionError(segmentHeaderBytes, "invalid checkpoint")
	}
	return &decoder{data: payload}, nil
}
