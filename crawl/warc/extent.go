package warc

import (
	"bytes"
	"errors"
	"io"
	"math"
	"slices"

	"github.com/cutwater/cutwater/crawl"
)

// A Reader looks ahead until it has done so for lookaheadAllowanceBytes more than
// maxLookaheadAmplification times its offset. That keeps the time linear if every digest is wrong.
const (
	maxLookaheadAmplification = 2
	lookaheadAllowanceBytes   = 2 * maxBlockBytes
)

// ErrKnownExtent is wrapped by the rejection of a record whose true end a Reader has found.
var ErrKnownExtent = errors.New("reading continues after its true end")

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
	evidence := previous.getLengthEvidence()
	if evidence.verifier == nil && evidence.missingBytes == 0 || r.hasMiscountedLineBreaks() {
		return nil
	}
	// A short body alone is also that of a valid record, whose fetch was interrupted.
	rejectIncompleteSearch := func() error {
		if evidence.verifier == nil || previous.hasPartialPayload() {
			return nil
		}
		return r.rejectBoundary(headerText, "the preceding record, for %.120q, does not match its WARC-Payload-Digest, and its true end may lie past the lookahead limit",
			previous.header.getValue("WARC-Target-URI"))
	}
	consumedLength := r.getOffset() - r.previousEndOffset
	if consumedLength > int64(len(r.separator)+len(headerText)) || !r.mayLookAhead() {
		return rejectIncompleteSearch()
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
		if !isTooShort && len(rest) == lookaheadLength {
			return rejectIncompleteSearch()
		}
		return nil
	}
	rejection := crawl.NewRejection(crawl.ReasonInvalidWARC, "the preceding record, for %.120q, continues after its Content-Length of %d bytes, as its payload digest or HTTP header shows",
		previous.header.getValue("WARC-Target-URI"), previous.blockLength)
	if payloadLength == 0 {
		return rejection
	}
	_, _ = r.stream.Discard(payloadLength)
	r.previous = nil
	return crawl.NewRejection(crawl.ReasonInvalidWARC, "%w; %w", rejection, ErrKnownExtent)
}

// lengthEvidence is what suggests that a payload is longer than its record says.
type lengthEvidence struct {
	// verifier has consumed the stored payload, which does not match. It may be nil.
	verifier *digestVerifier
	// chunkedBody is the stored body if it has chunk framing.
	chunkedBody []byte
	// missingBytes is how much longer the HTTP header says that the body is.
	missingBytes   int
	ignoresDigests bool
}

func (r *Record) getLengthEvidence() (evidence lengthEvidence) {
	if r.newVerifier(blockDigestField) != nil || r.blockLength <= maxBlockBytes && r.compareDigests() == digestMatches {
		return evidence
	}
	verifier, payload := r.newVerifier(payloadDigestField), r.block
	switch r.getType() {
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
	if verifier != nil && verifier.isMatch() {
		return lengthEvidence{}
	}
	evidence.verifier, evidence.ignoresDigests = verifier, r.ignoresDigests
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
		if e.chunkedBody != nil {
			if _, isMatch := matchChunks(e.verifier.expectedDigest, slices.Concat(e.chunkedBody, rest)); isMatch {
				return 0, true
			}
		}
	}
	if e.missingBytes == 0 || e.missingBytes > len(rest) || !isRecordEnd(rest[e.missingBytes:]) {
		return 0, false
	}
	// A site chooses this length, so reading may continue there only if it would get there anyway.
	records := NewReader(bytes.NewReader(rest[:e.missingBytes+len(terminator)]))
	records.lookaheadBytes, records.IgnoresDigests = math.MaxInt64, e.ignoresDigests
	for {
		switch _, err := records.ReadRecord(); {
		case errors.Is(err, io.EOF):
			return e.missingBytes, true
		case err != nil:
			return 0, !errors.Is(err, io.ErrUnexpectedEOF)
		}
	}
}
