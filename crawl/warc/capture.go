package warc

import (
	"bytes"
	"net/http"
	"regexp"
	"strings"

	"github.com/cutwater/cutwater/crawl"
)

// The values of WARC-Type.
const (
	typeWarcinfo = "warcinfo"
	typeRequest  = "request"
	typeResponse = "response"
	typeResource = "resource"
	typeRevisit  = "revisit"
	typeMetadata = "metadata"
)

var requestMethodPattern = regexp.MustCompile(`\A[\r\n]{0,4}([A-Za-z_-]{1,32}) `)

// ambiguousPathPattern matches a URI whose path has a backslash or an escaped dot segment. Its key
// has another path, for which not every server gives the same response.
var ambiguousPathPattern = regexp.MustCompile(`(?i)\A[^?#]*(?:\\|/(?:%2e|%2e%2e|%2e\.|\.%2e)(?:[/?#]|\z))`)

func hasAmbiguousPath(uri string) bool {
	return strings.ContainsAny(uri, `%\`) && ambiguousPathPattern.MatchString(uri)
}

// capture is what a crawler recorded, read from the WARC record itself or from the WAT
// envelope that describes it. The rules are written against it, so that both agree.
type capture struct {
	// header is the envelope's in WAT, whose own record is dated when it was generated.
	header        header
	recordType    string
	payloadDigest string
	// skipReason is set if header alone shows that there is no page change.
	skipReason string
	// method is that of a request, or "" if it is unknown.
	method        string
	requestHeader header
	// response is nil if skipReason is set, and for a revisit without an HTTP header.
	response *response

	// hasUnknownType is set if the record or its WAT envelope is too damaged to state a type.
	hasUnknownType bool

	isWAT bool
	// watPage is nil if the generator did not parse the body.
	watPage *watPage
}

// parseCapture returns a capture with a valid header even beside an error.
func parseCapture(record *Record) (*capture, error) {
	envelope, err := parseEnvelope(record)
	result := &capture{header: record.header}
	if envelope != nil {
		result.header = header(envelope.WARCHeader)
	}
	result.recordType, result.payloadDigest = strings.ToLower(result.header.getValue("WARC-Type")), result.header.getValue("WARC-Payload-Digest")
	result.skipReason, result.hasUnknownType = result.classifyHeader(), err != nil || result.recordType == ""
	switch {
	case err != nil:
		return result, err
	case result.recordType == "":
		return result, crawl.NewRejection(crawl.ReasonInvalidWARC, "record has no WARC-Type")
	case envelope != nil:
		err = result.readEnvelope(envelope)
	default:
		err = result.readBlock(record)
	}
	if result.response != nil {
		result.response.normalizeCompleteRange()
	}
	return result, err
}

func (c *capture) classifyHeader() (skipReason string) {
	switch c.recordType {
	case typeResponse, typeRevisit, typeResource:
	case typeWarcinfo, typeRequest, typeMetadata:
		return strings.Clone(c.recordType)
	default:
		return SkipOtherType
	}
	scheme, _, hasScheme := strings.Cut(c.header.getURI("WARC-Target-URI"), ":")
	switch isHTTP := strings.EqualFold(scheme, "http") || strings.EqualFold(scheme, "https"); {
	case !isHTTP && c.recordType == typeResource:
		return SkipResource
	case !isHTTP && hasScheme:
		return SkipNonHTTP
	case c.header.getValue("WARC-Segment-Number") != "":
		return SkipSegmented
	}
	return ""
}

// readBlock sets c.method or c.response.
func (c *capture) readBlock(record *Record) (err error) {
	switch {
	case c.recordType == typeRequest:
		if match := requestMethodPattern.FindSubmatch(record.block); match != nil {
			fields, _, _ := bytes.Cut(record.block[:min(len(record.block), maxHeaderBytes)], []byte("\r\n\r\n"))
			c.method, c.requestHeader = string(match[1]), parseHeader(string(fields))
		}
	case c.skipReason != "":
	case c.recordType == typeResource:
		c.response = newResourceResponse(c.header, record.block, record.blockLength)
	case c.recordType == typeRevisit:
		c.response, _ = parseResponse(record.block) // The block of a revisit is optional.
	default:
		if c.response, err = parseResponse(record.block); err == nil {
			c.response.bodyLength += record.blockLength - int64(len(record.block))
		}
	}
	return err
}

// newResourceResponse returns the response that a resource record is equivalent to.
func newResourceResponse(warcHeader header, body []byte, bodyLength int64) *response {
	return &response{status: http.StatusOK, header: warcHeader.selectFields("Content-Type"), body: body, bodyLength: bodyLength}
}

// isTruncated reports whether the crawler cut the body at its size limit.
func (c *capture) isTruncated() bool {
	return strings.EqualFold(c.header.getValue("WARC-Truncated"), "length")
}

// isAborted reports whether the crawler says that the fetch ended early for another reason.
func (c *capture) isAborted() bool {
	return c.header.getValue("WARC-Truncated") != "" && !c.isTruncated()
}

// markTruncation takes a truncated page out of its cluster: different pages can share a prefix.
func (c *capture) markTruncation(change *crawl.Change) {
	if change.Kind == crawl.KindLive && c.isTruncated() {
		change.Truncated, change.ContentHash = true, ""
	}
}
