package input

import (
	"archive/zip"
	"bufio"
	"cmp"
	"compress/bzip2"
	"encoding/binary"
	"errors"
	"hash/crc32"
	"io"
	"slices"

	"github.com/klauspost/compress/flate"
)

// zipMethodBzip2 is a compression method that archive/zip lacks (APPNOTE.TXT, section 4.4.5).
const zipMethodBzip2 = 12

// localHeader is the fixed part of a ZIP entry's local file header (APPNOTE.TXT, section
// 4.3.7), which archive/zip does not expose.
type localHeader struct {
	Magic                                      [4]byte
	Version, Flags, Method, Time, Date         uint16
	Checksum, CompressedSize, UncompressedSize uint32
	NameLength, ExtraLength                    uint16
}

// findOwnEntries returns the entries that follow each other from the start of file.
//
// A ZIP directory is found from the end. If file is cut, that can be the directory of a ZIP
// file that the crawler has downloaded, whose entries lie inside an entry of file.
func findOwnEntries(file io.ReaderAt, entries []*zip.File) (map[*zip.File]bool, error) {
	dataOffsets := map[*zip.File]int64{}
	for _, entry := range entries {
		offset, err := entry.DataOffset()
		if isReadError(err) {
			return nil, err
		} else if err == nil {
			dataOffsets[entry] = offset
		}
	}
	entries = slices.SortedFunc(slices.Values(entries), func(left, right *zip.File) int { return cmp.Compare(dataOffsets[left], dataOffsets[right]) })
	isOwn := map[*zip.File]bool{}
	var endOffset int64
	for _, entry := range entries {
		header, found, err := findLocalHeader(file, endOffset, dataOffsets[entry])
		if err != nil {
			return nil, err
		} else if !found {
			continue
		}
		isOwn[entry] = true
		data := io.NewSectionReader(file, dataOffsets[entry], int64(entry.CompressedSize64))
		// A streaming writer states the size only after the data, and the checksum confirms it.
		if int64(header.CompressedSize) != data.Size() || data.Size() == 0 {
			if isEqual, err := compareChecksum(data, header.Method, entry.CRC32); !isEqual {
				return isOwn, err
			}
		}
		endOffset = dataOffsets[entry] + data.Size()
	}
	return isOwn, nil
}

// findLocalHeader returns the header that ends at dataOffset, provided that at most a data
// descriptor lies between startOffset and its start.
func findLocalHeader(file io.ReaderAt, startOffset, dataOffset int64) (header localHeader, found bool, err error) {
	headerBytes := int64(binary.Size(header))
	for _, descriptorBytes := range []int64{0, 12, 16, 20, 24} {
		offset := startOffset + descriptorBytes
		if err := binary.Read(io.NewSectionReader(file, offset, headerBytes), binary.LittleEndian, &header); isReadError(err) {
			return header, false, err
		} else if err == nil && string(header.Magic[:]) == zipMagic {
			return header, offset+headerBytes+int64(header.NameLength)+int64(header.ExtraLength) == dataOffset, nil
		}
	}
	return header, false, nil
}

// compareChecksum reports whether data, to its last byte, is content with expectedChecksum.
// The only error is a readError.
func compareChecksum(data io.Reader, method uint16, expectedChecksum uint32) (bool, error) {
	stream := bufio.NewReader(data)
	var content io.Reader = stream
	switch method {
	case zip.Deflate:
		content = flate.NewReader(stream)
	case zipMethodBzip2:
		content = bzip2.NewReader(stream)
	}
	checksum := crc32.NewIEEE()
	_, err := io.Copy(checksum, content)
	if err == nil {
		if _, err = stream.Peek(1); errors.Is(err, io.EOF) {
			return checksum.Sum32() == expectedChecksum, nil
		}
	}
	if isReadError(err) {
		return false, err
	}
	return false, nil
}
