package raftlog

import (
	"encoding/binary"
	"errors"
	"fmt"
	"io"
)

// A tail mark follows the control record, in the same sector:
//
//	segment number uint32 | synced length uint32 | checksum uint32
//
// It is durable outside the segment, so that damage to the last records differs from a torn write.
const tailMarkBytes = 2*4 + checksumBytes

// MarkTail durably records the synced end of the log, at the cost of one fsync. If the next Open
// recovers less, its Tail has IsTruncated. Like Write, it needs one caller at a time.
func (l *Log) MarkTail() error {
	if err := l.getFailure(); err != nil {
		return err
	}
	var mark [tailMarkBytes]byte
	binary.LittleEndian.PutUint32(mark[:], l.getLastSegment().number)
	binary.LittleEndian.PutUint32(mark[4:], l.tail.syncedLength)
	sealHeader(mark[:])
	if err := l.directory.writeControlAt(mark[:], int64(controlBytes)); err != nil {
		return l.recordFailure(err)
	}
	return nil
}

// readMarkedLength returns the synced length that MarkTail has recorded for segmentNumber, or zero.
func (d *logDirectory) readMarkedLength(segmentNumber uint32) (uint32, error) {
	var mark [tailMarkBytes]byte
	if _, err := d.controlFile.ReadAt(mark[:], int64(controlBytes)); err != nil && !errors.Is(err, io.EOF) {
		return 0, fmt.Errorf("read %s: %w", controlName, err)
	}
	if mark != [tailMarkBytes]byte{} && !isValidHeader(mark[:]) {
		return 0, fmt.Errorf("%w: the tail mark in %s has an invalid checksum", ErrCorrupted, controlName)
	}
	if binary.LittleEndian.Uint32(mark[:]) != segmentNumber {
		return 0, nil
	}
	return binary.LittleEndian.Uint32(mark[4:]), nil
}
