package warc

import (
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
)

// parseExchange takes "METHOD ID CONCURRENT_ID SECOND", where the method of a response is
// HTTP/1.1 and "-" is an absent field.
func parseExchange(t *testing.T, description string) *Exchange {
	t.Helper()
	words := strings.Fields(description)
	fields := "WARC-Date: 2026-01-02T03:04:0" + words[3] + "Z\r\n"
	if words[0] != "HTTP/1.1" {
		fields += "WARC-Type: request\r\n"
	}
	for index, name := range []string{"WARC-Record-ID", "WARC-Concurrent-To"} {
		if words[index+1] != "-" {
			fields += name + ": <urn:" + words[index+1] + ">\r\n"
		}
	}
	return convertToExchange(t, formatRecord(fields+pageFields, words[0]+" 404 \r\n\r\n"))
}

func convertToExchange(t *testing.T, text string) *Exchange {
	t.Helper()
	record, err := NewReader(strings.NewReader(text)).ReadRecord()
	require.NoError(t, err)
	result, err := NewConverter().ConvertRecord(record, now)
	require.NoError(t, err)
	return result.Exchange
}

// popItems returns the items that leave pairer, each followed by "!" if it is void.
func popItems(pairer *Pairer[string]) string {
	var items strings.Builder
	for item, pairing, ok := pairer.PopItem(); ok; item, pairing, ok = pairer.PopItem() {
		if items.WriteString(item); pairing.Request == RequestNonGET {
			items.WriteString("!")
		}
	}
	return items.String()
}

func TestPairing(t *testing.T) {
	for name, testCase := range map[string]struct {
		records []string
		// expected has the indexes that are popped after each record, and after the end.
		expected string
	}{
		"request first":  {[]string{"POST a - 0", "HTTP/1.1 b a 0", "GET c - 0", "HTTP/1.1 d c 0"}, "0 1! 2 3 "},
		"response first": {[]string{"HTTP/1.1 a - 0", "HEAD b a 0", "HTTP/1.1 c - 0", "GET d c 0"}, " 0!1  23 "},
		"interleaved":    {[]string{"HTTP/1.1 a - 0", "HTTP/1.1 b - 0", "OPTIONS c a 0", "GET d b 0"}, "  0! 123 "},
		"mutual IDs":     {[]string{"HTTP/1.1 a b 0", "PUT b a 1"}, " 0!1 "},
		"no IDs":         {[]string{"HTTP/1.1 - - 0", "POST - - 0", "HTTP/1.1 - - 1", "HEAD - - 2", "HTTP/1.1 - - 3"}, " 0!1    2!34!"},
		"absent record named by the request before": {[]string{"POST a x 0", "HTTP/1.1 b - 0"}, "0  1!"},
		"absent record named by the request after":  {[]string{"HTTP/1.1 a - 1", "POST b x 0", "HTTP/1.1 c - 1", "GET d y 1"}, "    0!123"},
		"orphaned request before a pair":            {[]string{"POST a x 0", "HTTP/1.1 b - 0", "GET c b 0"}, "0  12 "},
		"two requests that name absent records":     {[]string{"GET a x 0", "HTTP/1.1 b - 1", "GET c b 1", "HTTP/1.1 d - 1", "POST e y 1"}, "0  12   3!4"},
		"one ID for all records":                    {[]string{"HTTP/1.1 a a 0", "GET a a 0", "HTTP/1.1 a a 1", "POST a a 1"}, "    012!3"},
		"one ID for all responses":                  {[]string{"HTTP/1.1 a - 0", "GET b a 0", "HTTP/1.1 a - 1", "POST c a 1"}, " 01  2!3 "},
		"two responses to one request":              {[]string{"POST a - 0", "HTTP/1.1 b a 0", "HTTP/1.1 c a 0"}, "0 1!  2!"},
	} {
		var pairer Pairer[string]
		var popped []string
		for index, record := range testCase.records {
			pairer.PushItem(string(rune('0'+index)), 0, parseExchange(t, record), true)
			popped = append(popped, popItems(&pairer))
		}
		pairer.FinishStream(false)
		require.Equal(t, testCase.expected, strings.Join(append(popped, popItems(&pairer)), " "), name)
	}
}

func TestRequestsThatVoidAResponse(t *testing.T) {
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
		require.Equal(t, testCase.expected, convertToExchange(t, response).ClassifyResponse(convertToExchange(t, testCase.request).GetRequestKind()), testCase)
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
		require.Equal(t, testCase.expected, DescribeExchange(record).ClassifyResponse(request.GetRequestKind()), testCase)
	}
}

func TestPairingWindowIsBounded(t *testing.T) {
	response := parseExchange(t, "HTTP/1.1 a - 0")
	for itemBytes, expectedHeldCount := range map[int]int{0: PairingWindowRecords, pairingWindowBytes / 4: 3, 2 * pairingWindowBytes: 1} {
		var pairer Pairer[string]
		for index := range 2 * expectedHeldCount {
			pairer.PushItem("r", itemBytes, response, true)
			require.Equal(t, index >= expectedHeldCount, popItems(&pairer) == "r")
		}
		require.LessOrEqual(t, len(pairer.window), expectedHeldCount+1)
	}
}
