package raftlog

import (
	"fmt"
	"slices"
)

// recoverState rebuilds the index from the directory and starts a new segment.
// Never appending to a recovered segment means that a record beyond a torn one
// cannot become reachable later.
func (l *Log) recoverState() error {
	c, numbers, err := l.directory.open()
	if err != nil {
		return err
	}
	if err := l.openSegments(c, numbers); err != nil {
		return err
	}
	indexed, firstReplayed, err := l.readIndexes()
	if err != nil {
		return err
	}
	if len(l.segments) > 0 {
		if err := l.applyCheckpoint(l.segments[firstReplayed]); err != nil {
			return err
		}
		indexed.attachTo(l.index.groups)
	}
	var buffer []byte
	var length uint32
	for i := firstReplayed; i < len(l.segments); i++ {
		s, finalLength := l.segments[i], c.closedLength
		if i+1 < len(l.segments) {
			finalLength = l.segments[i+1].previousLength
		}
		readBytes := int(finalLength)
		if finalLength == 0 {
			readBytes = int(s.fileBytes)
		}
		buffer = slices.Grow(buffer[:0], readBytes)[:readBytes]
		if length, err = l.recoverSegment(s, buffer, finalLength != 0); err != nil {
			return err
		}
	}
	for id, g := range l.index.groups {
		if index, found := g.findMissingEntry(); found {
			return fmt.Errorf("%w: no segment holds entry %d of log %v", ErrCorrupted, index, id)
		}
	}
	for _, number := range numbers {
		if number < c.firstSegment {
			l.spareSegments = append(l.spareSegments, number)
		}
	}
	markedLength, err := l.directory.readMarkedLength(c.lastSegment)
	if err != nil {
		return err
	}
	l.tail.syncedLength, l.tail.isTruncated = length, length < markedLength
	if l.directory.isReadOnly {
		return nil
	}
	if err := l.startSegment(c.lastSegment + 1); err != nil {
		return err
	}
	if err := l.trimSpareSegments(); err != nil {
		return err
	}
	return l.reclaimSegments()
}

// openSegments opens the segments that c names. numbers lists the existing files.
func (l *Log) openSegments(c control, numbers []uint32) error {
	// A crash in startSegment can leave one file beyond the last segment. It
	// holds no write and will be replaced.
	for _, number := range numbers {
		if number > c.lastSegment+1 {
			return fmt.Errorf("%w: %s ends at segment %d, but %s exists",
				ErrCorrupted, controlName, c.lastSegment, formatSegmentName(number))
		}
	}
	for number := c.firstSegment; number <= c.lastSegment; number++ {
		if !slices.Contains(numbers, number) {
			return fmt.Errorf("%w: %s is missing", ErrCorrupted, formatSegmentName(number))
		}
		s, err := l.directory.openSegment(number)
		if err != nil {
			return err
		}
		l.segments = append(l.segments, s)
		if err := s.readHeader(); err != nil {
			return err
		}
	}
	return nil
}

// applyCheckpoint starts the replay at s.
func (l *Log) applyCheckpoint(s *segment) error {
	checkpoint, err := s.readCheckpoint()
	if err != nil {
		return err
	}
	if err := l.index.applyRecord(&recordCursor{decoder: *checkpoint}, nil); err != nil {
		return s.newCorruptionError(segmentHeaderBytes, err.Error())
	}
	return nil
}

// recoverSegment reads s into data, replays it and returns the length of its
// valid prefix. If sealed is set, that prefix must be all of data.
func (l *Log) recoverSegment(s *segment, data []byte, sealed bool) (uint32, error) {
	if err := s.readAt(data, 0); err != nil {
		return 0, err
	}
	length, err := l.replayRecords(s, data)
	if err != nil {
		return 0, err
	}
	syncedLength := uint32(len(data))
	if !sealed {
		syncedLength = s.findSyncedLength(data)
	}
	if length < syncedLength || length == segmentHeaderBytes {
		return 0, s.newCorruptionError(length, "invalid record in synced data")
	}
	if length == syncedLength || l.directory.isReadOnly {
		return length, nil
	}
	// After a failed fsync, Linux keeps serving the pages but marks them clean.
	// Only writing them again makes the next fsync persist them.
	if err := s.writeAt(data[syncedLength:length], syncedLength); err != nil {
		return 0, err
	}
	return length, s.syncData()
}

// replayRecords applies the records of s, whose content is data, and returns
// the offset at which the intact records end.
func (l *Log) replayRecords(s *segment, data []byte) (uint32, error) {
	for offset := uint32(segmentHeaderBytes); ; {
		payload, ok := s.decodeRecord(data[offset:])
		if !ok {
			return offset, nil
		}
		endOffset := offset + recordHeaderBytes + uint32(len(payload))
		// A checkpoint only repeats the state that replay has reached.
		if offset > segmentHeaderBytes {
			cursor := recordCursor{decoder{data: payload}, s.number, endOffset}
			if err := l.index.applyRecord(&cursor, nil); err != nil {
				return 0, s.newCorruptionError(offset, err.Error())
			}
		}
		offset = endOffset
	}
}
