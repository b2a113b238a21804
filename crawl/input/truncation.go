package input

import (
	"bufio"
	"bytes"
	"errors"
	"io"
	"regexp"
)

const (
	// maxTruncatedMemberBytes covers a compressed WARC header.
	maxTruncatedMemberBytes = 1 << 10
	// minMemberBytes is less than the compressed header of a record with a payload.
	minMemberBytes = 100
	// minOverwrittenBytes equal bytes in sequence show a hole, since compressed text has none.
	minOverwrittenBytes = 8
)

var (
	// partialHeaderPattern matches a WARC header that ends before its blank line.
	partialHeaderPattern  = regexp.MustCompile(`\A(?:W[ARC/\d.]*|WARC/[\d.]+\r\n(?:[\w-]+:[ -~]*\r\n)*[ -~]*)\r?\z`)
	completeHeaderPattern = regexp.MustCompile(`\AWARC/[\d.]+\r\n(?:[\w-]+:[^\r\n]*\r\n)*\r\n`)
)

// isTruncatedInHeader reports whether the gzip member at the start of data was truncated after length
// bytes, inside its WARC header. A member that starts there precedes every payload, and was appended.
//
// The decoder must fail on the next bytes. Otherwise they may encode a URL, which a site chooses.
func isTruncatedInHeader(data []byte, length int64) bool {
	if !bytes.HasPrefix(data, []byte(gzipMagic)) || length > int64(len(data)) || hasRepeatedByte(data[min(length, gzipFixedHeaderBytes):length]) {
		return false
	}
	if length <= minMemberBytes {
		return true // These bytes may hold only Huffman tables, and cannot hold a whole header.
	}
	_, isPartial := decodePartialHeader(data[:length])
	content, isStillPartial := decodePartialHeader(data[:min(int(length)+minMemberBytes, len(data))])
	return isPartial && !isStillPartial && !completeHeaderPattern.Match(content)
}

func decodePartialHeader(compressed []byte) (content []byte, isPartialHeader bool) {
	member, err := newGzipCodec().openMember(bufio.NewReader(bytes.NewReader(compressed)))
	if err == nil {
		content, err = io.ReadAll(member)
	}
	return content, errors.Is(err, io.ErrUnexpectedEOF) && partialHeaderPattern.Match(content)
}

func hasRepeatedByte(data []byte) bool {
	for ; len(data) >= minOverwrittenBytes; data = data[1:] {
		if bytes.Count(data[:minOverwrittenBytes], data[:1]) == minOverwrittenBytes {
			return true
		}
	}
	return false
}

// readMemberStart returns the first compressed bytes of the current member, as far as they were read.
func (r *memberReader) readMemberStart() []byte {
	data := make([]byte, min(maxTruncatedMemberBytes, r.cursor.offset-r.memberOffset))
	byteCount, _ := r.cursor.source.readAt(data, r.memberOffset) // The search for the next member repeats the error.
	return data[:byteCount]
}
