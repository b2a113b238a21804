package warc

import (
	"bytes"
	"errors"
	"io"
	"math"
	"slices"
	"strings"

	"github.com/cutwater/cutwater/crawl"
)

// A Reader looks ahead until it has done so for lookaheadAllowanceBytes more than
// maxLookaheadAmplification times its offset. That keeps the time linear if every digest is wrong.
const (
	maxLookaheadAmplification = 2
	lookaheadAllowanceBytes   = 2 * maxBlockBytes
)

// errSkippedPayload says that a Reader has skipped to the real end of a record, and needs no search.
var errSkippedPayload = errors.New("the rest of its payload is not read as records")

func (r *Reader) mayLookAhead() bool {
	return r.lookaheadBytes <= maxLookaheadAmplification*r.getOffset()+lookaheadAllowanceBytes
}

// peekBytes returns the next length bytes, or fewer if the stream ends or fails.
func (r *Reader) peekBytes(length int) []byte {
	data, _ := readBytes(r.stream, length) // The stream repeats its error.
	r.pushBack(data)
	r.lookaheadBytes += int64(len(data))
	return data
}

// checkPreviousLength returns a rejection if the previous record has no WARC-Block-Digest, and its
// payload digest or HTTP Content-Length shows that it continues after its block. headerText is the
// header that was just read. It may wait for up to maxBlockBytes of further input.
func (r *Reader) checkPreviousLength(headerText []byte) error {
	previous := r.previous
	consumedLength := r.getOffset() - r.previousEndOffset
	if consumedLength > int64(len(r.separator)+len(headerText)) || !r.mayLookAhead() {
		return nil
	}
	evidence := previous.getLengthEvidence()
	if evidence.verifier == nil && evidence.missingBytes == 0 {
		return nil
	}
	lookaheadLength := maxBlockBytes
	if evidence.verifier == nil {
		lookaheadLength = evidence.missingBytes + len(terminator+"WARC/")
	}
	r.pushBack(slices.Concat(r.separator, headerText)[:consumedLength])
	rest := r.peekBytes(lookaheadLength)

	payloadLength, isTooShort := evidence.findRealEnd(rest)
	if !isTooShort || payloadLength > 0 && int64(payloadLength) <= r.recordOffset-r.previousEndOffset {
		_, _ = r.stream.Discard(int(consumedLength))
		return nil
	}
	rejection := crawl.NewRejection(crawl.ReasonInvalidWARC, "the preceding record, for %.120q, continues after its Content-Length of %d bytes, as its payload digest or HTTP header shows",
		previous.header.getValue("WARC-Target-URI"), previous.blockLength)
	if payloadLength == 0 {
		return rejection
	}
	_, _ = r.stream.Discard(payloadLength)
	r.previous, r.unauthenticatedCount = nil, 0
	return crawl.NewRejection(crawl.ReasonInvalidWARC, "%w; %w", rejection, errSkippedPayload)
}

// lengthEvidence is what suggests that a payload is longer than its record says.
type lengthEvidence struct {
	// verifier has consumed the stored payload, which does not match. It may be nil.
	verifier *digestVerifier
	// chunkedBody is the stored body if it has chunk framing.
	chunkedBody []byte
	// missingBytes is how much longer the HTTP header says that the body is.
	missingBytes int
}

func (r *Record) getLengthEvidence() (evidence lengthEvidence) {
	if newDigestVerifier(r.header.getValue("WARC-Block-Digest")) != nil {
		return evidence
	}
	verifier, payload := newDigestVerifier(r.header.getValue("WARC-Payload-Digest")), r.block
	switch strings.ToLower(r.header.getValue("WARC-Type")) {
	case typeResource:
	case typeResponse:
		response, err := parseResponse(r.block)
		if err != nil {
			return evidence
		}
		payload = response.body
		response.bodyLength += r.blockLength - int64(len(r.block))
		// An answer to HEAD, and a truncated body, lack their bytes on purpose.
		if missingBytes := response.countMissingBytes(); len(payload) > 0 && r.header.getValue("WARC-Truncated") == "" && missingBytes <= maxBlockBytes {
			evidence.missingBytes = int(missingBytes)
		}
		if slices.Contains(response.listCodings(), "chunked") && r.blockLength <= maxBlockBytes {
			evidence.chunkedBody = payload
		}
	default:
		return evidence
	}
	if r.blockLength > maxBlockBytes {
		verifier = r.scannedVerifier
	} else if verifier != nil {
		_, _ = verifier.Write(payload)
	}
	if verifier != nil && (verifier.isMatch() || evidence.chunkedBody != nil && matchUnframed(verifier.expectedDigest, payload) != nil) {
		return lengthEvidence{}
	}
	evidence.verifier = verifier
	return evidence
}

// findRealEnd reports whether the payload continues in rest, the input after the stored block.
// payloadLength is then the part of rest that belongs to it, or 0 if the crawler's own records
// are not shown to start there.
func (e *lengthEvidence) findRealEnd(rest []byte) (payloadLength int, isTooShort bool) {
	if e.verifier != nil {
		for hashedLength, offset := 0, 0; ; offset++ {
			index := bytes.Index(rest[offset:], []byte(terminator))
			if index < 0 {
				break
			} else if offset += index; !isRecordEnd(rest[offset:]) {
				continue
			}
			_, _ = e.verifier.Write(rest[hashedLength:offset])
			if hashedLength = offset; e.verifier.isMatch() {
				return offset, true
			}
		}
		if e.chunkedBody != nil && matchUnframed(e.verifier.expectedDigest, slices.Concat(e.chunkedBody, rest)) != nil {
			return 0, true
		}
	}
	if e.missingBytes == 0 || e.missingBytes > len(rest) || !isRecordEnd(rest[e.missingBytes:]) {
		return 0, false
	}
	// A site chooses this length, so reading may continue there only if it would get there anyway.
	records := NewReader(bytes.NewReader(rest[:e.missingBytes+len(terminator)]))
	records.lookaheadBytes = math.MaxInt64
	for {
		switch _, err := records.ReadRecord(); {
		case errors.Is(err, io.EOF):
			return e.missingBytes, true
		case err != nil:
			return 0, !errors.Is(err, io.ErrUnexpectedEOF)
		}
	}
}

// isRecordEnd reports whether text starts with a terminator, after which it ends or a record starts.
func isRecordEnd(text []byte) bool {
	next, isTerminated := bytes.CutPrefix(text, []byte(terminator))
	return isTerminated && startsLikeVersionLine(next)
}
