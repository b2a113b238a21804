package warc

import (
	"bytes"
	"errors"
	"io"
	"strconv"

	"github.com/cutwater/cutwater/crawl"
)

// blockContent describes the WARC headers inside the block of a record.
//
// If the record was cut and other records were appended, its declared end can lie in a later
// payload, whose site supplies a terminator and records of its own. The block then has the
// header of that later record, which extends past the block.
type blockContent struct {
	hasHeader bool
	// hasWrongDigest is set only together with hasHeader.
	hasWrongDigest bool
	// endsInsideRecord is set only if there is no digest, which would tell more.
	endsInsideRecord bool
}

// containsVersionLine is much faster than versionLinePattern alone.
func containsVersionLine(data []byte) bool {
	return bytes.Contains(data, []byte("WARC/")) && versionLinePattern.Match(data)
}

// inspectBlock consumes from stream what follows start in the block of record. The error is
// io.EOF if the stream ends early.
func inspectBlock(record *Record, start []byte, stream io.Reader) (blockContent, error) {
	rest := &io.LimitedReader{R: stream, N: record.blockLength - int64(len(start))}
	if rest.N == 0 && !containsVersionLine(start) {
		return blockContent{}, nil
	}
	block := io.Reader(rest)
	verifier := record.startVerification(start)
	if verifier != nil {
		block = io.TeeReader(rest, verifier)
	}
	content, err := scanInnerHeaders(io.MultiReader(bytes.NewReader(start), block), record.blockLength)
	if record.blockLength > maxBlockBytes {
		record.scannedVerifier = verifier
	}
	content.hasWrongDigest = content.hasHeader && verifier != nil && !verifier.isMatch() &&
		(record.blockLength > maxBlockBytes || !record.withBlock(start).matchesPayloadDigest())
	content.endsInsideRecord = content.endsInsideRecord && verifier == nil
	if err == nil && rest.N > 0 {
		err = io.EOF
	}
	return content, err
}

// scanInnerHeaders reads block to its end.
func scanInnerHeaders(block io.Reader, blockLength int64) (content blockContent, err error) {
	inner := NewReader(block)
	inner.isResynchronizing = true
	for {
		if err := inner.findVersionLine(); errors.Is(err, io.EOF) {
			return content, nil
		} else if err != nil {
			return content, err
		}
		content.hasHeader = true
		fields, text, err := inner.readHeader()
		if errors.Is(err, io.ErrUnexpectedEOF) {
			fields = parseHeader(string(text))
		} else if err != nil && !crawl.IsRejection(err) {
			return content, err
		}
		length, err := strconv.ParseInt(fields.getValue("Content-Length"), 10, 64)
		// A page that quotes a header seldom has the line breaks of a real one.
		isRealHeader := err == nil && fields.getValue("WARC-Target-URI") != "" && bytes.HasSuffix(text, []byte("\r\n"))
		content.endsInsideRecord = content.endsInsideRecord || isRealHeader && length >= blockLength-inner.getOffset()
	}
}
