package warc

import (
	"cmp"
	"net/http"
	"regexp"
	"strconv"
	"strings"
)

// RequestKinds is a set of the kinds of request that a response may answer. A greater kind
// invalidates more responses.
type RequestKinds uint8

const (
	// RequestPage is a GET of the whole content of a URL.
	RequestPage RequestKinds = 1 << iota
	// RequestResumed is a GET of the content from a later byte on. If the server sends all of
	// it, wget omits the earlier bytes from its record.
	RequestResumed
	// RequestScripted is a GET that a browser made for a script or a subresource.
	RequestScripted
	// RequestFragment is a GET whose header asks the server for a part of a page.
	RequestFragment
	// RequestNonGET has another method.
	RequestNonGET
	// RequestMissing was recorded, but is not in the input.
	RequestMissing
)

// wgetWarcinfoPattern matches the warcinfo block of GNU Wget and its forks.
var wgetWarcinfoPattern = regexp.MustCompile(`\Asoftware: Wget/`)

// fragmentRequestFields are sent by pjax, htmx, Turbo and Unpoly.
var fragmentRequestFields = []string{"X-PJAX", "HX-Request", "Turbo-Frame", "X-Up-Target"}

var resumedRangePattern = regexp.MustCompile(`(?i)\Abytes=0*[1-9]`)

// mayLackStart reports whether c has the content of a URL, and no Content-Length that confirms its size.
func (c *capture) mayLackStart() bool {
	return c.recordType == typeResponse && c.response != nil && hasContent(c.response.status) &&
		c.response.header.getValue("Content-Length") != strconv.FormatInt(c.response.bodyLength, 10)
}

func (c *capture) classifyRequest() RequestKinds {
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

// ClassifyResponse returns the reason to skip the response e, which may answer a request of any of
// kinds, or "" if it is valid for all of them.
func (e *Exchange) ClassifyResponse(kinds RequestKinds) (skipReason string) {
	isAccepted := false
	for kind := RequestPage; kind <= RequestMissing; kind <<= 1 {
		if kinds&kind != 0 {
			reason := e.getSkipReason(kind)
			skipReason, isAccepted = cmp.Or(reason, skipReason), isAccepted || reason == ""
		}
	}
	if isAccepted && skipReason != "" && skipReason != SkipMissingRequest {
		return SkipAmbiguousRequest
	}
	return skipReason
}

func (e *Exchange) getSkipReason(kind RequestKinds) string {
	switch {
	case kind == RequestNonGET:
		return SkipNonGET
	case kind == RequestMissing && e.ChangesPage:
		return SkipMissingRequest
	case kind == RequestResumed && e.MayLackStart:
		return SkipIncomplete
	case (kind == RequestScripted || kind == RequestFragment) && e.IsOtherDocument:
		return SkipNonHTML // Many sites respond to a script with JSON at the URL of an HTML page.
	case kind == RequestFragment && e.ChangesPage, kind == RequestScripted && e.IsFragment:
		return SkipScripted
	}
	return ""
}
