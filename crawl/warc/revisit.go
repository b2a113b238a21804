package warc

import (
	"bytes"
	"fmt"
	"net/http"
	"slices"
	"strconv"
	"strings"

	"github.com/cutwater/cutwater/crawl"
)

// classifyRevisit decides by the revisit's own HTTP header where the body does not matter.
func classifyRevisit(revisit *capture) (kind crawl.Kind, skipReason string) {
	switch {
	case revisit.isAborted():
		return 0, SkipIncomplete
	case revisit.isNotModified() && isEmptyDigest(revisit.payloadDigest) && revisit.hasProfile("identical-payload-digest"):
		return crawl.KindNotModified, "" // Its original is any other response without a body.
	case !revisit.hasOwnStatus(), hasContent(revisit.response.status) && revisit.response.getContentType() == "":
		return 0, SkipUnresolvedRevisit
	}
	if kind, skipReason = classifyResponse(revisit.response); kind == crawl.KindLive {
		return 0, SkipUnresolvedRevisit
	}
	return kind, skipReason
}

// hasOwnStatus reports whether a revisit has the header of a full response.
func (c *capture) hasOwnStatus() bool {
	return c.response != nil && c.response.status != http.StatusNotModified
}

func (c *capture) hasProfile(name string) bool {
	return strings.HasSuffix(c.header.getURI("WARC-Profile"), "/"+name)
}

// isNotModified reports whether a revisit stands for a 304.
func (c *capture) isNotModified() bool {
	if c.response != nil {
		return c.response.status == http.StatusNotModified
	}
	return c.hasProfile("server-not-modified")
}

// hasWholeContent reports whether an original is a complete 200 or 203, or one cut on purpose.
func (c *capture) hasWholeContent() bool {
	return hasContent(c.response.status) && !c.isAborted() && (c.isTruncated() || !c.response.isIncomplete())
}

// getEntityTag returns the ETag of a response or revisit, without the mark of a weak one, which a
// 304 to a compressed variant may lack.
func (c *capture) getEntityTag() string {
	entityTag := c.header.getValue("WARC-Etag")
	if entityTag == "" && c.response != nil {
		entityTag = c.response.header.getValue("ETag")
	}
	return strings.TrimPrefix(entityTag, "W/")
}

// parseCandidate returns nil unless record is a valid response or resource within the size limit.
func parseCandidate(record *Record) *capture {
	capture, err := parseCapture(record)
	if err != nil || record.blockLength > maxBlockBytes || capture.recordType == typeRevisit ||
		capture.response == nil || capture.response.isHeaderCut {
		return nil
	}
	return capture
}

// omittedBodyField marks a record of ReduceOriginal that has lost its body.
const omittedBodyField = "Cutwater-Omitted-Body"

// ReduceOriginal returns as much of record as the resolution of revisits can need, or nil if
// that is nothing. It drops the body of a request, and that of an image or another binary
// file. Text is kept whatever its type, which a server may correct later.
func ReduceOriginal(record *Record) *Record {
	if mayBeWAT(record) && record.blockLength <= crawl.MaxRecordBytes && !record.IsCorrupt() {
		return record // Parsing an envelope costs more than keeping it.
	}
	capture := parseCandidate(record)
	if capture == nil {
		return reduceToExchange(record)
	}
	response := capture.response
	if !capture.isBinaryFile() {
		if record.IsCorrupt() {
			return reduceToExchange(record)
		}
		return record
	}
	fields := append(capture.header.selectFields(exchangeFields...), capture.header.selectFields("WARC-Payload-Digest", "Content-Type")...)
	fields = append(fields, field{"WARC-Truncated", "length"}, field{omittedBodyField, "true"})
	if response.body = nil; capture.recordType == typeResource {
		return newRecord(fields, nil)
	}
	return newRecord(fields, response.formatBlock())
}

// isBinaryFile reports whether a response or resource has a complete body that is no page under any type.
func (c *capture) isBinaryFile() bool {
	mediaType := getMediaType(c.response.getContentType())
	return mediaType != "" && !isHTML(mediaType) && !c.isAborted() && (c.isTruncated() || !c.response.isIncomplete()) && !c.response.mayBeHTML()
}

// reduceToExchange returns as much of record, which is no original, as DescribeExchange and
// DescribeDirectives need.
func reduceToExchange(record *Record) *Record {
	exchange := DescribeExchange(record)
	if exchange == nil {
		return nil
	} else if exchange.Role >= RoleDamage {
		return NewDamageRecord(exchange.Role)
	}
	var block []byte
	if record.getType() != typeResponse {
		block = record.block
		if length := bytes.Index(block, []byte("\r\n\r\n")); length >= 0 {
			block = block[:length+len("\r\n\r\n")]
		}
	}
	return newRecord(record.header.selectFields(exchangeFields...), block)
}

// directiveFields are the HTTP fields that say something about a page besides its body.
var directiveFields = []string{"Refresh", "X-Robots-Tag", "Link"}

// exchangeFields are those of an Exchange.
var exchangeFields = []string{"WARC-Type", "WARC-Record-ID", "WARC-Warcinfo-ID", "WARC-Concurrent-To", "WARC-Target-URI", "WARC-Date"}

// ResolveRevisit returns the response record that the crawler would have written for
// revisit without deduplication, given its original. isInvalidated says that the request of
// original invalidates it, or may. ok is false if the two do not determine that record.
func ResolveRevisit(revisit, original *Record, isInvalidated bool) (resolved *Record, ok bool) {
	later, err := parseCapture(revisit)
	merged := parseCandidate(original)
	if err != nil || merged == nil || !canHaveOriginal(later, merged, isInvalidated) {
		return nil, false
	}
	if response := merged.response; later.hasOwnStatus() {
		// The original's fields describe the stored body, and the revisit's the later fetch.
		laterNames := slices.Clone(directiveFields)
		if !response.wasCompressed() && later.response.wasCompressed() && !merged.isWAT && !response.mayBeHTML() {
			laterNames = append(laterNames, "Content-Encoding") // The payload was served without its coding.
		}
		if merged.header.getValue(omittedBodyField) == "" {
			laterNames = append(laterNames, "Content-Type") // Binary data is no page under any type.
		}
		framing := response.header.selectFields("Content-Length", "Content-Encoding", "Transfer-Encoding")
		if response.hasEmptyPayload() && !response.isIncomplete() {
			// A fetch that broke off before its body has the digest of every empty response.
			framing = later.response.header.selectFields("Content-Length", "Content-Encoding", "Transfer-Encoding")
			response.body, response.bodyLength = nil, 0
		}
		response.status = later.response.status
		response.header = slices.Concat(response.header.selectFields("Content-Type"), framing,
			later.response.header.selectFields(laterNames...))
	}
	merged.header = slices.Concat(header{{"WARC-Type", typeResponse}},
		later.header.selectFields("WARC-Target-URI", "WARC-Date"), merged.header.selectFields("WARC-Truncated"))
	if !merged.isWAT {
		return newRecord(merged.header, merged.response.formatBlock()), true
	}
	block, err := merged.formatEnvelope()
	return newRecord(header{{"WARC-Type", typeMetadata}, {"Content-Type", "application/json"}}, block), err == nil
}

// canHaveOriginal rules out a record that has a key of revisit, but contradicts it. An example is
// the redirect that its URL answered with in the same second as the true original.
func canHaveOriginal(revisit, candidate *capture, isInvalidated bool) bool {
	recordID := revisit.header.getURI("WARC-Refers-To")
	isNamedByID := recordID != "" && recordID == candidate.header.getURI("WARC-Record-ID")
	digest, candidateDigest := revisit.getReferencedDigest(), normalizeDigest(candidate.payloadDigest)
	hasSamePayload := digest != "" && digest == candidateDigest
	// Equal lengths show that the algorithm is the same.
	hasOtherPayload := digest != "" && len(digest) == len(candidateDigest) && !hasSamePayload
	switch {
	case revisit.hasOwnStatus():
		return hasSamePayload || !isInvalidated && (isNamedByID || !hasOtherPayload && hasContent(candidate.response.status))
	case isInvalidated || hasOtherPayload || !canReuseHeader(candidate, revisit):
		return false
	case !revisit.isNotModified():
		return true
	}
	entityTag, candidateTag := revisit.getEntityTag(), candidate.getEntityTag()
	hasOtherTag := entityTag != "" && candidateTag != "" && entityTag != candidateTag
	return candidate.hasWholeContent() && !hasOtherTag && !hasAmbiguousPath(candidate.header.getURI("WARC-Target-URI"))
}

// canReuseHeader reports whether the HTTP header of candidate may stand for that of revisit.
// Another URL can serve the same payload with any header, so its header must add nothing.
func canReuseHeader(candidate, revisit *capture) bool {
	if candidate.getKeyURL() == revisit.getKeyURL() {
		return true
	}
	response := candidate.response
	kind, _ := classifyResponse(response)
	return kind == crawl.KindLive && len(response.header.selectFields(directiveFields...)) == 0 && (candidate.isWAT || response.mayBeHTML())
}

func newRecord(fields header, block []byte) *Record {
	return &Record{header: append(fields, field{"Content-Length", strconv.Itoa(len(block))}), block: block, blockLength: int64(len(block))}
}

// formatBlock is the inverse of parseResponse.
func (r *response) formatBlock() []byte {
	return append(r.header.appendTo(fmt.Appendf(nil, "HTTP/1.1 %d\n", r.status)), r.body...)
}
