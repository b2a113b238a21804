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

func verifyBlock(block []byte) error {
	end := len(block) - blockTrailerBytes
	if end < 0 || crc32.Checksum(block[:end+1], castagnoliTable) != binary.LittleEndian.Uint32(block[end+1:]) {
		return errors.New("checksum mismatch")
	}
	return nil
}

// openBlock returns the payload of block, which aliases either it or *scratch.
func openBlock(block []byte, scratch *[]byte) (payload []byte, err error) {
	end := len(block) - blockTrailerBytes
	if err := verifyBlock(block); err != nil {
		return nil, err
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

// maxEntryHeaderBytes bounds the three lengths of an entry.
const maxEntryHeaderBytes = 3 * binary.MaxVarintLen32

// appendEntry appends an entry of a data block or of a memtable.
func appendEntry(data []byte, sharedLength int, suffix, value []byte) []byte {
	if sharedLength|len(suffix)|len(value) < 0x80 {
		data = append(data, byte(sharedLength), byte(len(suffix)), byte(len(value)))
	} else {
		data = binary.AppendUvarint(binary.AppendUvarint(binary.AppendUvarint(data, uint64(sharedLength)), uint64(len(suffix))), uint64(len(value)))
	}
	return append(append(data, suffix...), value...)
}

// decode sets e to the entry at the start of data, and returns its encoded length.
func (e *entry) decode(data []byte) int {
	sharedLength, suffixLength, valueLength, start := int(data[0]), int(data[1]), int(data[2]), 3
	if sharedLength|suffixLength|valueLength >= 0x80 {
		var rest []byte
		sharedLength, rest = cutUvarint(data)
		suffixLength, rest = cutUvarint(rest)
		valueLength, rest = cutUvarint(rest)
		start = len(data) - len(rest)
	}
	suffixEnd := start + suffixLength
	end := suffixEnd + valueLength
	e.sharedLength, e.suffix, e.value = sharedLength, data[start:suffixEnd:suffixEnd], data[suffixEnd:end:end]
	return end
}

// isAscending reports whether key is above previous, with which it shares exactly sharedLength bytes.
func isAscending(previous, key []byte, sharedLength int) bool {
	return sharedLength < len(key) && (sharedLength == len(previous) || key[sharedLength] > previous[sharedLength])
}
