package warc

import (
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
)

func convertToExchange(t *testing.T, text string) *Exchange {
	t.Helper()
	record, err := NewReader(strings.NewReader(text)).ReadRecord()
	require.NoError(t, err)
	result, err := NewConverter().ConvertRecord(record, now)
	require.NoError(t, err)
	return result.Exchange
}

func TestRequestsThatInvalidateResponse(t *testing.T) {
	formatRequest := func(field string) string {
		return formatRecord("WARC-Type: request\r\n"+pageFields, "GET /a/b HTTP/1.1\r\n"+field+"\r\n\r\n")
	}
	watRequest := formatWAT("request", `},"HTTP-Request-Metadata":{"Request-Message":{"Method":"POST"}`)
	const document = "<!-- comment --><HTML lang=en>"
	for _, testCase := range []struct{ request, contentType, body, expected string }{
		{formatRequest("Sec-Fetch-Mode: navigate"), "application/json", "{}", ""},
		{formatRequest("Sec-Fetch-Mode: navigate"), "text/html", pageBody, ""},
		{formatRequest("sec-fetch-mode: cors"), "application/json", "{}", SkipNonHTML},
		{formatRequest("X-Requested-With: XMLHttpRequest"), "application/json", "{}", SkipNonHTML},
		{formatRequest("X-Requested-With: XMLHttpRequest"), "text/html", document, SkipScripted},
		{formatRequest("X-Requested-With: com.example.browser"), "text/html", pageBody, ""},
		{formatRequest("Turbo-Frame: items"), "text/html", document, SkipScripted},
		{formatRequest("Sec-Fetch-Mode: cors"), "text/html", document, ""},
		{formatRequest("Sec-Fetch-Mode: cors"), "text/html", "<header>" + pageBody, SkipScripted},
		{watRequest, "text/html", "{}", SkipNonGET},
	} {
		response := formatRecord(pageFields, "HTTP/1.1 200 OK\r\nContent-Type: "+testCase.contentType+"\r\n\r\n"+testCase.body)
		skipReason, err := convertToExchange(t, response).ClassifyResponse(convertToExchange(t, testCase.request).Request)
		require.NoError(t, err)
		require.Equal(t, testCase.expected, skipReason, testCase)
	}
}

func TestAnswerToResumedDownloadNeedsItsWholeLength(t *testing.T) {
	for _, testCase := range []struct{ byteRange, response, expected string }{
		{"bytes=100-", "200 OK\r\n\r\ntail", SkipIncomplete},
		{"bytes=100-", "200 OK\r\nTransfer-Encoding: chunked\r\n\r\n4\r\ntail\r\n0\r\n\r\n", SkipIncomplete},
		{"bytes=100-", "200 OK\r\nContent-Encoding: gzip\r\nContent-Length: 104\r\n\r\ntail", SkipIncomplete},
		{"bytes=1-", "200 OK\r\nContent-Length: 4\r\n\r\npage", ""},
		{"bytes=0-", "200 OK\r\n\r\npage", ""},
		{"bytes=100-", "404 Not Found\r\n\r\ntail", ""},
	} {
		request := convertToExchange(t, formatRecord("WARC-Type: request\r\n"+pageFields, "GET /a/b HTTP/1.1\r\nRange: "+testCase.byteRange+"\r\n\r\n"))
		response := strings.Replace(testCase.response, "\r\n", "\r\nContent-Type: text/html\r\n", 1)
		record, err := NewReader(strings.NewReader(formatRecord(pageFields, "HTTP/1.1 "+response))).ReadRecord()
		require.NoError(t, err)
		skipReason, err := DescribeExchange(record).ClassifyResponse(request.Request)
		require.NoError(t, err)
		require.Equal(t, testCase.expected, skipReason, testCase)
	}
}
