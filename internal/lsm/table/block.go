package table

import (
	"encoding/binary"
	"errors"
	"hash/crc32"
	"slices"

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

// appendDataBlock appends the block of payload, which is compressed if that saves an eighth.
func appendDataBlock(buffer, payload []byte) []byte {
	start := len(buffer)
	var compressed []byte
	if len(payload) <= minlz.MaxBlockSize {
		buffer = slices.Grow(buffer, minlz.MaxEncodedLen(len(payload)))
		compressed = minlz.TryEncode(buffer[start:], payload, minlz.LevelFastest)
	}
	if compressed != nil && len(compressed) < len(payload)-len(payload)/8 {
		return sealBlock(append(buffer, compressed...), start, encodingMinLZ)
	}
	return sealBlock(append(buffer, payload...), start, encodingPlain)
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
