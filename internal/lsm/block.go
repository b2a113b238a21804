package lsm

import (
	"encoding/binary"
	"errors"
	"hash/crc32"

	"github.com/minio/minlz"
)

// A run file is a sequence of blocks and a footer:
//
//	file:     section... | file index block | length of that block uint32
//	section:  data block... | section index block
//	block:    payload | encoding byte | CRC-32C of both uint32
//
// The payloads are
//
//	data:          (shared key length, unshared key length, value length: uvarints |
//	               unshared key bytes | value)...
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

	encodingPlain = 0
	encodingMinLZ = 1
)

var castagnoliTable = crc32.MakeTable(crc32.Castagnoli)

// sealBlock makes a block of buffer[start:], which is an encoded payload.
func sealBlock(buffer []byte, start int, encoding byte) []byte {
	buffer = append(buffer, encoding)
	return binary.LittleEndian.AppendUint32(buffer, crc32.Checksum(buffer[start:], castagnoliTable))
}

// openBlock returns the payload of block, which aliases either it or *scratch.
func openBlock(block []byte, scratch *[]byte) (payload []byte, err error) {
	end := len(block) - blockTrailerBytes
	if end < 0 || crc32.Checksum(block[:end+1], castagnoliTable) != binary.LittleEndian.Uint32(block[end+1:]) {
		return nil, errors.New("checksum mismatch")
	}
	if block[end] == encodingPlain {
		return block[:end], nil
	}
	*scratch, err = minlz.Decode((*scratch)[:0], block[:end])
	return *scratch, err
}

// cutUvarint decodes an integer of a payload whose checksum has been verified.
func cutUvarint(data []byte) (value int, rest []byte) {
	if data[0] < 0x80 {
		return int(data[0]), data[1:]
	}
	wide, width := binary.Uvarint(data)
	return int(wide), data[width:]
}
