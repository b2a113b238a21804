package warc

import (
	"bytes"
	"errors"
	"fmt"
	"io"
	"net/http"
	"regexp"
	"slices"
	"strconv"
	"strings"

	"github.com/cutwater/cutwater/crawl"
	"github.com/cutwater/cutwater/crawl/htmlextract"
	"github.com/cutwater/cutwater/crawl/urlnorm"
)

// compressionPattern excludes the values of Content-Encoding that name no compression, such
// as "none" or a charset.
var compressionPattern = regexp.MustCompile(`(?i)\b(gzip|deflate|br|zstd|compress|dcb|dcz|sdch)\b`)

// response is a stored HTTP response.
type response struct {
	status int
	header header
	// body is the rest of the record, even past the Content-Length, which is often stale.
	body []byte
	// bodyLength is the stored length, or -1 if it is unknown. It exceeds len(body) in
	// WAT and in a record past the size limit.
	bodyLength int64
	// isHeaderCut reports that the record ends inside the header.
	isHeaderCut bool
}

// parseResponse parses block, skipping interim responses such as 100 Continue.
func parseResponse(block []byte) (*response, error) {
	for {
		statusLine, rest, _ := bytes.Cut(bytes.TrimLeft(block, "\r\n"), []byte("\n"))
		status, ok := parseStatusLine(statusLine)
		if !ok {
			return nil, crawl.NewRejection(crawl.ReasonInvalidHTTP,
				"expected an HTTP status line, found %.40q", bytes.TrimSpace(statusLine))
		}
		headerLength, hasHeaderEnd := 0, false
		for line := range bytes.Lines(rest) {
			if headerLength += len(line); isBlankLine(line) {
				hasHeaderEnd = true
				break
			}
		}
		if headerLength > maxHeaderBytes {
			return nil, crawl.NewRejection(crawl.ReasonInvalidHTTP, "HTTP header is longer than %d bytes", maxHeaderBytes)
		}
		// Some writers omit the blank line of a response whose body they do not store.
		isHeaderCut := !hasHeaderEnd && (hasContent(status) || !bytes.HasSuffix(block, []byte("\n")))
		block = rest[headerLength:]
		if status/100 != 1 || !bytes.HasPrefix(block, []byte("HTTP/")) {
			return &response{
				status: status, header: parseHeader(string(rest[:headerLength])),
				body: block, bodyLength: int64(len(block)), isHeaderCut: isHeaderCut,
			}, nil
		}
	}
}

func parseStatusLine(line []byte) (status int, ok bool) {
	words := strings.Fields(string(line[:min(len(line), 32)]))
	if len(words) < 2 || !strings.HasPrefix(strings.ToUpper(words[0]), "HTTP/") {
		return 0, false
	}
	status, err := strconv.Atoi(words[1])
	return status, err == nil
}

func (r *response) parseRobots() (robots htmlextract.Robots) {
	for _, directives := range r.header.listValues("X-Robots-Tag") {
		robots.AddDirectives(directives)
	}
	return robots
}

func (r *response) parseCanonical(pageURL string) (canonical htmlextract.Canonical) {
	for _, value := range r.header.listValues("Link") {
		canonical.AddHeader(value, urlnorm.NewBase(pageURL, nil))
	}
	return canonical
}

// hasContent reports whether a response with status carries the whole content of its URL.
func hasContent(status int) bool {
	return status == http.StatusOK || status == http.StatusNonAuthoritativeInfo
}

// listCodings returns the declared content and transfer codings, in the order of application.
func (r *response) listCodings() []string {
	declared := slices.Concat(r.header.listValues("Content-Encoding"), r.header.listValues("Transfer-Encoding"))
	codings := strings.FieldsFunc(strings.ToLower(strings.Join(declared, ",")),
		func(character rune) bool { return character == ',' || character == ' ' })
	return slices.DeleteFunc(codings, func(coding string) bool { return coding == "identity" })
}

// wasCompressed reports whether the server compressed the body. A crawler that stores it
// decompressed may rename the field, as in X-Crawler-Content-Encoding.
func (r *response) wasCompressed() bool {
	const suffix = "Content-Encoding"
	return slices.ContainsFunc(r.header, func(entry field) bool {
		return strings.EqualFold(entry.name[max(0, len(entry.name)-len(suffix)):], suffix) &&
			compressionPattern.MatchString(entry.value)
	})
}

var completeRangePattern = regexp.MustCompile(`(?i)\Abytes[ =]+0-(\d{1,18})/(\d{1,18})\z`)

// normalizeCompleteRange turns a 206 whose Content-Range covers the whole content into a 200.
func (r *response) normalizeCompleteRange() {
	if r.status != http.StatusPartialContent {
		return
	}
	match := completeRangePattern.FindStringSubmatch(r.header.getValue("Content-Range"))
	if match == nil {
		return
	}
	if lastIndex, _ := strconv.ParseInt(match[1], 10, 64); strconv.FormatInt(lastIndex+1, 10) == match[2] && !r.hasFewerChunkedBytes(lastIndex+1) {
		// The first of repeated fields counts, so the body must have the length of the range.
		r.status, r.header = http.StatusOK, slices.Concat(header{{"Content-Length", match[2]}}, r.header)
	}
}

// hasFewerChunkedBytes reports whether the body is chunked, uncompressed and shorter than length.
func (r *response) hasFewerChunkedBytes(length int64) bool {
	if len(r.body) == 0 || r.bodyLength > int64(len(r.body)) || r.wasCompressed() || !slices.Contains(r.listCodings(), "chunked") {
		return false
	}
	err := visitChunks(r.body, func(data []byte) { length -= int64(len(data)) })
	return err == nil && length > 0
}

// isPartialRange reports whether Content-Range omits part of the content. Some servers
// answer a range request that way with status 200.
func (r *response) isPartialRange() bool {
	contentRange := r.header.getValue("Content-Range")
	if contentRange == "" {
		return false
	}
	var first, last, length int64
	_, err := fmt.Sscanf(contentRange, "bytes %d-%d/%d", &first, &last, &length)
	return first > 0 || err == nil && last+1 < length
}

// countMissingBytes returns how much shorter the stored body is than its Content-Length.
func (r *response) countMissingBytes() int64 {
	lengthText, _, _ := strings.Cut(r.header.getValue("Content-Length"), ",")
	declaredLength, err := strconv.ParseInt(lengthText, 10, 64)
	if err != nil || r.bodyLength < 0 || declaredLength < r.bodyLength {
		return 0
	}
	return declaredLength - r.bodyLength
}

// isIncomplete reports whether the framing of the response shows that the fetch broke
// off. The length of a compressed body is checked only when it is decompressed.
func (r *response) isIncomplete() bool {
	switch {
	case r.isHeaderCut || hasContent(r.status) && r.isPartialRange():
		return true
	case r.bodyLength == 0 && !hasContent(r.status):
		return false // Browsers do not give a crawler the body of a redirect.
	case slices.Contains(r.listCodings(), "chunked"):
		return r.bodyLength == int64(len(r.body)) && errors.Is(visitChunks(r.body, func([]byte) {}), io.ErrUnexpectedEOF)
	case r.bodyLength > 0 && r.wasCompressed():
		return false
	case r.bodyLength == 0 && r.wasCompressed():
		return r.header.getValue("Content-Length") != "0" // No compressed stream is empty.
	}
	missingCount := r.countMissingBytes()
	// Some writers drop the last line terminator of a complete document.
	lacksOnlyNewline := missingCount <= int64(len("\r\n")) && bytes.HasSuffix(bytes.TrimSpace(r.body), []byte("</html>"))
	return missingCount > 0 && !lacksOnlyNewline
}
