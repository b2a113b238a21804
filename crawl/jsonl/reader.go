package jsonl

import (
	"bufio"
	"bytes"
	"errors"
	"io"

	"github.com/cutwater/cutwater/crawl"
)

const (
	byteOrderMark   = "\xEF\xBB\xBF"
	warcFieldPrefix = "WARC-"
)

// ErrWARCRecord is the rejection for a line of a WARC header. No later line may be read,
// since a crawled site chooses the lines of a record's payload.
var ErrWARCRecord = crawl.NewRejection(crawl.ReasonUnsupportedFormat,
	"line belongs to a WARC record, but the input does not start as WARC, so the rest is not read; ingest each format as a file of its own")

// LineReader splits a stream into lines. It is not safe for concurrent use.
type LineReader struct {
	// ReserveRecord, if not nil, gets the size of a record before the reader buffers that much of
	// it. It may block. ReadLine returns its error as one of the stream.
	ReserveRecord func(byteCount int64) error

	reader     *bufio.Reader
	lineNumber int64
	// continuationCount is the number of lines that were joined to the last one returned.
	continuationCount int64
}

// NewLineReader returns a LineReader for reader, whose buffer it uses if reader
// is a *bufio.Reader.
func NewLineReader(reader io.Reader) *LineReader {
	return &LineReader{reader: bufio.NewReader(reader)}
}

// GetLineNumber returns the 1-based number of the line that the last ReadLine
// call returned or failed on. Blank lines count.
func (r *LineReader) GetLineNumber() int64 { return r.lineNumber - r.continuationCount }

// ReadLine returns the next line that is not blank, without surrounding
// whitespace or a byte order mark. The line is valid until the next call. The
// last line needs no terminator; after it, the error is io.EOF. An indented object,
// as jq writes it without -c, is returned as one line.
//
// For a line longer than crawl.MaxLineBytes, of which it buffers no more than
// that, the error is a *crawl.RejectionError and the next call reads the next
// line. ErrWARCRecord ends the input. Any other error is the stream's, and the partial line is discarded.
func (r *LineReader) ReadLine() ([]byte, error) {
	r.continuationCount = 0
	line, err := r.readPhysicalLine()
	for err == nil && len(line) == 0 {
		line, err = r.readPhysicalLine()
	}
	if string(line) == "{" {
		return r.readIndentedObject()
	} else if bytes.EqualFold(line[:min(len(line), len(warcFieldPrefix))], []byte(warcFieldPrefix)) {
		return nil, ErrWARCRecord
	}
	return line, err
}

// readIndentedObject reads what follows a line of "{". It stops before a line that is
// neither empty, indented nor the closing brace, so an incomplete object costs no other record.
func (r *LineReader) readIndentedObject() ([]byte, error) {
	defer func(firstLineNumber int64) { r.continuationCount = r.lineNumber - firstLineNumber }(r.lineNumber)
	object, byteCount := []byte("{"), int64(1)
	for isClosed := false; !isClosed; {
		next, err := r.reader.Peek(1)
		if err == nil && !bytes.ContainsAny(next, " \t\r\n}") {
			break
		}
		var line []byte
		if err == nil {
			isClosed = next[0] == '}'
			line, err = r.readPhysicalLine()
		}
		if errors.Is(err, io.EOF) {
			break
		} else if err != nil {
			return nil, err
		} else if len(line) == 0 {
			continue
		}
		if byteCount += int64(1 + len(line)); byteCount <= crawl.MaxLineBytes {
			if err := r.reserveRecord(byteCount); err != nil {
				return nil, err
			}
			// A tab is invalid inside a string, as the line break was.
			object = append(append(object, '\t'), line...)
		}
	}
	if byteCount > crawl.MaxLineBytes {
		return nil, newLineLengthRejection(byteCount)
	}
	return object, nil
}

// readPhysicalLine reads exactly one line, which may be blank.
func (r *LineReader) readPhysicalLine() ([]byte, error) {
	r.lineNumber++
	line, err := r.reader.ReadSlice('\n')
	if errors.Is(err, bufio.ErrBufferFull) {
		line, err = r.readLongLine(line)
	}
	if err != nil && !errors.Is(err, io.EOF) {
		return nil, err
	}
	// Concatenated files have a byte order mark on later lines too. jq --seq starts
	// each record with U+001E.
	line = bytes.Trim(bytes.TrimPrefix(line, []byte(byteOrderMark)), " \t\r\n\x1E")
	if len(line) > crawl.MaxLineBytes {
		return nil, newLineLengthRejection(int64(len(line)))
	}
	if len(line) > 0 {
		return line, r.reserveRecord(int64(len(line)))
	}
	return nil, err
}

// readLongLine reads the rest of a line whose first chunk filled the buffer.
func (r *LineReader) readLongLine(chunk []byte) ([]byte, error) {
	const maxRawLineBytes = int64(len(byteOrderMark) + crawl.MaxLineBytes + len("\r\n"))
	var chunks [][]byte
	var byteCount int64
	for err := bufio.ErrBufferFull; ; chunk, err = r.reader.ReadSlice('\n') {
		byteCount += int64(len(chunk))
		if byteCount <= maxRawLineBytes {
			if err := r.reserveRecord(byteCount); err != nil {
				return nil, err
			}
			chunks = append(chunks, bytes.Clone(chunk))
		} else {
			chunks = nil
		}
		switch {
		case errors.Is(err, bufio.ErrBufferFull):
		case byteCount > maxRawLineBytes && (err == nil || errors.Is(err, io.EOF)):
			return nil, newLineLengthRejection(byteCount)
		default:
			return bytes.Join(chunks, nil), err
		}
	}
}

func (r *LineReader) reserveRecord(byteCount int64) error {
	if r.ReserveRecord == nil {
		return nil
	}
	return r.ReserveRecord(byteCount)
}

func newLineLengthRejection(byteCount int64) error {
	return crawl.NewRejection(crawl.ReasonRecordTooLarge,
		"line has %d bytes, the limit is %d (56 MiB)", byteCount, crawl.MaxLineBytes)
}
