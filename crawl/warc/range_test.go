package warc

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestPartialContentIsPageOnlyIfItsRangeIsComplete(t *testing.T) {
	compressed := compressBody(t, "gzip", pageBody)
	compressedRange := fmt.Sprintf("bytes 0-%d/%d\r\nContent-Encoding: gzip", len(compressed)-1, len(compressed))
	for _, testCase := range []struct{ contentRange, body, expected string }{
		{"bytes 0-15/16", pageBody, pageResult},
		{"bytes 0-15/16\r\nTransfer-Encoding: chunked", "10\r\n" + pageBody + "\r\n0\r\n\r\n", pageResult},
		{compressedRange, compressed, pageResult},
		{compressedRange, pageBody, pageResult},
		{"bytes 0-99/100\r\nContent-Length: 16", pageBody, SkipIncomplete},
		{"bytes 0-99/100\r\nTransfer-Encoding: chunked", "10\r\n" + pageBody + "\r\n0\r\n\r\n", SkipOtherStatus},
		{"bytes 0-15/17", pageBody, SkipOtherStatus},
		{"bytes 1-16/17", pageBody, SkipOtherStatus},
		{"bytes 0-15/*", pageBody, SkipOtherStatus},
	} {
		block := "HTTP/1.1 206 Partial Content\r\nContent-Type: text/html\r\nContent-Range: " + testCase.contentRange + "\r\n\r\n" + testCase.body
		require.Equal(t, testCase.expected, convertText(formatRecord(pageFields, block)), testCase.contentRange)
	}
	require.Equal(t, "live", convertText(formatWAT("response",
		`"Response-Message":{"Status":"206"},"Headers":{"Content-Range":"bytes 0-15/16"},"Entity-Length":"16","HTML-Metadata":{}`)))
}
