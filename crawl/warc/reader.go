package warc

import (
	"bufio"
	"bytes"
	"crypto/sha256"
	"errors"
	"fmt"
	"io"
	"math"
	"regexp"
	"slices"
	"strconv"
	"sync/atomic"

	"github.com/cutwater/cutwater/crawl"
)

const (
	// maxBlockBytes leaves room for an HTTP header and chunk framing around a
	// body of crawl.MaxRecordBytes.
	maxBlockBytes = crawl.MaxRecordBytes + 1<<20
	terminator    = "\r\n\r\n"
	// maxVersionLineBytes bounds a match of versionLinePattern.
	maxVersionLineBytes = len("WARC/0.17\r\n")
)

var versionLinePattern = regexp.MustCompile(`WARC/[01]\.\d\d?\r?\n`)

// Record is one framed WARC record.
type Record struct {
	header header
	// block has only the first maxHeaderBytes if blockLength > maxBlockBytes.
	block       []byte
	blockLength int64
	// scannedVerifier has consumed all of a block past the size limit, or is nil. Only the Reader uses it.
	scannedVerifier *digestVerifier
	// lacksChecksum and ignoresDigests are those of the Reader.
	lacksChecksum, ignoresDigests bool
	// cachedDigestResult is the digestResult of compareDigests, or 0.
	cachedDigestResult atomic.Uint32
}

// CountBytes returns about how much memory the record holds.
func (r *Record) CountBytes() int {
	byteCount := len(r.block)
	for _, entry := range r.header {
		byteCount += len(entry.name) + len(entry.value) + 32
	}
	return byteCount
}

// AppendTo appends a WARC file of this one record to buffer. It converts to the same
// result, provided that the block is within the size limit.
func (r *Record) AppendTo(buffer []byte) []byte {
	buffer = append(buffer, "WARC/1.1\r\n"...)
	if containsVersionLine(r.block) {
		// It shows a Reader that the record is not cut. The first of repeated fields counts.
		buffer = fmt.Appendf(buffer, "WARC-Block-Digest:sha256:%x\n", sha256.Sum256(r.block))
	}
	buffer = r.header.appendTo(buffer)
	return append(append(buffer, r.block...), terminator...)
}

// DecodeRecord is the inverse of Record.AppendTo.
func DecodeRecord(encoded []byte) (*Record, error) {
	reader := NewReader(bytes.NewReader(encoded))
	reader.HasTrustedFraming = true
	return reader.ReadRecord()
}

// Reader splits a decompressed WARC stream into records. It is not safe for
// concurrent use.
type Reader struct {
	// IsCompressed says that a cut record shows as damaged compression. A record without a
	// digest may then end inside a record of its payload.
	IsCompressed bool
	// HasTrustedFraming says that this process wrote the stream with Record.AppendTo. Each
	// Content-Length is then right, whatever the digests and the content suggest.
	HasTrustedFraming bool
	// LacksChecksum says that only their digests protect the records against corruption.
	LacksChecksum bool
	// IgnoresDigests frames and verifies each record as if it stated no digest.
	IgnoresDigests bool
	// IsPreviousMember, unless nil, reports whether a range of the stream is exactly one compressed
	// member before the one that is being read. startOffset never decreases.
	IsPreviousMember func(startOffset, endOffset int64) bool

	source *replayReader
	stream *bufio.Reader

	recordNumber int64
	recordOffset int64
	// isResynchronizing is set after damage, until a record is shown to be the crawler's own.
	isResynchronizing    bool
	authenticator        authenticator
	unauthenticatedCount int
	// unauthenticatedOffset is the start of the first record that unauthenticatedCount includes.
	unauthenticatedOffset int64
	// replayEndOffset is the end of the bytes that were last pushed back.
	replayEndOffset int64
	// previous is the latest intact record, or nil.
	previous *Record
	// previousEndOffset is the end of its block.
	previousOffset, previousEndOffset int64
	// separator has the bytes that were read from there up to the end of the next version line.
	separator          []byte
	separatorZeroCount int64
	// versionLine is that of the current header.
	versionLine []byte
	// lookaheadBytes counts what peekBytes has read.
	lookaheadBytes int64
	// payloadEndOffset is the declared end of the last damaged block. A header before it may be payload.
	payloadEndOffset int64
	// damagedOffset is the start of that block's record.
	damagedOffset int64
	// hasDecodingGenerator describes the latest warcinfo record.
	hasDecodingGenerator bool
}

// NewReader returns a Reader for stream.
func NewReader(stream io.Reader) *Reader {
	source := &replayReader{reader: stream}
	return &Reader{source: source, stream: bufio.NewReaderSize(source, 16<<10)}
}

// GetPosition returns the 1-based number and the byte offset of the record that
// the last ReadRecord call returned or failed on.
func (r *Reader) GetPosition() (recordNumber, offset int64) { return r.recordNumber, r.recordOffset }

// ReadRecord returns the next record, or io.EOF after the last.
//
// For a damaged record the error is a *crawl.RejectionError, and the next call
// continues at the next record that is shown to be the crawler's own, or fails with
// ErrCannotResume. If the stream ends inside a record, the error is or wraps
// io.ErrUnexpectedEOF. Any other error is the stream's.
func (r *Reader) ReadRecord() (*Record, error) {
	r.recordNumber++
	wasResynchronizing := r.isResynchronizing
	if !wasResynchronizing {
		r.unauthenticatedCount = 0
	}
	record, err := r.readFrame()
	if err == nil {
		r.addGeneratorField(record)
		r.authenticator.addIntactHeader(record.header)
		r.isResynchronizing, r.previous, r.previousOffset, r.previousEndOffset = false, record, r.recordOffset, r.getOffset()
	} else if !wasResynchronizing && !errors.Is(err, io.EOF) && !errors.Is(err, ErrKnownExtent) {
		r.isResynchronizing = true
	}
	return record, err
}

// addGeneratorField copies to a WAT record what its warcinfo record says about its encoding.
func (r *Reader) addGeneratorField(record *Record) {
	switch recordType := record.getType(); {
	case recordType == typeWarcinfo:
		r.hasDecodingGenerator = isFromDecodingGenerator(record)
	case recordType == typeMetadata && r.hasDecodingGenerator && record.header.getValue(decodedReferencesField) == "":
		record.header = append(record.header, field{decodedReferencesField, "true"})
	}
}

// readOwnHeader reads the next header that is not part of a payload.
func (r *Reader) readOwnHeader() (header, error) {
	if r.isResynchronizing {
		return r.findAuthenticHeader()
	}
	r.separator, r.separatorZeroCount = r.separator[:0], 0
	if err := r.findVersionLine(); err != nil {
		return nil, err
	}
	fields, text, err := r.readHeader()
	if err == nil || crawl.IsRejection(err) || errors.Is(err, io.ErrUnexpectedEOF) {
		if err := r.checkBoundary(fields, text); err != nil {
			return nil, err
		}
	}
	if err != nil {
		r.authenticator.addDamagedHeader(text)
	}
	return fields, err
}

func (r *Reader) readFrame() (*Record, error) {
	fields, err := r.readOwnHeader()
	if err != nil {
		return nil, err
	}
	r.authenticator.damaged = fields // Unless the rest of the record is intact.
	lengthText := fields.getValue("Content-Length")
	blockLength, err := strconv.ParseInt(lengthText, 10, 64)
	if err != nil || blockLength < 0 {
		return nil, crawl.NewRejection(crawl.ReasonInvalidWARC, "record has Content-Length %.40q, expected a byte count", lengthText)
	}
	record := &Record{header: fields, blockLength: blockLength, lacksChecksum: r.LacksChecksum, ignoresDigests: r.IgnoresDigests}
	if err := r.readBlock(record); err != nil {
		return nil, err
	}
	return record, nil
}

func (r *Reader) getOffset() int64 { return r.source.offset - int64(r.stream.Buffered()) }

// findVersionLine consumes input up to the end of the next version line.
func (r *Reader) findVersionLine() error {
	for {
		r.skipZeros()
		r.recordOffset = r.getOffset()
		line, err := r.stream.ReadSlice('\n')
		if errors.Is(err, bufio.ErrBufferFull) {
			// A version line may straddle the end of the buffer.
			r.retainSeparator(line[:len(line)-maxVersionLineBytes])
			r.pushBack(line[len(line)-maxVersionLineBytes:])
		} else if err != nil && (!errors.Is(err, io.EOF) || r.isResynchronizing || isBlankLine(line)) {
			return err
		} else if err != nil && startsLikeVersionLine(line) {
			return io.ErrUnexpectedEOF
		} else {
			r.retainSeparator(line)
		}
		start := findVersionLineSuffix(line)
		skippedBytes := line
		if start >= 0 {
			skippedBytes = line[:start]
		}
		if !r.isResynchronizing && !isBlankLine(bytes.TrimPrefix(skippedBytes, []byte("\uFEFF"))) {
			rejection := crawl.NewRejection(crawl.ReasonInvalidWARC, "expected a version line such as WARC/1.0, found %.40q", skippedBytes)
			if start >= 0 {
				r.pushBack(line[start:])
			}
			return rejection
		}
		if start >= 0 {
			r.recordOffset += int64(start)
			r.versionLine = append(r.versionLine[:0], line[start:]...)
			return nil
		}
	}
}

func (r *Reader) retainSeparator(text []byte) {
	if !r.isResynchronizing && len(r.separator) < maxBlockBytes {
		r.separator = append(r.separator, text...)
	}
}

// findVersionLineSuffix returns the index of the version line that ends line, or -1.
func findVersionLineSuffix(line []byte) int {
	tailStart := max(0, len(line)-maxVersionLineBytes)
	if match := versionLinePattern.FindIndex(line[tailStart:]); match != nil {
		return tailStart + match[0]
	}
	return -1
}

func startsLikeVersionLine(text []byte) bool {
	const prefix = "WARC/"
	length := min(len(text), len(prefix))
	return string(text[:length]) == prefix[:length]
}

// readHeader also returns the bytes that it has read.
func (r *Reader) readHeader() (fields header, text []byte, err error) {
	text = make([]byte, 0, 1024)
	nextRecordStart := -1
	for lineStart := 0; len(text) <= maxHeaderBytes || r.HasTrustedFraming; {
		chunk, err := r.stream.ReadSlice('\n')
		text = append(text, chunk...)
		if errors.Is(err, bufio.ErrBufferFull) {
			continue
		}
		if err != nil {
			return nil, text, convertEOF(err)
		}
		line := text[lineStart:]
		if start := findVersionLineSuffix(line); start >= 0 && !r.HasTrustedFraming {
			nextRecordStart = lineStart + start
			if !bytes.Contains(line, []byte(":")) {
				return nil, text, r.rejectInterruptedHeader(text[nextRecordStart:])
			}
		}
		if isBlankLine(line) {
			// A field value may end like a version line. It is the start of the next
			// record only if fields repeat.
			fields = parseHeader(string(text[:lineStart]))
			if nextRecordStart >= 0 && hasRepeatedField(fields) {
				return nil, text, r.rejectInterruptedHeader(text[nextRecordStart:])
			}
			return fields, text, nil
		}
		lineStart = len(text)
	}
	return nil, text, crawl.NewRejection(crawl.ReasonInvalidWARC, "record header is longer than %d bytes", maxHeaderBytes)
}

func (r *Reader) rejectInterruptedHeader(nextRecord []byte) error {
	r.pushBack(nextRecord)
	return crawl.NewRejection(crawl.ReasonInvalidWARC, "record header is interrupted by the next record")
}

func hasRepeatedField(fields header) bool {
	return slices.ContainsFunc([]string{"WARC-Type", "WARC-Record-ID", "WARC-Date", "WARC-Target-URI", "Content-Length"},
		func(name string) bool { return len(fields.listValues(name)) > 1 })
}

// readBlock reads the block of record and checks that the record ends after it.
func (r *Reader) readBlock(record *Record) error {
	blockOffset := r.getOffset()
	keptLength, isPastLimit := record.blockLength, record.blockLength > maxBlockBytes
	if isPastLimit {
		keptLength = maxBlockBytes - maxLengthErrorBytes
	}
	block, err := readBytes(r.stream, int(keptLength))
	if isPastLimit && err == nil && !r.HasTrustedFraming && containsVersionLine(block) && r.readToDigestEnd(record, block) {
		return nil
	}
	var content blockContent
	if err == nil {
		content, err = inspectBlock(record, block, r.stream)
	} else {
		content.hasHeader = containsVersionLine(block)
	}
	isTerminated := false
	if err == nil {
		isTerminated, err = r.peekTerminator()
	}
	isBlockBuffered := r.getOffset() == blockOffset+int64(len(block))
	if isBlockBuffered && !r.HasTrustedFraming && (err == nil || errors.Is(err, io.EOF)) && (!isTerminated || content.hasWrongDigest || r.mayHaveWrongLength(record, block)) &&
		r.readToDigestEnd(record, block) {
		return nil
	}
	if isTerminated && (r.HasTrustedFraming || !content.hasWrongDigest && (r.IsCompressed || !content.endsInsideRecord)) {
		if record.block = block; isPastLimit {
			record.block = bytes.Clone(block[:maxHeaderBytes])
		}
		return nil
	}
	if err != nil && !errors.Is(err, io.EOF) {
		return err
	}
	var cause error
	switch {
	case isTerminated && content.hasWrongDigest:
		cause = fmt.Errorf("is truncated or edited: it contains another record, and does not match its digest (%s)", ignoreDigestsHint)
	case isTerminated:
		cause = errors.New("is truncated: it ends inside another record")
	case err != nil:
		cause = fmt.Errorf("has a Content-Length of %d bytes: %w", record.blockLength, io.ErrUnexpectedEOF)
	default:
		cause = fmt.Errorf("does not end after its Content-Length of %d bytes", record.blockLength)
	}
	rejection := crawl.NewRejection(crawl.ReasonInvalidWARC, "record for %.120q %w", record.header.getValue("WARC-Target-URI"), cause)
	if isBlockBuffered && err == nil && r.skipToTrueEnd(record, block) {
		r.previous, r.isResynchronizing = nil, false
		return crawl.NewRejection(crawl.ReasonInvalidWARC, "%w; %w", rejection, ErrKnownExtent)
	}
	// A length that is too great includes later records, but so does a download that a site has filled
	// with them. They are read again to be counted, no byte more than twice, which keeps the time linear.
	r.damagedOffset, r.payloadEndOffset = r.recordOffset, blockOffset+min(record.blockLength, math.MaxInt64-blockOffset)-maxLengthErrorBytes
	if isBlockBuffered && blockOffset >= r.replayEndOffset && (err == nil || content.hasHeader) {
		r.replayEndOffset = r.getOffset()
		r.pushBack(block)
	} else if err != nil {
		return io.ErrUnexpectedEOF
	}
	return rejection
}

// peekTerminator reports whether a record can end here. Some writers leave a
// shorter terminator, which is accepted if a record or the end follows it.
func (r *Reader) peekTerminator() (bool, error) {
	const maxPeekBytes = 32
	for length := 1; length <= maxPeekBytes; length++ {
		text, err := r.stream.Peek(length)
		rest := bytes.TrimLeft(text, "\r\n")
		switch {
		case string(text) == terminator, string(rest) == "WARC/":
			return true, nil
		case !startsLikeVersionLine(rest):
			return false, nil
		case errors.Is(err, io.EOF):
			return true, nil
		case err != nil:
			return false, err
		}
	}
	return false, nil
}

// pushBack makes text, the bytes just consumed, the next bytes of the stream.
func (r *Reader) pushBack(text []byte) {
	buffered, _ := r.stream.Peek(r.stream.Buffered())
	r.source.pushBack(slices.Concat(text, buffered))
	r.stream.Reset(r.source)
}

// readBytes reads length bytes. It returns the bytes it has with io.EOF if the
// stream ends early, and allocates for a large length only as data arrives.
func readBytes(stream io.Reader, length int) ([]byte, error) {
	data := make([]byte, 0, min(length, 1<<20))
	for len(data) < length {
		if len(data) == cap(data) {
			data = append(make([]byte, 0, min(length, 4*len(data))), data...)
		}
		byteCount, err := stream.Read(data[len(data):cap(data)])
		data = data[:len(data)+byteCount]
		if err != nil && len(data) < length {
			return data, err
		}
	}
	return data, nil
}

func convertEOF(err error) error {
	if errors.Is(err, io.EOF) {
		return io.ErrUnexpectedEOF
	}
	return err
}

// replayReader reads pushed-back bytes before those of reader, and repeats the
// first error of reader.
type replayReader struct {
	reader io.Reader
	// pending is a stack: its last element is read first.
	pending [][]byte
	offset  int64
	err     error
}

func (r *replayReader) pushBack(text []byte) {
	if len(text) > 0 {
		r.pending = append(r.pending, text)
		r.offset -= int64(len(text))
	}
}

func (r *replayReader) Read(buffer []byte) (byteCount int, err error) {
	if last := len(r.pending) - 1; last >= 0 {
		byteCount = copy(buffer, r.pending[last])
		if r.pending[last] = r.pending[last][byteCount:]; len(r.pending[last]) == 0 {
			r.pending = slices.Delete(r.pending, last, last+1)
		}
	} else {
		if r.err == nil {
			byteCount, r.err = r.reader.Read(buffer)
		}
		err = r.err
	}
	r.offset += int64(byteCount)
	return byteCount, err
}
