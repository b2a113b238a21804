package warc

import (
	"cmp"
	"errors"
	"net/http"
	"strings"
	"time"

	"golang.org/x/sync/semaphore"

	"github.com/cutwater/cutwater/crawl"
	"github.com/cutwater/cutwater/crawl/htmlextract"
	"github.com/cutwater/cutwater/crawl/urlnorm"
)

// The reason codes of valid records that describe no page change. They are
// stable: scripts and metrics group by them.
const (
	SkipWarcinfo          = "warcinfo"
	SkipRequest           = "request"
	SkipUnresolvedRevisit = "revisit_unresolved"
	SkipMetadata          = "metadata"
	SkipResource          = "resource"
	SkipOtherType         = "other_record_type"
	SkipSegmented         = "segmented"
	SkipNonHTTP           = "non_http"
	SkipAmbiguousURL      = "ambiguous_url"
	SkipNonHTML           = "non_html"
	SkipServerError       = "status_5xx"
	SkipRateLimited       = "status_429"
	SkipOtherStatus       = "status_other"
	SkipRedirectTarget    = "redirect_without_target"
	SkipSelfRedirect      = "self_redirect"
	SkipIncomplete        = "incomplete_fetch"
	SkipNonGET            = "non_get"
	SkipScripted          = "script_request"
	SkipUnparsedWATPage   = "wat_without_html_metadata"
)

// Result is the meaning of a valid record: either Change or SkipReason is set.
type Result struct {
	Change     *crawl.Change
	SkipReason string
	// LinkStats counts the links that were left out of Change.
	LinkStats crawl.LinkStats
	// Exchange is the input of request pairing, which may overrule the other fields. It is nil
	// for a record that has no Role.
	Exchange *Exchange

	isFragment bool
}

// Converter interprets records. It is safe for concurrent use, and bounds the
// total size of the decompressed bodies that its callers hold at once.
type Converter struct {
	largeBodySlots chan struct{}
	// bodyBytesInUse bounds the bodies being parsed. Charset conversion and
	// tokenizing can take many times the size of a body.
	bodyBytesInUse *semaphore.Weighted
}

// NewConverter returns a Converter.
func NewConverter() *Converter {
	return &Converter{
		largeBodySlots: make(chan struct{}, maxLargeBodyCount),
		bodyBytesInUse: semaphore.NewWeighted(crawl.MaxRecordBytes),
	}
}

// ConvertRecord returns the page change that record describes, or the reason
// why it describes none. now is the current time, which bounds WARC-Date. Every
// error is a *crawl.RejectionError, beside which Result.Exchange is still valid.
//
// It sees one record, so it assumes that a response answers a GET, and reports the
// revisit of a page as SkipUnresolvedRevisit. See Exchange and ResolveRevisit.
func (c *Converter) ConvertRecord(record *Record, now time.Time) (Result, error) {
	capture, err := parseCapture(record)
	var result Result
	if err == nil {
		result, err = c.convertCapture(capture, now)
	}
	if result.Change != nil && result.Change.RedirectTo == result.Change.URL {
		result = Result{SkipReason: SkipSelfRedirect}
	}
	// Hashing images and media would take longer than the rest of their conversion.
	affectsPage := capture.recordType == typeRequest || capture.skipReason == "" && result.SkipReason != SkipNonHTML && result.SkipReason != SkipResource
	if affectsPage && record.IsCorrupt() {
		result, err = Result{}, crawl.NewRejection(crawl.ReasonInvalidWARC, "record for %.120q matches none of its digests, and the input has no checksum (%s)",
			capture.header.getValue("WARC-Target-URI"), ignoreDigestsHint)
	}
	result.Exchange = capture.getExchange(record, result)
	return result, err
}

func (c *Converter) convertCapture(capture *capture, now time.Time) (Result, error) {
	kind, skipReason := classifyCapture(capture)
	if skipReason != "" {
		return Result{SkipReason: skipReason}, nil
	}
	change, err := newChange(capture.header, kind, now)
	switch {
	case err != nil:
		return Result{}, err
	case kind == crawl.KindDeleted && hasContent(capture.response.status):
		change.DeletionReason = crawl.DeletionNonHTML
		return Result{Change: change}, nil
	case kind == crawl.KindDeleted, kind == crawl.KindNotModified:
		return Result{Change: change}, nil
	case kind == crawl.KindRedirect:
		return convertRedirect(change, capture.response), nil
	case capture.isWAT:
		return convertWATPage(change, capture)
	}
	return c.convertPage(change, capture)
}

// classifyCapture decides the kind of change without parsing the page.
func classifyCapture(capture *capture) (kind crawl.Kind, skipReason string) {
	switch {
	case capture.skipReason != "":
		return 0, capture.skipReason
	case hasAmbiguousPath(capture.header.getURI("WARC-Target-URI")):
		return 0, SkipAmbiguousURL // It can still be the original of a revisit.
	case capture.recordType == typeRevisit:
		return classifyRevisit(capture)
	}
	kind, skipReason = classifyResponse(capture.response)
	switch {
	case capture.recordType == typeResource && kind != crawl.KindLive:
		// Crawlers store screenshots and extracted text under the URL of their page.
		return 0, SkipResource
	case skipReason == "" && (capture.isAborted() || !capture.isTruncated() && capture.response.isIncomplete()),
		kind == crawl.KindLive && capture.isTruncated() && capture.response.bodyLength == 0:
		return 0, SkipIncomplete
	}
	return kind, skipReason
}

func classifyResponse(response *response) (kind crawl.Kind, skipReason string) {
	switch response.status {
	case http.StatusOK, http.StatusNonAuthoritativeInfo:
		return classifyMediaType(getMediaType(response.detectContentType()))
	case http.StatusMovedPermanently, http.StatusFound, http.StatusSeeOther, http.StatusTemporaryRedirect, http.StatusPermanentRedirect:
		if response.header.getValue("Location") == "" {
			return 0, SkipRedirectTarget
		}
		return crawl.KindRedirect, ""
	case http.StatusNotFound, http.StatusGone:
		return crawl.KindDeleted, ""
	case http.StatusNotModified:
		return crawl.KindNotModified, ""
	case http.StatusTooManyRequests:
		return 0, SkipRateLimited
	}
	if response.status/100 == 5 {
		return 0, SkipServerError
	}
	return 0, SkipOtherStatus
}

func newChange(warcHeader header, kind crawl.Kind, now time.Time) (*crawl.Change, error) {
	targetURI := warcHeader.getURI("WARC-Target-URI")
	if targetURI == "" {
		return nil, crawl.NewRejection(crawl.ReasonMissingField, "response record has no WARC-Target-URI")
	}
	pageURL, err := urlnorm.Normalize(strings.Clone(targetURI))
	if err != nil {
		return nil, crawl.NewURLRejection("WARC-Target-URI", targetURI, err)
	}
	fetchedAt, err := ParseDate(warcHeader.getValue("WARC-Date"))
	if err != nil {
		return nil, err
	}
	return &crawl.Change{URL: pageURL, FetchedAt: fetchedAt, Kind: kind}, crawl.ValidateFetchTime(fetchedAt, now)
}

// NewNotModifiedRecord returns what a revisit record states without its original: that the crawler
// has seen the URL. It returns nil if revisit is nil, or has no valid URL and date.
func NewNotModifiedRecord(revisit *Record, now time.Time) *crawl.Change {
	if revisit == nil {
		return nil
	}
	capture, _ := parseCapture(revisit) // The header is valid in any case.
	if notModified, err := newChange(capture.header, crawl.KindNotModified, now); err == nil {
		return notModified
	}
	return nil
}

func convertRedirect(change *crawl.Change, response *response) Result {
	location := strings.Clone(urlnorm.EscapeInvalidUTF8(response.header.getValue("Location")))
	var err error
	if change.RedirectTo, err = urlnorm.NewBase(change.URL, nil).Resolve(location); err != nil {
		return Result{SkipReason: SkipRedirectTarget} // The server is at fault, not the record.
	}
	return Result{Change: change}
}

func (c *Converter) convertPage(change *crawl.Change, capture *capture) (Result, error) {
	response, result := capture.response, Result{Change: change}
	if response.bodyLength > int64(len(response.body)) {
		return Result{}, newBodyLengthRejection()
	}
	contentType := response.detectContentType()
	var extractError error
	err := c.withDecodedBody(response, capture.isTruncated(), func(body []byte) {
		document, queryCharset := htmlextract.DecodeDocument(body, contentType)
		result.isFragment = isFragment(document)
		result.LinkStats, extractError = htmlextract.ExtractPage(change, document, htmlextract.Options{
			QueryCharset:        queryCharset,
			Robots:              response.parseRobots(),
			Canonical:           response.parseCanonical(change.URL),
			XHTML:               getMediaType(contentType) == xhtmlMediaType,
			Refresh:             response.header.getValue("Refresh"),
			DetectsSelfRedirect: true,
		})
	})
	if errors.Is(err, errIncompleteBody) {
		return Result{SkipReason: SkipIncomplete}, nil
	} else if err := cmp.Or(err, extractError); err != nil {
		return Result{}, err
	}
	capture.markTruncation(change)
	return result, nil
}

// ParseDate accepts every precision of WARC 1.1, and returns the start of the period.
func ParseDate(text string) (time.Time, error) {
	for _, layout := range []string{time.RFC3339, "2006-01-02T15:04Z07:00", time.DateOnly, "2006-01", "2006"} {
		if date, err := time.Parse(layout, text); err == nil {
			return date.UTC(), nil
		}
	}
	return time.Time{}, crawl.NewRejection(crawl.ReasonInvalidTime,
		"WARC-Date %.60q is not a time such as 2027-01-01T00:00:00Z", text)
}
