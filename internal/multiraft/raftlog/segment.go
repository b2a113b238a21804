package raftlog

import (
	"bytes"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"strconv"
	"strings"

	"github.com/cockroachdb/pebble/v2/vfs"
)

// A segment file holds a header and then records, the first of which is a
// checkpoint. Whatever follows the records is zeros or stale data.
//
//	header: salt uint64 | number uint32 | previous length uint32 | checksum uint32
//	record: salt uint64 | payload length uint32 | synced length uint32 |
//	        payload checksum uint32 | checksum uint32 | payload
//
// The salt is random for each use of a file, so neither stale records in a
// recycled file nor entry data can pass for a record. The synced length is the
// length of the segment's durable prefix when the record was written. A record
// without payload is a sync marker, which exists only to carry that length.
const (
	segmentHeaderBytes = 20
	recordHeaderBytes  = 24
	segmentSuffix      = ".log"
)

// segment is an open segment file.
type segment struct {
	number uint32
	salt   uint64
	file   vfs.File
	// previousLength is the length of the valid prefix of the preceding segment.
	previousLength uint32
	// fileBytes is the size of the file, which may exceed its valid prefix.
	fileBytes int64
}

func formatSegmentName(number uint32) string { return fmt.Sprintf("%010d%s", number, segmentSuffix) }

func parseSegmentName(name string) (number uint32, ok bool) {
	parsed, err := strconv.ParseUint(strings.TrimSuffix(name, segmentSuffix), 10, 32)
	return uint32(parsed), err == nil && name == formatSegmentName(uint32(parsed))
}

// sealHeader stores the checksum of the rest of header in its last bytes.
func sealHeader(header []byte) {
	end := len(header) - checksumBytes
	binary.LittleEndian.PutUint32(header[end:], computeChecksum(header[:end]))
}

// isValidHeader verifies the checksum that sealHeader stored.
func isValidHeader(header []byte) bool {
	end := len(header) - checksumBytes
	return binary.LittleEndian.Uint32(header[end:]) == computeChecksum(header[:end])
}

// encodeHeader fills the first segmentHeaderBytes of buffer.
func (s *segment) encodeHeader(buffer []byte) {
	binary.LittleEndian.PutUint64(buffer, s.salt)
	binary.LittleEndian.PutUint32(buffer[8:], s.number)
	binary.LittleEndian.PutUint32(buffer[12:], s.previousLength)
	sealHeader(buffer[:segmentHeaderBytes])
}

// readHeader sets s.salt and s.previousLength from the file.
func (s *segment) readHeader() error {
	header := make([]byte, segmentHeaderBytes)
	if err := s.readAt(header, 0); err != nil {
		return err
	}
	if !isValidHeader(header) || binary.LittleEndian.Uint32(header[8:]) != s.number {
		return s.newCorruptionError(0, "invalid segment header")
	}
	s.salt, s.previousLength = binary.LittleEndian.Uint64(header), binary.LittleEndian.Uint32(header[12:])
	return nil
}

// sealRecord fills the header of record, which is followed by its payload.
func (s *segment) sealRecord(record []byte, syncedLength uint32) {
	binary.LittleEndian.PutUint64(record, s.salt)
	binary.LittleEndian.PutUint32(record[8:], uint32(len(record)-recordHeaderBytes))
	binary.LittleEndian.PutUint32(record[12:], syncedLength)
	binary.LittleEndian.PutUint32(record[16:], computeChecksum(record[recordHeaderBytes:]))
	sealHeader(record[:recordHeaderBytes])
}

// hasRecordHeader reports whether data starts with a record header of s.
func (s *segment) hasRecordHeader(data []byte) bool {
	return len(data) >= recordHeaderBytes && binary.LittleEndian.Uint64(data) == s.salt &&
		isValidHeader(data[:recordHeaderBytes])
}

// decodeRecord returns the payload of the record at the start of data, if it is intact.
func (s *segment) decodeRecord(data []byte) (payload []byte, ok bool) {
	if !s.hasRecordHeader(data) {
		return nil, false
	}
	d := decoder{data: data[recordHeaderBytes:]}
	payload = d.readBytes(uint64(binary.LittleEndian.Uint32(data[8:])))
	return payload, !d.failed && computeChecksum(payload) == binary.LittleEndian.Uint32(data[16:])
}

// findSyncedLength returns the greatest synced length in any record header in
// data, including the headers that follow a damaged record.
func (s *segment) findSyncedLength(data []byte) (syncedLength uint32) {
	salt := binary.LittleEndian.AppendUint64(nil, s.salt)
	for {
		offset := bytes.Index(data, salt)
		if offset < 0 {
			return syncedLength
		}
		if s.hasRecordHeader(data[offset:]) {
			syncedLength = max(syncedLength, binary.LittleEndian.Uint32(data[offset+12:]))
		}
		data = data[offset+1:]
	}
}

// readAt fills buffer. A file that is too short is corrupted.
func (s *segment) readAt(buffer []byte, offset uint32) error {
	count, err := s.file.ReadAt(buffer, int64(offset))
	switch {
	case count == len(buffer):
		return nil
	case errors.Is(err, io.EOF):
		return s.newCorruptionError(offset+uint32(count), "unexpected end of file")
	default:
		return fmt.Errorf("read %s at offset %d: %w", formatSegmentName(s.number), offset, err)
	}
}

// readChunk fills buffer, whose length is e.length, with the verified chunk of e.
func (s *segment) readChunk(buffer []byte, e extent) error {
	if err := s.readAt(buffer, e.offset); err != nil {
		return err
	}
	if !isValidChunk(buffer, e.firstIndex) {
		return s.newCorruptionError(e.offset, "invalid chunk")
	}
	return nil
}

func (s *segment) writeAt(data []byte, offset uint32) error {
	if _, err := s.file.WriteAt(data, int64(offset)); err != nil {
		return fmt.Errorf("write %s at offset %d: %w", formatSegmentName(s.number), offset, err)
	}
	s.fileBytes = max(s.fileBytes, int64(offset)+int64(len(data)))
	return nil
}

func (s *segment) syncData() error {
	if err := s.file.SyncData(); err != nil {
		return fmt.Errorf("sync %s: %w", formatSegmentName(s.number), err)
	}
	return nil
}

func (s *segment) newCorruptionError(offset uint32, reason string) error {
	return fmt.Errorf("%w: %s at offset %d: %s", ErrCorrupted, formatSegmentName(s.number), offset, reason)
}
