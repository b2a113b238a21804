package table

import (
	"encoding/binary"
	"errors"
	"hash/crc32"
)

// A run file is a sequence of blocks and a footer:
//
//	file:     section... | file index block | length of that block uint32
//	section:  data block... | section index block
//	block:    payload | encoding byte | CRC-32C of both uint32
//
// The payloads are
//
//	data:          as in columnar.go
//	section index: block count uint32 | (block end, separator end: uint32)... |
//	               separators | Bloom filter
//	file index:    (separator length: uvarint | separator | data length, index length,
//	               key count, byte count, greatest timestamp: uvarints)...
//
// Fixed-width integers are little-endian. The separator of a block or section is
// the shortest prefix of its first key that is above all earlier keys. Only file
// indexes stay in memory; they are some 0.05% of the data.
const (
	blockTrailerBytes = 5
	footerBytes       = 4

	// Up to directory version 6, a data block has the entries of kv.AppendEntry, plain or in MinLZ.
	encodingPlain    = 0
	encodingMinLZ    = 1
	encodingColumnar = 2
)

var castagnoliTable = crc32.MakeTable(crc32.Castagnoli)

// sealBlock makes a block of buffer[start:], which is an encoded payload.
func sealBlock(buffer []byte, start int, encoding byte) []byte {
	buffer = append(buffer, encoding)
	return binary.LittleEndian.AppendUint32(buffer, crc32.Checksum(buffer[start:], castagnoliTable))
}

func verifyBlock(block []byte) error {
	end := len(block) - blockTrailerBytes
	if end < 0 || crc32.Checksum(block[:end+1], castagnoliTable) != binary.LittleEndian.Uint32(block[end+1:]) {
		return errors.New("checksum mismatch")
	}
	return nil
}

// openBlock verifies block, and returns its payload.
func openBlock(block []byte) (payload []byte, err error) {
	if err := verifyBlock(block); err != nil {
		return nil, err
	}
	return block[:len(block)-blockTrailerBytes], nil
}
