package warc

import (
	"bytes"
	"net/http"
	"slices"
	"strconv"
	"strings"

	"github.com/cutwater/cutwater/crawl"
	"github.com/cutwater/cutwater/crawl/htmlextract"
)

const xhtmlMediaType = "application/xhtml+xml"

// response is a stored HTTP response. Its body is the rest of the record: the
// Content-Length of the response is often stale and is never used.
type response struct {
	status int
	header header
	body   []byte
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
		headerLength := 0
		for line := range bytes.Lines(rest) {
			if headerLength += len(line); isBlankLine(line) {
				break
			}
		}
		if headerLength > maxHeaderBytes {
			return nil, crawl.NewRejection(crawl.ReasonInvalidHTTP, "HTTP header is longer than %d bytes", maxHeaderBytes)
		}
		block = rest[headerLength:]
		if status/100 != 1 || !bytes.HasPrefix(block, []byte("HTTP/")) {
			return &response{status: status, header: parseHeader(string(rest[:headerLength])), body: block}, nil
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

func (r *response) forbidsFollowing() bool {
	return slices.ContainsFunc(r.header.listValues("X-Robots-Tag"), htmlextract.HasNofollowDirective)
}

func isHTML(contentType string) bool {
	mediaType := getMediaType(contentType)
	return mediaType == "text/html" || mediaType == xhtmlMediaType
}

// sniffContentType returns the media type that a browser assumes for a response
// that declares none.
func sniffContentType(response *response) string {
	const sniffBytes = 512
	head, _ := decodeBody(response, sniffBytes) // On failure, head holds the bytes before it.
	return getMediaType(http.DetectContentType(head))
}
