package raftlog

import (
	"encoding/binary"
	"errors"
	"slices"
)

const (
	// slackSegments is the number of segments that never justify a relocation.
	slackSegments = 4
	// minSegmentDivisor divides limits.segmentBytes into the segment size of an empty log.
	minSegmentDivisor = 16
	// checkpointBytesPerID is more than an ID takes in the checkpoint at the start of a segment.
	checkpointBytesPerID = 128
)

// getSegmentBytes returns the length from which the next record starts a new segment. It is
// proportional to the stored entries, so that a truncation also frees the slack and the spare files.
func (l *Log) getSegmentBytes() int64 {
	maxBytes := int64(l.limits.segmentBytes)
	return min(maxBytes/minSegmentDivisor+int64(checkpointBytesPerID*len(l.index.groups))+l.index.usage.totalLiveBytes/slackSegments, maxBytes)
}

// reclaimSegments releases the oldest segments while they hold no stored entry
// or are worth relocating. It stops relocating after half a segment's worth of
// bytes, to bound the latency of one Write.
func (l *Log) reclaimSegments() error {
	budgetBytes := int64(l.limits.segmentBytes / 2)
	count := 0
	for sealedCount := len(l.segments) - 1; count < sealedCount; count++ {
		liveBytes := l.index.usage.liveBytes[l.segments[count].number]
		if liveBytes == 0 {
			continue
		}
		if budgetBytes <= 0 || !l.isWorthRelocating(l.segments[count:]) || (l.hasRelocationSpace != nil && !l.hasRelocationSpace(liveBytes)) {
			break
		}
		budgetBytes -= liveBytes
		if err := l.relocateSegment(l.segments[count]); err != nil {
			return err
		}
	}
	if count == 0 {
		return l.trimSpareSegments()
	}
	return l.releaseSegments(count)
}

// isWorthRelocating reports whether to copy the stored entries out of
// segments[0]: either they are few, or most of segments is garbage.
func (l *Log) isWorthRelocating(segments []*segment) bool {
	if len(segments) <= slackSegments {
		return false
	}
	usage, segmentBytes := &l.index.usage, l.getSegmentBytes()
	if usage.liveBytes[segments[0].number] <= segmentBytes/8 {
		return true
	}
	var diskBytes int64
	for _, s := range segments {
		diskBytes += max(s.fileBytes, segmentBytes)
	}
	return diskBytes > 2*usage.totalLiveBytes+slackSegments*segmentBytes
}

// relocateSegment copies the live chunks of s to the last segment.
func (l *Log) relocateSegment(s *segment) error {
	record := l.startRecord()
	for id, g := range l.index.groups {
		for start := 0; start < len(g.extents); start++ {
			end := start
			for end < len(g.extents) && g.extents[end].segment == s.number {
				end++
			}
			if end == start {
				continue
			}
			record = appendOperation(record, opSelect, id.Group, id.Replica)
			record = appendOperation(record, opRelocate, uint64(end-start))
			for _, e := range g.extents[start:end] {
				record = binary.LittleEndian.AppendUint32(appendUvarints(record, uint64(e.count)), e.length)
				offset := len(record)
				record = slices.Grow(record, int(e.length))[:offset+int(e.length)]
				if err := s.readChunk(record[offset:], e); err != nil {
					return err
				}
			}
			start = end
		}
	}
	return l.commitRecord(record, nil, false)
}

// releaseSegments drops the count oldest segments, which hold no stored entry.
func (l *Log) releaseSegments(count int) (err error) {
	// The records that made these segments obsolete must be durable before the
	// control file omits them, and that must be durable before they are reused.
	if err := l.syncTail(); err != nil {
		return err
	}
	c := control{firstSegment: l.segments[count].number, lastSegment: l.getLastSegment().number}
	if err := l.directory.writeControl(c); err != nil {
		return err
	}
	released := l.segments[:count]
	l.segmentMutex.Lock()
	l.segments = l.segments[count:]
	l.segmentMutex.Unlock()
	for _, s := range released {
		delete(l.index.usage.liveBytes, s.number)
		err = errors.Join(err, s.file.Close())
		if s.fileBytes <= 2*l.getSegmentBytes() {
			l.spareSegments = append(l.spareSegments, s.number)
		} else {
			err = errors.Join(err, l.directory.fs.Remove(l.directory.getSegmentPath(s.number)))
		}
	}
	return errors.Join(err, l.trimSpareSegments())
}

// trimSpareSegments deletes the spare files beyond a share of the log's size.
func (l *Log) trimSpareSegments() error {
	for len(l.spareSegments) > 1+len(l.segments)/3 {
		if err := l.directory.fs.Remove(l.directory.getSegmentPath(l.spareSegments[0])); err != nil {
			return err
		}
		l.spareSegments = l.spareSegments[1:]
	}
	return nil
}
