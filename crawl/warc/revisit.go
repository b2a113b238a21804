package warc

import (
	"cmp"
	"encoding/base32"
	"encoding/hex"
	"fmt"
	"net/http"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/cutwater/cutwater/crawl"
	"github.com/cutwater/cutwater/crawl/urlnorm"
)

// classifyRevisit decides by the revisit's own HTTP header where the body does not matter.
func classifyRevisit(revisit *capture) (kind crawl.Kind, skipReason string) {
	switch {
	case revisit.isAborted():
		return 0, SkipIncomplete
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

// reference holds what identifies an original: the record that a revisit refers to.
// Crawlers state different subsets of it. Unknown fields are empty.
type reference struct {
	recordID, targetURI, date, payloadDigest, entityTag, lastModified string
}

// listKeys returns a key for each identifying set of known fields, the most specific first.
func (r *reference) listKeys() (keys []string) {
	pageURL, _ := urlnorm.Normalize(r.targetURI) // An invalid URL is an unknown one.
	digest := normalizeDigest(r.payloadDigest)
	var instant, second string
	if date, err := parseDate(r.date); err == nil {
		// A crawler that deduplicates against a CDX index knows only whole seconds.
		instant, second = date.Format(time.RFC3339Nano), date.Format(time.RFC3339)
	}
	for _, parts := range [][]string{
		{"id", r.recordID},
		{"url,second,digest", pageURL, second, digest},
		{"url,digest", pageURL, digest},
		{"digest", digest},
		{"url,instant", pageURL, instant},
		{"url,second", pageURL, second},
		{"url,etag", pageURL, r.entityTag},
		{"url,modified", pageURL, r.lastModified},
	} {
		if !slices.Contains(parts, "") {
			keys = append(keys, strings.Join(parts, " "))
		}
	}
	return keys
}

// normalizeDigest gives one form to "sha1:" and "SHA-1:", and to base 16 and base 32.
func normalizeDigest(digest string) string {
	algorithm, value, hasAlgorithm := strings.Cut(strings.ToUpper(digest), ":")
	if !hasAlgorithm {
		return algorithm
	}
	if decoded, err := hex.DecodeString(value); err == nil {
		value = base32.StdEncoding.EncodeToString(decoded)
	}
	return strings.ReplaceAll(algorithm, "-", "") + ":" + strings.TrimRight(value, "=")
}

// ListRevisitKeys returns the keys under which to look for the original of revisit, in
// order of preference. The original has one of them among its DescribeOriginal keys.
func ListRevisitKeys(revisit *Record) []string {
	capture, _ := parseCapture(revisit) // The header is valid in any case.
	fields := capture.header
	original := reference{
		recordID:      fields.getURI("WARC-Refers-To"),
		targetURI:     cmp.Or(fields.getURI("WARC-Refers-To-Target-URI"), fields.getURI("WARC-Target-URI")),
		date:          fields.getValue("WARC-Refers-To-Date"),
		payloadDigest: capture.payloadDigest,
	}
	if !strings.HasSuffix(fields.getURI("WARC-Profile"), "/server-not-modified") {
		return original.listKeys()
	}
	if capture.response != nil {
		fields = slices.Concat(fields, capture.response.header)
	}
	original.entityTag = cmp.Or(fields.getValue("WARC-Etag"), fields.getValue("ETag"))
	original.lastModified = cmp.Or(fields.getValue("WARC-Last-Modified"), fields.getValue("Last-Modified"))
	// The digest may be that of the 304's own empty body, so it comes last, and only for this URL.
	digestKeys := (&reference{targetURI: original.targetURI, payloadDigest: original.payloadDigest}).listKeys()
	original.payloadDigest = ""
	return append(original.listKeys(), digestKeys[:min(1, len(digestKeys))]...)
}

// DescribeOriginal returns the keys by which a revisit can refer to record, if any.
// Among the records with one key, those with hasWholeContent are the better match.
func DescribeOriginal(record *Record) (keys []string, hasWholeContent bool) {
	capture := parseOriginal(record)
	if capture == nil {
		return nil, false
	}
	response := capture.response
	original := reference{
		recordID: capture.header.getURI("WARC-Record-ID"), targetURI: capture.header.getURI("WARC-Target-URI"),
		date: capture.header.getValue("WARC-Date"), payloadDigest: capture.payloadDigest,
		entityTag: response.header.getValue("ETag"), lastModified: response.header.getValue("Last-Modified"),
	}
	return original.listKeys(), hasContent(response.status) && !capture.isAborted() && !response.isIncomplete()
}

// parseOriginal returns nil unless record is a valid response or resource within the size limit.
func parseOriginal(record *Record) *capture {
	capture, err := parseCapture(record)
	if err != nil || capture.response == nil || capture.recordType == typeRevisit ||
		capture.response.isHeaderCut || record.blockLength > maxBlockBytes {
		return nil
	}
	return capture
}

// ReduceOriginal returns as much of record as a revisit can need, or nil if that is
// nothing. It drops the body of an image or another file that is not a page.
func ReduceOriginal(record *Record) *Record {
	if mayBeWAT(record) && record.blockLength <= crawl.MaxRecordBytes {
		return record // Parsing an envelope costs more than keeping it.
	}
	capture := parseOriginal(record)
	if capture == nil {
		return nil
	}
	response := capture.response
	if mediaType := getMediaType(response.getContentType()); mediaType == "" || isHTML(mediaType) {
		return record
	}
	if capture.recordType == typeResource || capture.isAborted() {
		return nil
	}
	fields := capture.header.selectFields("WARC-Type", "WARC-Record-ID", "WARC-Target-URI", "WARC-Date", "WARC-Payload-Digest")
	response.body = nil
	return newRecord(append(fields, field{"WARC-Truncated", "length"}), response.formatBlock())
}

// ResolveRevisit returns the response record that the crawler would have written for
// revisit without deduplication, given its original. ok is false if the two do not
// determine that record.
func ResolveRevisit(revisit, original *Record) (resolved *Record, ok bool) {
	later, err := parseCapture(revisit)
	merged := parseOriginal(original)
	if err != nil || merged == nil || !canHaveOriginal(later, merged) {
		return nil, false
	}
	if response := merged.response; later.hasOwnStatus() {
		// The original's fields describe the stored body, and the revisit's the later fetch.
		response.status = later.response.status
		response.header = slices.Concat(
			response.header.selectFields("Content-Type", "Content-Length", "Content-Encoding", "Transfer-Encoding"),
			later.response.header.selectFields("Content-Type", "Refresh", "X-Robots-Tag", "Link"))
	}
	merged.header = slices.Concat(header{{"WARC-Type", typeResponse}},
		later.header.selectFields("WARC-Target-URI", "WARC-Date"), merged.header.selectFields("WARC-Truncated"))
	if !merged.isWAT {
		return newRecord(merged.header, merged.response.formatBlock()), true
	}
	block, err := merged.formatEnvelope()
	return newRecord(header{{"WARC-Type", typeMetadata}, {"Content-Type", "application/json"}}, block), err == nil
}

// canHaveOriginal rules out a record that only happens to have a key of revisit, such as
// the redirect that its URL answered with in the same second as the true original.
func canHaveOriginal(revisit, candidate *capture) bool {
	recordID := revisit.header.getURI("WARC-Refers-To")
	digest, candidateDigest := normalizeDigest(revisit.payloadDigest), normalizeDigest(candidate.payloadDigest)
	switch {
	case !revisit.hasOwnStatus():
		// The status then comes from candidate. Redirects to different targets share a body.
		return candidate.response.status/100 != 3 || candidate.header.getURI("WARC-Target-URI") == revisit.header.getURI("WARC-Target-URI")
	case recordID != "" && recordID == candidate.header.getURI("WARC-Record-ID"):
		return true
	case digest != "" && len(digest) == len(candidateDigest): // The algorithm is the same.
		return digest == candidateDigest
	}
	return hasContent(candidate.response.status)
}

func newRecord(fields header, block []byte) *Record {
	return &Record{header: append(fields, field{"Content-Length", strconv.Itoa(len(block))}), block: block, blockLength: int64(len(block))}
}

// formatBlock is the inverse of parseResponse.
func (r *response) formatBlock() []byte {
	return append(r.header.appendTo(fmt.Appendf(nil, "HTTP/1.1 %d\n", r.status)), r.body...)
}
