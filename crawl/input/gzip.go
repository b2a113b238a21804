package input

import (
	"bufio"
	"encoding/binary"
	"errors"
	"hash/crc32"
	"io"
	"strings"

	"github.com/klauspost/compress/flate"
)

// gzipMagic includes the compression method, DEFLATE.
const gzipMagic = "\x1F\x8B\x08"

const gzipFixedHeaderBytes = 10

// The header flags of RFC 1952.
const (
	gzipHasHeaderCRC  = 1 << 1
	gzipHasExtra      = 1 << 2
	gzipHasName       = 1 << 3
	gzipHasComment    = 1 << 4
	gzipReservedFlags = 0xE0
)

// gzipMember reads one member. gzip.Reader refuses a name or comment of 512 bytes,
// which the gzip command accepts, and does not say which half of a trailer is wrong.
type gzipMember struct {
	compressed *bufio.Reader
	inflater   io.Reader
	// checksum and length, modulo 2^32, are those of the content so far.
	checksum, length uint32
}

func newGzipCodec() codec {
	inflater := flate.NewReader(strings.NewReader(""))
	return codec{name: "gzip", magic: gzipMagic, lacksChecksum: func() bool { return false }, openMember: func(compressed *bufio.Reader) (io.Reader, error) {
		if err := skipGzipHeader(compressed); err != nil {
			return nil, err
		}
		return &gzipMember{compressed: compressed, inflater: inflater}, inflater.(flate.Resetter).Reset(compressed, nil)
	}}
}

func skipGzipHeader(compressed *bufio.Reader) error {
	header, err := compressed.Peek(gzipFixedHeaderBytes)
	if !strings.HasPrefix(gzipMagic, string(header[:min(len(header), len(gzipMagic))])) || err == nil && header[3]&gzipReservedFlags != 0 {
		return errors.New("invalid header")
	} else if err != nil {
		return err
	}
	flags := header[3]
	_, err = compressed.Discard(gzipFixedHeaderBytes)
	if flags&gzipHasExtra != 0 {
		var length uint16
		if err = binary.Read(compressed, binary.LittleEndian, &length); err == nil {
			_, err = compressed.Discard(int(length))
		}
	}
	for _, flag := range []byte{gzipHasName, gzipHasComment} {
		for next := flags & flag; next != 0 && err == nil; {
			next, err = compressed.ReadByte()
		}
	}
	if flags&gzipHasHeaderCRC != 0 && err == nil {
		// It covers only fields that are ignored.
		_, err = compressed.Discard(2)
	}
	return err
}

// Read must not be called after an error.
func (m *gzipMember) Read(buffer []byte) (int, error) {
	byteCount, err := m.inflater.Read(buffer)
	m.checksum = crc32.Update(m.checksum, crc32.IEEETable, buffer[:byteCount])
	m.length += uint32(byteCount)
	if !errors.Is(err, io.EOF) {
		return byteCount, err
	}
	var trailer [8]byte
	if _, err := io.ReadFull(m.compressed, trailer[:]); err != nil {
		return byteCount, convertEOF(err)
	}
	isChecksumEqual, isLengthEqual := binary.LittleEndian.Uint32(trailer[:]) == m.checksum, binary.LittleEndian.Uint32(trailer[4:]) == m.length
	switch {
	case isChecksumEqual && isLengthEqual:
		return byteCount, io.EOF
	case isChecksumEqual || isLengthEqual:
		return byteCount, errChecksumMismatch
	}
	return byteCount, errors.New("checksum and length mismatch")
}
