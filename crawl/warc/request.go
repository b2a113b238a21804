package warc

import (
	"net/http"
	"regexp"
	"strconv"
	"strings"

	"github.com/cutwater/cutwater/crawl"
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
	// RequestUnread may be in a part of the input that is damaged or not recognized.
	RequestUnread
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
// kinds, or "" if it is valid. It returns a *crawl.RejectionError if e would change a page for some
// of the possible requests, and not for others.
func (e *Exchange) ClassifyResponse(kinds RequestKinds) (skipReason string, err error) {
	isAccepted := kinds&(RequestMissing|RequestUnread) != 0 // An unknown request may be a GET.
	for kind := RequestPage; kind <= RequestNonGET; kind <<= 1 {
		if reason := e.getSkipReason(kind); kinds&kind != 0 && reason == "" {
			isAccepted = true
		} else if kinds&kind != 0 {
			skipReason = reason
		}
	}
	const hint = "; --assume-get accepts it"
	switch {
	case !isAccepted:
		return skipReason, nil
	case !e.ChangesPage:
		return "", nil
	case kinds&RequestMissing != 0:
		return "", crawl.NewRejection(crawl.ReasonMissingRequest,
			"the method is unknown, since the request of this response is not in the input"+hint)
	case kinds&RequestUnread != 0:
		return "", crawl.NewRejection(crawl.ReasonMissingRequest,
			"the method is unknown, since the request of this response may be in damaged or unrecognized input"+hint)
	case skipReason != "":
		return "", crawl.NewRejection(crawl.ReasonAmbiguousRequest,
			"no ID links this response to a request, and its URL has one for which it would be skipped as %s"+hint, skipReason)
	}
	return "", nil
}

func (e *Exchange) getSkipReason(kind RequestKinds) string {
	switch {
	case kind == RequestNonGET:
		return SkipNonGET
	case kind == RequestResumed && e.MayLackStart:
		return SkipIncomplete
	case (kind == RequestScripted || kind == RequestFragment) && e.IsOtherDocument:
		return SkipNonHTML // Many sites respond to a script with JSON at the URL of an HTML page.
	case kind == RequestFragment && e.ChangesPage, kind == RequestScripted && e.IsFragment:
		return SkipScripted
	}
	return ""
}
