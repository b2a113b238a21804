package warc

import (
	"net/http"
	"slices"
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
	SkipWarcinfo        = "warcinfo"
	SkipRequest         = "request"
	SkipRevisit         = "revisit"
	SkipMetadata        = "metadata"
	SkipResource        = "resource"
	SkipOtherType       = "other_record_type"
	SkipSegmented       = "segmented"
	SkipNonHTTP         = "non_http"
	SkipNonHTML         = "non_html"
	SkipServerError     = "status_5xx"
	SkipRateLimited     = "status_429"
	SkipOtherStatus     = "status_other"
	SkipRedirectTarget  = "redirect_without_target"
	SkipUnparsedWATPage = "wat_without_html_metadata"
)

// Result is the meaning of a valid record: either Change or SkipReason is set.
type Result struct {
	Change     *crawl.Change
	SkipReason string
	// LinkStats counts the links that were left out of Change.
	LinkStats crawl.LinkStats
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
// error is a *crawl.RejectionError.
func (c *Converter) ConvertRecord(record *Record, now time.Time) (Result, error) {
	if strings.EqualFold(record.header.getValue("WARC-Type"), "metadata") &&
		getMediaType(record.header.getValue("Content-Type")) == "application/json" {
		return convertWAT(record, now)
	}
	if skipReason, err := classifyRecord(record.header); skipReason != "" || err != nil {
		return Result{SkipReason: skipReason}, err
	}
	response, err := parseResponse(record.block)
	if err != nil {
		return Result{}, err
	}
	if response.header.getValue("Content-Type") == "" {
		response.header = slices.Insert(response.header, 0, field{"Content-Type", sniffContentType(response)})
	}
	result, err := convertResponse(record.header, response, now)
	if result.Change == nil || result.Change.Kind != crawl.KindLive {
		return result, err
	}
	if record.blockLength > maxBlockBytes {
		return Result{}, newBodyLengthRejection()
	}
	isTruncated := record.header.getValue("WARC-Truncated") != ""
	err = c.withDecodedBody(response, isTruncated, func(body []byte) {
		contentType := response.header.getValue("Content-Type")
		document, queryCharset := htmlextract.DecodeDocument(body, contentType)
		result.LinkStats = htmlextract.ExtractPage(result.Change, document, htmlextract.Options{
			QueryCharset: queryCharset,
			Nofollow:     response.forbidsFollowing(),
			XHTML:        getMediaType(contentType) == xhtmlMediaType,
		})
	})
	if err != nil {
		return Result{}, err
	}
	return result, nil
}

// classifyRecord returns "" for the header of a complete HTTP response record.
func classifyRecord(warcHeader header) (skipReason string, err error) {
	switch recordType := strings.ToLower(warcHeader.getValue("WARC-Type")); recordType {
	case "response":
	case SkipWarcinfo, SkipRequest, SkipRevisit, SkipMetadata, SkipResource:
		return strings.Clone(recordType), nil
	case "":
		return "", crawl.NewRejection(crawl.ReasonInvalidWARC, "record has no WARC-Type")
	default:
		return SkipOtherType, nil
	}
	scheme, _, hasScheme := strings.Cut(getTargetURI(warcHeader), ":")
	switch {
	case hasScheme && !strings.EqualFold(scheme, "http") && !strings.EqualFold(scheme, "https"):
		return SkipNonHTTP, nil
	case warcHeader.getValue("WARC-Segment-Number") != "":
		return SkipSegmented, nil
	}
	return "", nil
}

// getTargetURI removes the angle brackets that WARC 1.0's grammar asks for and
// only some writers add.
func getTargetURI(warcHeader header) string {
	uri := warcHeader.getValue("WARC-Target-URI")
	if strings.HasPrefix(uri, "<") && strings.HasSuffix(uri, ">") {
		uri = uri[1 : len(uri)-1]
	}
	return urlnorm.EscapeInvalidUTF8(uri)
}

// convertResponse decides the kind of change from the status and the headers,
// for WARC and WAT alike. A live page is returned without its links.
func convertResponse(warcHeader header, response *response, now time.Time) (Result, error) {
	kind, skipReason := classifyResponse(response)
	if skipReason != "" {
		return Result{SkipReason: skipReason}, nil
	}
	targetURI := getTargetURI(warcHeader)
	if targetURI == "" {
		return Result{}, crawl.NewRejection(crawl.ReasonMissingField, "response record has no WARC-Target-URI")
	}
	pageURL, err := urlnorm.Normalize(strings.Clone(targetURI))
	if err != nil {
		return Result{}, crawl.NewURLRejection("WARC-Target-URI", targetURI, err)
	}
	fetchedAt, err := parseDate(warcHeader.getValue("WARC-Date"), now)
	if err != nil {
		return Result{}, err
	}
	change := &crawl.Change{URL: pageURL, FetchedAt: fetchedAt, Kind: kind}
	if kind == crawl.KindRedirect {
		location := strings.Clone(urlnorm.EscapeInvalidUTF8(response.header.getValue("Location")))
		if change.RedirectTo, err = urlnorm.NewBase(pageURL, nil).Resolve(location); err != nil {
			return Result{SkipReason: SkipRedirectTarget}, nil //nolint:nilerr // The server is at fault, not the record.
		}
	}
	return Result{Change: change}, nil
}

func classifyResponse(response *response) (kind crawl.Kind, skipReason string) {
	switch status := response.status; {
	case status/100 == 2 && isHTML(response.header.getValue("Content-Type")):
		return crawl.KindLive, ""
	case status/100 == 2:
		return 0, SkipNonHTML
	case status/100 == 3 && response.header.getValue("Location") != "":
		return crawl.KindRedirect, ""
	case status/100 == 3 && status != http.StatusNotModified:
		return 0, SkipRedirectTarget
	case status == http.StatusNotFound || status == http.StatusGone:
		return crawl.KindDeleted, ""
	case status == http.StatusTooManyRequests:
		return 0, SkipRateLimited
	case status/100 == 5:
		return 0, SkipServerError
	}
	return 0, SkipOtherStatus
}

// parseDate accepts the precisions of WARC 1.1 down to one day.
func parseDate(text string, now time.Time) (time.Time, error) {
	for _, layout := range []string{time.RFC3339, "2006-01-02T15:04Z07:00", time.DateOnly} {
		if date, err := time.Parse(layout, text); err == nil {
			return date.UTC(), crawl.ValidateFetchTime(date, now)
		}
	}
	return time.Time{}, crawl.NewRejection(crawl.ReasonInvalidTime,
		"WARC-Date %.60q is not a time such as 2027-01-01T00:00:00Z", text)
}
