package raftlog

import (
	"fmt"
	"slices"

	"github.com/cutwater/cutwater/internal/base/nonce"
)

const (
	// maxRecordBytes keeps every offset in a segment within a uint32.
	maxRecordBytes = 3 << 30
	// maxRetainedBufferBytes bounds the encoding buffer kept between writes.
	maxRetainedBufferBytes = 32 << 20
	pageBytes              = 4096
	// zeroFillFactor bounds the zeros after the tail, as a multiple of tailState.smallRecordBytes.
	zeroFillFactor = 4
)

// tailState tracks the end of the last segment.
type tailState struct {
	length, syncedLength uint32
	// hasUnsyncedRecords ignores sync markers, whose loss is harmless.
	hasUnsyncedRecords bool
	// smallRecordBytes is the size of the records since the last one that extendWithZeros took for large.
	smallRecordBytes int
	// isTruncated is Tail.IsTruncated.
	isTruncated bool
}

// Write applies updates in order. If sync is set, they and all earlier writes
// are durable when it returns, at the cost of one fsync, plus a few for each
// segment that is started or released. After a crash, a prefix of all writes
// survives, each whole or not at all.
//
// After any error, including an invalid update or a failed read in GetEntries,
// every later call returns that error. A write that failed may still survive.
func (l *Log) Write(updates []Update, sync bool) error {
	if err := l.getFailure(); err != nil {
		return err
	}
	if err := l.writeUpdates(updates, sync); err != nil {
		return l.recordFailure(err)
	}
	return nil
}

func (l *Log) writeUpdates(updates []Update, sync bool) error {
	if len(updates) == 0 {
		if sync {
			return l.syncTail()
		}
		return nil
	}
	if err := l.validateUpdates(updates); err != nil {
		return err
	}
	record := l.startRecord()
	for i := range updates {
		record = appendUpdate(record, &updates[i], l.limits.chunkBytes)
	}
	if err := l.commitRecord(record, updates, sync); err != nil {
		return err
	}
	return l.reclaimSegments()
}

// validateUpdates rejects updates that replay could not apply.
func (l *Log) validateUpdates(updates []Update) error {
	clear(l.pendingRanges)
	for i := range updates {
		update := &updates[i]
		bounds, pending := l.pendingRanges[update.ID]
		if !pending {
			if g := l.index.groups[update.ID]; g != nil {
				bounds = indexRange{g.Base.Index, g.Last.Index}
			}
		}
		bounds, err := bounds.advance(update)
		if err != nil {
			return err
		}
		l.pendingRanges[update.ID] = bounds
	}
	return nil
}

// startRecord returns the encoding buffer with room for a record header.
func (l *Log) startRecord() []byte {
	return slices.Grow(l.buffer[:0], recordHeaderBytes)[:recordHeaderBytes]
}

// commitRecord appends record, which startRecord began, to the last segment and
// applies it to the index. updates is what it was encoded from, if anything.
func (l *Log) commitRecord(record []byte, updates []Update, sync bool) error {
	if int64(len(record)) > maxRecordBytes {
		return fmt.Errorf("write of %d bytes exceeds the limit of %d", len(record), int64(maxRecordBytes))
	}
	if cap(record) <= maxRetainedBufferBytes {
		l.buffer = record
	}
	if int64(l.tail.length) >= l.getSegmentBytes() {
		if err := l.rotateSegment(); err != nil {
			return err
		}
	}
	if err := l.extendWithZeros(len(record)); err != nil {
		return err
	}
	if err := l.appendRecord(record); err != nil {
		return err
	}
	l.tail.hasUnsyncedRecords = true
	cursor := recordCursor{decoder{data: record[recordHeaderBytes:]}, l.getLastSegment().number, l.tail.length}
	if sync {
		if err := l.syncTail(); err != nil {
			return err
		}
	}
	l.indexMutex.Lock()
	defer l.indexMutex.Unlock()
	return l.index.applyRecord(&cursor, updates)
}

// extendWithZeros grows a new file ahead of a small record. An fdatasync that
// changes neither the size nor the blocks of a file needs no file system journal
// commit; fallocate does not achieve that, because it leaves extents unwritten.
// A large record amortizes the commit and is not worth writing twice, so the zeros
// are in proportion to the small records since the last large one.
func (l *Log) extendWithZeros(recordBytes int) error {
	s, stepBytes := l.getLastSegment(), int(l.limits.segmentBytes/64)
	end := int64(l.tail.length) + int64(recordBytes) + recordHeaderBytes
	if recordBytes > stepBytes/8 {
		l.tail.smallRecordBytes = 0
		return nil
	}
	if l.tail.smallRecordBytes += recordBytes; end <= s.fileBytes {
		return nil
	}
	// Linux sizes a page cache folio by the write that creates it, and accounts
	// each later write as dirtying all of that folio. So write page by page.
	zeros := make([]byte, min(stepBytes, pageBytes))
	for end += int64(min(zeroFillFactor*l.tail.smallRecordBytes, stepBytes)); s.fileBytes < end; {
		if err := s.writeAt(zeros, uint32(s.fileBytes)); err != nil {
			return err
		}
	}
	return nil
}

func (l *Log) appendRecord(record []byte) error {
	s := l.getLastSegment()
	s.sealRecord(record, l.tail.syncedLength)
	if err := s.writeAt(record, l.tail.length); err != nil {
		return err
	}
	l.tail.length += uint32(len(record))
	return nil
}

// syncTail makes all records durable. It then appends a sync marker, without
// syncing it, so that recovery can tell damage to them from a torn write.
func (l *Log) syncTail() error {
	if !l.tail.hasUnsyncedRecords {
		return nil
	}
	if err := l.getLastSegment().syncData(); err != nil {
		return err
	}
	l.tail.syncedLength, l.tail.hasUnsyncedRecords = l.tail.length, false
	if err := l.recordTail(0); err != nil {
		return err
	}
	return l.appendRecord(make([]byte, recordHeaderBytes))
}

// rotateSegment ends the last segment and starts the next one.
func (l *Log) rotateSegment() error {
	if err := l.syncTail(); err != nil {
		return err
	}
	return l.startSegment(l.getLastSegment().number + 1)
}

// startSegment adds a segment that holds a checkpoint. The synced length of its
// predecessor becomes the final one. The segment is part of the log only once the
// control file names it.
func (l *Log) startSegment(number uint32) error {
	salt := nonce.New()
	if err := l.recordTail(salt); err != nil {
		return err
	}
	if count := len(l.spareSegments); count > 0 {
		sparePath := l.directory.getSegmentPath(l.spareSegments[count-1])
		l.spareSegments = l.spareSegments[:count-1]
		if err := l.directory.fs.Rename(sparePath, l.directory.getSegmentPath(number)); err != nil {
			return err
		}
	}
	s, err := l.directory.openSegment(number)
	if err != nil {
		return err
	}
	s.salt, s.previousLength = salt, l.tail.syncedLength
	l.segmentMutex.Lock()
	l.segments = append(l.segments, s)
	l.segmentMutex.Unlock()

	data := appendSegmentIndex(make([]byte, segmentHeaderBytes+recordHeaderBytes), l.index.groups, number-1)
	data = appendCheckpoint(data, l.index.groups)
	l.tail = tailState{length: uint32(len(data)), syncedLength: uint32(len(data))}
	s.encodeHeader(data)
	s.sealRecord(data[segmentHeaderBytes:], l.tail.syncedLength)
	if err := s.writeAt(data, 0); err != nil {
		return err
	}
	if err := s.syncData(); err != nil {
		return err
	}
	if err := l.directory.handle.Sync(); err != nil {
		return fmt.Errorf("sync the directory: %w", err)
	}
	if err := l.directory.writeControl(control{firstSegment: l.segments[0].number, lastSegment: number}); err != nil {
		return err
	}
	return l.recordTail(0)
}
