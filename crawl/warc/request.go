package warc

import (
	"bytes"
	"net/http"
	"regexp"
	"slices"
	"strconv"
	"strings"
	"time"
)

// RequestKind is what is known about the request of a response. Among the known kinds, a
// greater one voids more responses.
type RequestKind uint8

const (
	// RequestUnrecorded means that nothing suggests a request record. The response counts as
	// the answer to a GET.
	RequestUnrecorded RequestKind = iota
	// RequestOutOfReach means that the stream has requests, and that this one may lie
	// outside the pairing window.
	RequestOutOfReach
	// RequestMissing means that a request was recorded, and is not in the pairing window.
	RequestMissing
	// RequestPage is a GET of the whole content of a URL.
	RequestPage
	// RequestResumed is a GET of the content from a later byte on. If the server sends all of
	// it, wget omits the earlier bytes from its record.
	RequestResumed
	// RequestScripted is a GET that a browser made for a script or a subresource.
	RequestScripted
	// RequestFragment is a GET whose header asks the server for a part of a page.
	RequestFragment
	// RequestNonGET has another method.
	RequestNonGET
)

// IsKnown reports whether k was read from a request record.
func (k RequestKind) IsKnown() bool { return k >= RequestPage }

// fragmentRequestFields are sent by pjax, htmx, Turbo and Unpoly.
var fragmentRequestFields = []string{"X-PJAX", "HX-Request", "Turbo-Frame", "X-Up-Target"}

var resumedRangePattern = regexp.MustCompile(`(?i)\Abytes=0*[1-9]`)

// mayLackStart reports whether c has the content of a URL, and no Content-Length that confirms its size.
func (c *capture) mayLackStart() bool {
	return c.recordType == typeResponse && c.response != nil && hasContent(c.response.status) &&
		c.response.header.getValue("Content-Length") != strconv.FormatInt(c.response.bodyLength, 10)
}

// chunkBoundaryPattern matches the end of a chunk and the size of the next one.
var chunkBoundaryPattern = regexp.MustCompile(`\r\n[ \t]*[[:xdigit:]]+[ \t]*[;\r\n]`)

// hasIntactFirstChunk reports whether the stored body starts with a chunk that lacks no byte.
// Wget records the framing of the bytes that it omits from a resumed download, so the declared
// size of a shortened chunk extends over the next boundary.
func (r *response) hasIntactFirstChunk() bool {
	const lineEnd = "\r\n"
	if !slices.Contains(r.listCodings(), "chunked") {
		return false
	}
	line, rest, _ := bytes.Cut(r.body, []byte(lineEnd))
	size, _, err := parseChunkSize(line)
	return err == nil && size <= uint64(len(rest)) && bytes.HasPrefix(rest[size:], []byte(lineEnd)) &&
		!chunkBoundaryPattern.Match(rest[:int(size)+len(lineEnd)])
}

func (c *capture) classifyRequest() RequestKind {
	fields := c.requestHeader
	switch mode := fields.getValue("Sec-Fetch-Mode"); {
	case c.method != "" && !strings.EqualFold(c.method, http.MethodGet):
		return RequestNonGET
	case strings.EqualFold(fields.getValue("X-Requested-With"), "XMLHttpRequest"), len(fields.selectFields(fragmentRequestFields...)) > 0:
		return RequestFragment
	case mode != "" && mode != "navigate":
		return RequestScripted
	case resumedRangePattern.MatchString(fields.getValue("Range")):
		return RequestResumed
	}
	return RequestPage
}

// documentTagPattern matches the tags that the HTML of a whole page has, and a fragment lacks.
var documentTagPattern = regexp.MustCompile(`<(?i:!doctype|html|head|body)[\s>]`)

// maxTagSearchBytes bounds the input of documentTagPattern.
const maxTagSearchBytes = 64 << 10

func isFragment(document []byte) bool {
	return !documentTagPattern.Match(document[:min(len(document), maxTagSearchBytes)])
}

// ClassifyResponse returns the reason why a request of kind voids the outcome of the
// response e, or "".
func (e *Exchange) ClassifyResponse(kind RequestKind) (skipReason string) {
	switch {
	case kind == RequestNonGET:
		return SkipNonGET
	case (kind == RequestOutOfReach || kind == RequestMissing) && e.changesPage:
		return SkipMissingRequest
	case kind == RequestResumed && e.mayLackStart:
		return SkipIncomplete
	case kind >= RequestScripted && e.isOtherDocument:
		return SkipNonHTML // Many sites answer a script with JSON at the URL of an HTML page.
	case kind == RequestFragment && e.changesPage, kind == RequestScripted && e.isFragment:
		return SkipScripted
	}
	return ""
}

// GetRequestKind returns the kind of a request, and RequestUnrecorded for a response.
func (e *Exchange) GetRequestKind() RequestKind { return e.requestKind }

// ListIndexKeys returns the keys under which to store a request, or to look for that of a
// response, outside the pairing window. The most specific comes first.
func (e *Exchange) ListIndexKeys() (keys []string) {
	for _, key := range e.listIDKeys(true) {
		if key.targetURI != "" {
			keys = append(keys, strings.Join([]string{"id", key.requestID, key.responseID, key.targetURI}, " "))
		}
	}
	date, err := time.Parse(exchangeDateLayout, e.date)
	if err != nil || e.isMatchedOnlyByID() {
		return keys
	}
	keys = append(keys, "url "+e.date+" "+e.targetURI)
	if e.isRequest {
		return keys
	}
	return append(keys, "url "+date.Add(-time.Second).Format(exchangeDateLayout)+" "+e.targetURI)
}

// DescribeExchange returns the Exchange of record as far as its header and request tell,
// or nil if it has none. It parses no page.
func DescribeExchange(record *Record) *Exchange {
	capture, _ := parseCapture(record) // The header is valid in any case.
	return capture.getExchange(Result{})
}
