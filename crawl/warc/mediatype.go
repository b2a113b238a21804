package warc

import (
	"bytes"
	"net/http"
	"regexp"
	"strings"

	"github.com/cutwater/cutwater/crawl"
)

const (
	htmlMediaType  = "text/html"
	xhtmlMediaType = "application/xhtml+xml"
)

// subresourcePattern matches the media types of images, media, fonts, scripts and styles.
var subresourcePattern = regexp.MustCompile(`^(?:(?:image|audio|video|font|model)/|` +
	`text/(?:css|vtt|xsl|event-stream|x-component)$|` +
	`(?:application|text)/(?:x-)?(?:java|ecma|j|vb)script|` +
	`application/(?:x-)?(?:font|woff|wasm|ogg|mp4|mpegurl|shockwave-flash|dash\+xml|xslt\+xml|vnd\.ms-fontobject|vnd\.apple\.mpegurl))`)

// xhtmlRootPattern matches an XML document whose type or root element is html.
var xhtmlRootPattern = regexp.MustCompile(`(?is)\A(?:\s|<\?[^>]*>|<!--.*?-->)*<(?:!doctype\s+)?html[\s>]`)

// classifyMediaType decides what a complete 200 response says about its URL. A document
// that is not HTML is no page, so it leaves a tombstone that ends any older version.
func classifyMediaType(mediaType string) (kind crawl.Kind, skipReason string) {
	switch {
	case isHTML(mediaType):
		return crawl.KindLive, ""
	case mediaType == "" || subresourcePattern.MatchString(mediaType):
		return 0, SkipNonHTML
	}
	return crawl.KindDeleted, ""
}

func isHTML(mediaType string) bool { return mediaType == htmlMediaType || mediaType == xhtmlMediaType }

// getMediaType returns contentType in lower case and without parameters.
func getMediaType(contentType string) string {
	if end := strings.IndexAny(contentType, ";, \t"); end >= 0 {
		contentType = contentType[:end]
	}
	return strings.ToLower(contentType)
}

// isKnownMediaType reports false for the values that make a browser sniff the body.
func isKnownMediaType(mediaType string) bool {
	kind, subtype, _ := strings.Cut(mediaType, "/")
	return kind != "" && subtype != "" && subtype != "unknown" && !strings.ContainsAny(mediaType, `*"':=`)
}

// getContentType returns the declared content type, or "". As in the Fetch Standard, the
// last valid value applies, and keeps the charset of an earlier one of its media type.
func (r *response) getContentType() (contentType string) {
	for _, values := range r.header.listValues("Content-Type") {
		for value := range strings.SplitSeq(values, ",") {
			value = strings.TrimSpace(value)
			mediaType, hasCharset := getMediaType(value), strings.Contains(strings.ToLower(value), "charset")
			switch {
			case contentType != "" && strings.HasPrefix(mediaType, "charset="):
				contentType += ";" + value // The server wrote a comma for the semicolon.
			case isKnownMediaType(mediaType) && (hasCharset || mediaType != getMediaType(contentType)):
				contentType = value
			}
		}
	}
	return contentType
}

// detectContentType returns the declared content type, or else the media type that the
// first bytes of the body prove, or else "".
func (r *response) detectContentType() string {
	if contentType := r.getContentType(); contentType != "" {
		return contentType
	}
	head := r.decodeHead()
	mediaType := getMediaType(http.DetectContentType(head))
	if mediaType == "text/xml" && xhtmlRootPattern.Match(head) {
		return xhtmlMediaType
	}
	if mediaType == "text/plain" || mediaType == "application/octet-stream" {
		return "" // No signature matched.
	}
	return mediaType
}

// decodeHead returns the start of the decoded body, as much as sniffing looks at.
func (r *response) decodeHead() []byte {
	const sniffBytes = 2 << 10
	head, _ := decodeBody(r, sniffBytes) // On failure, head holds the bytes before it.
	return head[:min(len(head), sniffBytes)]
}

// mayBeHTML reports whether the body is text or starts with a tag, whatever its declared type.
func (r *response) mayBeHTML() bool {
	head := r.decodeHead()
	return strings.HasPrefix(http.DetectContentType(head), "text/") || bytes.HasPrefix(bytes.TrimSpace(head), []byte("<"))
}
