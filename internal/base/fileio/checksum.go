package fileio

import (
	"bytes"
	"encoding/json"
	"errors"
	"fmt"
	"hash/crc32"
)

// ErrChecksum reports a record that is damaged or incomplete, or that has no checksum.
var ErrChecksum = errors.New("the checksum of the record is missing or does not match")

// checksumFormat ends a record. Its argument is the CRC-32 of the preceding bytes.
const checksumFormat = `,"crc32":"%08x"}`

var checksumByteCount = len(fmt.Sprintf(checksumFormat, 0))

// MarshalRecord returns value as one line of JSON, whose last field is a checksum of the others.
// Value must encode as an object with at least one field.
func MarshalRecord(value any) ([]byte, error) {
	object, err := json.Marshal(value)
	if err != nil {
		return nil, err
	}
	if !bytes.HasPrefix(object, []byte(`{"`)) {
		return nil, fmt.Errorf("a value of type %T does not encode as a JSON object with fields", value)
	}
	fields := object[:len(object)-1]
	return fmt.Appendf(fields, checksumFormat+"\n", crc32.ChecksumIEEE(fields)), nil
}

// UnmarshalRecord decodes a line of MarshalRecord, with or without its newline, into value.
// It returns ErrChecksum, and does not modify value, unless the line is intact.
func UnmarshalRecord(line []byte, value any) error {
	line = bytes.TrimSuffix(line, []byte("\n"))
	fields := line[:max(len(line)-checksumByteCount, 0)]
	if string(line[len(fields):]) != fmt.Sprintf(checksumFormat, crc32.ChecksumIEEE(fields)) {
		return ErrChecksum
	}
	return json.Unmarshal(line, value)
}
