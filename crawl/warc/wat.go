package warc

import (
	"bytes"
	"cmp"
	"encoding/json"
	"html"
	"regexp"
	"slices"
	"strconv"
	"strings"
	"unicode/utf8"

	"github.com/go-faster/jx"

	"github.com/cutwater/cutwater/crawl"
	"github.com/cutwater/cutwater/crawl/htmlextract"
	"github.com/cutwater/cutwater/crawl/urlnorm"
)

func mayBeWAT(record *Record) bool {
	return strings.EqualFold(record.header.getValue("WARC-Type"), typeMetadata) &&
		getMediaType(record.header.getValue("Content-Type")) == "application/json" &&
		bytes.Contains(record.block, []byte(`"Envelope"`))
}

// parseEnvelope returns nil if record is not a WAT record.
func parseEnvelope(record *Record) (*watEnvelope, error) {
	if !mayBeWAT(record) {
		return nil, nil
	} else if record.blockLength > crawl.MaxRecordBytes {
		return nil, newBodyLengthRejection()
	}
	envelope, err := decodeEnvelope(record.block)
	if err != nil {
		return nil, newWATRejection(err)
	}
	if envelope != nil && record.header.getValue(decodedReferencesField) != "" {
		if page := cmp.Or(envelope.Payload.Response.HTML, envelope.Payload.HTML); page != nil {
			page.HasDecodedReferences = true
		}
	}
	return envelope, nil
}

// readEnvelope is the counterpart of readBlock for WAT.
func (c *capture) readEnvelope(envelope *watEnvelope) error {
	metadata := &envelope.Payload.Response
	c.isWAT, c.method, c.requestHeader = true, envelope.Payload.Request.Message.Method, header(envelope.Payload.Request.Headers)
	c.watPage, c.payloadDigest = cmp.Or(metadata.HTML, envelope.Payload.HTML), cmp.Or(c.payloadDigest, metadata.EntityDigest)
	switch status := parseWATNumber(metadata.Message.Status); {
	case c.skipReason != "":
	case c.recordType == typeResource:
		c.response = newResourceResponse(c.header, nil, -1)
	case status >= 0:
		c.response = &response{status: int(status), header: header(metadata.Headers), bodyLength: parseWATNumber(metadata.EntityLength)}
		if c.watPage != nil && c.response.getContentType() == "" {
			c.response.header = append(c.response.header, field{"Content-Type", htmlMediaType})
		}
	case c.recordType != typeRevisit:
		return crawl.NewRejection(crawl.ReasonInvalidHTTP, "WAT envelope has HTTP status %.40q, expected a number", []byte(metadata.Message.Status))
	}
	return nil
}

// parseWATNumber accepts a JSON number or a string of digits, and otherwise returns -1.
func parseWATNumber(value json.RawMessage) int64 {
	number, err := strconv.ParseInt(strings.Trim(string(value), `"`), 10, 64)
	if err != nil {
		return -1
	}
	return number
}

// formatEnvelope is the inverse of readEnvelope for a response.
func (c *capture) formatEnvelope() ([]byte, error) {
	envelope := &watEnvelope{WARCHeader: watHeader(c.header)}
	metadata := &envelope.Payload.Response
	metadata.Message.Status = strconv.AppendInt(nil, int64(c.response.status), 10)
	metadata.EntityLength = strconv.AppendInt(nil, c.response.bodyLength, 10)
	metadata.Headers, metadata.HTML, metadata.EntityDigest = watHeader(c.response.header), c.watPage, c.payloadDigest
	return json.Marshal(watDocument{envelope})
}

func newWATRejection(cause error) error {
	return crawl.NewRejection(crawl.ReasonInvalidJSON, "invalid WAT envelope: %w", cause)
}

// hasUnknownLinks reports whether the generator could not read the page. Generators parse
// a compressed or UTF-16 body as it is, and then report a page without any element.
func hasUnknownLinks(page *watPage, response *response) bool {
	if page == nil {
		return true
	}
	hasElement := len(page.Head.Title) > 0 || bytes.ContainsRune(page.Head.Metas, '{') || bytes.ContainsRune(page.Links, '{')
	isCompressed := slices.ContainsFunc(response.listCodings(), func(coding string) bool { return coding != "chunked" })
	return !hasElement && (isCompressed || strings.Contains(strings.ToLower(response.getContentType()), "utf-16"))
}

func convertWATPage(change *crawl.Change, capture *capture) (Result, error) {
	page, response := cmp.Or(capture.watPage, &watPage{}), capture.response
	head, err := page.readHead(change.URL, response)
	if err != nil {
		return Result{}, newWATRejection(err)
	}
	if head.refresh.Target != "" && head.refresh.Target != change.URL {
		change.Kind, change.RedirectTo = crawl.KindRedirect, head.refresh.Target
		return Result{Change: change}, nil
	}
	if hasUnknownLinks(capture.watPage, response) {
		return Result{SkipReason: SkipUnparsedWATPage}, nil
	}
	stats, err := page.extractLinks(change, head)
	if err != nil {
		return Result{}, newWATRejection(err)
	}
	// An envelope has no text, so only its links tell a page from a redirect to another spelling of its URL.
	if head.refresh.Target != "" && !head.refresh.HasFragment && len(change.Links) == 0 {
		return Result{SkipReason: SkipSelfRedirect}, nil
	}
	if response.bodyLength != 0 && len(capture.payloadDigest) <= crawl.MaxContentHashBytes && utf8.ValidString(capture.payloadDigest) {
		change.ContentHash = capture.payloadDigest
	}
	change.Noindex, change.DeclaredCanonicalURL = head.robots.Noindex, head.canonical.URL
	capture.markTruncation(change)
	// An envelope does not record the tags of a document, but few fragments have a title.
	return Result{Change: change, LinkStats: stats, isFragment: len(page.Head.Title) == 0}, nil
}

// watHead holds what the HTTP header and the head element say about a whole page.
type watHead struct {
	base      *urlnorm.Base
	robots    htmlextract.Robots
	canonical htmlextract.Canonical
	refresh   htmlextract.Refresh
}

func (p *watPage) readHead(pageURL string, response *response) (head watHead, err error) {
	contentTypes := []string{response.getContentType()}
	head.robots, head.canonical = response.parseRobots(), response.parseCanonical(pageURL)
	err = visitObjects(p.Head.Metas, func(meta header) {
		head.robots.AddMeta(meta.getValue("name"), meta.getValue("content"))
		if charset := meta.getValue("charset"); charset != "" {
			contentTypes = append(contentTypes, "charset="+charset)
		} else if strings.EqualFold(meta.getValue("http-equiv"), "Content-Type") {
			contentTypes = append(contentTypes, meta.getValue("content"))
		}
	})
	if err != nil {
		return head, err
	}
	pageBase := urlnorm.NewBase(pageURL, htmlextract.FindQueryCharset(contentTypes))
	head.refresh.AddDirective(response.header.getValue("Refresh"), pageBase)
	head.base = pageBase.Rebase(p.decodeValue(p.Head.Base))
	// A refresh needs the charset, which a later element may declare.
	err = visitObjects(p.Head.Metas, func(meta header) {
		if strings.EqualFold(meta.getValue("http-equiv"), "Refresh") {
			head.refresh.AddDirective(p.decodeValue(meta.getValue("content")), head.base)
		}
	})
	return head, cmp.Or(err, visitObjects(p.Head.Links, func(link header) {
		head.canonical.AddLink(link.getValue("rel"), p.decodeValue(link.getValue("url")), head.base)
	}))
}

// visitObjects calls visit with the string fields of each object in list.
func visitObjects(list json.RawMessage, visit func(fields header)) error {
	if len(list) == 0 {
		return nil
	}
	var fields header
	return jx.DecodeBytes(list).Arr(func(decoder *jx.Decoder) error {
		const maxFieldCount = 64
		fields = fields[:0]
		err := decoder.Obj(func(decoder *jx.Decoder, name string) error {
			if decoder.Next() != jx.String || len(fields) == maxFieldCount {
				return decoder.Skip()
			}
			value, err := decoder.Str()
			fields = append(fields, field{name: name, value: value})
			return err
		})
		visit(fields)
		return err
	})
}

// decodedReferencesField is what a Reader adds to a WAT record whose generator has decoded the
// character references. Only the warcinfo record shows that, and records are converted one by one.
const decodedReferencesField = "Cutwater-Decoded-References"

// Common Crawl's generator has decoded them since its builds of firstDecodingBuildDate:
// https://github.com/commoncrawl/ia-web-commons/issues/14.
const firstDecodingBuildDate = "20190613"

var generatorBuildPattern = regexp.MustCompile(`(?m)^Software-Info: ia-web-commons\S*-(\d{8})\d*\s*$`)

func isFromDecodingGenerator(warcinfo *Record) bool {
	match := generatorBuildPattern.FindSubmatch(warcinfo.block)
	return match != nil && string(match[1]) >= firstDecodingBuildDate
}

// decodeValue returns the text that an attribute of the page had in HTML.
func (p *watPage) decodeValue(value string) string {
	if p.HasDecodedReferences {
		return value
	}
	return unescapeAttribute(value)
}

// decodeText is decodeValue for the content of an element, where a reference needs no semicolon.
func (p *watPage) decodeText(text string) string {
	if p.HasDecodedReferences {
		return text
	}
	return html.UnescapeString(text)
}

var characterReferencePattern = regexp.MustCompile(`&#?[0-9A-Za-z]+;`)

// unescapeAttribute decodes the character references that older WAT files leave
// in attributes. Only complete references count, so "&copy=3" stays a query parameter.
func unescapeAttribute(value string) string {
	if count := strings.Count(value, "&"); count == 0 {
		return value
	} else if count == strings.Count(value, "&amp;") || !strings.Contains(value, ";") {
		return strings.ReplaceAll(value, "&amp;", "&")
	}
	return characterReferencePattern.ReplaceAllStringFunc(value, func(reference string) string {
		decoded := html.UnescapeString(reference)
		if len(decoded) > 1 && strings.HasSuffix(decoded, ";") {
			return reference // At most a prefix of the name is known.
		}
		return decoded
	})
}
