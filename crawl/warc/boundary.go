package warc

import (
	"bytes"
	"slices"
	"strconv"

	"github.com/cutwater/cutwater/crawl"
)

const (
	// maxPaddingBytes is less than the mandatory fields of a record with a payload. More zeros
	// can have overwritten such a header, so that the bytes after them are payload.
	maxPaddingBytes = 128
	// maxLengthErrorBytes bounds the distance between the declared and the true end of a block.
	// No record that changes a page fits in it.
	maxLengthErrorBytes = 64

	ignoreDigestsHint = "--ignore-digests accepts it"
)

// skipZeros consumes the zero bytes at the current offset.
func (r *Reader) skipZeros() {
	for {
		if next, err := r.stream.Peek(1); err != nil || next[0] != 0 {
			return // The stream repeats its error.
		}
		buffered, _ := r.stream.Peek(r.stream.Buffered())
		zeroCount := len(buffered) - len(trimLeadingZeros(buffered))
		r.retainSeparator(buffered[:zeroCount])
		r.separatorZeroCount += int64(zeroCount)
		_, _ = r.stream.Discard(zeroCount)
	}
}

func trimLeadingZeros(data []byte) []byte { return bytes.TrimLeft(data, "\x00") }

func (r *Reader) isWholeMember(startOffset, endOffset int64) bool {
	return r.IsPreviousMember != nil && r.IsPreviousMember(startOffset, endOffset)
}

// checkBoundary returns a rejection if the header that was just read may lie in a payload.
// headerText has its bytes after the version line.
func (r *Reader) checkBoundary(fields header, headerText []byte) error {
	if r.HasTrustedFraming || r.previous != nil && r.isWholeMember(r.previousOffset, r.recordOffset) {
		return nil
	}
	if r.separatorZeroCount > maxPaddingBytes && !r.IgnoresDigests {
		return r.rejectBoundary(headerText, "%d zero bytes precede the record, and may have overwritten others", r.separatorZeroCount)
	}
	if r.previous == nil || r.authenticator.sharesID(fields) {
		return nil
	}
	if r.previous.hasDigestMismatch() && !r.hasMiscountedLineBreaks() {
		return r.rejectBoundary(headerText, "the preceding record, for %.120q, does not match its WARC-Block-Digest, so its Content-Length may be too short",
			r.previous.header.getValue("WARC-Target-URI"))
	}
	return r.checkPreviousLength(headerText)
}

// rejectBoundary pushes the current header back, so that resynchronization starts with it.
func (r *Reader) rejectBoundary(headerText []byte, format string, arguments ...any) error {
	r.pushBack(slices.Concat(r.versionLine, headerText))
	return crawl.NewRejection(crawl.ReasonInvalidWARC, format+" ("+ignoreDigestsHint+")", arguments...)
}

// hasMiscountedLineBreaks reports whether the previous record matches its digest if it ends at the
// terminator before the current header. A length that is off by line breaks passes peekTerminator.
func (r *Reader) hasMiscountedLineBreaks() bool {
	separator, isComplete := bytes.CutSuffix(r.separator, r.versionLine)
	if !isComplete || r.previous.blockLength > maxBlockBytes || string(separator) == terminator {
		return false
	}
	block, isTerminated := bytes.CutSuffix(slices.Concat(r.previous.block, bytes.TrimRight(separator, "\x00")), []byte(terminator))
	return isTerminated && r.previous.withBlock(block).compareDigests() == digestMatches
}

// mayHaveWrongLength is called if a record can end after block, which was just read. A length that is off by
// line breaks leaves another terminator. It waits for no input after an exact one, unless a digest of the stored bytes differs.
func (r *Reader) mayHaveWrongLength(record *Record, block []byte) bool {
	following, _ := r.stream.Peek(min(r.stream.Buffered(), len(terminator)+1))
	if len(following) > len(terminator) && bytes.HasPrefix(following, []byte(terminator)) && !isBlankLine(following) {
		return false
	}
	record = record.withBlock(block)
	return record.compareDigests() == digestDiffers && (string(following) != terminator || record.hasDigestMismatch() || record.hasPayloadMismatch())
}

// readToDigestEnd is called after block, of the declared length or up to the size limit or the end of the stream, was read.
// If a digest confirms an earlier end, or one within maxLengthErrorBytes, it completes record at that end.
func (r *Reader) readToDigestEnd(record *Record, block []byte) (found bool) {
	if record.withBlock(block).compareDigests() == digestAbsent || !r.mayLookAhead() {
		return false
	}
	data := slices.Concat(block, r.peekAfterBlock())
	var verifier *digestVerifier
	minLength := 0
	if record.withBlock(block).mayDigestDecodedBody() {
		minLength = max(0, len(block)-maxLengthErrorBytes)
	}
	for length, hashedLength := minLength, 0; length <= min(len(data), len(block)+maxLengthErrorBytes); length++ {
		index := bytes.Index(data[length:], []byte(terminator))
		if length += index; index < 0 {
			break
		} else if !isRecordEnd(data[length:]) {
			continue
		}
		// Only an end near the declared one is worth hashing the block again, for each kind of digest.
		if verifier == nil {
			verifier = record.startVerification(data[:length])
		} else {
			_, _ = verifier.Write(data[hashedLength:length])
		}
		hashedLength = length
		isNear := length >= len(block)-maxLengthErrorBytes
		if verifier != nil && verifier.isMatch() || isNear && record.withBlock(data[:length]).compareDigests() == digestMatches {
			r.moveToBlockEnd(block, length)
			record.block, record.blockLength = data[:length], int64(length)
			record.header.setValue("Content-Length", strconv.Itoa(length))
			return true
		} else if verifier == nil && !isNear {
			length = len(block) - maxLengthErrorBytes - 1
		}
	}
	return false
}

// mayDigestDecodedBody reports whether the only digest may be that of the body without its codings.
// A site can choose a body that starts with those bytes, and continues with forged records.
func (r *Record) mayDigestDecodedBody() bool {
	if r.newVerifier(blockDigestField) != nil {
		return false
	}
	response, err := parseResponse(r.block)
	return err == nil && (len(response.listCodings()) > 0 || response.wasCompressed())
}

// peekAfterBlock returns enough bytes for isRecordEnd at each offset within maxLengthErrorBytes.
func (r *Reader) peekAfterBlock() []byte {
	following, _ := r.stream.Peek(maxLengthErrorBytes + len(terminator) + maxPaddingBytes + maxVersionLineBytes) // The stream repeats its error.
	return following
}

// moveToBlockEnd continues at length bytes after the start of block, which was just read.
func (r *Reader) moveToBlockEnd(block []byte, length int) {
	r.lookaheadBytes += int64(max(0, len(block)-length))
	r.pushBack(block[min(length, len(block)):])
	_, _ = r.stream.Discard(max(0, length-len(block)))
}

// skipToTrueEnd is called if record does not end after block, which was just read. It advances to
// a record end within maxLengthErrorBytes that a member, a digest or the HTTP header confirms.
func (r *Reader) skipToTrueEnd(record *Record, block []byte) (found bool) {
	blockOffset := r.getOffset() - int64(len(block))
	data := slices.Concat(block, r.peekAfterBlock())
	for length := max(0, len(block)-maxLengthErrorBytes); length <= min(len(data), len(block)+maxLengthErrorBytes); length++ {
		if !isRecordEnd(data[length:]) {
			continue
		}
		nextOffset := blockOffset + int64(len(data)-len(trimLeadingZeros(data[length+len(terminator):])))
		if r.isWholeMember(r.recordOffset, nextOffset) || record.withBlock(data[:length]).hasConfirmedLength() {
			r.moveToBlockEnd(block, length)
			return true
		}
	}
	return false
}

func (r *Record) withBlock(block []byte) *Record {
	return &Record{header: r.header, block: block, blockLength: int64(len(block)), ignoresDigests: r.ignoresDigests}
}

// hasConfirmedLength reports whether the block matches a digest or, without one, its HTTP Content-Length.
func (r *Record) hasConfirmedLength() bool {
	if result := r.compareDigests(); result != digestAbsent {
		return result == digestMatches
	}
	// A block with a version line may be a truncated record, followed by the start of another.
	response, err := parseResponse(r.block)
	return err == nil && response.header.getValue("Content-Length") == strconv.Itoa(len(response.body)) && !containsVersionLine(r.block)
}

// isRecordEnd reports whether text starts with a terminator and optional zeros, after which it ends or
// a record starts.
func isRecordEnd(text []byte) bool {
	next, isTerminated := bytes.CutPrefix(text, []byte(terminator))
	return isTerminated && startsLikeVersionLine(trimLeadingZeros(next))
}
